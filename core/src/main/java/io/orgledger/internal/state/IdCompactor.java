package io.orgledger.internal.state;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.state.KeyState.PageFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges one key's adjacent runs of similar size in the background, and rewrites those that have
 * erased results. No checkpoint waits for a merge: the first checkpoint after its end publishes the
 * output and drops the inputs.
 */
final class IdCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdCompactor.class);
  private static final int MIN_INPUT_COUNT = 4;
  private static final int MAX_INPUT_COUNT = 8;

  /** Bounds the work that a handoff discards. */
  private static final int MAX_OUTPUT_PAGE_COUNT = 512;

  private final String key;
  private final Scheduler scheduler;
  private final PageStore pages;
  private final StateSettings settings;
  private final MergePermits permits;
  private final List<Merge> merges = new ArrayList<>(0);
  private @Nullable Runnable onIdle;
  private boolean stopped;

  /** Running until it has an output. */
  private final class Merge {
    final List<IdRun> inputs;
    final IdRunWriter writer;
    @Nullable IdRun output;

    Merge(long round, long erasedVersion, List<IdRun> inputs) {
      this.inputs = inputs;
      this.writer =
          new IdRunWriter(
              key, round, erasedVersion, scheduler, pages, settings, this::complete, this::fail);
    }

    private void complete(IdRun run) {
      output = run;
      finishMerge();
    }

    private void fail(PageFailure failure) {
      // A newer holder may have dropped an input. A retry would fail on the same page either way.
      LOGGER.warn(
          "key \"{}\": stopped merging request ids: {}", Text.escapeForLog(key), failure.reason());
      stopped = true;
      merges.remove(this);
      finishMerge();
    }
  }

  IdCompactor(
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
   * Starts what the saved {@code runs} need while permits last: the removal of results below {@code
   * erasedVersion}, and then merges, smallest first. No checkpoint may be running.
   */
  void startMerges(long round, long erasedVersion, List<IdRun> runs) {
    for (IdRun run : runs) {
      if (IdRunWriter.hasErasedResults(run, erasedVersion) && !isInput(run)) {
        tryStartMerge(round, erasedVersion, List.of(run));
      }
    }
    for (int end = runs.size(); end >= MIN_INPUT_COUNT; end--) {
      tryStartMerge(round, erasedVersion, selectInputs(runs, end));
    }
  }

  private void tryStartMerge(long round, long erasedVersion, List<IdRun> inputs) {
    if (!stopped && !inputs.isEmpty() && permits.tryAcquire()) {
      Merge merge = new Merge(round, erasedVersion, inputs);
      merges.add(merge);
      inputs.forEach(merge.writer::addRun);
      merge.writer.start(() -> !merges.contains(merge));
    }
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
              run.getFirstAgeSeconds(), runs.get(end - 1).getLastAgeSeconds())) {
        break;
      }
      if (end - start >= MIN_INPUT_COUNT && largestBytes * 5 <= totalBytes * 2) {
        return List.copyOf(runs.subList(start, end));
      }
    }
    return List.of();
  }

  /** Returns whether a merge that no checkpoint has published reads {@code run}. */
  boolean isInput(IdRun run) {
    for (Merge merge : merges) {
      if (merge.inputs.contains(run)) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the inputs of finished merges in {@code runs}, and returns those inputs. */
  List<IdRun> publishOutputs(List<IdRun> runs) {
    List<IdRun> replaced = new ArrayList<>();
    for (Merge merge : merges) {
      if (merge.output != null) {
        int start = Collections.indexOfSubList(runs, merge.inputs);
        checkInvariant(start >= 0, "key %s: the inputs of a merge are not in the index", key);
        runs.subList(start, start + merge.inputs.size()).clear();
        runs.add(start, merge.output);
        replaced.addAll(merge.inputs);
      }
    }
    merges.removeIf(merge -> merge.output != null);
    return replaced;
  }

  /** Returns whether a checkpoint would publish a merge. */
  boolean hasOutputs() {
    return merges.stream().anyMatch(merge -> merge.output != null);
  }

  /** Returns the names of the pages that later checkpoints may publish. */
  Set<String> listUnpublishedPages() {
    return merges.stream()
        .flatMap(merge -> merge.writer.getWrittenPages().stream())
        .map(PageAddress::getObjectName)
        .collect(Collectors.toSet());
  }

  boolean hasMerges() {
    return !merges.isEmpty();
  }

  /** Runs {@code task} once no merge is running. */
  void runWhenIdle(Runnable task) {
    if (merges.stream().allMatch(merge -> merge.output != null)) {
      onIdle = null;
      scheduler.execute(task);
    } else {
      onIdle = task;
    }
  }

  private void finishMerge() {
    permits.release();
    if (onIdle != null) {
      runWhenIdle(onIdle);
    }
  }

  /** Cancels all merges, and deletes the outputs that no checkpoint has published. */
  void stop() {
    stopped = true;
    for (Merge merge : merges) {
      if (merge.output != null) {
        pages.delete(PageAddress.listFilters(key, merge.output));
      } else {
        merge.writer.cancel();
        permits.release();
      }
    }
    merges.clear();
  }
}
