package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.stream.Collectors.toSet;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Maintains this replica's share of the history's partitions. The maintainer of the first partition
 * also deletes the interval objects that all partitions have ingested.
 */
public final class ArchiveMaintainer {
  /** A replica without partitions lists only to follow the latest clock, after this many polls. */
  private static final int IDLE_POLL_COUNT = 6;

  /** Updates that run together overlap their waits for the store. */
  private static final int MAX_PASS_CONCURRENCY = 2;

  private final long logId;
  private final Scheduler scheduler;
  private final StoreClient store;
  private final HistorySettings settings;
  private final ChangeLog changes;
  private final Supplier<View> view;
  private final LongSupplier expiryMillis;
  private final ArchiveMemory memory;
  private final long workLimitBytes;
  private final Metrics metrics;
  private final Map<Integer, PartitionMaintainer> partitions = new TreeMap<>();
  private List<StoredManifest> manifests = StoredManifest.listAbsent();
  private long nextManifestReadNanos;
  private long idlePollCount;
  private long closedTime;

  /**
   * {@code scheduler} and {@code store} must end with the log of {@code changes}.
   *
   * @param expiryMillis returns the epoch time that has certainly passed, or 0
   */
  public ArchiveMaintainer(
      long logId,
      Scheduler scheduler,
      StoreClient store,
      ChangeLog changes,
      Supplier<View> view,
      LongSupplier expiryMillis,
      MemoryBudget.Account memory,
      Metrics metrics) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.store = store;
    settings = changes.getSettings();
    this.changes = changes;
    this.view = view;
    this.expiryMillis = expiryMillis;
    this.memory = new ArchiveMemory(memory, scheduler);
    workLimitBytes = memory.getBudget().getWorkLimitBytes();
    this.metrics = metrics;
    nextManifestReadNanos = scheduler.getNanos();
  }

  public void start() {
    if (settings.isEnabled()) {
      metrics.setGauge("history_partitions", partitions::size);
      metrics.setGauge("history_closed_time_millis", () -> MICROSECONDS.toMillis(closedTime));
      metrics.getProblems().setSource("history", this::listProblems);
      schedulePoll();
    }
  }

  private void listProblems(Consumer<Problem> sink) {
    if (store.isActive()) {
      partitions.values().forEach(partition -> partition.listProblems(sink));
      if (!changes.admitsWrite(0)) {
        sink.accept(
            new Problem(
                Problem.Kind.HISTORY,
                null,
                "writes are refused until their change records are stored under "
                    + ObjectNames.INTERVAL_PREFIX));
      }
    }
  }

  private void schedulePoll() {
    scheduler.schedule(settings.intervalNanos(), this::poll);
  }

  private void poll() {
    assignPartitions();
    if (!settings.isActiveAt(store.getFeatureLevel())
        || (partitions.isEmpty() && ++idlePollCount % IDLE_POLL_COUNT != 0)) {
      schedulePoll();
    } else if (partitions.isEmpty()) {
      store.listPage(
          ObjectNames.INTERVAL_PREFIX,
          null,
          page -> {
            changes.advanceClock(
                IntervalListing.findLatestTime(IntervalListing.parseNames(page.names())));
            schedulePoll();
          });
    } else {
      createTask()
          .<PartitionMaintainer, Boolean>mapAll(
              List.copyOf(partitions.values()),
              (partition, onDone) -> partition.refreshManifest(() -> onDone.accept(true)),
              unused -> IntervalListing.listIntervals(store, this::runDuePasses));
    }
  }

  private PartitionMaintainer createMaintainer(int partition) {
    var maintainer =
        new PartitionMaintainer(partition, scheduler, store, settings, memory, metrics);
    maintainer.setWorkLimitBytes(workLimitBytes);
    return maintainer;
  }

  private void assignPartitions() {
    List<Member> members =
        view.get().getCandidates().stream()
            .sorted(Comparator.comparingLong(Member::logId))
            .toList();
    for (int partition = 0; partition < HistoryNames.PARTITION_COUNT; partition++) {
      PartitionAssignment assignment =
          members.isEmpty() ? null : PartitionAssignment.compute(members, partition);
      PartitionMaintainer current = partitions.get(partition);
      if (assignment != null
          && (assignment.selectedLogId() == logId
              || (current != null && current.isKeptBy(logId, assignment)))) {
        partitions
            .computeIfAbsent(partition, this::createMaintainer)
            .setAssignment(logId, assignment);
      } else {
        partitions.remove(partition);
      }
    }
  }

  private void runDuePasses(List<Interval> intervals) {
    changes.advanceClock(IntervalListing.findLatestTime(intervals));
    List<PartitionMaintainer> due =
        partitions.values().stream().filter(partition -> partition.isPassDue(intervals)).toList();
    if (due.isEmpty()) {
      collectWithoutPass(intervals);
      return;
    }
    IntervalListing.load(
        store,
        intervals,
        listing ->
            createTask()
                .<PartitionMaintainer, Boolean>mapAll(
                    due,
                    MAX_PASS_CONCURRENCY,
                    (partition, onDone) -> runPass(partition, listing, onDone),
                    changeFlags -> finishPasses(intervals, listing, changeFlags.contains(true))));
  }

  /** A delayed put can store an ingested object again, and erasures wait for its deletion. */
  private void collectWithoutPass(List<Interval> intervals) {
    Runnable collect =
        () -> deleteGarbage(intervals, /* retiredLogIds= */ Set.of(), this::schedulePoll);
    if (!partitions.containsKey(0)) {
      schedulePoll();
    } else if (scheduler.getNanos() - nextManifestReadNanos >= 0) {
      reloadManifests(collect);
    } else {
      collect.run();
    }
  }

  private ArchiveTask createTask() {
    // The maintainer of a damaged manifest reports it.
    return new ArchiveTask(scheduler, store, failure -> schedulePoll());
  }

  private void runPass(
      PartitionMaintainer partition, IntervalListing listing, Consumer<Boolean> callback) {
    partition.runPass(
        listing,
        expiryMillis.getAsLong(),
        Standbys.getErasedTime(changes.getClusterRecord()),
        callback);
  }

  private void finishPasses(List<Interval> earlier, IntervalListing listing, boolean hasChanged) {
    boolean hasBacklog =
        hasChanged
            && partitions.values().stream()
                .anyMatch(partition -> partition.hasBacklog(listing.intervals()));
    Runnable next = hasBacklog ? this::poll : this::schedulePoll;
    if (!partitions.containsKey(0)) {
      next.run();
      return;
    }
    // Only the objects of the earlier listing precede the listing of the members.
    Set<Long> retiredLogIds =
        earlier.stream()
            .filter(interval -> interval.getKind() == Interval.Kind.KIND_END)
            .map(Interval::getLogId)
            .filter(endedLogId -> !listing.memberLogIds().contains(endedLogId))
            .collect(toSet());
    reloadManifests(
        () -> {
          closedTime = listing.computeClosedTime(getIngestedTime(), Set.of());
          deleteGarbage(listing.intervals(), retiredLogIds, next);
        });
  }

  private void reloadManifests(Runnable onLoaded) {
    nextManifestReadNanos = scheduler.getNanos() + settings.getManifestRefreshNanos();
    StoredManifest.reloadAll(
        createTask(),
        manifests,
        current -> {
          manifests = current;
          onLoaded.run();
        });
  }

  private long getIngestedTime() {
    return manifests.stream()
        .mapToLong(stored -> stored.manifest().getEndTime())
        .min()
        .orElseThrow();
  }

  private void deleteGarbage(List<Interval> intervals, Set<Long> retiredLogIds, Runnable next) {
    store.deleteAllUnlessDenied(
        listGarbage(intervals, retiredLogIds, getIngestedTime()), next, this::schedulePoll);
  }

  /**
   * Returns the objects that no partition needs (safety rule 48). The end marker of a member stays.
   * So does an object with an erasure while older records remain, since it speeds up their ingest.
   */
  private static List<String> listGarbage(
      List<Interval> intervals, Set<Long> retiredLogIds, long ingestedTime) {
    long remainingAfterTime =
        intervals.stream()
            .filter(
                interval ->
                    interval.getEndTime() > ingestedTime && IntervalListing.hasContent(interval))
            .mapToLong(Interval::getAfterTime)
            .min()
            .orElse(Long.MAX_VALUE);
    return intervals.stream()
        .filter(interval -> interval.getEndTime() <= ingestedTime)
        .filter(
            interval ->
                interval.getKind() == Interval.Kind.KIND_END
                    ? retiredLogIds.contains(interval.getLogId())
                    : !interval.getHasErasure() || interval.getEndTime() <= remainingAfterTime)
        .map(HistoryNames::getIntervalName)
        .toList();
  }
}
