package io.orgledger.internal.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an application's callbacks so that neither they nor their executor can stop a replica. */
public final class Callbacks {
  private static final Logger LOG = LoggerFactory.getLogger(Callbacks.class);
  private static final int MIN_THREAD_COUNT = 4;

  private Callbacks() {}

  /**
   * Returns a pool of daemon threads, which start on demand and end when idle. A fork-join pool
   * adds a thread while a callback waits in {@link CompletableFuture#join}, so callbacks that wait
   * for further requests cannot exhaust it.
   */
  public static Executor createPool() {
    return createPool(Math.max(MIN_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
  }

  public static Executor createPool(int threadCount) {
    return new ForkJoinPool(
        threadCount,
        pool -> {
          ForkJoinWorkerThread thread =
              ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
          thread.setName("orgledger-callback-" + thread.getId());
          return thread;
        },
        null,
        true);
  }

  /** Runs {@code callback} on {@code executor}, or on this thread if that refuses it. */
  public static void execute(Executor executor, Runnable callback) {
    try {
      executor.execute(() -> run(callback));
    } catch (RejectedExecutionException e) {
      // Dropping the callback would leave its caller waiting forever.
      run(callback);
    }
  }

  /** Runs {@code callback} and logs what it throws. */
  public static void run(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException | AssertionError | LinkageError | StackOverflowError e) {
      LOG.error("an application callback threw", e);
    }
  }
}
