package io.orgledger.internal.engine;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.health.FailedCommit;
import io.orgledger.internal.membership.MembershipLifecycle;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Reachability;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SlotScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The protocol of one process: its membership and its engines. It opens their logs when membership
 * asks for that, and drains. It runs on the thread of the primary engine. See
 * journal/decisions/structure/several-engines.md.
 *
 * <ul>
 *   <li>RUNNING to DRAINING: {@link #handOffKeys} or {@link #drain}.
 *   <li>DRAINING to LEAVING: the keys are handed off, the outbox attempts have ended and the
 *       requests are answered, or their time has passed.
 *   <li>LEAVING to STOPPING: the logs are sealed, or their time has passed.
 *   <li>RUNNING, DRAINING or LEAVING to STOPPING: a fatal error.
 *   <li>STOPPING to STOPPED: all engines have answered their requests.
 * </ul>
 */
public final class ReplicaNode implements ReplicaProtocol {
  private enum State {
    RUNNING,
    DRAINING,
    LEAVING,
    STOPPING,
    STOPPED;

    boolean mayPrecede(State next) {
      return next.ordinal() == ordinal() + 1 || (next == STOPPING && compareTo(STOPPING) < 0);
    }
  }

  private final Scheduler scheduler;
  private final MembershipLifecycle membership;
  private final EngineGroup engines;
  private final LogEngine primary;
  private final @Nullable KeyEventSequencer keyEvents;
  private final List<Runnable> stopCallbacks = new ArrayList<>();

  private @Nullable Listener listener;
  private State state = State.RUNNING;
  private long stopDeadlineNanos;
  private boolean hasServed;

  /**
   * Creates a node with an engine for each of {@code assemblers}, the first of which is the
   * primary. {@code membership} uses the store directly, so a seal never waits.
   */
  public ReplicaNode(MembershipLifecycle membership, List<EngineAssembler> assemblers) {
    this.membership = membership;
    scheduler = assemblers.get(0).getScheduler();
    engines = new EngineGroup(assemblers, membership, new EngineListener());
    primary = engines.getEngine(0);
    keyEvents = assemblers.size() == 1 ? null : new KeyEventSequencer();
  }

  /** Returns an engine, for calls on its own thread. Any thread. */
  public LogEngine getEngine(int index) {
    return engines.getEngine(index);
  }

  /** Returns the index of the engine that routes the requests of {@code key}. Any thread. */
  public int selectEngine(String key) {
    return engines.selectEngine(key);
  }

  /** Sets the source of the lowest round of a new key, before the start. All engines call it. */
  public void setFirstRound(LongSupplier firstRound) {
    for (int index = 0; index < engines.getEngineCount(); index++) {
      engines.getEngine(index).setFirstRound(firstRound);
    }
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
    engines.start();
    membership.start(new MembershipHost());
  }

  @Override
  public void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
    if (state.compareTo(State.LEAVING) < 0) {
      engines.submit(request, timeoutNanos, callback);
    } else {
      // The refusal of another engine might arrive after the stop.
      primary.submit(request, timeoutNanos, callback);
    }
  }

  @Override
  public void receivePrefetchHint(PrefetchHint hint) {
    engines.receivePrefetchHint(hint);
  }

  @Override
  public void handOffKeys(long timeoutNanos, Runnable onDone) {
    if (state == State.RUNNING) {
      transitionTo(State.DRAINING);
      membership.startDrain();
      engines.runTask(engine -> engine.startDrain(timeoutNanos));
    }
    engines.runStep(
        (engine, onHandedOff) -> engine.waitForHandoffs(timeoutNanos, onHandedOff),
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
      long closingNanos = Math.min(EngineShutdown.MAX_CLOSING_NANOS, timeoutNanos / 2);
      handOffKeys(timeoutNanos - closingNanos, () -> finishRequests(closingNanos));
    }
  }

  private void finishRequests(long closingNanos) {
    long timeoutNanos = stopDeadlineNanos - scheduler.getNanos();
    engines.runStep(
        (engine, onDone) -> engine.finishRequests(timeoutNanos, closingNanos, onDone), this::leave);
  }

  private void leave() {
    if (!isStopping()) {
      transitionTo(State.LEAVING);
      engines.runTask(LogEngine::closeLogAndRouter, this::sealLogs);
    }
  }

  private void sealLogs() {
    boolean[] left = {false};
    membership.leave(() -> left[0] = true);
    // Without the store the logs stay open, and the other replicas treat the exit as a crash.
    new Poller(scheduler, this::isStopping)
        .waitUntil(
            () -> left[0],
            Math.min(EngineShutdown.MAX_CLOSING_NANOS, stopDeadlineNanos - scheduler.getNanos()),
            () -> stop(() -> {}));
  }

  private boolean isStopping() {
    return state.compareTo(State.STOPPING) >= 0;
  }

  /** Has no effect on a node that is stopping already. */
  private void stop(Runnable onStopped) {
    if (isStopping()) {
      return;
    }
    transitionTo(State.STOPPING);
    engines.runTask(
        LogEngine::stop,
        () -> {
          transitionTo(State.STOPPED);
          stopCallbacks.forEach(Runnable::run);
          stopCallbacks.clear();
          onStopped.run();
        });
  }

  private void fail(String reason) {
    stop(() -> requireNonNull(listener).onFatalError(reason));
  }

  private void transitionTo(State next) {
    checkInvariant(state.mayPrecede(next), "illegal transition from %s to %s", state, next);
    state = next;
  }

  /**
   * Returns whether most forwards of some engine would wait too long for their peers. Any thread.
   */
  public boolean arePeersOverloaded() {
    for (int index = 0; index < engines.getEngineCount(); index++) {
      if (engines.getEngine(index).arePeersOverloaded()) {
        return true;
      }
    }
    return false;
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
    return fault != null || (primary.isServing() && hasServed)
        ? fault
        : "it is joining with a new log";
  }

  @Override
  public List<Long> getCompletedJoinerLogIds() {
    return engines.getCompletedJoinerLogIds();
  }

  @Override
  public View getView() {
    return membership.getView();
  }

  private final class EngineListener implements LogEngine.Listener {
    @Override
    public void onFenced(long logId) {
      membership.reportSealed(logId);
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
      if (keyEvents == null) {
        requireNonNull(listener).onKeyAcquired(key, round);
      } else {
        keyEvents.reportAcquired(key, round, requireNonNull(listener));
      }
    }

    @Override
    public void onKeyLost(String key, long round) {
      if (keyEvents == null) {
        requireNonNull(listener).onKeyLost(key, round);
      } else {
        keyEvents.reportLost(key, round, requireNonNull(listener));
      }
    }
  }

  private final class MembershipHost implements MembershipLifecycle.Host {
    @Override
    public int getEngineCount() {
      return engines.getEngineCount();
    }

    @Override
    public @Nullable FailedCommit findFailedSecondaryCommit() {
      return engines.findFailedSecondaryCommit();
    }

    @Override
    public void openLog(Member self, Runnable onOpen) {
      if (state == State.RUNNING || state == State.DRAINING) {
        engines.openLogs(self, onOpen);
      }
    }

    @Override
    public void onReadyForRequests() {
      if (!hasServed) {
        hasServed = true;
        // The log starts serving after membership has been told that it is open.
        scheduler.execute(requireNonNull(listener)::onReady);
      }
    }

    @Override
    public void closeLog() {
      engines.closeLogs();
    }

    @Override
    public void commitRoot(Runnable onSaved) {
      primary.commitRoot(onSaved);
    }

    @Override
    public long getCommitStallNanos() {
      return primary.getCommitStallNanos();
    }

    @Override
    public boolean hasReceivedRequest() {
      return engines.hasReceivedRequest();
    }

    @Override
    public void setReachability(Reachability reachability) {
      primary.setReachability(reachability);
    }

    @Override
    public void onViewChanged(View view) {
      engines.runTask(LogEngine::onViewChanged);
    }

    @Override
    public void onMessage(long senderLogId, OwnershipMessage message) {
      engines.deliverMessage(senderLogId, message);
    }

    @Override
    public void closeAttachment(AttachmentId attachment) {
      primary.getStreams().requestClose(attachment);
    }

    @Override
    public void fenceAttachment(
        Root root, StoreClient store, boolean isUrgent, SlotScan.Callback callback) {
      engines.fenceAttachment(root, store, isUrgent, callback);
    }

    @Override
    public void onMessagesLost(long logId) {
      engines.onMessagesLost(logId);
    }

    @Override
    public void onFatalError(String reason) {
      fail(reason);
    }
  }
}
