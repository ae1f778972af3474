package io.orgledger.internal.log;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.DurationHistogram;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.log.RunBuilder.DeferredWrites;
import io.orgledger.internal.log.UnsavedBatch.LoggedKey;
import io.orgledger.internal.log.UnsavedBatch.PendingWrite;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.HedgePolicy;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import io.orgledger.internal.stream.StreamSender;
import io.orgledger.internal.stream.StreamService;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Saves the writes of all of a replica's keys with one conditional put of the root at a time
 * (safety rule 1), or through a stream while the log is attached to one. After {@link #close}, or
 * once the log is found sealed, no callback runs.
 */
public final class LogWriter {
  /** Beyond this size of the root's batches, all new writes wait for a spill. */
  private static final int MAX_ROOT_BYTES = 8 << 20;

  /**
   * Beyond this size, records above {@link #SMALL_RECORD_BYTES} wait for a spill. That limit falls
   * with the square of the root's size, to 64 bytes at {@link #MAX_ROOT_BYTES}.
   */
  private static final int LARGE_ROOT_BYTES = 1 << 20;

  private static final int SMALL_RECORD_BYTES = 4 << 10;

  /** Shorter than the time for which a replica must be silent before its peers seal its log. */
  private static final long RECENTLY_OPEN_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The roots of an attached log are large, and too rare for the hedge policy to notice a saturated
   * link. A whole group falls back at once, and prompt hedges of those roots would fill the link.
   */
  private static final long MIN_STREAMING_HEDGE_NANOS = MILLISECONDS.toNanos(500);

  private final long logId;
  private final String rootName;
  private final Scheduler scheduler;
  private final LogSettings settings;
  private final Lifetime lifetime = new Lifetime();
  private final StoreClient store;
  private final RootRegister register;
  private final Listener listener;
  private final CommitPacer pacer;
  private final HedgePolicy hedging;
  private final RunSet runSet;
  private final RecordPurger purger;
  private final StreamService streams;

  /** Null if the commit stream is off. */
  private final @Nullable StreamSender stream;

  private final Queue<UnsavedBatch> unsavedBatches = new ArrayDeque<>();

  private final Metrics.Counter commitCount;
  private final DurationHistogram commitDurations;
  private final Metrics.Counter savedWriteCount;
  private final List<DeferredWrites> storedDeferredWrites = new ArrayList<>();
  private final Queue<Runnable> recentlyOpenCallbacks = new ArrayDeque<>();
  private WireBuffer recordCache = new WireBuffer(0);
  private List<LogKeyEntry> dirtyKeys = new ArrayList<>();
  private List<PendingWrite> pendingWrites = new ArrayList<>();
  private List<Runnable> commitCallbacks = new ArrayList<>();
  private List<Runnable> confirmCallbacks = new ArrayList<>();
  private Reachability reachability = Reachability.getDefaultInstance();
  private Scheduler.@Nullable Cancellable timer;
  private Scheduler.@Nullable Cancellable sendTimer;
  private StoredRoot savedRoot;
  private StoreClient.@Nullable PendingSwap rootSwap;

  /** The start of the latest request that showed the log open. */
  private long confirmedNanos;

  private boolean committing;
  private boolean confirming;
  private boolean nextCommitUrgent;

  private final class StreamListener implements StreamSender.Listener {
    @Override
    public void onBatchesSaved(long batchNumber) {
      completeBatches(batchNumber);
    }

    @Override
    public void onStateChanged() {
      runSet.setStreaming(isStreaming());
      scheduleCommit();
    }
  }

  /** Receives the end of the log. */
  public interface Listener {
    /** Another replica has sealed the log. The put in flight, if any, may have been accepted. */
    void onFenced();

    /** The root was deleted, damaged or written by something other than the protocol. */
    void onRootCorrupt(String reason);

    /** The store has refused the size of a root or a spill, without which the log cannot go on. */
    void onObjectTooLarge(int sizeBytes);
  }

  public LogWriter(
      long logId,
      Scheduler scheduler,
      StoreScheduler stores,
      StreamService streams,
      LogSettings settings,
      MemoryBudget memory,
      Metrics metrics,
      Listener listener) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.settings = settings;
    this.listener = listener;
    rootName = ObjectNames.getRootName(logId);
    savedRoot = StoredRoot.ofAbsent(logId);
    confirmedNanos = scheduler.getNanos();
    store = stores.createClient(Priority.COMMIT, lifetime);
    store.setTooLargeHandler(listener::onObjectTooLarge);
    register = new RootRegister(store);
    pacer = new CommitPacer(settings, scheduler.getNanos());
    hedging = new HedgePolicy(settings.hedgeFraction());
    runSet =
        new RunSet(
            logId,
            scheduler,
            settings,
            store,
            stores.createClient(Priority.BACKGROUND, lifetime),
            callback -> confirmOpen(() -> callback.accept(true)),
            memory.getAccount("log_runs", MemoryBudget.Priority.RECLAIM, lifetime),
            hedging::isCongested,
            metrics.createScopedView(lifetime),
            writes -> {
              storedDeferredWrites.addAll(writes);
              // The timer may have been set to wait for this spill.
              cancelTimer();
              scheduleCommit();
            });
    purger = new RecordPurger(logId, scheduler, stores, lifetime, runSet, this::commitRoot);
    this.streams = streams;
    stream = streams.openLog(logId, onOpen -> readRoot(savedRoot.etag(), onOpen));
    if (stream != null) {
      stream.setListener(new StreamListener());
    }
    commitCount = metrics.getCounter("log_commits_total");
    commitDurations = new DurationHistogram(metrics, "log_commit_duration");
    savedWriteCount = metrics.getCounter("saved_writes_total");
  }

  public long getLogId() {
    return logId;
  }

  /** Returns the lifetime that ends when the log is closed or found sealed. */
  public Lifetime getLifetime() {
    return lifetime;
  }

  /** Lists the round of {@code head}, which names this log, with the next commit (rule 4). */
  public LogKeyEntry acquireKey(Head head, KeyState state) {
    checkInvariant(
        head.getLogId() == logId,
        "rule 4: key=%s round=%d belongs to log %016x, not %016x",
        head.getKey(),
        head.getRound(),
        head.getLogId(),
        logId);
    LogKeyEntry listed = new LogKeyEntry(head.getKey(), head.getRound(), state);
    markDirty(listed);
    return listed;
  }

  /** Logs the write that was just applied to the key's state, and runs {@code onSaved} later. */
  public void appendWrite(LogKeyEntry key, Runnable onSaved) {
    if (!key.isServing()) {
      checkInvariant(false, "key=%s: write at released round %d", key.getKey(), key.getRound());
    }
    pendingWrites.add(new PendingWrite(key, key.getVersion(), onSaved));
    key.pendingWriteCount++;
    key.cacheRecord(recordCache);
    int writeCount = pendingWrites.size();
    if (CommitPacer.isBatchFull(writeCount) && !CommitPacer.isBatchFull(writeCount - 1)) {
      cancelTimer();
    }
    markDirty(key);
  }

  /** Ends the round with the next commit, after its last write. */
  public void releaseKey(LogKeyEntry key, Runnable onSaved) {
    key.requestRelease(onSaved);
    markDirty(key);
  }

  /**
   * Unlists a released round, once some log has saved an acquire of {@code acquiredRound} (rule 9).
   */
  public void dropKey(LogKeyEntry key, long acquiredRound) {
    checkInvariant(
        acquiredRound > key.getRound(),
        "rule 9: key=%s round=%d is dropped for an acquire of round %d",
        key.getKey(),
        key.getRound(),
        acquiredRound);
    key.drop();
    markDirty(key);
  }

  /** Runs {@code onSaved} when a root put that begins after this call is accepted. */
  public void commitRoot(Runnable onSaved) {
    commitCallbacks.add(onSaved);
    long nowNanos = scheduler.getNanos();
    if (timer != null
        && pacer.getDelayNanos(pendingWrites.size(), nowNanos)
            > pacer.getMaxRequestedDelayNanos(nowNanos)) {
      timer.cancel();
      timer = null;
    }
    scheduleCommit();
  }

  /** Runs {@code onOpen} when a request that begins after this call shows the log open (rule 7). */
  public void confirmOpen(Runnable onOpen) {
    confirmCallbacks.add(onOpen);
    scheduleCommit();
  }

  /** Runs {@code task} once a recent request has shown the log open, which under load is now. */
  void runWhenRecentlyOpen(Runnable task) {
    if (isRecentlyOpen()) {
      task.run();
      return;
    }
    recentlyOpenCallbacks.add(task);
    if (committing || confirming) {
      return;
    }
    if (isStreaming()) {
      // A batch could not confirm it, since the task may be the put of that batch's segment.
      startConfirmation(requireNonNull(savedRoot.etag()));
    } else {
      confirmOpen(() -> {});
    }
  }

  private boolean isRecentlyOpen() {
    return scheduler.getNanos() - confirmedNanos < RECENTLY_OPEN_NANOS;
  }

  /**
   * Runs {@code onPurged} once no object of this log has a write of one of the keys below its
   * version in {@code versionsByKey}. That waits until the key's head has those writes, and until
   * its earlier rounds have left custody.
   */
  public void purgeRecords(Map<String, Long> versionsByKey, Runnable onPurged) {
    purger.purgeRecords(versionsByKey, () -> streams.purgeSegments(onPurged));
  }

  /** Hedges the running commit at once, for a request that waits for further puts after it. */
  public void hedgeRunningCommit() {
    if (rootSwap != null && hedging.tryHedgeImmediately(scheduler.getNanos())) {
      rootSwap.sendAttempt();
    }
  }

  /**
   * Prepares for a {@link #commitImmediately} after one put of another object, so that it finds no
   * commit running. Delays other writes by one commit interval at most.
   */
  public void expectUrgentCommit() {
    hedgeRunningCommit();
    pacer.postponeStart(scheduler.getNanos());
    cancelTimer();
    scheduleCommit();
  }

  /** Starts the next commit without a pause, and hedges it and the running one at once. */
  public void commitImmediately() {
    nextCommitUrgent = true;
    if (rootSwap != null && !hedging.isCongested()) {
      rootSwap.sendAttempt();
    }
    cancelTimer();
    scheduleCommit();
  }

  /** Sets whether this log is joining or draining, which keeps its commit interval short. */
  public void setMovingKeys(boolean movingKeys) {
    pacer.setMovingKeys(movingKeys);
  }

  public void setReachability(Reachability reachability) {
    this.reachability = reachability;
  }

  public long getCommitStallNanos() {
    return committing ? scheduler.getNanos() - pacer.getLastStartNanos() : 0;
  }

  public LogSettings getSettings() {
    return settings;
  }

  public void close() {
    if (lifetime.isActive()) {
      lifetime.close();
      purger.collectAfterClose();
      streams.closeLog();
    }
    cancelTimer();
  }

  private void markDirty(LogKeyEntry key) {
    if (!key.dirty) {
      key.dirty = true;
      dirtyKeys.add(key);
    }
    scheduleCommit();
  }

  private boolean isStreaming() {
    return stream != null && stream.isSending();
  }

  private boolean hasNewRecords() {
    return !dirtyKeys.isEmpty() || !storedDeferredWrites.isEmpty();
  }

  private boolean needsCommit() {
    return !commitCallbacks.isEmpty()
        || (hasNewRecords() && !isStreaming())
        || (stream != null && stream.isRootDue());
  }

  private boolean needsConfirmation() {
    return !confirmCallbacks.isEmpty() && !confirming;
  }

  private void sendBatch() {
    sendTimer = null;
    if (isStreaming() && hasNewRecords()) {
      nextCommitUrgent = false;
      appendBatch().confirmCallbacks.addAll(confirmCallbacks);
      confirmCallbacks.clear();
      runSet.startMaintenance();
    } else if (isStreaming() && needsConfirmation()) {
      startConfirmation(requireNonNull(savedRoot.etag()));
    }
    scheduleCommit();
  }

  private void scheduleCommit() {
    if (stream != null
        && sendTimer == null
        && stream.isSending()
        && (hasNewRecords() || needsConfirmation())) {
      sendTimer =
          scheduler.schedule(nextCommitUrgent ? 0 : stream.getSendDelayNanos(), this::sendBatch);
    }
    if (committing || !lifetime.isActive() || timer != null) {
      return;
    }
    if (needsCommit() || (needsConfirmation() && !isStreaming())) {
      long nowNanos = scheduler.getNanos();
      long delayNanos =
          Math.max(
              nextCommitUrgent ? 0 : getPacingDelayNanos(nowNanos),
              pacer.getSpillDelayNanos(runSet.getSpillingBytes(), nowNanos));
      timer = scheduler.schedule(delayNanos, this::startRequest);
    }
  }

  private long getPacingDelayNanos(long nowNanos) {
    long maxDelayNanos =
        commitCallbacks.isEmpty() ? Long.MAX_VALUE : pacer.getMaxRequestedDelayNanos(nowNanos);
    return Math.max(
        Math.min(maxDelayNanos, pacer.getDelayNanos(pendingWrites.size(), nowNanos)),
        pacer.getLastStartNanos() + store.getMinPutIntervalNanos(rootName) - nowNanos);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (sendTimer != null) {
      sendTimer.cancel();
      sendTimer = null;
    }
  }

  private void startRequest() {
    timer = null;
    String rootEtag = savedRoot.etag();
    if (needsCommit() || rootEtag == null) {
      startCommit();
    } else if (needsConfirmation()) {
      startConfirmation(rootEtag);
    }
  }

  private void startCommit() {
    committing = true;
    pacer.recordStart(pendingWrites.size(), scheduler.getNanos());
    UnsavedBatch batch = appendBatch();
    List<Runnable> callbacks = commitCallbacks;
    callbacks.addAll(confirmCallbacks);
    commitCallbacks = new ArrayList<>();
    confirmCallbacks = new ArrayList<>();
    Root.Builder builder =
        Root.newBuilder()
            .setLogId(logId)
            .setSequence(savedRoot.root().getSequence() + 1)
            .setReachability(reachability);
    List<String> droppedRuns = runSet.fillRoot(builder);
    if (stream != null) {
      stream.fillRoot(builder);
    }
    Root root = builder.build();
    rootSwap =
        register.commitRoot(
            savedRoot,
            root,
            Math.max(hedging.startPut(), isStreaming() ? MIN_STREAMING_HEDGE_NANOS : 0),
            result -> {
              if (result instanceof StoreClient.Superseded superseded) {
                handleForeignRoot(superseded.current());
                return;
              }
              rootSwap = null;
              savedRoot = new StoredRoot(root, ((StoreClient.Swapped) result).etag());
              long latencyNanos = getCommitStallNanos();
              nextCommitUrgent |=
                  hasOverdueWrites(latencyNanos)
                      && hedging.tryHedgeImmediately(scheduler.getNanos());
              hedging.finishPut(latencyNanos);
              pacer.recordEnd(scheduler.getNanos());
              commitCount.increment();
              commitDurations.recordNanos(latencyNanos);
              if (stream != null) {
                stream.onRootSaved(root);
              }
              runSet.deleteRuns(droppedRuns);
              completeBatches(batch.number);
              committing = false;
              runCallbacks(callbacks, pacer.getLastStartNanos());
            });
    if (nextCommitUrgent && !hedging.isCongested()) {
      rootSwap.sendAttempt();
    }
    nextCommitUrgent = false;
    runSet.startMaintenance();
  }

  /**
   * Returns whether a slow put has delayed the next one, whose writes then form the latency tail. A
   * full batch is too large to be sent twice for that.
   */
  private boolean hasOverdueWrites(long putLatencyNanos) {
    int writeCount = pendingWrites.size();
    return hedging.isSlow(putLatencyNanos)
        && writeCount > 0
        && !CommitPacer.isBatchFull(writeCount)
        && pacer.getDelayNanos(writeCount, scheduler.getNanos()) < 0;
  }

  /** Completes the batches up to {@code batchNumber}, which a root or segments have saved. */
  private void completeBatches(long batchNumber) {
    while (lifetime.isActive()
        && !unsavedBatches.isEmpty()
        && unsavedBatches.element().number <= batchNumber) {
      UnsavedBatch batch = unsavedBatches.remove();
      savedWriteCount.add(batch.getWriteCount());
      batch.completeWrites(lifetime);
      if (stream != null) {
        runCallbacks(batch.confirmCallbacks, batch.startNanos);
      }
    }
  }

  /** Adds the dirty keys' records to the root's batches, and sends them if the log is attached. */
  private UnsavedBatch appendBatch() {
    List<LoggedKey> advancedKeys = new ArrayList<>(dirtyKeys.size());
    for (DeferredWrites writes : storedDeferredWrites) {
      LogKeyEntry key = writes.key();
      if (key.deferred && writes.lastVersion() > key.getLoggedVersion()) {
        key.deferred = false;
        key.markLogged(Listing.LISTING_ACQUIRED, writes.lastVersion());
        advancedKeys.add(new LoggedKey(key));
        markDirty(key);
      }
    }
    storedDeferredWrites.clear();
    // Only runs have the large writes, and the saved root may not reference them (rule 13).
    List<RunReference> runs = advancedKeys.isEmpty() ? List.of() : runSet.getReferences();
    List<LogKeyEntry> keys = dirtyKeys;
    dirtyKeys = new ArrayList<>();
    Batch batch = new Batch(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      if (i % CpuCache.GROUP_SIZE == 0) {
        int end = Math.min(keys.size(), i + CpuCache.GROUP_SIZE);
        LogKeyEntry.touchRecords(keys.subList(i, end).toArray(LogKeyEntry[]::new));
      }
      LogKeyEntry key = keys.get(i);
      key.dirty = false;
      boolean wasDeferred = key.deferred;
      int maxRecordBytes = computeMaxRecordBytes(runSet.getBatchBytes() + batch.getSizeBytes());
      if (batch.addKey(key, maxRecordBytes, recordCache)) {
        advancedKeys.add(new LoggedKey(key));
      }
      if (key.deferred && !wasDeferred) {
        runSet.deferKey(key);
      }
    }
    recordCache = new WireBuffer(recordCache.getLength());
    if (batch.getSizeBytes() > 0) {
      batch.trimCapacity();
      runSet.addBatch(batch);
    }
    long number =
        stream == null ? 0 : stream.appendBatch(batch.getBytes(), runs, pendingWrites.size());
    UnsavedBatch unsaved =
        new UnsavedBatch(number, scheduler.getNanos(), advancedKeys, pendingWrites);
    pendingWrites = new ArrayList<>();
    unsavedBatches.add(unsaved);
    return unsaved;
  }

  /** Large records wait for a spill first, so that they cannot fill the root for small ones. */
  private int computeMaxRecordBytes(long rootBytes) {
    if (rootBytes > MAX_ROOT_BYTES) {
      return 0;
    }
    if (rootBytes <= LARGE_ROOT_BYTES) {
      return settings.maxRootRecordBytes();
    }
    double excessRatio = (double) rootBytes / LARGE_ROOT_BYTES;
    return Math.min(
        (int) (SMALL_RECORD_BYTES / (excessRatio * excessRatio)), settings.maxRootRecordBytes());
  }

  private void startConfirmation(String etag) {
    confirming = true;
    long startNanos = scheduler.getNanos();
    List<Runnable> callbacks = confirmCallbacks;
    confirmCallbacks = new ArrayList<>();
    readRoot(
        etag,
        () -> {
          confirming = false;
          runCallbacks(callbacks, startNanos);
        });
  }

  /** Runs {@code onOpen} if the stored root is open, and ends the log otherwise. */
  private void readRoot(@Nullable String savedEtag, Runnable onOpen) {
    store.get(
        new GetRequest(rootName, 0, 0, savedEtag),
        result -> {
          Found found = result instanceof Found current ? current : null;
          // A changed root that is still open is a later commit of this writer.
          if (result instanceof NotModified || (found != null && isOpenRoot(found))) {
            onOpen.run();
          } else {
            handleForeignRoot(found);
          }
        });
  }

  /** Continues after a request that began at {@code startNanos} has shown the log open. */
  private void runCallbacks(List<Runnable> callbacks, long startNanos) {
    // A batch can be saved before a request that began earlier ends.
    confirmedNanos += Math.max(0, startNanos - confirmedNanos);
    while (!recentlyOpenCallbacks.isEmpty()) {
      Runnable task = recentlyOpenCallbacks.remove();
      // The response may have waited through a pause. On a slow store the next one is as old.
      callbacks.add(isRecentlyOpen() ? task : () -> confirmOpen(task));
    }
    for (int i = 0; i < callbacks.size() && lifetime.isActive(); i++) {
      callbacks.get(i).run();
    }
    scheduleCommit();
  }

  private boolean isOpenRoot(Found found) {
    try {
      return decodeRoot(found).getState() == LogState.LOG_STATE_OPEN;
    } catch (CorruptObjectException e) {
      return false;
    }
  }

  private Root decodeRoot(Found found) throws CorruptObjectException {
    return ObjectFormat.ROOT.decode(rootName, found.body(), Root.parser());
  }

  private void handleForeignRoot(@Nullable Found found) {
    close();
    try {
      if (found == null) {
        throw new CorruptObjectException(rootName, "deleted while its log was open");
      }
      Root root = decodeRoot(found);
      if (root.getState() == LogState.LOG_STATE_OPEN) {
        throw new CorruptObjectException(
            rootName,
            "open at sequence " + root.getSequence() + ", saved " + savedRoot.root().getSequence());
      }
      listener.onFenced();
    } catch (CorruptObjectException e) {
      listener.onRootCorrupt(String.valueOf(e.getMessage()));
    }
  }
}
