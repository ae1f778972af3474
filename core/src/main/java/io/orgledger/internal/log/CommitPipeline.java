package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.CommitTiming;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.history.ChangeLog;
import io.orgledger.internal.log.RunBuilder.DeferredWrites;
import io.orgledger.internal.proto.BatchTiming;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.HedgePolicy;
import io.orgledger.internal.stream.StreamSender;
import io.orgledger.internal.stream.StreamService;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a batch is built and what saves it: the stream while the log is attached and the
 * stream is on time, and otherwise a root. Batches complete in the order of their numbers,
 * whichever saves them.
 */
final class CommitPipeline {
  /**
   * The roots of an attached log are large, and too rare for the hedge policy to notice a saturated
   * link. A whole group falls back at once, and prompt hedges of those roots would fill the link.
   */
  private static final long MIN_STREAMING_HEDGE_NANOS = MILLISECONDS.toNanos(500);

  /** Such a root takes at most 10 ms longer than an empty one. */
  private static final int SMALL_ROOT_BYTES = 64 << 10;

  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final RunSet runSet;
  private final ChangeLog changes;
  private final RootWriter rootWriter;
  private final HedgePolicy hedging;
  private final CommitPacer pacer;
  private final BatchAccumulator accumulator;
  private final ReadBarrier barrier;
  private final RegionalBarrier regionalBarrier;

  private final StreamSender stream;

  private final Queue<UnsavedBatch> unsavedBatches = new ArrayDeque<>();
  private final Metrics.Counter savedWriteCount;

  /** The callbacks that wait for a root put that has not begun. */
  private List<Runnable> commitCallbacks = new ArrayList<>();

  private Scheduler.@Nullable Cancellable rootTimer;
  private Scheduler.@Nullable Cancellable sendTimer;

  /** From the building of a root until its batches have completed. */
  private boolean committing;

  private boolean nextCommitUrgent;
  private @Nullable CommitTiming latestCommit;

  /** A periodic root waits for one running spill, whose batches it would otherwise repeat. */
  private boolean hasSpilledForRoot;

  private final class StreamListener implements StreamSender.Listener {
    @Override
    public void onBatchesSaved(long batchNumber, long writerLogId, List<BatchTiming> timings) {
      long nowNanos = scheduler.getNanos();
      completeBatches(
          batchNumber, batch -> batch.describeStreamCommit(nowNanos, writerLogId, timings));
    }

    @Override
    public void onStateChanged() {
      runSet.setStreaming(isStreaming());
      scheduleRequests();
    }

