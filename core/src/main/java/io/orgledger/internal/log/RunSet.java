package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.RunBuilder.DeferredWrites;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The contents of the next root: its runs and its batches. Off the commit path, one spill at a time
 * moves the batches to a run, and one merge at a time keeps the number of runs logarithmic.
 */
final class RunSet {
  /** A run is rewritten once the newer ones reach this fraction of its size. */
  private static final int SIZE_RATIO = 4;

  /**
   * A merge treats a run as young for this long for each of its bytes, 4 s for a megabyte. Only a
   * replica with thousands of writes a second would rewrite such a run.
   */
  private static final long YOUNG_NANOS_PER_BYTE = 4_000;

  /** A young run is merged once the newer ones reach this multiple of its size. */
  private static final int YOUNG_SIZE_FACTOR = 3;

  /** A merge is followed by a pause this many times its encoding time, which bounds its CPU use. */
  private static final int MERGE_PAUSE_FACTOR = 15;

  /** Rare roots, as those of an attached log, may be this many times as large. */
  private static final int LARGE_SPILL_FACTOR = 4;

  /** Batches the deletions, and spares readers of the previous root a restart. */
  private static final long DELETION_DELAY_NANOS = SECONDS.toNanos(2);

  private final long logId;
  private final String rootName;
  private final Scheduler scheduler;
  private final LogSettings settings;
  private final RunUploader uploader;
  private final StoreClient backgroundStore;
  private final Consumer<List<DeferredWrites>> onSpilled;

  /** On a saturated link, runs are rewritten as seldom as young ones. */
  private final BooleanSupplier isCongested;

  private final Metrics.Counter spillCount;
  private final Metrics.Counter mergeCount;
  private final List<Run> runs = new ArrayList<>();
  private final List<Batch> batches = new ArrayList<>();
  private final List<String> pendingDeletions = new ArrayList<>();

  private List<Runnable> spillCallbacks = new ArrayList<>();
  private List<String> replacedRunNames = new ArrayList<>();
  private Segment deferredKeys = new Segment(0);
  private long batchBytes;
  private long spillingBytes;

  private long nextMergeNanos;
  private boolean spilling;
  private boolean merging;
  private boolean streaming;

  private static final class Run {
    /** More than one only if the store has refused the run as one object. */
    final List<RunReference> references;

    final Segment segment;
    final long sizeBytes;
    final long youngUntilNanos;
    boolean beingReplaced;

    Run(RunUploader.StoredRun stored, long nowNanos) {
      references = stored.references();
      segment = stored.segment();
      sizeBytes = stored.sizeBytes();
      youngUntilNanos = nowNanos + sizeBytes * YOUNG_NANOS_PER_BYTE;
    }

    boolean isDueForMerge(long newerBytes, long nowNanos, boolean isCongested) {
      return (isCongested || nowNanos - youngUntilNanos < 0)
          ? YOUNG_SIZE_FACTOR * sizeBytes <= newerBytes
          : sizeBytes <= SIZE_RATIO * newerBytes;
    }
  }

  RunSet(
      long logId,
      Scheduler scheduler,
      LogSettings settings,
      StoreClient spillStore,
      StoreClient backgroundStore,
      Uploader.LogConfirmation confirmation,
      MemoryBudget.Account account,
      BooleanSupplier isCongested,
      Metrics metrics,
      Consumer<List<DeferredWrites>> onSpilled) {
    this.logId = logId;
    rootName = ObjectNames.getRootName(logId);
    this.scheduler = scheduler;
    this.settings = settings;
    uploader =
        new RunUploader(logId, scheduler, spillStore, backgroundStore, confirmation, account);
    this.backgroundStore = backgroundStore;
    this.onSpilled = onSpilled;
    this.isCongested = isCongested;

    nextMergeNanos = scheduler.getNanos();
    spillCount = metrics.getCounter("log_spills_total");
    mergeCount = metrics.getCounter("log_merges_total");
    metrics.setGauge("log_runs", runs::size);
    metrics.setGauge("log_stored_bytes", () -> batchBytes + sumSizes(runs));
  }

