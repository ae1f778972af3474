package io.orgledger.internal.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.key.RoundHistory;
import io.orgledger.internal.log.FencedUploadStore;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.HandoffEvent;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.quarantine.QuarantineTable;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.store.StoreScheduler.Priority;
import io.orgledger.internal.stream.SlotScan;
import io.orgledger.internal.stream.StreamPeers;
import io.orgledger.internal.stream.StreamService;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.transfer.TransferCoordinator;
import java.util.ArrayList;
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
 * The life cycle of a replica: it opens a log when membership asks for one, discards it when it is
 * fenced, and drains.
 *
 * <ul>
 *   <li>RUNNING to DRAINING: {@link #handOffKeys} or {@link #drain}.
 *   <li>DRAINING to STOPPED: the keys are handed off and the outbox attempts have ended, or their
 *       time has passed, and the log is sealed.
 *   <li>Any to STOPPED: a fatal error.
 * </ul>
 */
public final class LogEngine implements Engine {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogEngine.class);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(10);

  /** The end of a drain's timeout, which is for the last requests, the last commit and the seal. */
  private static final long MAX_CLOSING_NANOS = MILLISECONDS.toNanos(2000);

  private static final long IDLE_NANOS = MILLISECONDS.toNanos(100);

  private enum State {
    RUNNING,
    DRAINING,
    STOPPED
  }

  private final Scheduler scheduler;
  private final Membership membership;
  private final EngineSettings settings;
  private final Router router;
  private final OperationRunner.Deliveries deliveries;
  private final QuarantineTable quarantine;
  private final PagedStateStore stateStore;
  private final WriteSizeLimit writeSizeLimit;
  private final RoundHistory history;
  private final KeyTable.Factory keyTables;
  private final BiFunction<LogWriter, KeyTable, TransferCoordinator> moverFactory;

  private final StoreScheduler stores;
  private final StreamService streams;
  private final Metrics metrics;
  private final MemoryBudget memory;
  private final List<Runnable> stopCallbacks = new ArrayList<>();
  private @Nullable Listener listener;
  private @Nullable OpenLog current;
  private Reachability reachability = Reachability.getDefaultInstance();
  private View previousView = View.EMPTY;
  private State state = State.RUNNING;
  private LongSupplier firstRound = () -> 0;

  private long drainDeadlineNanos;
  private long stopDeadlineNanos;
  private boolean serving;
  private boolean hasServed;
  private boolean leaving;

  private record OpenLog(LogWriter writer, KeyTable keys, TransferCoordinator mover) {}

  private record MembershipPeers(Membership membership) implements StreamPeers {
    @Override
    public View getView() {
      return membership.getView();
    }

    @Override
    public void sendMessage(long logId, StreamMessage.Builder message) {
      membership.send(logId, OwnershipMessage.newBuilder().setStream(message).build());
    }
  }

  /** Creates the engine; {@code membership} uses the store directly, so a seal never waits. */
  public LogEngine(
      Scheduler scheduler,
      StoreHealth store,
      TimeSource timeSource,
      Membership membership,
      OperationRunner runner,
      Metrics metrics,
      EngineSettings settings,
      MemoryBudget memory) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.settings = settings;
    this.metrics = metrics;
    this.memory = memory;
    deliveries = runner.getDeliveries();
    quarantine = runner.getQuarantine();
    metrics.setMemoryBudget(memory);
    FencedUploadStore uploads =
        new FencedUploadStore(
            store, scheduler, () -> current == null ? null : current.writer().getReadBarrier());
    stores = new StoreScheduler(uploads, store, scheduler, metrics);
    streams =
        new StreamService(
            scheduler,
            stores,
            new MembershipPeers(membership),
            settings.log().stream(),
            memory,
            metrics);
    BooleanSupplier isRunning = () -> state != State.STOPPED;
    router = new Router(scheduler, membership, memory, metrics);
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
    writeSizeLimit = new WriteSizeLimit(scheduler, store, metrics);
    stateStore.setSizeProbe(writeSizeLimit);
    history =
        new RoundHistory(
            metrics,
            (key, round) -> requireNonNull(listener).onKeyAcquired(key, round),
            (key, round) -> requireNonNull(listener).onKeyLost(key, round));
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

  /** See {@link OperationRunner.Deliveries#listKeysAwaitingHandler}. */
  public List<String> listKeysAwaitingHandler() {
    return deliveries.listKeysAwaitingHandler();
  }

  /** See {@link KeyTable#flushIds}. */
  public Supplier<List<String>> flushIds() {
    return current == null ? List::of : current.keys().flushIds();
  }

  /** Sets the source of the lowest round of a new key, before the start. */
  public void setFirstRound(LongSupplier firstRound) {
    this.firstRound = firstRound;
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
    metrics.startProblemPolling(scheduler);
    stateStore.getClock().startPolling(settings.ownership().checkpointPeriodNanos());
    membership.start(new MembershipHost());
  }

  @Override
  public void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
    router.submit(request, timeoutNanos, callback);
  }

  @Override
  public void receivePrefetchHint(PrefetchHint hint) {
    router.receivePrefetchHint(hint);
  }

  @Override
  public void handOffKeys(long timeoutNanos, Runnable onDone) {
    if (state == State.RUNNING) {
      state = State.DRAINING;
      drainDeadlineNanos = scheduler.getNanos() + timeoutNanos;
      membership.startDrain();
      if (current != null) {
        current.mover().startDrain(timeoutNanos);
      }
    }
    waitUntil(
        () -> current == null || current.mover().isDrained(),
        timeoutNanos,
        () -> {
          membership.finishDrain();
          onDone.run();
        });
  }

  @Override
  public void drain(long timeoutNanos, Runnable onDrained) {
    if (state == State.STOPPED) {
      scheduler.execute(onDrained);
      return;
    }
    stopCallbacks.add(onDrained);
    if (stopCallbacks.size() == 1) {
      stopDeadlineNanos = scheduler.getNanos() + timeoutNanos;
      long closingNanos = Math.min(MAX_CLOSING_NANOS, timeoutNanos / 2);
      handOffKeys(timeoutNanos - closingNanos, () -> waitForDeliveries(closingNanos));
    }
  }

  private void waitForDeliveries(long closingNanos) {
    deliveries.stopAttempts();
    waitUntil(
        deliveries::isIdle,
        stopDeadlineNanos - closingNanos - scheduler.getNanos(),
        this::waitForIdleRouter);
  }

  /** Peers and clients send requests here first until they learn that the keys have left. */
  private void waitForIdleRouter() {
    deliveries.abandonAttempts();
    waitUntil(
        () -> deliveries.isIdle() && router.isIdleFor(IDLE_NANOS),
        getStepNanos(3),
        this::closeRouter);
  }

  /** Returns the timeout of the first of the {@code stepCount} steps that remain in a drain. */
  private long getStepNanos(int stepCount) {
    return Math.min(MAX_CLOSING_NANOS, stopDeadlineNanos - scheduler.getNanos()) / stepCount;
  }

  private void closeRouter() {
    router.stopAccepting();
    // The last commit records the dropped keys, so that the recoverer has nothing to offer.
    boolean[] committed = {current == null};
    if (current != null) {
      current.writer().commitRoot(() -> committed[0] = true);
    }
    waitUntil(() -> committed[0] && router.getPendingCount() == 0, getStepNanos(2), this::leave);
  }

  private void leave() {
    if (state == State.STOPPED) {
      return;
    }
    leaving = true;
    closeLog();
    router.close();
    boolean[] left = {false};
    membership.leave(() -> left[0] = true);
    // Without the store the log stays open, and the other replicas treat the exit as a crash.
    waitUntil(() -> left[0], getStepNanos(1), this::stop);
  }

  private void waitUntil(BooleanSupplier condition, long timeoutNanos, Runnable next) {
    if (state == State.STOPPED || timeoutNanos <= 0 || condition.getAsBoolean()) {
      next.run();
      return;
    }
    long startNanos = scheduler.getNanos();
    scheduler.schedule(
        POLL_NANOS,
        () -> waitUntil(condition, timeoutNanos - (scheduler.getNanos() - startNanos), next));
  }

  private void stop() {
    state = State.STOPPED;
    closeLog();
    router.close();
    stopCallbacks.forEach(Runnable::run);
    stopCallbacks.clear();
  }

  private void fail(String reason) {
    if (state != State.STOPPED) {
      stop();
      requireNonNull(listener).onFatalError(reason);
    }
  }

  private void closeLog() {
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
      closeLog();
      membership.reportFenced();
      router.setLocalKeys(null);
    }
  }

  /** Returns whether most forwards would wait too long for their peers. Any thread. */
  public boolean arePeersOverloaded() {
    return router.arePeersOverloaded();
  }

  @Override
  public boolean isReady() {
    return findUnreadyReason() == null;
  }

  /** Returns null if the replica is ready. */
  public @Nullable String findUnreadyReason() {
    if (state != State.RUNNING) {
      return "it is draining";
    }
    String fault = membership.findFault();
    return fault != null || (serving && hasServed) ? fault : "it is joining with a new log";
  }

  @Override
  public List<Long> getCompletedJoinerLogIds() {
    return current == null ? List.of() : current.mover().getCompletedJoinerLogIds();
  }

  @Override
  public View getView() {
    return membership.getView();
  }

  @Override
  public List<HandoffEvent> getRecentHandoffs() {
    return history.getEvents();
  }

  @Override
  public Map<String, Long> getBusiestKeys() {
    return current == null ? Map.of() : current.keys().getBusiestKeys();
  }

  private final class MembershipHost implements Membership.Host, LogWriter.Listener {
    @Override
    public void openLog(Member self, Runnable onOpen) {
      if (leaving || state == State.STOPPED) {
        return;
      }
      closeLog();
      LogWriter writer =
          new LogWriter(
              self.logId(), scheduler, stores, streams, settings.log(), memory, metrics, this);

      writer.setReachability(reachability);
      KeyTable keys = keyTables.createTable(writer, self.name(), membership::getView);
      TransferCoordinator mover = moverFactory.apply(writer, keys);
      current = new OpenLog(writer, keys, mover);
      writer.commitRoot(
          () -> {
            onOpen.run();
            if (current != null && current.mover() == mover) {
              startServing(mover);
            }
          });
    }

    private void startServing(TransferCoordinator mover) {
      serving = true;
      // No change of the view reports a member that failed while this log was being opened.
      quarantine.onMemberFailed();
      if (state == State.DRAINING) {
        mover.startDrain(drainDeadlineNanos - scheduler.getNanos());
      }
      mover.start();
      router.setLocalKeys(mover);
    }

    @Override
    public void onViewLoaded() {
      if (!hasServed) {
        hasServed = true;
        // The log starts serving after membership has been told that it is open.
        scheduler.execute(requireNonNull(listener)::onReady);
      }
    }

    @Override
    public void closeLog() {
      LogEngine.this.closeLog();
      router.setLocalKeys(null);
    }

    @Override
    public void commitRoot(Runnable onSaved) {
      if (current != null) {
        current.writer().commitRoot(onSaved);
      }
    }

    @Override
    public long getCommitStallNanos() {
      return current == null ? 0 : current.writer().getCommitStallNanos();
    }

    @Override
    public boolean hasReceivedRequest() {
      return router.hasAdmittedCall();
    }

    @Override
    public void setReachability(Reachability newReachability) {
      reachability = newReachability;
      if (current != null) {
        current.writer().setReachability(newReachability);
      }
    }

    @Override
    public void onViewChanged(View view) {
      if (view.hasFailureSince(previousView)) {
        quarantine.onMemberFailed();
      }
      previousView = view;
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

    @Override
    public void onMessage(long senderLogId, OwnershipMessage message) {
      if (message.hasStream()) {
        streams.onMessage(senderLogId, message.getStream());
      } else {
        router.onMessage(senderLogId, message);
      }
    }

    @Override
    public void closeAttachment(AttachmentId attachment) {
      streams.requestClose(attachment);
    }

    @Override
    public void fenceAttachment(Root root, StoreClient store, SlotScan.Callback callback) {
      streams.fenceAttachment(root, store, callback);
    }

    @Override
    public void onMessagesLost(long logId) {
      router.onMessagesLost(logId);
    }

    @Override
    public void onFatalError(String reason) {
      fail(reason);
    }

    @Override
    public void onFenced() {
      handleFence();
    }

    @Override
    public void onObjectTooLarge(int sizeBytes) {
      writeSizeLimit.recordRefusal(sizeBytes);
      // Routed again, such a write would end the log of each successor in turn.
      router.failLargeWrites(writeSizeLimit.getMaxWriteBytes(), writeSizeLimit.describeRefusal());
      membership.abandonLog(writeSizeLimit.describeRefusal());
    }

    @Override
    public void onRootCorrupt(String reason) {
      fail(reason);
    }
  }
}
