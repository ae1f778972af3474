package io.orgledger.internal.transfer;

import io.orgledger.internal.proto.Offer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The offers whose takeovers have not started, one for each key, in bounded memory. */
final class OfferQueue {
  /** Beyond this, offers are dropped; their custodians repeat them. */
  static final int MAX_OFFER_COUNT = 32_768;

  private final long maxBytes;
  private final Map<String, Offer> offersByKey = new HashMap<>();
  private long queuedBytes;

  OfferQueue(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether the key needs a task: it is new in the queue, or has become urgent. */
  boolean addOffer(Offer offer) {
    if (offersByKey.size() >= MAX_OFFER_COUNT && !offer.getUrgent()) {
      return false;
    }
    Offer queued = removeOffer(offer.getKey());
    Offer.Builder selected =
        (queued != null && isRepeat(queued, offer) ? queued : offer).toBuilder();
    boolean wasUrgent = queued != null && queued.getUrgent();
    selected.setUrgent(offer.getUrgent() || wasUrgent);
    if (queuedBytes + selected.build().getSerializedSize() > maxBytes) {
      // Without records in its offer, a takeover reads them from the store.
      selected.clearHasRecords().clearDeltas();
    }
    Offer added = selected.build();
    offersByKey.put(offer.getKey(), added);
    queuedBytes += added.getSerializedSize();
    return queued == null || added.getUrgent() != wasUrgent;
  }

  @Nullable Offer removeOffer(String key) {
    Offer offer = offersByKey.remove(key);
    queuedBytes -= offer == null ? 0 : offer.getSerializedSize();
    return offer;
  }

  /** Returns whether {@code received} adds nothing to {@code queued}, which has the records. */
  static boolean isRepeat(Offer queued, Offer received) {
    return queued.getHasRecords()
        && queued.getLogId() == received.getLogId()
        && queued.getRound() == received.getRound()
        && queued.getCustodianLogId() == received.getCustodianLogId();
  }
}