  void addBatch(Batch batch) {
    batches.add(batch);
    batchBytes += batch.getSizeBytes();
  }

  /** Has the next spill include the key's loggable writes after its logged version, if any. */
  void deferKey(LogKeyEntry key) {
    if (key.getLoggableVersion() > key.getLoggedVersion()) {
      deferredKeys.addKey(key, key.getLoggedVersion());
    }
  }

  void setStreaming(boolean streaming) {
    this.streaming = streaming;
  }

  List<RunReference> getReferences() {
    return runs.stream().flatMap(run -> run.references.stream()).toList();
  }

  long getBatchBytes() {
    return batchBytes;
  }

  /** Returns the size of the batches that the next root omits if it waits for the current spill. */
  long getSpillingBytes() {
    return spillingBytes;
  }

  /** Fills {@code root}, and returns the runs that are garbage once that root is saved. */
  List<String> fillRoot(Root.Builder root) {
    runs.forEach(run -> root.addAllRuns(run.references));
    batches.forEach(batch -> root.addBatches(batch.getBytes()));
    List<String> dropped = replacedRunNames;
    replacedRunNames = new ArrayList<>();
    return dropped;
  }

  void deleteRuns(List<String> names) {
    if (pendingDeletions.isEmpty() && !names.isEmpty()) {
      scheduler.schedule(
          DELETION_DELAY_NANOS,
          () -> {
            backgroundStore.deleteGarbage(List.copyOf(pendingDeletions));
            pendingDeletions.clear();
          });
    }
    pendingDeletions.addAll(names);
  }

  /** Starts a spill unless one is running, and runs {@code callback} at its end. */
  void runAfterSpill(Runnable callback) {
    if (batches.isEmpty()) {
      callback.run();
      return;
    }
    spillCallbacks.add(callback);
    if (!spilling) {
      startSpill();
    }
  }

  /** Starts the spill and the merge that are due. */
  void startMaintenance() {
    if (!spilling && (batchBytes >= getSpillThresholdBytes() || deferredKeys.getKeyCount() > 0)) {
      startSpill();
    }
    if (!merging && scheduler.getNanos() - nextMergeNanos >= 0) {
      startMerge();
    }
  }

  /**
   * Small spills keep the roots small, and large ones need fewer puts. A saturated link lacks
   * bytes, and a throttling store lacks puts.
   */
  private long getSpillThresholdBytes() {
    boolean isThrottled =
        backgroundStore.getMinPutIntervalNanos(rootName) > settings.commitIntervalNanos();
    boolean prefersFewPuts = isThrottled || (streaming && !isCongested.getAsBoolean());
    return (long) settings.spillBytes() * (prefersFewPuts ? LARGE_SPILL_FACTOR : 1);
  }

  /** Returns whether any record has {@code erased} writes, and starts a rewrite if it can. */
  boolean rewriteErasedRecords(ErasedWrites erased) {
    if (batches.stream().anyMatch(erased::occurIn)) {
      if (!spilling) {
        startSpill();
      }
      return true;
    }
    int[] indexes =
        IntStream.range(0, runs.size()).filter(i -> erased.occurIn(runs.get(i).segment)).toArray();
    if (indexes.length == 0) {
      return false;
    }
    int end = indexes[indexes.length - 1] + 1;
    if (!merging
        && runs.subList(indexes[0], end).stream()
            .noneMatch(run -> run.beingReplaced || erased.surviveRewrite(run.segment))) {
      mergeRuns(indexes[0], end);
    }
    return true;
  }

  /** Returns the id of the next run. Ids are consecutive, and start at 1. */
  long getNextRunId() {
    return uploader.getNextRunId();
  }

  /** Matches the names of the runs that no root built from now on can reference. */
  Predicate<String> matchObsoleteRuns() {
    Set<Long> keptIds = new HashSet<>(uploader.getUploadingRunIds());
    getReferences().forEach(reference -> keptIds.add(reference.getRunId()));
    long endId = getNextRunId();
    return name -> {
      long runId = ObjectNames.parseRunId(name).orElse(endId);
      return runId < endId && !keptIds.contains(runId);
    };
  }

