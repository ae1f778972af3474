package io.orgledger.testkit.bench;

import io.orgledger.api.StoreAccessSettings;
import io.orgledger.testkit.load.EpochClock;
import io.orgledger.testkit.load.KeySpace;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Runs an asynchronous task for each key of a partition, with bounded concurrency. */
final class KeyTasks {
  private static final long PROGRESS_INTERVAL_NANOS = 5 * EpochClock.NANOS_PER_SECOND;

  private static final int MAX_THREAD_COUNT = 8;

  private KeyTasks() {}

  /** Returns settings with which a store reader or writer runs that many tasks on several cores. */
  static StoreAccessSettings createAccessSettings(int concurrency) {
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    return StoreAccessSettings.DEFAULT.withThreadCount(threadCount).withConcurrency(concurrency);
  }

  /**
   * Returns when all tasks have ended, or throws the first failure.
   *
   * @param task receives the key's offset in the partition
   */
  static void runForEachKey(
      KeySpace keys,
      int concurrency,
      Consumer<String> progress,
      IntFunction<CompletableFuture<?>> task)
      throws InterruptedException {
    Semaphore permits = new Semaphore(concurrency);
    AtomicReference<Throwable> failure = new AtomicReference<>();
    long progressNanos = System.nanoTime();
    for (int offset = 0; offset < keys.getPartitionSize() && failure.get() == null; offset++) {
      permits.acquire();
      task.apply(offset)
          .whenComplete(
              (unused, error) -> {
                failure.compareAndSet(null, error);
                permits.release();
              });
      if (System.nanoTime() - progressNanos > PROGRESS_INTERVAL_NANOS) {
        progressNanos = System.nanoTime();
        progress.accept("  " + offset + " of " + keys.getPartitionSize() + " keys");
      }
    }
    permits.acquire(concurrency);
    if (failure.get() != null) {
      throw new CompletionException(failure.get());
    }
  }
}
