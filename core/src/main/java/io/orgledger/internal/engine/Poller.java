package io.orgledger.internal.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.function.BooleanSupplier;

/** Waits for the conditions of a drain. */
final class Poller {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final BooleanSupplier isStopped;

  /** Every wait ends once {@code isStopped} is true. */
  Poller(Scheduler scheduler, BooleanSupplier isStopped) {
    this.scheduler = scheduler;
    this.isStopped = isStopped;
  }

  /** Runs {@code next} once {@code condition} is true, or after {@code timeoutNanos}. */
  void waitUntil(BooleanSupplier condition, long timeoutNanos, Runnable next) {
    if (isStopped.getAsBoolean() || timeoutNanos <= 0 || condition.getAsBoolean()) {
      next.run();
      return;
    }
    long startNanos = scheduler.getNanos();
    scheduler.schedule(
        POLL_NANOS,
        () -> waitUntil(condition, timeoutNanos - (scheduler.getNanos() - startNanos), next));
  }
}
