package io.orgledger.internal.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.routing.Router;
import java.util.function.Consumer;

/**
 * The steps of one engine between its last handoff and the seal of its log: it ends the outbox
 * attempts, answers the requests, and commits.
 */
final class EngineShutdown {
  /** The end of a drain's timeout, which is for the last requests, the last commit and the seal. */
  static final long MAX_CLOSING_NANOS = MILLISECONDS.toNanos(2000);

  private static final long IDLE_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final Poller poller;
  private final Router router;
  private final OperationRunner.Deliveries deliveries;
  private final Consumer<Runnable> commitRoot;
  private final long deadlineNanos;
  private final Runnable onDone;

  /** {@code commitRoot} runs its argument once the engine has no unsaved change of its root. */
  EngineShutdown(
      Scheduler scheduler,
      Poller poller,
      Router router,
      OperationRunner.Deliveries deliveries,
      Consumer<Runnable> commitRoot,
      long timeoutNanos,
      Runnable onDone) {
    this.scheduler = scheduler;
    this.poller = poller;
    this.router = router;
    this.deliveries = deliveries;
    this.commitRoot = commitRoot;
    this.onDone = onDone;
    deadlineNanos = scheduler.getNanos() + timeoutNanos;
  }

  /** Starts the steps. The outbox attempts must end {@code closingNanos} before the timeout. */
  void start(long closingNanos) {
    deliveries.stopAttempts();
    poller.waitUntil(
        deliveries::isIdle,
        deadlineNanos - closingNanos - scheduler.getNanos(),
        this::waitForIdleRouter);
  }

  /** Peers and clients send requests here first until they learn that the keys have left. */
  private void waitForIdleRouter() {
    deliveries.abandonAttempts();
    poller.waitUntil(
        () -> deliveries.isIdle() && router.isIdleFor(IDLE_NANOS),
        getStepNanos(3),
        this::closeRouter);
  }

  private void closeRouter() {
    router.stopAccepting();
    // The last commit records the dropped keys, so that the recoverer has nothing to offer.
    boolean[] committed = {false};
    commitRoot.accept(() -> committed[0] = true);
    poller.waitUntil(() -> committed[0] && router.getPendingCount() == 0, getStepNanos(2), onDone);
  }

  /** Returns the timeout of the first of the {@code stepCount} steps that remain in a drain. */
  private long getStepNanos(int stepCount) {
    return Math.min(MAX_CLOSING_NANOS, deadlineNanos - scheduler.getNanos()) / stepCount;
  }
}
