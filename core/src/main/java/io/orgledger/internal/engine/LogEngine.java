package io.orgledger.internal.engine;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.ScopedScheduler;
import io.orgledger.internal.execution.ClusterStatus;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.execution.Submitter;
import io.orgledger.internal.health.FailedCommit;
import io.orgledger.internal.history.ArchiveMaintainer;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.key.RoundHistory;
import io.orgledger.internal.log.FencedUploadStore;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.log.ReadBarrier;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.routing.WriteTimer;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import io.orgledger.internal.stream.StreamHostInbox;
import io.orgledger.internal.stream.StreamHostService;
import io.orgledger.internal.stream.StreamPeers;
import io.orgledger.internal.stream.StreamService;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.transfer.TransferCoordinator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log at a time, with its keys, their router, their store requests and their memory budget. Its
 * {@link ReplicaNode} opens and closes each log, and supplies membership. The primary engine also
 * has the stream writers of the process. Confined to its own thread.
 */
public final class LogEngine {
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
  private final StoreHealth store;
  private final StreamHostInbox streamHosts;
  private final StreamService streams;
  private final OperationRunner runner;
  private final Poller poller;
  private final Metrics metrics;
  private final MemoryBudget memory;
  private final ClusterStatus cluster;
  private final Submitter submitter = this::routeRequest;
  private @Nullable OpenLog current;
  private Reachability reachability = Reachability.getDefaultInstance();
  private View previousView = View.EMPTY;
  private LongSupplier firstRound = () -> 0;

  /** The end of the handoffs, or null unless the engine drains. */
  private @Nullable Long drainDeadlineNanos;

  private boolean serving;
  private boolean stopped;

  private record OpenLog(LogWriter writer, KeyTable keys, TransferCoordinator mover) {}

  /** Everything that an engine reports to its node. */
  interface Listener {

    /** The log was sealed by another replica, and the engine has closed it. */
    void onFenced(long logId);

    /** The log cannot continue, and must be sealed. */
    void onLogFailed(String cause);

    void onFatalError(String reason);

    void onKeyAcquired(String key, long round);

    void onKeyLost(String key, long round);
  }

  private record MembershipPeers(Membership membership) implements StreamPeers {
    @Override
    public View getView() {
      return membership.getView();
    }

    @Override
    public boolean isSuspected(long logId) {
      return membership.isSuspected(logId);
    }

    @Override
    public void sendMessage(long logId, StreamMessage.Builder message) {
      membership.send(logId, OwnershipMessage.newBuilder().setStream(message).build());
    }
  }

  /** Creates an engine without a log. */
  LogEngine(
      Scheduler scheduler,
      StoreHealth store,
      TimeSource timeSource,
      OperationRunner runner,
      Metrics metrics,
      EngineSettings settings,
      MemoryBudget memory,
      boolean isPrimary,
      Membership membership,
      Listener listener) {
    this.membership = membership;
    this.listener = listener;
    this.scheduler = scheduler;
    this.store = store;
    this.timeSource = timeSource;
    this.settings = settings;
    this.metrics = metrics;
    this.memory = memory;
    cluster = runner.getCluster();
    this.runner = runner;
    metrics.setMemoryBudget(memory);
    poller = new Poller(scheduler, () -> stopped);
    var uploads = new FencedUploadStore(store, scheduler, this::findReadBarrier);
    stores = new StoreScheduler(uploads, store, scheduler, metrics);
    var peers = new MembershipPeers(membership);
    StreamSettings streamSettings = settings.log().stream();
    streamHosts =
        isPrimary
            ? new StreamHostService(scheduler, stores, peers, streamSettings, memory, metrics)
            : StreamHostInbox.NONE;
    streams =
        new StreamService(scheduler, stores, peers, streamSettings, streamHosts, memory, metrics);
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
    stateStore.setCaptureMode(
        () -> settings.history().getCaptureMode(store.getFeatureLevel()),
        settings.history().maxInlineBytes());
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
    metrics.startProblemPolling(scheduler);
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
    writer.getChanges().setClusterRecord(cluster.clusterRecord());
    KeyTable keys = keyTables.createTable(writer, self.name(), membership::getView);
    TransferCoordinator mover = moverFactory.apply(writer, keys);
    current = new OpenLog(writer, keys, mover);
    writer.getChanges().start(() -> writer.commitRoot(onOpen));
  }

