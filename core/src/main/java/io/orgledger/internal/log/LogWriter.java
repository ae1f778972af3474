package io.orgledger.internal.log;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.CommitTiming;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.history.ChangeLog;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.log.RunBuilder.DeferredWrites;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.HedgePolicy;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import io.orgledger.internal.store.Uploader;
import io.orgledger.internal.stream.StreamService;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The open log of a replica, which saves the writes of all its keys (safety rule 1). It assembles:
 *
 * <ul>
 *   <li>{@link BatchAccumulator}, which turns changed keys into numbered batches;
 *   <li>{@link CommitPipeline}, which has the stream or a root save each batch;
 *   <li>{@link RootWriter}, which puts and reads the root;
 *   <li>{@link ReadBarrier}, which holds back reads and uploads until the log is seen open;
 *   <li>{@link RunSet} and {@link RecordPurger}, which move records to runs and remove them.
 * </ul>
 *
 * <p>After {@link #close}, or once the log is found sealed, no callback runs.
 */
public final class LogWriter {
  private final long logId;
  private final LogSettings settings;
  private final Lifetime lifetime = new Lifetime();
  private final Listener listener;
  private final RootWriter rootWriter;
  private final CommitPipeline pipeline;
  private final RecordPurger purger;
  private final StreamService streams;
  private final ChangeLog changes;
  private final Consumer<LogKeyEntry> onLoggable;

  private final class RootListener implements RootWriter.Listener {
    @Override
    public void onRootSealed() {
      close();
      listener.onFenced();
    }

    @Override
    public void onRootCorrupt(String reason) {
      close();
      listener.onRootCorrupt(reason);
    }
  }

  /** Receives the end of the log. */
  public interface Listener {
    /** Another replica has sealed the log. The put in flight, if any, may have been accepted. */
    void onFenced();

    /** The root was deleted, damaged or written by something other than the protocol. */
    void onRootCorrupt(String reason);

    /** The store has refused the size of a root or of one key's spill, which the log needs. */
    void onObjectTooLarge(int sizeBytes);

    /** The log cannot store the change record of an applied write, and must be sealed. */
    void onRecordFailure(String cause);
  }

  public LogWriter(
      long logId,
      Scheduler scheduler,
      StoreScheduler stores,
      StreamService streams,
      LogSettings settings,
      HistorySettings history,
      LongSupplier wallMillis,
      MemoryBudget memory,
      Metrics metrics,
      Listener listener) {
    this.logId = logId;
    this.settings = settings;
    this.listener = listener;
    this.streams = streams;
    StoreClient store = stores.createClient(Priority.COMMIT, lifetime);
    store.setTooLargeHandler(listener::onObjectTooLarge);
    HedgePolicy hedging = new HedgePolicy(settings.hedgeFraction());
    rootWriter = new RootWriter(logId, scheduler, store, hedging, metrics, new RootListener());
    Uploader.LogConfirmation confirmation =
        callback -> getReadBarrier().confirmOpenByRead(() -> callback.accept(true));
    changes =
        new ChangeLog(
            logId,
            new ScopedScheduler(scheduler, lifetime),
            wallMillis,
            history,
            stores.createClient(Priority.PAGE_READ, lifetime),
            confirmation,
            callback -> runAfterRegionalSave(0, () -> confirmation.confirmOpen(callback)),
            memory,
            lifetime,
            metrics.createScopedView(lifetime),
            listener::onRecordFailure);
    RunSet runSet =
        new RunSet(
            logId,
            scheduler,
            settings,
            store,
            stores.createClient(Priority.BACKGROUND, lifetime),
            confirmation,
            memory.getAccount("log_runs", MemoryBudget.Priority.RECLAIM, lifetime),
            this::isCongested,
            metrics.createScopedView(lifetime),
            this::onSpilled);
    purger = new RecordPurger(logId, scheduler, stores, lifetime, runSet, this::commitRoot);
    pipeline =
        new CommitPipeline(
            logId,
            scheduler,
            lifetime,
            settings,
            runSet,
            changes,
            rootWriter,
            hedging,
            streams,
            metrics);
    onLoggable = pipeline::onWritesLoggable;
  }

  private void onSpilled(List<DeferredWrites> writes) {
    pipeline.onSpilled(writes);
  }

  private boolean isCongested() {
    return pipeline.isCongested();
  }

  public long getLogId() {
    return logId;
  }

  public ChangeLog getChanges() {
    return changes;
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
    long baseVersion = head.getSnapshot().getBuffer().getLastVersion();
    if (head.getPredecessorLogId() != 0 && state.getVersion() > baseVersion) {
      listed.copyWrites(state.encodeDelta(baseVersion));
    }
    changes.appendHeadChanges(head, listed);
    pipeline.markDirty(listed);
    return listed;
  }

  /** Logs the write that was just applied to the key's state, and runs {@code onSaved} later. */
  public void appendWrite(LogKeyEntry key, Runnable onSaved) {
    if (!key.isServing()) {
      checkInvariant(false, "key=%s: write at released round %d", key.getKey(), key.getRound());
    }
    KeyState state = requireNonNull(key.getState());
    pipeline.appendWrite(key, changes.appendWrite(key, state, onSaved, onLoggable));
  }

  /** Returns the times of the batch that was saved last, or whose callbacks are running. */
  public @Nullable CommitTiming getLatestCommit() {
    return pipeline.getLatestCommit();
  }

  /**
   * Ends the round with the next commit, after its last write. On a zonal stream, a root with its
   * acquire and its writes comes first, since a successor would keep those (rule 64).
   */
  public void releaseKey(LogKeyEntry key, Runnable onSaved) {
    if (!pipeline.hasZonalAttachment()
        && !pipeline.getRegionalBarrier().isOnlyZonal(key.zonalBatchNumber)) {
      key.requestRelease(onSaved);
      pipeline.markDirty(key);
      return;
    }
    key.isAwaitingRoot = true;
    runAfterRegionalSave(
        key,
        key.getVersion(),
        /* maxDelayNanos= */ 0,
        () -> {
          key.requestRelease(onSaved);
          pipeline.markDirty(key);
          key.runReleaseCallbackIfEnded();
        });
  }

  /**
   * Runs {@code onSaved} once the regional bucket has the acquire of {@code key} and its writes up
   * to {@code version}, with their change records (rule 64). That may be at once.
   */
  public void runAfterRegionalSave(
      LogKeyEntry key, long version, long maxDelayNanos, Runnable onSaved) {
    key.runAfterAcquire(
        () -> key.runAfterSave(version, () -> runAfterRoot(key, maxDelayNanos, onSaved)));
  }

  private void runAfterRoot(LogKeyEntry key, long maxDelayNanos, Runnable onSaved) {
    if (pipeline.getRegionalBarrier().isOnlyZonal(key.zonalBatchNumber)) {
      runAfterRegionalSave(maxDelayNanos, onSaved);
    } else {
      onSaved.run();
    }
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
    pipeline.markDirty(key);
  }

  /** Runs {@code onSaved} when a root put that begins after this call is accepted. */
  public void commitRoot(Runnable onSaved) {
    pipeline.commitRoot(onSaved);
  }

  /**
   * Runs {@code onSaved} once the regional bucket has everything that is saved so far (rule 64). On
   * a zonal stream that needs a root, which begins within {@code maxDelayNanos}.
   */
  public void runAfterRegionalSave(long maxDelayNanos, Runnable onSaved) {
    pipeline.getRegionalBarrier().runAfterSave(maxDelayNanos, onSaved);
  }

  /** Runs {@code onOpen} when a request that begins after this call shows the log open (rule 7). */
  public void confirmOpen(Runnable onOpen) {
    getReadBarrier().confirmOpen(onOpen);
  }

  public ReadBarrier getReadBarrier() {
    return pipeline.getReadBarrier();
  }

  /**
   * Runs {@code onPurged} once no object of this log has a write of one of the keys below its
   * version in {@code versionsByKey}. That waits until the key's head has those writes, and until
   * its earlier rounds have left custody.
   */
  public void purgeRecords(Map<String, Long> versionsByKey, Runnable onPurged) {
    changes.runAfterArchive(
        () -> purger.purgeRecords(versionsByKey, () -> streams.purgeSegments(onPurged)));
  }

  /** Hedges the running commit at once, for a request that waits for further puts after it. */
  public void hedgeRunningCommit() {
    rootWriter.hedgeWithinBudget();
  }

  /**
   * Prepares for a {@link #commitImmediately} after one put of another object, so that it finds no
   * commit running. Delays other writes by one commit interval at most.
   */
  public void expectUrgentCommit() {
    pipeline.expectUrgentCommit();
  }

  /** Starts the next commit without a pause, and hedges it and the running one at once. */
  public void commitImmediately() {
    pipeline.commitImmediately();
  }

  /** Sets whether this log is joining or draining, which keeps its commit interval short. */
  public void setMovingKeys(boolean movingKeys) {
    pipeline.setMovingKeys(movingKeys);
  }

  public void setReachability(Reachability reachability) {
    rootWriter.setReachability(reachability);
  }

  /** Returns whether commits go to a zonal stream, and so take less time than a head put. */
  public boolean isOnZonalStream() {
    return pipeline.isOnZonalStream();
  }

  public long getCommitStallNanos() {
    return pipeline.getCommitStallNanos();
  }

  public LogSettings getSettings() {
    return settings;
  }

  public void close() {
    if (lifetime.isActive()) {
      getReadBarrier().reportClose();
      lifetime.close();
      purger.collectAfterClose();
      streams.closeLog();
    }
    pipeline.cancelTimers();
  }
}
