package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.proto.Acquired;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.routing.PeerOutbox;
import java.util.ArrayList;
import java.util.List;

/** Tells a custodian that this log has saved an acquire of a later round (safety rule 9). */
final class OfferAcknowledger {
  /** Only a log's retirement waits for an offer that is not urgent, so many share a message. */
  private static final long DELAY_NANOS = SECONDS.toNanos(1);

  /** On a zonal stream, the acknowledgements of this period share a root (safety rule 64). */
  private static final long ROOT_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final LogWriter log;
  private final PeerOutbox outbox;
  private final List<Runnable> delayedSends = new ArrayList<>();

  OfferAcknowledger(Scheduler scheduler, LogWriter log, PeerOutbox outbox) {
    this.log = log;
    this.scheduler = scheduler;
    this.outbox = outbox;
  }

  /** Acknowledges {@code offer} once the acquire of {@code laterRound} is saved. */
  void acknowledgeOffer(Offer offer, LogKeyEntry laterRound) {
    laterRound.runAfterAcquire(() -> sendAcknowledgement(offer, laterRound));
  }

  private void sendAcknowledgement(Offer offer, LogKeyEntry laterRound) {
    checkInvariant(
        laterRound.isAcquireSaved(),
        "rule 9: key=%s round=%d is acknowledged before its acquire is saved",
        laterRound.getKey(),
        laterRound.getRound());
    Acquired acquired =
        Acquired.newBuilder()
            .setKey(offer.getKey())
            .setRound(laterRound.getRound())
            .setOfferedLogId(offer.getLogId())
            .build();
    long custodianLogId = offer.getCustodianLogId();
    Runnable send =
        () -> outbox.getMessage(custodianLogId, acquired.getKey().length()).addAcquired(acquired);
    if (offer.getUrgent()) {
      log.runAfterRegionalSave(ROOT_DELAY_NANOS, send);
      return;
    }
    if (delayedSends.isEmpty()) {
      scheduler.schedule(DELAY_NANOS, this::sendDelayed);
    }
    delayedSends.add(send);
  }

  private void sendDelayed() {
    List<Runnable> sends = List.copyOf(delayedSends);
    delayedSends.clear();
    log.runAfterRegionalSave(ROOT_DELAY_NANOS, () -> sends.forEach(Runnable::run));
  }

  /** Sends {@code offer}, without its state, to the holder of a later round to acknowledge. */
  void passOffer(Offer offer, long holderLogId) {
    sendOffer(copyWithoutState(offer).setPassed(true), holderLogId);
  }

  /**
   * Sends {@code offer}, without its state, to the log that the next round is reserved for. That
   * log may not know of the round, and only it or its seal can end it (safety rule 36).
   */
  void redirectOffer(Offer offer, long reservedLogId) {
    sendOffer(copyWithoutState(offer).setPlanned(true).setUrgent(true), reservedLogId);
  }

  /**
   * Like {@link #redirectOffer}, in place of the custodian of the round before {@code reserved}.
   */
  void offerPredecessorRound(StoredHead reserved) {
    Head predecessor = reserved.toPredecessor().head();
    redirectOffer(
        Offer.newBuilder()
            .setKey(predecessor.getKey())
            .setRound(predecessor.getRound())
            .setLogId(predecessor.getLogId())
            .setCustodianLogId(log.getLogId())
            .build(),
        reserved.head().getLogId());
  }

  private void sendOffer(Offer.Builder offer, long logId) {
    outbox.getMessage(logId, offer.getKey().length()).addOffers(offer);
  }

  private static Offer.Builder copyWithoutState(Offer offer) {
    return Offer.newBuilder()
        .setKey(offer.getKey())
        .setRound(offer.getRound())
        .setLogId(offer.getLogId())
        .setCustodianLogId(offer.getCustodianLogId());
  }
}
