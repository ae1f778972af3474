package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.routing.PeerOutbox;
import io.orgledger.internal.state.KeyState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The released rounds of this log. Each stays listed with its records, and is offered again and
 * again, until a log has saved an acquire of a higher round (safety rule 9).
 */
final class ReleasedRounds {
  private static final Backoff OFFER_TIMEOUT_NANOS =
      new Backoff(SECONDS.toNanos(1), SECONDS.toNanos(1));

  /**
   * The state that one successor may not have acknowledged. Requests queue behind it on the link,
   * so the successor reads further states from the store.
   */
  private static final long MAX_SUPPLIED_BYTES = 1 << 20;

  /** The acquire of a reserved round has these writes in its batch, however full the root is. */
  private static final int MAX_COPIED_BYTES = 64 << 10;

  private final OfferRetransmitter<Entry> retransmitter;
  private final LocalPlacement placement;
  private final LogWriter log;
  private final PeerOutbox outbox;
  private final int maxOfferBytes;

  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final Map<Long, Long> suppliedBytesByLogId = new HashMap<>();

  private static final class Entry extends OfferRetransmitter.TrackedOffer {
    final LogKeyEntry listing;

    /** The receiver of the latest offer, or 0. */
    long successorLogId;

    /** The last successor that was sent the state. A second copy would queue behind the first. */
    long suppliedLogId;

    long suppliedBytes;

    Entry(LogKeyEntry listing) {
      super(/* repeatCount= */ 0);
      this.listing = listing;
    }
  }

  ReleasedRounds(
      Scheduler scheduler,
      LocalPlacement placement,
      LogWriter log,
      PeerOutbox outbox,
      int maxOfferBytes) {
    this.placement = placement;
    this.log = log;
    this.outbox = outbox;
    this.maxOfferBytes = maxOfferBytes;
    retransmitter = new OfferRetransmitter<>(scheduler, OFFER_TIMEOUT_NANOS, this::offerAgain);
  }

  int getKeyCount() {
    return entries.size();
  }

  /** Returns the key's released round, or null if it is not in custody. */
  @Nullable LogKeyEntry findListing(String key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.listing;
  }

  /** Returns the live peer that has the latest offer of a key in custody, or 0. */
  long findSuccessorLogId(String key) {
    Entry entry = entries.get(key);
    return entry != null
            && entry.successorLogId != placement.getLogId()
            && placement.getView().isLive(entry.successorLogId)
        ? entry.successorLogId
        : 0;
  }

  /** Adds a round that has ended. */
  void addKey(LogKeyEntry listing) {
    onAcquired(listing.getKey(), listing.getRound());
    Entry entry = new Entry(listing);
    entries.put(listing.getKey(), entry);
    retransmitter.startRepeats(entry);
  }

  /** Saves the release of the round of {@code head}, which is listed first if it never served. */
  void releaseRound(Head head, KeyState state, Runnable onSaved) {
    LogKeyEntry ended = findListing(head.getKey());
    if (ended != null && ended.getRound() == head.getRound()) {
      // The round has ended early, and the next commit has its release (safety rule 65).
      log.commitRoot(onSaved);
      return;
    }
    LogKeyEntry listing = log.acquireKey(head, state);
    log.releaseKey(
        listing,
        () -> {
          addKey(listing);
          onSaved.run();
        });
  }

  /** Notes that some log has saved an acquire of {@code round}. */
  void onAcquired(String key, long round) {
    Entry entry = entries.get(key);
    if (entry != null && round > entry.listing.getRound()) {
      entries.remove(key);
      recordSupply(entry, 0, 0);
      log.dropKey(entry.listing, round);
    }
  }

