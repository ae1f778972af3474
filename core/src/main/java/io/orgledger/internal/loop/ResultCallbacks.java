package io.orgledger.internal.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;

/** The callbacks that deliver results to an application, which a close waits for. Thread-safe. */
public final class ResultCallbacks {
  /** Polling keeps signals off the path of every result. */
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  /** Reading a stack needs a safepoint. */
  private static final int POLLS_PER_EXIT_CHECK = 100;

  private static final long EXECUTOR_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Set<Task> queuedTasks = ConcurrentHashMap.newKeySet();
  private final AtomicInteger unfinishedCount = new AtomicInteger();

  /** The number of tasks on each thread's stack, unless it is 0. */
  private final Map<Thread, Integer> nestingDepths = new ConcurrentHashMap<>();

  private final UnaryOperator<Executor> executorWrapper;
  private final Runnable flusher;
  private volatile boolean closed;

  /** Calls each executor directly, so none may be the application's. */
  public ResultCallbacks() {
    executorWrapper = UnaryOperator.identity();
    flusher = () -> {};
  }

  public ResultCallbacks(CallbackDispatcher dispatcher) {
    executorWrapper = dispatcher::wrapExecutor;
    flusher = dispatcher::flushTasks;
  }

  /**
   * Like {@link Callbacks#execute}. A close does not wait for later calls, since a callback that
   * resubmits each refused request would block it forever. Such a call waits until {@code executor}
   * has the task instead, since its caller may shut that down next.
   */
  public void execute(Executor executor, Runnable callback) {
    Callbacks.execute(executorWrapper.apply(executor), closed ? callback : addTask(callback));
    if (closed) {
      flusher.run();
    }
  }

  /** Continues the current callback in a task of its own, which a close then waits for as well. */
  public void continueOn(Executor executor, Runnable callback) {
    Callbacks.execute(
        executorWrapper.apply(executor),
        nestingDepths.containsKey(Thread.currentThread()) ? addTask(callback) : callback);
  }

  /**
   * Blocks until all callbacks have returned, except those that are in this method or in {@link
   * System#exit}, which waits for the shutdown hook that may be calling this. If the executors run
   * none for 5 s, this thread runs the rest: an executor may have dropped its queue, or this may be
   * its only thread.
   */
  public void close() {
    closed = true;
    int ownCount = nestingDepths.getOrDefault(Thread.currentThread(), 0);
    unfinishedCount.addAndGet(-ownCount);
    boolean interrupted = false;
    long progressNanos = System.nanoTime();
    int previousCount = 0;
    int pollCount = 0;
    int exitingCount = 0;
    for (int count = unfinishedCount.get(); count > exitingCount; count = unfinishedCount.get()) {
      if (++pollCount % POLLS_PER_EXIT_CHECK == 0) {
        exitingCount = countExitingTasks();
      }
      if (count != previousCount || count - exitingCount != queuedTasks.size()) {
        previousCount = count;
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > EXECUTOR_TIMEOUT_NANOS) {
        while (!queuedTasks.isEmpty()) {
          queuedTasks.forEach(Callbacks::run);
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      interrupted |= Thread.interrupted();
    }
    unfinishedCount.addAndGet(ownCount);
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private int countExitingTasks() {
    return nestingDepths.entrySet().stream()
        .filter(entry -> Callbacks.hasExitCall(entry.getKey().getStackTrace()))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  private Task addTask(Runnable callback) {
    Task task = new Task(callback);
    unfinishedCount.incrementAndGet();
    queuedTasks.add(task);
    return task;
  }

  /** Runs its callback once, on the first thread that calls it. */
  private final class Task implements Runnable {
    private final Runnable callback;

    Task(Runnable callback) {
      this.callback = callback;
    }

    @Override
    public void run() {
      if (!queuedTasks.remove(this)) {
        return;
      }
      nestingDepths.merge(Thread.currentThread(), 1, Integer::sum);
      try {
        callback.run();
      } finally {
        nestingDepths.computeIfPresent(
            Thread.currentThread(), (thread, depth) -> depth == 1 ? null : depth - 1);
        unfinishedCount.decrementAndGet();
      }
    }
  }
}
