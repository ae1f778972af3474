package io.orgledger.internal.key;

import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKeyState.Event;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.KeyState;
import java.util.function.Consumer;

/**
 * Puts the head of a successor's round while the key still serves (safety rule 33). For the key's
 * life cycle that put is a checkpoint, so the release waits for it. See
 * journal/decisions/ownership/reserved-rounds.md.
 */
final class RoundReserver {
  private final LogWriter log;
  private final HeadStore heads;
  private final Checkpointer checkpointer;
  private final long maxBufferBytes;

  RoundReserver(
      LogWriter log, HeadStore heads, Checkpointer checkpointer, OwnershipSettings settings) {
    this.log = log;
    this.heads = heads;
    this.checkpointer = checkpointer;
    // The offer has the head, and the successor decodes it in one event.
    maxBufferBytes = Math.min(settings.maxOfferBytes(), StateSettings.MAX_CARRIED_BYTES);
  }

  /**
   * Starts the put, unless the key is unloaded, checkpointing or too large. The caller must then
   * request the release at once, which {@code onReserved} precedes.
   */
  void reserveRoundIfAllowed(
      HeldKey held, long successorLogId, long token, Consumer<StoredHead> onReserved) {
    LogKeyEntry listing = held.getListing();
    KeyState state = listing.getState();
    if (state == null
        || !held.allowsEvent(Event.START_CHECKPOINT)
        || !held.getHead().allowsReservation()
        || state.getBufferBytes() > maxBufferBytes) {
      return;
    }
    held.applyEvent(Event.START_CHECKPOINT);
    Snapshot snapshot = state.encodeSnapshot();
    long version = state.getVersion();
    Runnable put = () -> putHead(held, snapshot, successorLogId, token, onReserved);
    // Readers of a reserved head rely on this log's listing (safety rule 37).
    log.runAfterRegionalSave(listing, version, /* maxDelayNanos= */ 0, put);
  }

  private void putHead(
      HeldKey held,
      Snapshot snapshot,
      long successorLogId,
      long token,
      Consumer<StoredHead> onReserved) {
    heads.reserveRound(
        held.getHead(),
        snapshot,
        successorLogId,
        token,
        stored -> {
          if (stored == null) {
            checkpointer.handleReplacedHead(held);
          } else {
            onReserved.accept(stored);
            held.finishCheckpoint();
          }
        },
        retry -> checkpointer.waitForRestoredHead(held, retry));
  }
}
