package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.VacantState;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives up each idle {@linkplain VacantState vacant} key, so that an import can replace it without
 * sealing this log. The holder releases the round, and then starts a round of no log. Such a key
 * has no timer, so that head ends the custody (safety rule 9).
 */
final class EmptyKeyReleaser {
  private static final long IDLE_NANOS = SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final KeyTable keys;
  private final ReleasedRounds releasedRounds;
  private final HandoffSender sender;
  private final HeadStore heads;

  /** Held keys that had no entry at their takeover, and have had none since. */
  private List<HeldKey> candidates = new ArrayList<>();

  EmptyKeyReleaser(
      Scheduler scheduler,
      Lifetime lifetime,
      KeyTable keys,
      ReleasedRounds releasedRounds,
      HandoffSender sender,
      HeadStore heads) {
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.keys = keys;
    this.releasedRounds = releasedRounds;
    this.sender = sender;
    this.heads = heads;
  }

  void enqueueIfEligible(HeldKey held) {
    KeyState state = held.getListing().getState();
    if (state != null && state.getStateBytes() == 0 && !held.isReleaseRequested()) {
      candidates.add(held);
    }
  }

  void runTick() {
    List<HeldKey> previous = candidates;
    candidates = new ArrayList<>();
    for (HeldKey held : previous) {
      if (scheduler.getNanos() - held.getLastUseNanos() < IDLE_NANOS) {
        enqueueIfEligible(held);
      } else {
        releaseIfVacant(held, new PagePins());
      }
    }
  }

  private void releaseIfVacant(HeldKey held, PagePins pins) {
    KeyState state = held.getListing().getState();
    if (state == null || held.isReleaseRequested()) {
      return;
    }
    long version = state.getVersion();
    try {
      if (VacantState.isVacant(state, pins)) {
        keys.releaseKey(held, () -> putHeadWithoutHolder(held, version));
        sender.enqueueIfEligible(held);
      }
    } catch (PageMissException e) {
      state.loadPages(
          pins,
          result -> {
            if (result instanceof Loaded && lifetime.isActive()) {
              releaseIfVacant(held, pins);
            }
          });
    }
  }

  private void putHeadWithoutHolder(HeldKey held, long vacantVersion) {
    releasedRounds.addKey(held.getListing());
    KeyState state = held.getListing().getState();
    // The key served until its release. One that got a write meanwhile needs a holder, by an offer.
    if (state == null || state.getVersion() != vacantVersion) {
      return;
    }
    Offer offer =
        releasedRounds
            .createOffer(held.getListing())
            .setHead(held.getHead().createHead(state.encodeSnapshot()))
            .setHeadEtag(held.getHead().getEtag())
            .build();
    heads.startRound(
        heads.prepareRound(
            requireNonNull(EndedRound.findInOffer(offer)),
            state,
            /* logId= */ 0,
            /* minRound= */ 0),
        state,
        /* hedgeDelayNanos= */ 0,
        stored -> {
          // Otherwise another put came first, and the custody's offers find its outcome.
          if (stored != null) {
            releasedRounds.onAcquired(held.getKey(), stored.head().getRound());
          }
        },
        /* onDeleted= */ () -> {});
  }
}