  private void startArchiveMaintenance(LogWriter writer) {
    Lifetime lifetime = writer.getLifetime();
    new ArchiveMaintainer(
            writer.getLogId(),
            new ScopedScheduler(scheduler, lifetime),
            stores.createClient(Priority.BACKGROUND, lifetime),
            writer.getChanges(),
            membership::getView,
            membership::reportUnresponsive,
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

  /** Runs {@code onSaved} after the next accepted root put, and never without an open log. */
  void commitRoot(Runnable onSaved) {
    if (current != null) {
      current.writer().commitRoot(onSaved);
    }
  }

  long getCommitStallNanos() {
    return current == null ? 0 : current.writer().getCommitStallNanos();
  }

  /** Returns null unless the store has failed a put of the root in flight. */
  @Nullable FailedCommit findFailedCommit() {
    long stallNanos = getCommitStallNanos();
    if (current == null || stallNanos == 0) {
      return null;
    }
    String rootName = ObjectNames.getRootName(current.writer().getLogId());
    String failure = store.findPutFailure(rootName, scheduler.getNanos() - stallNanos);
    return failure == null ? null : new FailedCommit(rootName, failure);
  }

  private @Nullable ReadBarrier findReadBarrier() {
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

  void waitForHandoffs(long timeoutNanos, Runnable onDone) {
    poller.waitUntil(() -> current == null || current.mover().isDrained(), timeoutNanos, onDone);
  }

  /** See {@link EngineShutdown}. */
  void finishRequests(long timeoutNanos, long closingNanos, Runnable onDone) {
    Consumer<Runnable> commitIfOpen =
        onSaved -> {
          if (current == null) {
            onSaved.run();
          } else {
            commitRoot(onSaved);
          }
        };
    new EngineShutdown(
            scheduler, poller, router, runner.getDeliveries(), commitIfOpen, timeoutNanos, onDone)
        .start(closingNanos);
  }

  void onViewChanged() {
    if (membership.getView().hasFailureSince(previousView)) {
      runner.getQuarantine().onMemberFailed();
    }
    previousView = membership.getView();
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

  /** See {@link ReplicaProtocol#submit}. */
  public void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
    cluster.causalFloor().submit(submitter, request, timeoutNanos, callback);
  }

  private void routeRequest(Request request, long timeoutNanos, Consumer<Response> callback) {
    router.submit(request, timeoutNanos, callback);
  }

  void receivePrefetchHint(PrefetchHint hint) {
    router.receivePrefetchHint(hint);
  }

  void onMessage(long senderLogId, OwnershipMessage message) {
    if (!message.hasStream()) {
      router.onMessage(senderLogId, message);
    } else if (StreamHostInbox.isRecipient(message.getStream())) {
      streamHosts.onMessage(senderLogId, message.getStream());
    } else {
      streams.onMessage(message.getStream());
    }
  }

  void onMessagesLost(long logId) {
    streams.onMessagesLost(logId);
    router.onMessagesLost(logId);
  }

  StreamService getStreams() {
    return streams;
  }

  boolean hasReceivedRequest() {
    return router.hasAdmittedCall();
  }

  /** Returns whether most forwards would wait too long for their peers. Any thread. */
  public boolean arePeersOverloaded() {
    return router.arePeersOverloaded();
  }

  /** See {@link OperationRunner.Deliveries#listKeysAwaitingHandler}. */
  public List<String> listKeysAwaitingHandler() {
    return runner.getDeliveries().listKeysAwaitingHandler();
  }

  /** See {@link KeyTable#flushIds}. */
  public Supplier<List<String>> flushIds() {
    return current == null ? List::of : current.keys().flushIds();
  }

  List<Long> getCompletedJoinerLogIds() {
    return current == null ? List.of() : current.mover().getCompletedJoinerLogIds();
  }

  public WriteTimer getWriteTimer() {
    return router.getWriteTimer();
  }

  /** Returns the latest takeovers, newest first. */
  public List<HandoffEvent> getRecentHandoffs() {
    return history.getEvents();
  }

  /** Returns the request counts of the busiest held keys, highest first. */
  public Map<String, Long> getBusiestKeys() {
    return current == null ? Map.of() : current.keys().getBusiestKeys();
  }

  /**
   * Lets the open log take keys, unless it has been closed since the opening of {@code
   * primaryLogId}.
   */
  void startServing(long primaryLogId) {
    if (current == null || LogIds.getPrimaryId(current.writer().getLogId()) != primaryLogId) {
      return;
    }
    LogWriter writer = current.writer();
    TransferCoordinator mover = current.mover();
    serving = true;
    // No change of the view reports a member that failed while this log was being opened.
    runner.getQuarantine().onMemberFailed();
    if (drainDeadlineNanos != null) {
      mover.startDrain(drainDeadlineNanos - scheduler.getNanos());
    }
    mover.start();
    router.setLocalKeys(mover);
    startArchiveMaintenance(writer);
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
      long logId = current.mover().getLogId();
      LOGGER.warn(
          "log {} is sealed: this replica is fenced, and discards its keys and unsaved writes",
          ObjectNames.formatLogId(logId));
      metrics.getCounter("fences_total").increment();
      discardLog();
      listener.onFenced(logId);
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
    public void onRecordFailure(String cause) {
      listener.onLogFailed(cause);
    }

    @Override
    public void onRootCorrupt(String reason) {
      listener.onFatalError(reason);
    }
  }
}
