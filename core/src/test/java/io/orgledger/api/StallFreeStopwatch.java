package io.orgledger.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures a task that mostly waits, without the time for which the host or the collector stalls
 * the process. The caller counts the stalls from its own late wake-ups while the task runs.
 */
final class StallFreeStopwatch {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(5);

  /** Above the timer slack of an idle host. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(1);

  private StallFreeStopwatch() {}

  static Duration measureDuration(Runnable task) {
    long sampleStartNanos = System.nanoTime();
    long durationNanos = 0;
    var completion = CompletableFuture.runAsync(task, runnable -> new Thread(runnable).start());
    while (!completion.isDone()) {
      LockSupport.parkNanos(SAMPLE_NANOS);
      long nowNanos = System.nanoTime();
      durationNanos += Math.min(nowNanos - sampleStartNanos, SAMPLE_NANOS + MIN_STALL_NANOS);
      sampleStartNanos = nowNanos;
    }
    completion.join();
    return Duration.ofNanos(durationNanos);
  }
}
