package io.orgledger.testkit.chaos;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;

/** Starts asynchronous tasks at a steady rate on a thread of its own, with bounded concurrency. */
final class PacedTasks {
  private static final int MAX_CONCURRENCY = 1_024;

  private PacedTasks() {}

  /**
   * Spreads {@code taskCount} tasks evenly over {@code period}. The future completes when all have
   * ended, and fails if one has failed.
   *
   * @param task receives the task's index
   */
  static CompletableFuture<Void> runTasks(
      MeasuredPeriod period, int taskCount, IntFunction<CompletableFuture<?>> task) {
    double intervalNanos = (period.getEndNanos() - period.getStartNanos()) / (double) taskCount;
    var result = new CompletableFuture<Void>();
    Runnable starter =
        () -> {
          Semaphore permits = new Semaphore(MAX_CONCURRENCY);
          try {
            for (int index = 0; index < taskCount && !result.isDone(); index++) {
              EpochClock.sleepUntil(period.getStartNanos() + (long) (index * intervalNanos));
              permits.acquire();
              task.apply(index)
                  .whenComplete(
                      (unused, failure) -> {
                        if (failure != null) {
                          result.completeExceptionally(failure);
                        }
                        permits.release();
                      });
            }
            permits.acquire(MAX_CONCURRENCY);
            result.complete(null);
          } catch (InterruptedException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        };
    new DefaultThreadFactory("paced-tasks", /* daemon= */ true).newThread(starter).start();
    return result;
  }
}