  private void startSpill() {
    spilling = true;
    spillCount.increment();
    int batchCount = batches.size();
    spillingBytes = batchBytes;
    List<Segment> sources = new ArrayList<>(List.of(deferredKeys));
    deferredKeys = new Segment(0);
    int first = findFirstAbsorbedRun();
    List<Run> inputs = claimRuns(first, runs.size());
    inputs.forEach(input -> sources.add(input.segment));
    uploader.writeSpill(
        List.copyOf(batches),
        sources,
        /* isOldest= */ first == 0,
        (stored, deferredWrites) -> {
          installRun(stored, inputs);
          spilling = false;
          batches.subList(0, batchCount).clear();
          batchBytes -= spillingBytes;
          spillingBytes = 0;
          List<Runnable> callbacks = spillCallbacks;
          spillCallbacks = new ArrayList<>();
          onSpilled.accept(deferredWrites);
          callbacks.forEach(Runnable::run);
          startMaintenance();
        });
  }

  private void startMerge() {
    int end = runs.size();
    while (end > 0 && runs.get(end - 1).beingReplaced) {
      end--;
    }
    long nowNanos = scheduler.getNanos();
    long totalBytes = sumSizes(runs.subList(0, end));
    // Small runs are left to the next spill, which absorbs them without a further put.
    for (int first = 0; first < end - 1 && totalBytes > settings.maxAbsorbedBytes(); first++) {
      Run oldest = runs.get(first);
      totalBytes -= oldest.sizeBytes;
      if (oldest.isDueForMerge(totalBytes, nowNanos, isCongested.getAsBoolean())) {
        mergeRuns(first, end);
        return;
      }
    }
  }

  private void mergeRuns(int first, int end) {
    merging = true;
    mergeCount.increment();
    nextMergeNanos = scheduler.getNanos() + settings.mergeIntervalNanos();
    List<Run> inputs = claimRuns(first, end);
    uploader.writeMerge(
        inputs.stream().map(input -> input.segment).toList(),
        /* isOldest= */ first == 0,
        encodingNanos -> nextMergeNanos += MERGE_PAUSE_FACTOR * encodingNanos,
        stored -> {
          installRun(stored, inputs);
          merging = false;
          startMaintenance();
        });
  }

  /** Returns the index of the oldest run that a spill rewrites together with the batches. */
  private int findFirstAbsorbedRun() {
    int first = runs.size();
    long totalBytes = batchBytes;
    while (first > 0 && !isCongested.getAsBoolean()) {
      Run older = runs.get(first - 1);
      if (older.beingReplaced
          || older.sizeBytes > SIZE_RATIO * totalBytes
          || older.sizeBytes + totalBytes > settings.maxAbsorbedBytes()) {
        break;
      }
      totalBytes += older.sizeBytes;
      first--;
    }
    return first;
  }

  /** Reserves the runs in {@code [first, end)} for one spill or merge, and returns them. */
  private List<Run> claimRuns(int first, int end) {
    List<Run> inputs = List.copyOf(runs.subList(first, end));
    inputs.forEach(input -> input.beingReplaced = true);
    return inputs;
  }

  private void installRun(RunUploader.StoredRun stored, List<Run> inputs) {
    int index = inputs.isEmpty() ? runs.size() : runs.indexOf(inputs.get(0));
    runs.subList(index, index + inputs.size()).clear();
    runs.add(index, new Run(stored, scheduler.getNanos()));
    for (Run input : inputs) {
      input.references.forEach(
          reference -> replacedRunNames.add(ObjectNames.getRunName(logId, reference.getRunId())));
    }
  }

  private static long sumSizes(List<Run> runs) {
    long totalBytes = 0;
    for (Run run : runs) {
      totalBytes += run.sizeBytes;
    }
    return totalBytes;
  }
}
