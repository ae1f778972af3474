package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.proto.IdleMark;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.state.KeyState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a key up without a successor: releases its round, and then starts a round of no log. That
 * head ends the log's custody, since the key has no work that the due index lacks (safety rule 40).
 */
final class RoundCloser {
  private final Scheduler scheduler;
  private final KeyTable keys;
  private final ReleasedRounds releasedRounds;
  private final HandoffSender sender;
  private final HeadStore heads;

  RoundCloser(
      Scheduler scheduler,
      KeyTable keys,
      ReleasedRounds releasedRounds,
      HandoffSender sender,
      HeadStore heads) {
    this.scheduler = scheduler;
    this.keys = keys;
    this.releasedRounds = releasedRounds;
    this.sender = sender;
    this.heads = heads;
  }

  /**
   * Reports whether the key has been left without a holder. If not, the custody's offers find one.
   *
   * @param mark describes the key's current version; null if that is vacant
   */
  void closeRound(HeldKey held, @Nullable IdleMark mark, Consumer<Boolean> callback) {
    long version = held.getListing().getVersion();
    keys.releaseKey(held, () -> replaceReleasedRound(held, version, mark, callback));
    sender.enqueueIfEligible(held);
  }

  private void replaceReleasedRound(
      HeldKey held, long expectedVersion, @Nullable IdleMark mark, Consumer<Boolean> callback) {
    releasedRounds.addKey(held.getListing());
    KeyState state = held.getListing().getState();
    // The key served until its release, and a write meanwhile may have given it other work.
    if (state == null || state.getVersion() != expectedVersion) {
      callback.accept(false);
      return;
    }
    Offer offer =
        releasedRounds
            .createOffer(held.getListing())
            .setHead(held.getHead().createHead(state.encodeSnapshot()))
            .setHeadEtag(held.getHead().getEtag())
            .build();
    EndedRound ended = requireNonNull(EndedRound.findInOffer(offer));
    if (mark != null && heads.needsMarker(ended)) {
      // Without a listing, only the creation marker shows that a deleted head has existed.
      heads.ensureMarker(ended, () -> true, marked -> putHead(marked, state, mark, callback));
    } else {
      putHead(ended, state, mark, callback);
    }
  }

  private void putHead(
      EndedRound ended, KeyState state, @Nullable IdleMark mark, Consumer<Boolean> callback) {
    heads.startRoundWithoutLog(
        ended,
        state,
        mark,
        MILLISECONDS.toSeconds(scheduler.getWallMillis()),
        stored -> {
          if (stored != null) {
            releasedRounds.onAcquired(ended.getKey(), stored.head().getRound());
          }
          callback.accept(stored != null);
        });
  }
}