    @Override
    public void shrinkRoot(Runnable onShrunk) {
      if (runSet.getBatchBytes() + changes.getPendingBytes() < SMALL_ROOT_BYTES) {
        onShrunk.run();
        return;
      }
      var remainingCount = new AtomicInteger(2);
      Runnable onStored =
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              // The callers are in the middle of an upload's completion.
              scheduler.execute(onShrunk);
            }
          };
      runSet.runAfterSpill(onStored);
      changes.runAfterArchive(onStored);
    }
  }

  CommitPipeline(
      long logId,
      Scheduler scheduler,
      Lifetime lifetime,
      LogSettings settings,
      RunSet runSet,
      ChangeLog changes,
      RootWriter rootWriter,
      HedgePolicy hedging,
      StreamService streams,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.runSet = runSet;
    this.changes = changes;
    this.rootWriter = rootWriter;
    this.hedging = hedging;
    pacer = new CommitPacer(settings, scheduler.getNanos());
    accumulator = new BatchAccumulator(scheduler, settings, runSet, this::scheduleRequests);
    barrier = new ReadBarrier(logId, scheduler, lifetime, rootWriter, this::scheduleRequests);
    regionalBarrier =
        new RegionalBarrier(new ScopedScheduler(scheduler, lifetime), () -> commitRoot(() -> {}));
    stream = streams.openLog(logId, rootWriter::readRoot, new StreamListener());
    savedWriteCount = metrics.getCounter("saved_writes_total");
  }

  ReadBarrier getReadBarrier() {
    return barrier;
  }

  RegionalBarrier getRegionalBarrier() {
    return regionalBarrier;
  }

  @Nullable CommitTiming getLatestCommit() {
    return latestCommit;
  }

  void appendWrite(LogKeyEntry key, Runnable onSaved) {
    accumulator.addWrite(key, onSaved);
    int writeCount = accumulator.getWriteCount();
    if (CommitPacer.isBatchFull(writeCount) && !CommitPacer.isBatchFull(writeCount - 1)) {
      cancelTimers();
    }
    accumulator.markDirty(key);
  }

  void markDirty(LogKeyEntry key) {
    accumulator.markDirty(key);
  }

  /** Further writes of {@code key} have their records. Unless it is deferred, it is dirty. */
  void onWritesLoggable(LogKeyEntry key) {
    if (key.deferred) {
      runSet.deferKey(key);
      runSet.startMaintenance();
    }
  }

  void onSpilled(List<DeferredWrites> writes) {
    if (stream.isZonal() && writes.stream().anyMatch(stored -> stored.key().hasRegionalRelease())) {
      // The log has attached since that release, whose last writes a root must save (rule 64).
      stream.detach();
    }
    accumulator.addStoredWrites(writes);
    hasSpilledForRoot = stream.isRootIntervalOver();
    // The timer may have been set to wait for this spill.
    rescheduleRequests();
  }

  void commitRoot(Runnable onSaved) {
    commitCallbacks.add(onSaved);
    long nowNanos = scheduler.getNanos();
    if (rootTimer != null
        && pacer.getDelayNanos(accumulator.getWriteCount(), nowNanos)
            > pacer.getMaxRequestedDelayNanos(nowNanos)) {
      rootTimer.cancel();
      rootTimer = null;
    }
    scheduleRequests();
  }

  void expectUrgentCommit() {
    rootWriter.hedgeWithinBudget();
    pacer.postponeStart(scheduler.getNanos());
    rescheduleRequests();
  }

  void commitImmediately() {
    nextCommitUrgent = true;
    rootWriter.hedgeUnlessCongested();
    rescheduleRequests();
  }

  void setMovingKeys(boolean movingKeys) {
    pacer.setMovingKeys(movingKeys);
  }

  long getCommitStallNanos() {
    return committing ? scheduler.getNanos() - pacer.getLastStartNanos() : 0;
  }

  /** Returns whether puts queue for the link, so that the log must upload as little as it can. */
  boolean isCongested() {
    return hedging.isCongested() || stream.isCongested();
  }

  void cancelTimers() {
    if (rootTimer != null) {
      rootTimer.cancel();
      rootTimer = null;
    }
    if (sendTimer != null) {
      sendTimer.cancel();
      sendTimer = null;
    }
  }

  boolean hasZonalAttachment() {
    return stream.isZonal();
  }

  boolean isOnZonalStream() {
    return isStreaming() && stream.isZonal();
  }

  private boolean isStreaming() {
    return stream.isSending();
  }

  private boolean needsRoot() {
    return !commitCallbacks.isEmpty()
        || (accumulator.hasNewRecords() && !isStreaming())
        || stream.isRootDue()
        || (stream.isRootIntervalOver() && (hasSpilledForRoot || runSet.getSpillingBytes() == 0));
  }

  private void rescheduleRequests() {
    cancelTimers();
    scheduleRequests();
  }

  private void scheduleRequests() {
    boolean hasWork = accumulator.hasNewRecords() || barrier.needsRequest();
    if (sendTimer == null && stream.isSending() && (hasWork || stream.sendsEveryTick())) {
      boolean isUrgent = nextCommitUrgent && hasWork;
      sendTimer = scheduler.schedule(isUrgent ? 0 : stream.getSendDelayNanos(), this::sendBatch);
    }
    if (committing || !lifetime.isActive() || rootTimer != null) {
      return;
    }
    if (needsRoot() || (barrier.needsRequest() && !isStreaming())) {
      long nowNanos = scheduler.getNanos();
      long delayNanos =
          Math.max(
              isRootUrgent() ? 0 : getPacingDelayNanos(nowNanos),
              pacer.getSpillDelayNanos(runSet.getSpillingBytes(), nowNanos));
      rootTimer = scheduler.schedule(delayNanos, this::startRootRequest);
    }
  }

  private boolean isRootUrgent() {
    return nextCommitUrgent || (stream.isChangingWriter() && !isCongested());
  }

  private long getPacingDelayNanos(long nowNanos) {
    long maxDelayNanos =
        commitCallbacks.isEmpty() ? Long.MAX_VALUE : pacer.getMaxRequestedDelayNanos(nowNanos);
    return Math.max(
        Math.min(maxDelayNanos, pacer.getDelayNanos(accumulator.getWriteCount(), nowNanos)),
        pacer.getLastStartNanos() + rootWriter.getMinPutIntervalNanos() - nowNanos);
  }

  private void sendBatch() {
    sendTimer = null;
    // An empty batch confirms reads in a zonal stream much sooner than a regional GET does.
    if (isStreaming()
        && (accumulator.hasNewRecords() || (stream.isZonal() && barrier.needsRequest()))) {
      nextCommitUrgent = false;
      appendBatch().confirmCallbacks.addAll(barrier.takeCallbacks());
      runSet.startMaintenance();
    } else if (isStreaming() && barrier.needsRequest()) {
      barrier.startRootRead();
    } else if (stream.sendsEveryTick()) {
      stream.sendEmptyAppend();
    }
    scheduleRequests();
  }

  private void startRootRequest() {
    rootTimer = null;
    if (needsRoot() || !rootWriter.hasSavedRoot()) {
      startCommit();
    } else if (barrier.needsRequest()) {
      barrier.startRootRead();
    }
  }

  private void startCommit() {
    committing = true;
    hasSpilledForRoot = false;
    pacer.recordStart(accumulator.getWriteCount(), scheduler.getNanos());
    UnsavedBatch batch = appendBatch();
    List<Runnable> callbacks = commitCallbacks;
    callbacks.addAll(barrier.takeCallbacks());
    callbacks.addAll(regionalBarrier.takeCallbacks());
    commitCallbacks = new ArrayList<>();
    Root.Builder builder = rootWriter.createNextRoot();
    List<String> droppedRuns = runSet.fillRoot(builder);
    changes.fillRoot(builder);
    stream.fillRoot(builder);
    Root root = builder.build();
    rootWriter.putRoot(
        root,
        pacer.getLastStartNanos(),
        isStreaming() && !stream.isWriterStalled() ? MIN_STREAMING_HEDGE_NANOS : 0,
        latencyNanos -> {
          nextCommitUrgent |=
              hasOverdueWrites(latencyNanos) && hedging.tryHedgeImmediately(scheduler.getNanos());
          hedging.finishPut(latencyNanos);
          pacer.recordEnd(scheduler.getNanos());
          regionalBarrier.onRootSaved(batch.number);
          stream.onRootSaved(root);
          runSet.deleteRuns(droppedRuns);
          long nowNanos = scheduler.getNanos();
          completeBatches(
              batch.number, saved -> saved.describeRootCommit(batch.startNanos, nowNanos));
          committing = false;
          barrier.completeRequest(callbacks, pacer.getLastStartNanos());
        });
    // If the link delays the stream too, the put waits in a queue that a hedge would join.
    rootWriter.restrictHedges(() -> !stream.isLate() || stream.isWriterStalled());
    if (isRootUrgent()) {
      rootWriter.hedgeUnlessCongested();
    }
    nextCommitUrgent = false;
    runSet.startMaintenance();
  }

  /**
   * Returns whether a slow put has delayed the next one, whose writes then form the latency tail. A
   * full batch is too large to be sent twice for that.
   */
  private boolean hasOverdueWrites(long putLatencyNanos) {
    int writeCount = accumulator.getWriteCount();
    return hedging.isSlow(putLatencyNanos)
        && writeCount > 0
        && !CommitPacer.isBatchFull(writeCount)
        && pacer.getDelayNanos(writeCount, scheduler.getNanos()) < 0;
  }

  /** Completes the batches up to {@code batchNumber}, which a root or segments have saved. */
  private void completeBatches(long batchNumber, Function<UnsavedBatch, CommitTiming> timer) {
    while (lifetime.isActive()
        && !unsavedBatches.isEmpty()
        && unsavedBatches.element().number <= batchNumber) {
      UnsavedBatch batch = unsavedBatches.remove();
      savedWriteCount.add(batch.getWriteCount());
      latestCommit = timer.apply(batch);
      batch.completeWrites(lifetime);
      barrier.completeRequest(batch.confirmCallbacks, batch.startNanos);
    }
  }

  /** Builds the next batch, and sends it if the log is attached. */
  private UnsavedBatch appendBatch() {
    BatchAccumulator.BuiltBatch batch = accumulator.buildBatch();
    UnsavedBatch unsaved = batch.unsaved();
    ByteString records = batch.records().concat(changes.takeBatch(isStreaming()));
    stream.appendBatch(unsaved.number, records, batch.runs(), unsaved.getWriteCount());
    unsavedBatches.add(unsaved);
    if (stream.isZonal()) {
      regionalBarrier.onZonalBatch(unsaved.number);
      unsaved.markZonalKeys();
    }
    return unsaved;
  }
}
