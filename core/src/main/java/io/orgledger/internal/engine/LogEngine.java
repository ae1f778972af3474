package io.orgledger.internal.engine;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.history.ArchiveMaintainer;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.key.RoundHistory;
import io.orgledger.internal.log.FencedUploadStore;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.log.ReadBarrier;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import io.orgledger.internal.stream.StreamService;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.transfer.TransferCoordinator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log at a time, with its keys, their router and their memory budget. Its {@link ReplicaNode}
 * opens and closes each log, and supplies what the engines of a process would share: membership,
 * the store and the commit stream.
 */
final class LogEngine {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogEngine.class);

  private final Scheduler scheduler;
  private final TimeSource timeSource;
  private final Membership membership;
  private final Listener listener;
  private final EngineSettings settings;
  private final Router router;
  private final PagedStateStore stateStore;
  private final WriteSizeLimit writeSizeLimit;
  private final RoundHistory history;
  private final KeyTable.Factory keyTables;
  private final BiFunction<LogWriter, KeyTable, TransferCoordinator> moverFactory;
  private final StoreScheduler stores;
  private final StreamService streams;
  private final Metrics metrics;
  private final MemoryBudget memory;
  private @Nullable OpenLog current;
  private Reachability reachability = Reachability.getDefaultInstance();
  private LongSupplier firstRound = () -> 0;

  /** The end of the handoffs, or null unless the engine drains. */
  private @Nullable Long drainDeadlineNanos;

  private boolean serving;
  private boolean stopped;

  private record OpenLog(LogWriter writer, KeyTable keys, TransferCoordinator mover) {}

  /** Everything that an engine reports to its node. */
  interface Listener {
    /** The new log is open, and is about to take keys. */
    void onServing();

    /** The log was sealed by another replica, and the engine has closed it. */
    void onFenced();

    /** The log cannot continue, and must be sealed. */
    void onLogFailed(String cause);

    void onFatalError(String reason);

    void onKeyAcquired(String key, long round);

    void onKeyLost(String key, long round);
  }

  /** Creates an engine without a log; {@code stores} schedules requests to {@code uploads}. */
  LogEngine(
      Scheduler scheduler,
      StoreHealth store,
      FencedUploadStore uploads,
      StoreScheduler stores,
      StreamService streams,
      TimeSource timeSource,
      Membership membership,
      OperationRunner runner,
      Metrics metrics,
      EngineSettings settings,
      MemoryBudget memory,
      Listener listener) {
    this.scheduler = scheduler;
    this.timeSource = timeSource;
    this.stores = stores;
    this.streams = streams;
    this.membership = membership;
    this.settings = settings;
    this.metrics = metrics;
    this.memory = memory;
    this.listener = listener;
    BooleanSupplier isRunning = () -> !stopped;
    router = new Router(scheduler, membership, store::getFeatureLevel, memory, metrics);
    stateStore =
        new PagedStateStore(
            scheduler,
            timeSource,
            new StoreClient(stores.getStore(Priority.PAGE_READ), scheduler, isRunning),
            new StoreClient(stores.getStore(Priority.BACKGROUND), scheduler, isRunning),
            metrics,
            settings.state(),
            memory,
            "pinned_pages");

    stateStore.setLogConfirmation(uploads);
    stateStore.setCaptureMode(() -> settings.history().getCaptureMode(store.getFeatureLevel()));
    writeSizeLimit = new WriteSizeLimit(scheduler, store, metrics);
    stateStore.setSizeProbe(writeSizeLimit);
    history = new RoundHistory(metrics, listener::onKeyAcquired, listener::onKeyLost);
    keyTables =
        new KeyTable.Factory(
            scheduler,
            stores,
            stateStore,
            runner,
            router,
            history,
            settings.ownership(),
            memory,
            metrics);
    moverFactory =
        (writer, keys) ->
            new TransferCoordinator(
                writer,
                keys,
                scheduler,
                stores,
                membership,
                router,
                stateStore,
                settings.ownership(),
                () -> firstRound.getAsLong(),
                metrics,
                memory);
  }

  /** Sets the source of the lowest round of a new key, before the start. */
  void setFirstRound(LongSupplier firstRound) {
    this.firstRound = firstRound;
  }

  void start() {
    stateStore.getClock().startPolling(settings.ownership().checkpointPeriodNanos());
  }

  /** Replaces the current log. {@code onOpen} runs once the store has the new root. */
  void openLog(Member self, Runnable onOpen) {
    checkInvariant(!stopped, "logId=%s: the engine has stopped", self.logId());
    discardLog();
    LogWriter writer =
        new LogWriter(
            self.logId(),
            scheduler,
            stores,
            streams,
            settings.log(),
            settings.history(),
            () -> timeSource.readTime().earliestMillis(),
            memory,
            metrics,
            new WriterListener());
    writer.setReachability(reachability);
    KeyTable keys = keyTables.createTable(writer, self.name(), membership::getView);
    TransferCoordinator mover = moverFactory.apply(writer, keys);
    current = new OpenLog(writer, keys, mover);
    Runnable onSaved =
        () -> {
          onOpen.run();
          if (current != null && current.mover() == mover) {
            startServing(mover);
            startArchiveMaintenance(writer);
          }
        };
    writer.getChanges().start(() -> writer.commitRoot(onSaved));
  }

  private void startArchiveMaintenance(LogWriter writer) {
    Lifetime lifetime = writer.getLifetime();
    new ArchiveMaintainer(
            writer.getLogId(),
            new ScopedScheduler(scheduler, lifetime),
            stores.createClient(Priority.BACKGROUND, lifetime),
            writer.getChanges(),
            membership::getView,
            () -> stateStore.getClock().readTime().retentionMillis(),
            memory.getAccount("history", MemoryBudget.Priority.BACKGROUND, lifetime),
            metrics.createScopedView(lifetime))
        .start();
  }

  /** Discards the log's keys and unsaved writes, and routes their requests again. */
  void closeLog() {
    discardLog();
    router.setLocalKeys(null);
  }

  /** Discards the log, and answers every pending request. */
  void closeLogAndRouter() {
    discardLog();
    router.close();
  }

  /** Like {@link #closeLogAndRouter}, and also ends the retries of page requests. */
  void stop() {
    stopped = true;
    closeLogAndRouter();
  }

  boolean isServing() {
    return serving;
  }

  boolean hasLog() {
    return current != null;
  }

  /** Runs {@code onSaved} after the next accepted root put, and never without an open log. */
  void commitRoot(Runnable onSaved) {
    if (current != null) {
      current.writer().commitRoot(onSaved);
    }
  }

  long getCommitStallNanos() {
    return current == null ? 0 : current.writer().getCommitStallNanos();
  }

  @Nullable ReadBarrier findReadBarrier() {
    return current == null ? null : current.writer().getReadBarrier();
  }

  void setReachability(Reachability newReachability) {
    reachability = newReachability;
    if (current != null) {
      current.writer().setReachability(newReachability);
    }
  }

  /** Hands off the keys of this log, and of any later one, within {@code timeoutNanos}. */
  void startDrain(long timeoutNanos) {
    drainDeadlineNanos = scheduler.getNanos() + timeoutNanos;
    if (current != null) {
      current.mover().startDrain(timeoutNanos);
    }
  }

  boolean isDrained() {
    return current == null || current.mover().isDrained();
  }

  void onViewChanged() {
    if (current != null) {
      Member self = membership.getView().findMember(current.mover().getLogId());
      if (self != null && !self.isLive()) {
        handleFence();
      } else if (serving) {
        current.mover().onViewChanged();
      }
    }
    router.onViewChanged();
  }

  /** Returns the entry point of requests and of the peers' messages, which outlives each log. */
  Router getRouter() {
    return router;
  }

  /** See {@link KeyTable#flushIds}. */
  Supplier<List<String>> flushIds() {
    return current == null ? List::of : current.keys().flushIds();
  }

  List<Long> getCompletedJoinerLogIds() {
    return current == null ? List.of() : current.mover().getCompletedJoinerLogIds();
  }

  List<HandoffEvent> getRecentHandoffs() {
    return history.getEvents();
  }

  Map<String, Long> getBusiestKeys() {
    return current == null ? Map.of() : current.keys().getBusiestKeys();
  }

  private void startServing(TransferCoordinator mover) {
    serving = true;
    listener.onServing();
    if (drainDeadlineNanos != null) {
      mover.startDrain(drainDeadlineNanos - scheduler.getNanos());
    }
    mover.start();
    router.setLocalKeys(mover);
  }

  private void discardLog() {
    OpenLog closed = current;
    current = null;
    serving = false;
    if (closed != null) {
      closed.writer().close();
      closed.keys().close();
      // Pending timers and store requests still reach both. The current event may use their data.
      scheduler.execute(
          () -> {
            closed.keys().discardStates();
            closed.mover().discardTransfers();
          });
    }
  }

  private void handleFence() {
    if (current != null) {
      LOGGER.warn(
          "log {} is sealed: this replica is fenced, and discards its keys and unsaved writes",
          ObjectNames.formatLogId(current.mover().getLogId()));
      metrics.getCounter("fences_total").increment();
      discardLog();
      listener.onFenced();
      router.setLocalKeys(null);
    }
  }

  private final class WriterListener implements LogWriter.Listener {
    @Override
    public void onFenced() {
      handleFence();
    }

    @Override
    public void onObjectTooLarge(int sizeBytes) {
      writeSizeLimit.recordRefusal(sizeBytes);
      // Routed again, such a write would end the log of each successor in turn.
      router.failLargeWrites(writeSizeLimit.getMaxWriteBytes(), writeSizeLimit.describeRefusal());
      listener.onLogFailed(writeSizeLimit.describeRefusal());
    }

    @Override
    public void onRootCorrupt(String reason) {
      listener.onFatalError(reason);
    }
  }
}
