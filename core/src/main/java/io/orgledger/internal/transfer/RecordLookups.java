package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.RecordQuery;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.RecordLocations;
import io.orgledger.internal.proto.RecordLookup;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Locates records of a sealed log through its recoverer, which has the indexes. After a mass
 * failure this spares every survivor reading the indexes of every sealed log. A lookup that gets no
 * usable answer fails, and its takeover then reads the log itself.
 *
 * <p>Early in a mass recovery the key's offer is about to bring the records, at no cost in store
 * requests. A lookup is then sent only if that offer is late.
 */
final class RecordLookups {
  private static final long RESEND_NANOS = MILLISECONDS.toNanos(1000);
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);

  /** The time after a seal within which a recoverer normally has sent all offers ahead. */
  private static final long OFFER_WAIT_NANOS = MILLISECONDS.toNanos(3000);

  /** A slow replica sees all its lookups time out, and has no heap for the indexes of all logs. */
  private static final int MAX_LOADING_LOGS = 2;

  private final Owner owner;
  private final Map<Long, Lookup> lookupsById = new LinkedHashMap<>();
  private final Metrics.Counter lookupCount;
  private final Metrics.Counter failureCount;

  static final class Lookup {
    final long id;
    final StoredHead stored;
    final Consumer<EndedRound> onEnded;
    final Consumer<StoredHead> onFailure;
    final long startNanos;
    long recovererLogId;
    long nextSendNanos;
    boolean awaitsOffer = true;

    Lookup(
        Owner owner,
        StoredHead stored,
        long delayNanos,
        Consumer<EndedRound> onEnded,
        Consumer<StoredHead> onFailure) {
      // Not a counter, since a late answer may be for an earlier log of this replica.
      id = owner.context.scheduler().getRandom().nextLong();
      this.stored = stored;
      this.onEnded = onEnded;
      this.onFailure = onFailure;
      startNanos = owner.getNanos() + delayNanos;
      nextSendNanos = startNanos;
    }

    long getLogId() {
      return stored.head().getLogId();
    }
  }

  RecordLookups(Owner owner) {
    this.owner = owner;
    lookupCount = owner.context.metrics().getCounter("record_lookups_total");
    failureCount = owner.context.metrics().getCounter("record_lookup_failures_total");
  }

  /** With few sealed logs, reading their indexes is faster, and depends on no other replica. */
  boolean shouldAskRecoverer(long logId) {
    Member member = owner.getView().findMember(logId);
    return member != null
        && member.state() == Member.State.SEALED
        && owner.recoverer.exceedsDirectReadLimit()
        && !owner.logReaders.hasSealedImage(logId)
        && !owner.prefetches.hasIndexes(logId)
        && owner.getPreferredLogId(logId) != owner.getLogId();
  }

  /** Reads the records that follow the snapshot of {@code stored}, whose log is sealed. */
  Lookup readRecords(
      StoredHead stored,
      boolean isOffered,
      Consumer<EndedRound> onEnded,
      Consumer<StoredHead> onFailure) {
    long sealAgeNanos = owner.recoverer.getSealAgeNanos(stored.head().getLogId());
    long delayNanos =
        owner.getView().isInMassRecovery() && !isOffered
            ? Math.max(0, OFFER_WAIT_NANOS - sealAgeNanos)
            : 0;
    Lookup lookup = new Lookup(owner, stored, delayNanos, onEnded, onFailure);
    lookupsById.put(lookup.id, lookup);
    if (delayNanos == 0) {
      sendLookup(lookup);
    }
    return lookup;
  }

  /** Completes {@code lookup} with the records of {@code offer}, or stops awaiting them. */
  void applyOffer(Lookup lookup, Offer offer) {
    if (!lookupsById.containsKey(lookup.id) || !lookup.stored.matchesOffer(offer)) {
      return;
    }
    EndedRound ended = EndedRound.findInOffer(lookup.stored, offer, /* sealed= */ true);
    if (ended != null) {
      lookupsById.remove(lookup.id);
      lookup.onEnded.accept(ended);
    } else if (lookup.awaitsOffer) {
      sendLookup(lookup);
    }
  }

  void runTick() {
    long nowNanos = owner.getNanos();
    for (Lookup lookup : List.copyOf(lookupsById.values())) {
      if (nowNanos - lookup.startNanos >= TIMEOUT_NANOS
          && (owner.logReaders.hasSealedImage(lookup.getLogId())
              || owner.logReaders.countLoadingLogs() < MAX_LOADING_LOGS)) {
        lookupsById.remove(lookup.id);
        failLookup(lookup);
      } else if (nowNanos - lookup.nextSendNanos >= 0) {
        sendLookup(lookup);
      }
    }
  }

  void onViewChanged() {
    for (Lookup lookup : lookupsById.values()) {
      if (!lookup.awaitsOffer
          && owner.getPreferredLogId(lookup.getLogId()) != lookup.recovererLogId) {
        sendLookup(lookup);
      }
    }
  }

  private void sendLookup(Lookup lookup) {
    lookupCount.add(lookup.awaitsOffer ? 1 : 0);
    lookup.awaitsOffer = false;
    lookup.recovererLogId = owner.getPreferredLogId(lookup.getLogId());
    lookup.nextSendNanos = owner.getNanos() + RESEND_NANOS;
    if (lookup.recovererLogId != 0) {
      RecordQuery query = lookup.stored.getRecordQuery();
      owner
          .outbox
          .getMessage(lookup.recovererLogId, query.key().length())
          .addLookups(
              RecordLookup.newBuilder()
                  .setLookupId(lookup.id)
                  .setLogId(lookup.getLogId())
                  .setKey(query.key())
                  .setRound(query.round())
                  .setAfterVersion(query.afterVersion()));
    }
  }

  void answerLookup(long senderLogId, RecordLookup lookup) {
    RecordQuery query =
        new RecordQuery(lookup.getKey(), lookup.getRound(), lookup.getAfterVersion());
    owner
        .logReaders
        .getReader(lookup.getLogId())
        .readRecords(
            List.of(),
            result -> {
              if (result instanceof LogReader.Records records && !records.image().isOpen()) {
                RecordLocations locations =
                    records.image().locateRecords(query).setLookupId(lookup.getLookupId()).build();
                owner
                    .outbox
                    .getMessage(senderLogId, locations.getSerializedSize())
                    .addLocations(locations);
              }
            });
  }

  void receiveLocations(RecordLocations locations) {
    Lookup lookup = lookupsById.remove(locations.getLookupId());
    if (lookup != null) {
      EndedRound.readLocations(
          lookup.stored, locations, owner.takeoverStore, lookup.onEnded, () -> failLookup(lookup));
    }
  }

  private void failLookup(Lookup lookup) {
    failureCount.increment();
    lookup.onFailure.accept(lookup.stored);
  }
}
