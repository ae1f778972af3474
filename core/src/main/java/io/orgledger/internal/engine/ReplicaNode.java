package io.orgledger.internal.engine;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.log.FencedUploadStore;
import io.orgledger.internal.log.ReadBarrier;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.membership.MembershipLifecycle;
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
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.store.StoreScheduler;
import io.orgledger.internal.stream.SlotScan;
import io.orgledger.internal.stream.StreamHostInbox;
import io.orgledger.internal.stream.StreamHostService;
import io.orgledger.internal.stream.StreamPeers;
import io.orgledger.internal.stream.StreamService;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.internal.time.TimeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of one process. It owns what does not belong to one log: membership with its peer
 * transport, the store's health and request scheduler, and the commit stream. It opens a log in its
 * {@link LogEngine} when membership asks for one, and drains.
 *
 * <ul>
 *   <li>RUNNING to DRAINING: {@link #handOffKeys} or {@link #drain}.
 *   <li>DRAINING to LEAVING: the keys are handed off, the outbox attempts have ended and the
 *       requests are answered, or their time has passed.
 *   <li>LEAVING to STOPPED: the log is sealed, or its time has passed.
 *   <li>RUNNING, DRAINING or LEAVING to STOPPED: a fatal error.
 * </ul>
 */
public final class ReplicaNode implements ReplicaProtocol {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(10);

  /** The end of a drain's timeout, which is for the last requests, the last commit and the seal. */
  private static final long MAX_CLOSING_NANOS = MILLISECONDS.toNanos(2000);

  private static final long IDLE_NANOS = MILLISECONDS.toNanos(100);

  private enum State {
    RUNNING,
    DRAINING,
    LEAVING,
    STOPPED;

    boolean mayPrecede(State next) {
      return next.ordinal() == ordinal() + 1 || (next == STOPPED && this != STOPPED);
    }
  }

  private final Scheduler scheduler;
  private final MembershipLifecycle membership;
  private final StreamHostInbox streamHosts;
  private final StreamService streams;
  private final LogEngine engine;
  private final Router router;
  private final OperationRunner.Deliveries deliveries;
  private final QuarantineTable quarantine;
  private final Metrics metrics;
  private final List<Runnable> stopCallbacks = new ArrayList<>();
  private @Nullable Listener listener;
  private View previousView = View.EMPTY;
  private State state = State.RUNNING;
  private long stopDeadlineNanos;
  private boolean hasServed;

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

  /** Creates the node; {@code membership} uses the store directly, so a seal never waits. */
  public ReplicaNode(
      Scheduler scheduler,
      StoreHealth store,
      TimeSource timeSource,
      MembershipLifecycle membership,
      OperationRunner runner,
      Metrics metrics,
      EngineSettings settings,
      MemoryBudget memory) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.metrics = metrics;
    deliveries = runner.getDeliveries();
    quarantine = runner.getQuarantine();
    metrics.setMemoryBudget(memory);
    var uploads = new FencedUploadStore(store, scheduler, this::findReadBarrier);
    var stores = new StoreScheduler(uploads, store, scheduler, metrics);
    var peers = new MembershipPeers(membership);
    StreamSettings streamSettings = settings.log().stream();
    streamHosts = new StreamHostService(scheduler, stores, peers, streamSettings, memory, metrics);
    streams = new StreamService(scheduler, stores, peers, streamSettings, streamHosts, metrics);
    engine =
        new LogEngine(
            scheduler,
            store,
            uploads,
            stores,
            streams,
            timeSource,
            membership,
            runner,
            metrics,
            settings,
            memory,
            new EngineListener());
    router = engine.getRouter();
  }

  /** See {@link OperationRunner.Deliveries#listKeysAwaitingHandler}. */
  public List<String> listKeysAwaitingHandler() {
    return deliveries.listKeysAwaitingHandler();
  }

  /** See {@link KeyTable#flushIds}. */
  public Supplier<List<String>> flushIds() {
    return engine.flushIds();
  }

  /** Sets the source of the lowest round of a new key, before the start. */
  public void setFirstRound(LongSupplier firstRound) {
    engine.setFirstRound(firstRound);
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
    metrics.startProblemPolling(scheduler);
    engine.start();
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
      transitionTo(State.DRAINING);
      membership.startDrain();
      engine.startDrain(timeoutNanos);
    }
    waitUntil(
        engine::isDrained,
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
    boolean[] committed = {!engine.hasLog()};
    engine.commitRoot(() -> committed[0] = true);
    waitUntil(() -> committed[0] && router.getPendingCount() == 0, getStepNanos(2), this::leave);
  }

  private void leave() {
    if (state == State.STOPPED) {
      return;
    }
    transitionTo(State.LEAVING);
    engine.closeLogAndRouter();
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
    if (state != State.STOPPED) {
      transitionTo(State.STOPPED);
      engine.stop();
      stopCallbacks.forEach(Runnable::run);
      stopCallbacks.clear();
    }
  }

  private void fail(String reason) {
    if (state != State.STOPPED) {
      stop();
      requireNonNull(listener).onFatalError(reason);
    }
  }

  private void transitionTo(State next) {
    checkInvariant(state.mayPrecede(next), "illegal transition from %s to %s", state, next);
    state = next;
  }

  private @Nullable ReadBarrier findReadBarrier() {
    return engine.findReadBarrier();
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
    return fault != null || (engine.isServing() && hasServed)
        ? fault
        : "it is joining with a new log";
  }

  @Override
  public List<Long> getCompletedJoinerLogIds() {
    return engine.getCompletedJoinerLogIds();
  }

  @Override
  public View getView() {
    return membership.getView();
  }

  @Override
  public List<HandoffEvent> getRecentHandoffs() {
    return engine.getRecentHandoffs();
  }

  @Override
  public Map<String, Long> getBusiestKeys() {
    return engine.getBusiestKeys();
  }

  private final class EngineListener implements LogEngine.Listener {
    @Override
    public void onServing() {
      // No change of the view reports a member that failed while this log was being opened.
      quarantine.onMemberFailed();
    }

    @Override
    public void onFenced() {
      membership.reportFenced();
    }

    @Override
    public void onLogFailed(String cause) {
      membership.abandonLog(cause);
    }

    @Override
    public void onFatalError(String reason) {
      fail(reason);
    }

    @Override
    public void onKeyAcquired(String key, long round) {
      requireNonNull(listener).onKeyAcquired(key, round);
    }

    @Override
    public void onKeyLost(String key, long round) {
      requireNonNull(listener).onKeyLost(key, round);
    }
  }

  private final class MembershipHost implements MembershipLifecycle.Host {
    @Override
    public void openLog(Member self, Runnable onOpen) {
      if (state == State.RUNNING || state == State.DRAINING) {
        engine.openLog(self, onOpen);
      }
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
      engine.closeLog();
    }

    @Override
    public void commitRoot(Runnable onSaved) {
      engine.commitRoot(onSaved);
    }

    @Override
    public long getCommitStallNanos() {
      return engine.getCommitStallNanos();
    }

    @Override
    public boolean hasReceivedRequest() {
      return router.hasAdmittedCall();
    }

    @Override
    public void setReachability(Reachability reachability) {
      engine.setReachability(reachability);
    }

    @Override
    public void onViewChanged(View view) {
      if (view.hasFailureSince(previousView)) {
        quarantine.onMemberFailed();
      }
      previousView = view;
      engine.onViewChanged();
    }

    @Override
    public void onMessage(long senderLogId, OwnershipMessage message) {
      if (!message.hasStream()) {
        router.onMessage(senderLogId, message);
      } else if (StreamHostInbox.isRecipient(message.getStream())) {
        streamHosts.onMessage(senderLogId, message.getStream());
      } else {
        streams.onMessage(message.getStream());
      }
    }

    @Override
    public void closeAttachment(AttachmentId attachment) {
      streams.requestClose(attachment);
    }

    @Override
    public void fenceAttachment(
        Root root, StoreClient store, boolean isUrgent, SlotScan.Callback callback) {
      streams.fenceAttachment(root, store, isUrgent, callback);
    }

    @Override
    public void onMessagesLost(long logId) {
      streams.onMessagesLost(logId);
      router.onMessagesLost(logId);
    }

    @Override
    public void onFatalError(String reason) {
      fail(reason);
    }
  }
}
