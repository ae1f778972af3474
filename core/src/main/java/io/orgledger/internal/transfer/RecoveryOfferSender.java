package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.routing.PeerOutbox;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the offers of the keys in sealed logs. */
final class RecoveryOfferSender {
  /** The offer of a key is urgent if one of its timers is due within this time. */
  static final long URGENT_WITHIN_MILLIS = SECONDS.toMillis(10);

  private final long custodianLogId;
  private final PeerOutbox outbox;
  private final int maxOfferBytes;

  /** The value of {@link Offer#getResendsRecords}. */
  private final boolean resendsRecords;

  RecoveryOfferSender(
      long custodianLogId, PeerOutbox outbox, int maxOfferBytes, boolean resendsRecords) {
    this.custodianLogId = custodianLogId;
    this.outbox = outbox;
    this.maxOfferBytes = maxOfferBytes;
    this.resendsRecords = resendsRecords;
  }

  /** A successor reads larger records itself, once it has reserved memory for them. */
  boolean fitsOffer(long recordBytes) {
    return recordBytes <= maxOfferBytes;
  }

  /** Sends nothing if {@code successorLogId} is 0. Without deltas, the successor reads the log. */
  void sendOffer(
      long successorLogId,
      long logId,
      String key,
      long round,
      boolean isUrgent,
      @Nullable List<Delta> deltas) {
    if (successorLogId == 0) {
      return;
    }
    Offer.Builder builder =
        Offer.newBuilder()
            .setKey(key)
            .setRound(round)
            .setLogId(logId)
            .setCustodianLogId(custodianLogId)
            .setUrgent(isUrgent);
    if (deltas != null && fitsOffer(deltas.stream().mapToLong(Delta::getSerializedSize).sum())) {
      builder.setHasRecords(true).addAllDeltas(deltas).setResendsRecords(resendsRecords);
    }
    Offer offer = builder.build();
    outbox.getMessage(successorLogId, offer.getSerializedSize()).addOffers(offer);
  }
}
