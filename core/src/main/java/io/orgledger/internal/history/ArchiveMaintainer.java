package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toMap;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Maintains this replica's share of the history's partitions. The maintainer of the first partition
 * also deletes the interval objects that all partitions have ingested, and monitors the closed
 * time.
 */
public final class ArchiveMaintainer {
  /** A replica without partitions lists only to follow the latest clock, after this many polls. */
  private static final int IDLE_POLL_COUNT = 6;

  /** Updates that run together overlap their waits for the store. */
  private static final int MAX_PASS_CONCURRENCY = 2;

  /** The time within which an erasure must complete, which waits for every partition's ingest. */
  private static final long MAX_POLL_NANOS = MINUTES.toNanos(2);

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
  private final ClosedTimeMonitor monitor;
  private final Map<Integer, PartitionMaintainer> partitions = new TreeMap<>();
  private List<StoredManifest> manifests = StoredManifest.listAbsent();

  /** The logs whose end markers the previous poll has listed. */
  private Set<Long> endedLogIds = Set.of();

  private long lastPollNanos;
  private long nextManifestReadNanos;
  private long idlePollCount;
  private long closedTime;

  /**
   * {@code scheduler} and {@code store} must end with the log of {@code changes}.
   *
   * @param onUnknownLog gets a log that is neither retired nor a member, and must get it sealed
   * @param expiryMillis returns the epoch time that has certainly passed, or 0
   */
  public ArchiveMaintainer(
      long logId,
      Scheduler scheduler,
      StoreClient store,
      ChangeLog changes,
      Supplier<View> view,
      LongConsumer onUnknownLog,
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
    monitor = new ClosedTimeMonitor(scheduler, store, settings.intervalNanos(), onUnknownLog);
    nextManifestReadNanos = scheduler.getNanos();
    lastPollNanos = nextManifestReadNanos;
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
      monitor.listProblems(sink);
      if (!partitions.isEmpty() && scheduler.getNanos() - lastPollNanos > MAX_POLL_NANOS) {
        String description =
            "the maintenance of the history's partitions %s has been in one pass for over %d s"
                .formatted(partitions.keySet(), NANOSECONDS.toSeconds(MAX_POLL_NANOS));
        sink.accept(new Problem(Problem.Kind.HISTORY, null, description));
      }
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
    lastPollNanos = scheduler.getNanos();
    assignPartitions();
    if (!partitions.containsKey(0)) {
      monitor.clearLogs();
    }
    if (!settings.isActiveAt(store.getFeatureLevel())
        || (partitions.isEmpty() && ++idlePollCount % IDLE_POLL_COUNT != 0)) {
      schedulePoll();
    } else if (partitions.isEmpty()) {
      IntervalListing.listLatestTime(
          store,
          latestTime -> {
            changes.advanceClock(latestTime);
            schedulePoll();
          });
    } else {
      createTask()
          .<PartitionMaintainer, Boolean>mapAll(
              List.copyOf(partitions.values()),
              (partition, onDone) -> partition.refreshManifest(() -> onDone.accept(true)),
              unused -> IntervalListing.listLatestIntervals(store, this::loadListing));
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

  /**
   * The first listing only bounds the closed time, so one page suffices. With two full listings in
   * each pass, a slow store would list the objects more slowly than the logs create them.
   */
  private void loadListing(List<Interval> latest, boolean isComplete) {
    changes.advanceClock(IntervalListing.findLatestTime(latest));
    if (isComplete) {
      runDuePasses(latest, latest, onLoaded -> IntervalListing.load(store, latest, onLoaded));
    } else {
      IntervalListing.load(
          store,
          latest,
          listing ->
              runDuePasses(latest, listing.intervals(), onLoaded -> onLoaded.accept(listing)));
    }
  }

  private void runDuePasses(
      List<Interval> latest, List<Interval> intervals, Consumer<Consumer<IntervalListing>> loader) {
    // Only these markers precede the listing of the members.
    Set<Long> earlierEndedLogIds = new HashSet<>(endedLogIds);
    earlierEndedLogIds.addAll(listEndedLogIds(latest));
    endedLogIds = listEndedLogIds(intervals);
    List<PartitionMaintainer> due =
        partitions.values().stream().filter(partition -> partition.isPassDue(intervals)).toList();
    if (due.isEmpty()) {
      collectWithoutPass(intervals);
      return;
    }
    loader.accept(
        listing ->
            createTask()
                .<PartitionMaintainer, Boolean>mapAll(
                    due,
                    MAX_PASS_CONCURRENCY,
                    (partition, onDone) -> runPass(partition, listing, onDone),
                    changeFlags ->
                        finishPasses(earlierEndedLogIds, listing, changeFlags.contains(true))));
  }

  private static Set<Long> listEndedLogIds(List<Interval> intervals) {
    return intervals.stream()
        .filter(interval -> interval.getKind() == Interval.Kind.KIND_END)
        .map(Interval::getLogId)
        .collect(toSet());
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

  private void finishPasses(
      Set<Long> earlierEndedLogIds, IntervalListing listing, boolean hasChanged) {
    boolean hasBacklog =
        hasChanged
            && partitions.values().stream()
                .anyMatch(partition -> partition.hasBacklog(listing.intervals()));
    Runnable next = hasBacklog ? this::poll : this::schedulePoll;
    if (!partitions.containsKey(0)) {
      next.run();
      return;
    }
    Set<Long> retiredLogIds = new HashSet<>(earlierEndedLogIds);
    retiredLogIds.removeAll(listing.memberLogIds());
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
        current ->
            createTask()
                .<StoredManifest, Boolean>mapAll(
                    current.stream().filter(stored -> !manifests.contains(stored)).toList(),
                    (stored, onCopied) ->
                        new ManifestCopy(store, stored.partition())
                            .storeVersion(stored.manifest(), () -> onCopied.accept(true)),
                    unused -> {
                      manifests = current;
                      onLoaded.run();
                    }));
  }

  private long getIngestedTime() {
    return manifests.stream()
        .mapToLong(stored -> stored.manifest().getEndTime())
        .min()
        .orElseThrow();
  }

  private void deleteGarbage(List<Interval> intervals, Set<Long> retiredLogIds, Runnable next) {
    Set<Long> memberLogIds = view.get().getMembers().stream().map(Member::logId).collect(toSet());
    monitor.observeLogs(
        IntervalListing.ofAllLogs(intervals, memberLogIds, /* maxTime= */ 0), getIngestedTime());
    List<Interval> garbage = listIngestedObjects(intervals, getIngestedTime());
    Set<Interval> remaining = new HashSet<>(intervals);
    garbage.forEach(remaining::remove);
    Set<Long> remainingLogIds =
        remaining.stream()
            .filter(interval -> interval.getKind() != Interval.Kind.KIND_END)
            .map(Interval::getLogId)
            .collect(toSet());
    // A log with an object and no end marker would stop the closed time.
    List<Interval> markers =
        intervals.stream()
            .filter(interval -> interval.getKind() == Interval.Kind.KIND_END)
            .filter(marker -> marker.getEndTime() <= getIngestedTime())
            .filter(marker -> retiredLogIds.contains(marker.getLogId()))
            .filter(marker -> !remainingLogIds.contains(marker.getLogId()))
            .toList();
    deleteObjects(garbage, () -> deleteObjects(markers, next));
  }

  private void deleteObjects(List<Interval> objects, Runnable onDeleted) {
    store.deleteAllUnlessDenied(
        objects.stream().map(HistoryNames::getIntervalName).toList(),
        onDeleted,
        this::schedulePoll);
  }

  /**
   * Returns the objects that no partition needs (safety rule 48), without end markers. The last
   * object of an open log stays until its end marker, in case its member object is deleted. A
   * sealed object does not: no reader awaits its log, so nothing would restore a deleted marker. An
   * object with an erasure stays while older records remain, since it speeds up their ingest.
   */
  private static List<Interval> listIngestedObjects(List<Interval> intervals, long ingestedTime) {
    Set<Long> endedLogIds = listEndedLogIds(intervals);
    Map<Long, Long> lastTimesByLogId =
        intervals.stream().collect(toMap(Interval::getLogId, Interval::getEndTime, Math::max));
    long remainingAfterTime =
        intervals.stream()
            .filter(
                interval ->
                    interval.getEndTime() > ingestedTime && IntervalListing.hasContent(interval))
            .mapToLong(Interval::getAfterTime)
            .min()
            .orElse(Long.MAX_VALUE);
    return intervals.stream()
        .filter(interval -> interval.getKind() != Interval.Kind.KIND_END)
        .filter(interval -> interval.getEndTime() <= ingestedTime)
        .filter(
            interval ->
                interval.getKind() == Interval.Kind.KIND_SEALED
                    || endedLogIds.contains(interval.getLogId())
                    || interval.getEndTime()
                        < lastTimesByLogId.getOrDefault(interval.getLogId(), 0L))
        .filter(
            interval -> !interval.getHasErasure() || interval.getEndTime() <= remainingAfterTime)
        .toList();
  }
}
