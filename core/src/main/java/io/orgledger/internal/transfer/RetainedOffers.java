package io.orgledger.internal.transfer;

import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.proto.Offer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a takeover keeps between its steps: one offer of each custodian, and the result of earlier
 * reads. Without memory for them it drops the head and the records, which the store also has.
 */
final class RetainedOffers {
  private final WorkPermit permit;
  private final List<Offer> offers = new ArrayList<>(1);
  private @Nullable StoredHead head;

  RetainedOffers(WorkPermit permit) {
    this.permit = permit;
  }

  boolean isEmpty() {
    return offers.isEmpty();
  }

  @Nullable Offer findOffer(Predicate<Offer> filter) {
    return offers.stream().filter(filter).findFirst().orElse(null);
  }

  boolean hasOffer(Predicate<Offer> filter) {
    return findOffer(filter) != null;
  }

  /**
   * Returns the result of earlier reads, which replaces the next head read if its log is sealed.
   */
  @Nullable StoredHead getHead() {
    return head;
  }

  void addOffer(Offer offer) {
    Offer retained = offer;
    for (Offer older : offers) {
      // A repeated offer may lack the records that the first one has.
      if (older.getHasRecords()
          && older.getLogId() == offer.getLogId()
          && older.getRound() == offer.getRound()
          && older.getCustodianLogId() == offer.getCustodianLogId()) {
        retained = older.toBuilder().setUrgent(older.getUrgent() || offer.getUrgent()).build();
      }
    }
    offers.removeIf(older -> older.getCustodianLogId() == offer.getCustodianLogId());
    offers.add(retained);
    retainHead(head != null && head.matchesOffer(offer) ? head : null);
  }

  void retainHead(@Nullable StoredHead stored) {
    head = stored;
    long headBytes = stored == null ? 0 : stored.getSizeBytes();
    long offerBytes = offers.stream().mapToLong(Offer::getSerializedSize).sum();
    if (!permit.tryRetainBytes(headBytes + offerBytes)) {
      dropRecords();
    }
  }

  void dropRecords() {
    head = null;
    offers.removeIf(Offer::getResendsRecords);
    offers.replaceAll(
        offer -> offer.toBuilder().clearHead().clearHasRecords().clearDeltas().build());
    permit.releaseRetainedBytes();
  }

  /** Passes each offer to {@code handler}, and forgets it. The head stays. */
  void removeOffers(Consumer<Offer> handler) {
    offers.forEach(handler);
    offers.clear();
  }

  void clear() {
    offers.clear();
    head = null;
  }
}
