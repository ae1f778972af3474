package io.orgledger.internal.requestid;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.IdWindows;
import io.orgledger.internal.page.Layout;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.time.TimeBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects one key's background merges: of adjacent recent runs of similar size, of old runs whose
 * timestamps overlap, and of runs that have erased results. No checkpoint waits for a merge: the
 * first checkpoint after its end publishes the outputs and drops the inputs.
 */
public final class IdCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdCompactor.class);
  private static final long FAILURE_PAUSE_NANOS = SECONDS.toNanos(10);
  private static final int MIN_INPUT_COUNT = 4;
  private static final int MAX_INPUT_COUNT = 8;

  /** Bounds the work that a handoff discards. */
  private static final int MAX_OUTPUT_PAGE_COUNT = 512;

  private final String key;
  private final Scheduler scheduler;
  private final PageStore pages;
  private final StateSettings settings;
  private final MergePermits permits;
  private final List<IdMerge> merges = new ArrayList<>(0);
  private @Nullable Runnable onIdle;
  private @Nullable Long failureNanos;
  private boolean stopped;

  public IdCompactor(
      String key,
      Scheduler scheduler,
      PageStore pages,
      StateSettings settings,
      MergePermits permits) {
    this.key = key;
    this.scheduler = scheduler;
    this.pages = pages;
    this.settings = settings;
    this.permits = permits;
  }

  /**
   * Starts what the saved {@code layout} needs while permits last: the removal of results and
   * hashes below {@code erasedVersion}, then merges, smallest first, then one partitioning by
   * timestamp. No checkpoint may be running.
   */
  public void startMerges(long round, long erasedVersion, Layout layout) {
    List<IdRun> runs = layout.idRuns();
    for (IdRun run : runs) {
      if (IdRunWriter.hasErasedContent(run, erasedVersion, pages) && !isInput(run)) {
        tryStartMerge(round, erasedVersion, List.of(run), IdMerge::writeSingleRun);
      }
    }
    TimeBounds now = layout.getConfirmedTime(pages.readTime());
    List<IdRun> oldRuns = runs.subList(0, IdWindows.countOldRuns(runs, now.getEarliestSeconds()));
    List<IdRun> recentRuns = runs.subList(oldRuns.size(), runs.size());
    for (int end = recentRuns.size(); end >= MIN_INPUT_COUNT; end--) {
      tryStartMerge(round, erasedVersion, selectInputs(recentRuns, end), IdMerge::writeSingleRun);
    }
    long fromMillis =
        Math.min(
            IdWindows.getOldestTimestampMillis(now),
            CollisionFinder.getUnneededTimestampMillis(layout.collisions()));
    tryStartMerge(
        round,
        erasedVersion,
        selectOverlappingRuns(oldRuns, layout.collisions().getSearchedVersion()),
        merge -> merge.writePartitions(fromMillis, settings.getSmallRunBytes()));
  }

  /**
   * Rewrites the next run of {@code selected} without its ids that have no timestamp. Like a
   * partitioning, it requires a run that is old and searched for collisions. No checkpoint may be
   * running.
   */
  public RewriteStatus removeExpiredResults(
      long round, long erasedVersion, Layout layout, ExpiredResultRuns selected) {
    if (!isIdle()) {
      return RewriteStatus.RUNNING;
    }
    List<IdRun> runs = layout.idRuns();
    int oldCount =
        IdWindows.countOldRuns(
            runs, layout.getConfirmedTime(pages.readTime()).getEarliestSeconds());
    for (int index = 0; index < runs.size(); index++) {
      IdRun run = runs.get(index);
      if (selected.containsRun(run) && !isInput(run)) {
        if (index >= oldCount
            || run.getLastVersion() > layout.collisions().getSearchedVersion()
            || isPaused()) {
          return RewriteStatus.DEFERRED;
        }
        tryStartMerge(round, erasedVersion, List.of(run), IdMerge::writeTimestampedIds);
        return RewriteStatus.RUNNING;
      }
    }
    return RewriteStatus.FINISHED;
  }

  private boolean isIdle() {
    return merges.stream().noneMatch(merge -> merge.getStatus() == IdMerge.Status.RUNNING);
  }

  private void tryStartMerge(
      long round, long erasedVersion, List<IdRun> inputs, Consumer<IdMerge> starter) {
    long pageBytes = (long) settings.idPageCount() * IdRecords.RECORD_BYTES;
    Reservation memory =
        stopped || inputs.isEmpty() || isPaused()
            ? null
            : permits.tryAcquire(key, inputs, pageBytes);
    if (memory != null) {
      IdMerge.WriterFactory writerFactory =
          (onWritten, onFailure) ->
              new IdRunWriter(
                  key, round, erasedVersion, scheduler, pages, settings, onWritten, onFailure);
      IdMerge merge = new IdMerge(key, inputs, pages, memory, writerFactory, this::finishMerge);
      merges.add(merge);
      starter.accept(merge);
    }
  }

  private boolean isPaused() {
    return failureNanos != null && scheduler.getNanos() - failureNanos < FAILURE_PAUSE_NANOS;
  }

  /** The search for collisions needs the runs that it has not passed in the order of versions. */
  private List<IdRun> selectOverlappingRuns(List<IdRun> oldRuns, long searchedVersion) {
    if (oldRuns.stream().anyMatch(this::isInput)) {
      return List.of();
    }
    List<IdRun> inputs =
        TimestampPartitions.selectInputs(
            oldRuns.stream().filter(run -> run.getLastVersion() <= searchedVersion).toList());
    // Ids with one timestamp cannot be divided, so their run could grow without a limit.
    int pageCount = inputs.stream().mapToInt(IdRun::getPagesCount).sum();
    return pageCount <= MAX_INPUT_COUNT * MAX_OUTPUT_PAGE_COUNT ? inputs : List.of();
  }

  /** Selects runs before {@code end} whose merge makes each at least 2.5 times as large. */
  private List<IdRun> selectInputs(List<IdRun> runs, int end) {
    long totalBytes = 0;
    long largestBytes = 0;
    int pageCount = 0;
    for (int start = end - 1; start >= Math.max(0, end - MAX_INPUT_COUNT); start--) {
      IdRun run = runs.get(start);
      totalBytes += run.getSizeBytes();
      largestBytes = Math.max(largestBytes, run.getSizeBytes());
      pageCount += run.getPagesCount();
      if (isInput(run)
          || pageCount > MAX_OUTPUT_PAGE_COUNT
          || !IdWindows.canShareRun(
              run.getFirstFlushSeconds(), runs.get(end - 1).getLastFlushSeconds())) {
        break;
      }
      if (end - start >= MIN_INPUT_COUNT && largestBytes * 5 <= totalBytes * 2) {
        return List.copyOf(runs.subList(start, end));
      }
    }
    return List.of();
  }

  /** Returns whether a merge that no checkpoint has published reads {@code run}. */
  public boolean isInput(IdRun run) {
    for (IdMerge merge : merges) {
      if (merge.inputs.contains(run)) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the inputs of finished merges in {@code runs}, and returns those merges. */
  public List<IdMerge> publishOutputs(List<IdRun> runs) {
    List<IdMerge> finished =
        merges.stream().filter(merge -> merge.getStatus() == IdMerge.Status.FINISHED).toList();
    for (IdMerge merge : finished) {
      checkInvariant(
          runs.containsAll(merge.inputs),
          "key %s: the inputs of a merge are not in the index",
          key);
      int start = runs.indexOf(merge.inputs.get(0));
      runs.removeAll(merge.inputs);
      runs.addAll(start, merge.getOutputs());
    }
    merges.removeAll(finished);
    return finished;
  }

  /** Returns whether a checkpoint would publish a merge. */
  public boolean hasOutputs() {
    return merges.stream().anyMatch(merge -> merge.getStatus() == IdMerge.Status.FINISHED);
  }

  /** Returns the names of the pages that later checkpoints may publish. */
  public Set<String> listUnpublishedPages() {
    return merges.stream()
        .flatMap(IdMerge::streamWrittenPages)
        .map(PageAddress::getObjectName)
        .collect(Collectors.toSet());
  }

  public boolean hasMerges() {
    return !merges.isEmpty();
  }

  /** Runs {@code task} once no merge is running. */
  public void runWhenIdle(Runnable task) {
    if (isIdle()) {
      onIdle = null;
      scheduler.execute(task);
    } else {
      onIdle = task;
    }
  }

  private void finishMerge(@Nullable PageFailure failure) {
    if (failure != null) {
      // A newer holder may have dropped an input. Otherwise a later read may succeed.
      LOGGER.warn(
          "key \"{}\": cannot merge request ids: {}", Text.escapeForLog(key), failure.reason());
      failureNanos = scheduler.getNanos();
      merges.removeIf(merge -> merge.getStatus() == IdMerge.Status.ABORTED);
    }
    permits.release(key);
    if (onIdle != null) {
      runWhenIdle(onIdle);
    }
  }

  /** Cancels all merges, and deletes the outputs that no checkpoint has published. */
  public void stop() {
    stopped = true;
    for (IdMerge merge : merges) {
      if (merge.getStatus() == IdMerge.Status.RUNNING) {
        permits.release(key);
      }
      merge.cancel();
    }
    merges.clear();
  }
}
