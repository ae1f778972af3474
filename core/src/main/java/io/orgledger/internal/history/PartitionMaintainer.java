package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.StoreClient;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which updates one partition needs, and runs them one at a time. It has no authority: the
 * manifest's compare-and-swap orders the updates of several replicas.
 */
final class PartitionMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionMaintainer.class);

  /** Empty interval objects are left for this many ingest delays, which spares an idle cluster. */
  private static final int IDLE_DELAY_FACTOR = 5;

  /** Bounds the listing. Each log also has one object that no pass can ingest yet. */
  private static final int MAX_PENDING_OBJECT_COUNT = 1000;

  /** The steps of merges between two ingests; each record is merged twice. */
  private static final int MAX_MERGE_STEP_COUNT = 3;

  /** A concurrent update explains a few failures, but not this many in a row. */
  private static final int MAX_STALE_FAILURE_COUNT = 10;

  /** The part of the memory budget's work limit for the decompressed records of one step. */
  private static final int OPEN_WORK_LIMIT_DIVISOR = 24;

  /** Above the compression ratio of usage events, so that a step decompresses each block once. */
  private static final int MAX_OPEN_STEP_COUNT = 6;

  private static final long FAILURE_PAUSE_NANOS = SECONDS.toNanos(30);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final HistorySettings settings;
  private final PartitionCompactor compactor;
  private final ArchiveMemory memory;
  private final Metrics metrics;
  private final Map<Step, StepFailure> failures = new EnumMap<>(Step.class);
  private StoredManifest stored;

  /** The sequence number of the last manifest that this replica has swept. */
  private long sweptSequence;

  private long nextReadNanos;
  private long delayStartNanos;
  private boolean wasIdle;
  private long logId;
  private long maxOpenBytes;

  /** Null in a standby, whose partitions have one maintainer each. */
  private @Nullable PartitionAssignment assignment;

  private enum Step {
    READ,
    INGEST,
    ERASE,
    EXPIRE,
    MERGE
  }

  /** The latest of {@code count} consecutive failures. */
  private record StepFailure(ArchiveTask.Failure failure, int count, long nanos) {
    boolean isPersistent() {
      return !failure.isStale() || count >= MAX_STALE_FAILURE_COUNT;
    }
  }

  PartitionMaintainer(
      int partition,
      Scheduler scheduler,
      StoreClient store,
      HistorySettings settings,
      ArchiveMemory memory,
      Metrics metrics) {
    this.memory = memory;
    this.scheduler = scheduler;
    this.store = store;
    this.settings = settings;
    this.metrics = metrics;
    maxOpenBytes = settings.stepBytes();
    compactor = new PartitionCompactor(settings);
    stored = StoredManifest.ofAbsent(partition);
    nextReadNanos = scheduler.getNanos();
    startDelay();
  }

  /** Lets the steps of a replica with a large memory budget keep more records decompressed. */
  void setWorkLimitBytes(long workLimitBytes) {
    long stepBytes = settings.stepBytes();
    maxOpenBytes =
        Math.max(
            stepBytes,
            Math.min(MAX_OPEN_STEP_COUNT * stepBytes, workLimitBytes / OPEN_WORK_LIMIT_DIVISOR));
  }

  /** Later passes change nothing unless {@code assignment} gives the partition to {@code logId}. */
  void setAssignment(long logId, PartitionAssignment assignment) {
    this.logId = logId;
    this.assignment = assignment;
  }

  /**
   * Returns whether the other members may still leave the partition to {@code logId}. They do so
   * again if it stops being busy before the selected member has put a manifest.
   */
  boolean isKeptBy(long logId, PartitionAssignment assignment) {
    return stored.manifest().getMaintainerLogId() == logId
        && !assignment.eligibleLogIds().isEmpty();
  }

  /** The jitter keeps the partitions of a fleet from ingesting in the same second. */
  private void startDelay() {
    delayStartNanos =
        scheduler.getNanos() - scheduler.getRandom().nextLong(settings.ingestDelayNanos() / 2);
  }

  /**
   * Reads the manifest unless it was read recently. Another maintainer may have left an erasure
   * pending in it, which no interval object shows any more.
   */
  void refreshManifest(Runnable onDone) {
    if (scheduler.getNanos() - nextReadNanos < 0) {
      onDone.run();
      return;
    }
    nextReadNanos = scheduler.getNanos() + settings.getManifestRefreshNanos();
    // The next pass reports a damaged manifest.
    stored.reloadOrRestore(
        new ArchiveTask(scheduler, store, failure -> onDone.run()),
        current -> {
          stored = current;
          onDone.run();
        });
  }

  /** Returns whether {@code intervals} or the last manifest call for a pass. */
  boolean isPassDue(List<Interval> intervals) {
    List<Interval> pending =
        intervals.stream()
            .filter(interval -> interval.getEndTime() > stored.manifest().getEndTime())
            .toList();
    boolean isIdle = pending.stream().noneMatch(IntervalListing::hasContent);
    if (wasIdle && !isIdle) {
      startDelay();
    }
    wasIdle = isIdle;
    long delayNanos = settings.ingestDelayNanos() * (isIdle ? IDLE_DELAY_FACTOR : 1);
    return hasBacklog(intervals)
        || scheduler.getNanos() - delayStartNanos >= delayNanos
        || pending.size() - pending.stream().mapToLong(Interval::getLogId).distinct().count()
            >= MAX_PENDING_OBJECT_COUNT
        || stored.manifest().getPendingErasuresCount() > 0
        || intervals.stream()
            .anyMatch(interval -> interval.getHasErasure() && IntervalListing.hasContent(interval));
  }

  /**
   * Returns whether a merge or erasure is running, or {@code intervals} fill most of a step. The
   * objects that span the manifest's end do not count, since every log has one after each step.
   */
  boolean hasBacklog(List<Interval> intervals) {
    long pendingBytes =
        intervals.stream()
            .filter(interval -> interval.getAfterTime() >= stored.manifest().getEndTime())
            .mapToLong(interval -> IntervalListing.getSectionLength(interval, stored.partition()))
            .sum();
    return stored.manifest().hasMerge()
        || stored.manifest().hasErasureStep()
        || pendingBytes >= settings.stepBytes() / 4 * 3L;
  }

  /**
   * Runs the updates that are due, and reports whether the manifest has changed.
   *
   * @param expiryMillis the epoch time from which the retention counts back, or 0 if unknown
   * @param maxErasureTime later erasures wait, since a standby lacks them (safety rule 55)
   */
  void runPass(
      IntervalListing listing, long expiryMillis, long maxErasureTime, Consumer<Boolean> callback) {
    startDelay();
    new Pass(listing, expiryMillis, maxErasureTime, callback).readManifest();
  }

  /** Returns whether the last pass has left no record from before an erasure up to {@code time}. */
  boolean hasCompletedErasures(long time) {
    HistoryManifest manifest = stored.manifest();
    return manifest.getEndTime() >= time
        && manifest.getSequence() == sweptSequence
        && manifest.getPendingErasuresList().stream().allMatch(erasure -> erasure.getTime() > time);
  }

  private boolean isPrimaryAtLevel4() {
    return assignment != null && store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4);
  }

  void listProblems(Consumer<Problem> sink) {
    failures.forEach(
        (step, last) -> {
          if (last.isPersistent()) {
            String description =
                "partition %d of the history fails in step %s: %s"
                    .formatted(stored.partition(), step, last.failure().reason());
            sink.accept(new Problem(Problem.Kind.HISTORY, null, description));
          }
        });
  }

  private final class Pass {
    private final IntervalListing listing;
    private final long clockMillis;
    private final long expiryMillis;
    private final long maxErasureTime;
    private final long retentionMillis;
    private final Consumer<Boolean> callback;
    private boolean hasChanged;

    /** The memory of the running step. */
    private ArchiveMemory stepMemory = memory.createChild();

    Pass(
        IntervalListing listing,
        long expiryMillis,
        long maxErasureTime,
        Consumer<Boolean> callback) {
      this.listing = listing;
      clockMillis = expiryMillis;
      this.maxErasureTime = maxErasureTime;
      this.callback = callback;
      OptionalLong longestMillis = listing.findRetentionMillis();
      // A standby has no members, and its settings have the retention.
      this.expiryMillis =
          longestMillis.isPresent() || listing.memberLogIds().isEmpty() ? expiryMillis : 0;
      retentionMillis = Math.max(settings.retentionMillis(), longestMillis.orElse(0));
    }

    void readManifest() {
      ArchiveTask task = createTask(Step.READ, this::finish);
      stored.reloadOrRestore(
          task,
          current -> {
            stored = current;
            nextReadNanos = scheduler.getNanos() + settings.getManifestRefreshNanos();
            failures.remove(Step.READ);
            long overdueTime =
                listing.maxTime() - NANOSECONDS.toMicros(settings.ingestDelayNanos() / 2 * 3);
            if (assignment != null
                && !assignment.isMaintainer(logId, current.manifest(), overdueTime)) {
              finish();
              return;
            }
            if (current.manifest().getSequence() == sweptSequence) {
              ingestIntervals();
              return;
            }
            current.sweepGarbage(
                task,
                () -> {
                  sweptSequence = current.manifest().getSequence();
                  ingestIntervals();
                });
          });
    }

    /** Erasures and the size of the listing depend on it, so it catches up before any merge. */
    private void ingestIntervals() {
      long previousTime = stored.manifest().getEndTime();
      runUpdate(
          Step.INGEST,
          (update, commit) ->
              compactor.ingestIntervals(
                  update,
                  listing,
                  store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4) ? clockMillis : 0,
                  hasAdvanced -> {
                    if (hasAdvanced) {
                      commit.run();
                    } else {
                      applyErasures();
                    }
                  }),
          () -> {
            if (stored.manifest().getEndTime() > previousTime) {
              ingestIntervals();
            } else {
              applyErasures();
            }
          });
    }

    private void applyErasures() {
      if (!stored.manifest().hasErasureStep()
          && stored.manifest().getPendingErasuresList().stream()
              .allMatch(erasure -> erasure.getTime() > maxErasureTime)) {
        dropExpiredRuns();
      } else {
        // A standby needs the erasures of each window in one pass.
        boolean maySplit = isPrimaryAtLevel4();
        runUpdate(
            Step.ERASE,
            (update, commit) ->
                PartitionEraser.applyErasures(update, settings, maxErasureTime, maySplit, commit),
            this::dropExpiredRuns);
      }
    }

    private void dropExpiredRuns() {
      List<ChangeRun> expired =
          PartitionCompactor.findExpiredRuns(stored.manifest(), computeExpiredTime());
      if (expired.isEmpty()) {
        mergeRuns(0);
      } else {
        runUpdate(
            Step.EXPIRE,
            (update, commit) -> PartitionCompactor.dropRuns(update, expired, commit),
            () -> mergeRuns(0));
      }
    }

    /**
     * A stop of the fleet leaves the retention clock behind the records' times for weeks. So a run
     * has also expired once both that clock and the wall clock have advanced by the retention.
     */
    private long computeExpiredTime() {
      long expiredMillis = expiryMillis - retentionMillis;
      long wallExpiredTime = MILLISECONDS.toMicros(scheduler.getWallMillis() - retentionMillis);
      return stored.manifest().getRunsList().stream()
          .filter(run -> run.getIngestMillis() != 0 && run.getIngestMillis() <= expiredMillis)
          .mapToLong(run -> Math.min(run.getEndTime(), wallExpiredTime))
          .reduce(MILLISECONDS.toMicros(expiredMillis), Math::max);
    }

    private void mergeRuns(int stepCount) {
      HistoryManifest.Merge merge = compactor.findMerge(stored.manifest(), retentionMillis);
      if (merge == null
          || stored.manifest().hasErasureStep()
          || stepCount == MAX_MERGE_STEP_COUNT) {
        finish();
      } else {
        runUpdate(
            Step.MERGE,
            (update, commit) -> compactor.advanceMerge(update, merge, commit),
            () -> mergeRuns(stepCount + 1));
      }
    }

    private void finish() {
      stepMemory.close();
      callback.accept(hasChanged);
    }

    /** A damaged object stops only the steps that need it. */
    private void runUpdate(Step step, BiConsumer<ManifestUpdate, Runnable> body, Runnable next) {
      StepFailure last = failures.get(step);
      if (last != null
          && last.isPersistent()
          && scheduler.getNanos() - last.nanos() < FAILURE_PAUSE_NANOS) {
        next.run();
        return;
      }
      var update = new ManifestUpdate(createTask(step, next), stored, settings);
      update
          .next
          .setMaintainerLogId(logId)
          .setHasCopy(stored.manifest().getHasCopy() || isPrimaryAtLevel4());
      body.accept(
          update,
          () ->
              update.commit(
                  committed -> {
                    stored = committed;
                    sweptSequence = committed.manifest().getSequence();
                    hasChanged = true;
                    failures.remove(step);
                    metrics
                        .getCounter(
                            "history_updates_total{step=\""
                                + step.name().toLowerCase(Locale.ROOT)
                                + "\"}")
                        .increment();
                    next.run();
                  }));
    }

    private ArchiveTask createTask(Step step, Runnable onDamage) {
      stepMemory.close();
      stepMemory = memory.createChild();
      ArchiveTask task =
          ArchiveTask.createForMaintenance(
              scheduler,
              store,
              stepMemory,
              settings,
              failure -> {
                StepFailure last = failures.get(step);
                failures.put(
                    step,
                    new StepFailure(
                        failure, last == null ? 1 : last.count() + 1, scheduler.getNanos()));
                LOGGER.debug(
                    "partition {}: step {} failed: {}", stored.partition(), step, failure.reason());
                if (failure.isStale()) {
                  finish();
                } else {
                  onDamage.run();
                }
              });
      task.setMaxOpenBytes(maxOpenBytes);
      return task;
    }
  }
}
