package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.execution.Delays;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.proto.DueEntry;
import io.orgledger.internal.proto.DueQuery;
import io.orgledger.internal.proto.DueQueryResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Offers the keys that are due in the partitions of the due index that this log holds. An entry is
 * offered until a log has saved an acquire of a later round, and only then removed (safety rule
 * 41). Nothing here is stored, so the partition's next holder repeats what was not finished.
 */
final class DueIndexOfferer {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(500);

  /** Bounds the offers that are neither acknowledged nor overdue. */
  private static final int MAX_OUTSTANDING_COUNT = 4096;

  private final Scheduler scheduler;
  private final LocalPlacement placement;
  private final KeyTable keys;
  private final DueIndexClient index;
  private final RecoveryOfferSender sender;
  private final OfferRetransmitter<Outstanding> retransmitter;

  /** A key is offered this long before its time. It is too short for the key to become idle. */
  private final long leadMillis;

  /** The held partitions that have a due entry. */
  private final Map<String, Partition> partitionsByIndexKey = new LinkedHashMap<>();

  private long lastPollNanos;

  private static final class Partition {
    final HeldKey held;
    final Map<String, Outstanding> offersByKey = new LinkedHashMap<>();
    boolean isQuerying;

    /** While the partition has this version, it has no further entry before {@link #nextMillis}. */
    long queriedVersion;

    long nextMillis;

    Partition(HeldKey held) {
      this.held = held;
    }
  }

  private static final class Outstanding extends OfferRetransmitter.TrackedOffer {
    final DueEntry entry;

    Outstanding(DueEntry entry) {
      super(/* repeatCount= */ 0);
      this.entry = entry;
    }
  }

  DueIndexOfferer(
      Scheduler scheduler,
      LocalPlacement placement,
      KeyTable keys,
      DueIndexClient index,
      RecoveryOfferSender sender,
      long idleTimeoutNanos,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.placement = placement;
    this.keys = keys;
    this.index = index;
    this.sender = sender;
    retransmitter =
        new OfferRetransmitter<>(
            scheduler, OfferRetransmitter.QUEUED_OFFER_TIMEOUT_NANOS, this::sendOffer);
    leadMillis =
        Math.min(
            RecoveryOfferSender.URGENT_WITHIN_MILLIS, NANOSECONDS.toMillis(idleTimeoutNanos) / 2);
    lastPollNanos = scheduler.getNanos();
    metrics.setGauge(
        "due_index_offers",
        () ->
            partitionsByIndexKey.values().stream()
                .mapToLong(partition -> partition.offersByKey.size())
                .sum());
  }

  void runTick() {
    if (scheduler.getNanos() - lastPollNanos < POLL_NANOS) {
      return;
    }
    lastPollNanos = scheduler.getNanos();
    long untilMillis = keys.getTimeMillis() + leadMillis;
    partitionsByIndexKey.values().removeIf(partition -> !hasDueEntry(partition.held, untilMillis));
    for (HeldKey held : keys.getIndexKeys()) {
      if (hasDueEntry(held, untilMillis)) {
        partitionsByIndexKey.computeIfAbsent(held.getKey(), unused -> new Partition(held));
      }
    }
    int freeCount = MAX_OUTSTANDING_COUNT;
    List<Partition> stalePartitions = new ArrayList<>();
    for (Partition partition : partitionsByIndexKey.values()) {
      int overdueCount = retransmitter.repeatOffers(partition.offersByKey.values());
      freeCount -= partition.offersByKey.size() - overdueCount;
      if (!partition.isQuerying
          && (partition.queriedVersion != partition.held.getListing().getVersion()
              || partition.nextMillis <= untilMillis
              || hasDelayInFuture(partition.held))) {
        stalePartitions.add(partition);
      }
    }
    // A query returns the outstanding entries again, so it waits until it can add many.
    if (freeCount >= MAX_OUTSTANDING_COUNT / 8) {
      for (Partition partition : stalePartitions) {
        queryEntries(partition, untilMillis, freeCount / stalePartitions.size());
      }
    }
  }

  /** After a backward step of the clocks, only a holder can restart a key's delay. */
  private boolean hasDelayInFuture(HeldKey held) {
    return Delays.isInFuture(held.getListing().getDelayStartMillis(), keys.getTimeMillis());
  }

  private boolean hasDueEntry(HeldKey held, long untilMillis) {
    long dueMillis = held.getListing().getNextDueMillis();
    return !held.isReleaseRequested()
        && dueMillis != 0
        && (dueMillis <= untilMillis || hasDelayInFuture(held));
  }

  private void queryEntries(Partition partition, long untilMillis, int newCount) {
    long version = partition.held.getListing().getVersion();
    partition.isQuerying = true;
    index.queryEntries(
        partition.held.getKey(),
        DueQuery.newBuilder()
            .setUntilMillis(untilMillis)
            .setMinDelayStartMillis(hasDelayInFuture(partition.held) ? keys.getTimeMillis() : 0)
            .setLimit(partition.offersByKey.size() + newCount)
            .build(),
        result -> offerEntries(partition, version, result));
  }

  private void offerEntries(Partition partition, long version, @Nullable DueQueryResult result) {
    partition.isQuerying = false;
    if (result == null) {
      return;
    }
    partition.queriedVersion = version;
    partition.nextMillis = result.getNextMillis() == 0 ? Long.MAX_VALUE : result.getNextMillis();
    for (DueEntry entry : result.getEntriesList()) {
      // Another entry of the same key follows the removal of the first.
      Outstanding offer = new Outstanding(entry);
      if (partition.offersByKey.putIfAbsent(entry.getKey(), offer) == null) {
        retransmitter.startRepeats(offer);
        sendOffer(offer);
      }
    }
  }

  private void sendOffer(Outstanding offer) {
    String key = offer.entry.getKey();
    sender.sendOffer(
        placement.findTargetLogId(Text.computeHash(key)),
        /* logId= */ 0,
        key,
        offer.entry.getRound(),
        /* isUrgent= */ true,
        /* deltas= */ null);
  }

  /** Notes that some log has saved an acquire of {@code round}. */
  void onAcquired(String key, long round) {
    Partition partition = partitionsByIndexKey.get(DueIndex.getIndexKey(key));
    if (partition == null) {
      return;
    }
    Outstanding offer = partition.offersByKey.get(key);
    if (offer != null && offer.isOutstanding() && round > offer.entry.getRound()) {
      retransmitter.stopRepeats(offer);
      index.removeEntry(
          offer.entry,
          () -> {
            partition.offersByKey.remove(key);
            // After a failure, the next query finds the entry again.
            partition.nextMillis = 0;
          });
    }
  }
}