  /**
   * Returns the first offer of a released key. If its state is small, it has the final head, or the
   * {@code reserved} one and the writes after it (safety rule 34).
   */
  Offer createPlannedOffer(HeldKey held, long successorLogId, @Nullable StoredHead reserved) {
    Entry entry = requireNonNull(entries.get(held.getKey()));
    entry.successorLogId = successorLogId;
    Offer.Builder builder = createOffer(held.getListing()).setUrgent(true).setPlanned(true);
    KeyState state = held.getListing().getState();
    if (!hasSendWindow(successorLogId)) {
      return builder.build();
    } else if (state == null) {
      addRecords(held.getListing(), builder);
    } else if (reserved != null) {
      Delta writes = state.encodeDelta(reserved.getBaseVersion());
      if (writes.getSerializedSize() <= Math.min(maxOfferBytes, MAX_COPIED_BYTES)) {
        builder
            .setHead(reserved.head())
            .setHeadEtag(reserved.etag())
            .setHasRecords(true)
            .addDeltas(writes);
      }
    } else if (state.getBufferBytes() <= maxOfferBytes) {
      builder
          .setHead(held.getHead().createHead(state.encodeSnapshot()))
          .setHeadEtag(held.getHead().getEtag());
    }
    Offer offer = builder.build();
    if (offer.getSerializedSize() > 2L * maxOfferBytes) {
      offer = builder.clearHead().clearHeadEtag().build();
    }
    recordSupply(entry, successorLogId, offer.getSerializedSize());
    return offer;
  }

  /** Returns whether a planned offer would now have all writes that the stored head lacks. */
  boolean maySupplyWrites(LogKeyEntry listing, long successorLogId) {
    KeyState state = listing.getState();
    return hasSendWindow(successorLogId)
        && (state == null ? listing.getLogBytes() : state.getBufferBytes()) <= maxOfferBytes;
  }

  private boolean hasSendWindow(long successorLogId) {
    return suppliedBytesByLogId.getOrDefault(successorLogId, 0L) < MAX_SUPPLIED_BYTES;
  }

  private void recordSupply(Entry entry, long successorLogId, long byteCount) {
    addSuppliedBytes(entry.suppliedLogId, -entry.suppliedBytes);
    addSuppliedBytes(successorLogId, byteCount);
    entry.suppliedLogId = successorLogId;
    entry.suppliedBytes = byteCount;
  }

  private void addSuppliedBytes(long successorLogId, long byteCount) {
    suppliedBytesByLogId.merge(successorLogId, byteCount, Long::sum);
    suppliedBytesByLogId.remove(successorLogId, 0L);
  }

  private void addRecords(LogKeyEntry listing, Offer.Builder offer) {
    if (listing.getLogBytes() <= maxOfferBytes) {
      offer.setHasRecords(true).addDeltas(listing.encodeLoggedWrites());
    }
  }

  Offer.Builder createOffer(LogKeyEntry listing) {
    checkInvariant(
        listing.hasEnded(),
        "rule 3: key=%s round=%d is offered while it serves, or has an unsaved write",
        listing.getKey(),
        listing.getRound());
    return Offer.newBuilder()
        .setKey(listing.getKey())
        .setRound(listing.getRound())
        .setLogId(placement.getLogId())
        .setCustodianLogId(placement.getLogId())
        .setPrecedesRelease(!listing.isReleaseSaved());
  }

  void runTick() {
    retransmitter.repeatOffers(entries.values());
  }

  private void offerAgain(Entry entry) {
    LogKeyEntry listing = entry.listing;
    long successorLogId = placement.findTargetLogId(listing.getKeyHash());
    if (successorLogId == 0) {
      return;
    }
    entry.successorLogId = successorLogId;
    Offer.Builder builder = createOffer(listing).setUrgent(true);
    if (successorLogId != entry.suppliedLogId && hasSendWindow(successorLogId)) {
      addRecords(listing, builder);
      recordSupply(entry, successorLogId, builder.build().getSerializedSize());
    }
    Offer offer = builder.build();
    outbox.getMessage(successorLogId, offer.getSerializedSize()).addOffers(offer);
  }
}
