package io.orgledger.internal.membership;

/** Runs a task as a separate event, at once after a quiet period and in batches otherwise. */
final class Throttle {
  private final MembershipContext context;
  private final long intervalNanos;
  private final Runnable task;
  private long nextRunNanos;
  private boolean scheduled;

  Throttle(MembershipContext context, long intervalNanos, Runnable task) {
    this.context = context;
    this.intervalNanos = intervalNanos;
    this.task = task;
    nextRunNanos = context.scheduler.getNanos();
  }

  void requestRun() {
    if (!scheduled) {
      scheduled = true;
      context.schedule(Math.max(0, nextRunNanos - context.scheduler.getNanos()), this::runTask);
    }
  }

  private void runTask() {
    scheduled = false;
    nextRunNanos = context.scheduler.getNanos() + intervalNanos;
    task.run();
  }
}
