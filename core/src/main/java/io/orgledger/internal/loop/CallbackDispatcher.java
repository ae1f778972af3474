package io.orgledger.internal.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Makes all calls of a replica or client to the application's executors, in order, on one thread.
 * Their {@code execute} may then block or run the task: neither the protocol thread nor their own
 * threads wait for it. The thread starts on demand and ends when idle. Thread-safe.
 */
public final class CallbackDispatcher {
  private static final String THREAD_NAME = "orgledger-dispatcher";
  private static final int IDLE_TIMEOUT_SECONDS = 10;
  private static final int FLUSH_TIMEOUT_SECONDS = 1;

  private final Executor dispatchQueue;
  private volatile boolean hasFlushTimedOut;

  public CallbackDispatcher() {
    ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
    dispatchQueue =
        new ThreadPoolExecutor(
            0,
            1,
            IDLE_TIMEOUT_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(),
            worker -> {
              Thread thread = new Thread(worker, THREAD_NAME);
              thread.setDaemon(true);
              thread.setContextClassLoader(classLoader);
              return thread;
            });
  }

  /** Returns an executor that runs its tasks on {@code executor}, and that any thread may call. */
  public Executor wrapExecutor(Executor executor) {
    if (executor instanceof NonBlockingExecutor || executor instanceof io.netty.channel.EventLoop) {
      return executor;
    }
    return task -> dispatchQueue.execute(() -> Callbacks.execute(executor, () -> runTask(task)));
  }

  /**
   * Waits until the executors have received the earlier tasks. An executor may be waiting for the
   * caller, so this times out, and then never waits again.
   */
  void flushTasks() {
    if (hasFlushTimedOut || isDispatcherThread()) {
      return;
    }
    var isFlushed = CompletableFuture.supplyAsync(() -> true, dispatchQueue);
    if (!isFlushed.completeOnTimeout(false, FLUSH_TIMEOUT_SECONDS, SECONDS).join()) {
      hasFlushTimedOut = true;
    }
  }

  /**
   * A task that a full pool runs on the dispatcher moves to another thread, since it may wait for a
   * later result. That of a direct executor stays, since its user relies on serial execution.
   */
  private static void runTask(Runnable task) {
    if (isDispatcherThread() && isInRejectionPolicy()) {
      Callbacks.executeOnOverflowPool(() -> Callbacks.run(task));
    } else {
      task.run();
    }
  }

  private static boolean isInRejectionPolicy() {
    return StackWalker.getInstance(StackWalker.Option.SHOW_HIDDEN_FRAMES)
        .walk(
            frames -> frames.anyMatch(frame -> frame.getMethodName().equals("rejectedExecution")));
  }

  private static boolean isDispatcherThread() {
    return Thread.currentThread().getName().equals(THREAD_NAME);
  }
}
