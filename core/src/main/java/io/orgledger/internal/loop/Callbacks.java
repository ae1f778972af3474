package io.orgledger.internal.loop;

import io.orgledger.internal.base.Throwables;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an application's callbacks so that neither they nor their executor can stop a replica. */
public final class Callbacks {
  private static final Logger LOG = LoggerFactory.getLogger(Callbacks.class);
  private static final int MIN_THREAD_COUNT = 4;
  private static final Executor OVERFLOW_POOL = createPool();

  private Callbacks() {}

  /**
   * Returns a pool of daemon threads, which start on demand and end when idle. A fork-join pool
   * adds a thread while a callback waits in {@link CompletableFuture#join}, so callbacks that wait
   * for further requests cannot exhaust it. The threads have the caller's context class loader.
   */
  public static Executor createPool() {
    return createPool(Math.max(MIN_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
  }

  public static Executor createPool(int threadCount) {
    ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
    Executor workers =
        new ForkJoinPool(
            threadCount,
            pool -> {
              ForkJoinWorkerThread thread =
                  ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
              thread.setName("orgledger-callback-" + thread.getId());
              thread.setContextClassLoader(classLoader);
              return thread;
            },
            null,
            true);
    return (NonBlockingExecutor) workers::execute;
  }

  /** Refuses a pool that is known to drop tasks, whose results would never be delivered. */
  public static Executor checkExecutor(String parameter, Executor executor) {
    if (executor instanceof ThreadPoolExecutor pool
        && (pool.getRejectedExecutionHandler() instanceof ThreadPoolExecutor.DiscardPolicy
            || pool.getRejectedExecutionHandler()
                instanceof ThreadPoolExecutor.DiscardOldestPolicy)) {
      throw new IllegalArgumentException(
          parameter
              + " must not discard tasks, but has the policy "
              + pool.getRejectedExecutionHandler().getClass().getName()
              + "; let it reject, block or run them");
    }
    return executor;
  }

  /** Runs {@code callback} once: on {@code executor}, or on a shared pool if that refuses it. */
  public static void execute(Executor executor, Runnable callback) {
    // An executor can throw after it has queued the task, as when it cannot start a thread.
    AtomicBoolean isStarted = new AtomicBoolean();
    Runnable task =
        () -> {
          if (!isStarted.getAndSet(true)) {
            run(callback);
          }
        };
    try {
      executor.execute(task);
    } catch (Throwable refusal) {
      // Dropping the callback would leave its caller waiting forever.
      executeOnOverflowPool(task);
    }
  }

  /** Runs {@code callback} and logs what it throws. */
  public static void run(Runnable callback) {
    try {
      callback.run();
    } catch (Throwable error) {
      LOG.error("an application callback threw", Throwables.toPrintable(error));
    }
  }

  /**
   * Returns whether the thread with {@code stack} is in {@link Runtime#exit}, which never returns.
   */
  public static boolean hasExitCall(StackTraceElement[] stack) {
    return Arrays.stream(stack)
        .anyMatch(
            frame ->
                frame.getClassName().equals(Runtime.class.getName())
                    && frame.getMethodName().equals("exit"));
  }

  static void executeOnOverflowPool(Runnable task) {
    ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
    OVERFLOW_POOL.execute(
        () -> {
          Thread.currentThread().setContextClassLoader(classLoader);
          task.run();
        });
  }
}
