package io.orgledger.internal.peer;

import io.orgledger.internal.base.Scheduler;

/**
 * Runs a task as a separate event ahead of the queued ones, at once after a quiet period and in
 * batches otherwise.
 */
public final class Throttle {
  private final Scheduler scheduler;
  private final long intervalNanos;
  private final Runnable task;
  private long nextRunNanos;
  private boolean scheduled;

  public Throttle(Scheduler scheduler, long intervalNanos, Runnable task) {
    this.scheduler = scheduler;
    this.intervalNanos = intervalNanos;
    this.task = task;
    nextRunNanos = scheduler.getNanos();
  }

  public void requestRun() {
    if (!scheduled) {
      scheduled = true;
      scheduler.scheduleUrgently(Math.max(0, nextRunNanos - scheduler.getNanos()), this::runTask);
    }
  }

  private void runTask() {
    scheduled = false;
    nextRunNanos = scheduler.getNanos() + intervalNanos;
    task.run();
  }
}
