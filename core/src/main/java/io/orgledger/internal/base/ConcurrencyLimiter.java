package io.orgledger.internal.base;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs a bounded number of tasks at once on one thread, and queues the others in order. A task that
 * is already queued is not queued again. Each started task must lead to one {@link #finishTask}.
 */
public final class ConcurrencyLimiter<T> {
  private final Executor executor;
  private final int limit;
  private final Consumer<T> starter;
  private final Set<T> waitingTasks = new LinkedHashSet<>();
  private int runningCount;

  public ConcurrencyLimiter(Scheduler scheduler, int limit, Consumer<T> starter) {
    this(limit, starter, scheduler::execute);
  }

  /** {@code executor} runs a task in a later event of the caller's thread. */
  public ConcurrencyLimiter(int limit, Consumer<T> starter, Executor executor) {
    this.executor = executor;
    this.limit = limit;
    this.starter = starter;
  }

  public void submitTask(T task) {
    if (runningCount < limit && waitingTasks.isEmpty()) {
      startTask(task);
    } else {
      waitingTasks.add(task);
    }
  }

  /** Starts {@code task} ahead of the queue, unless {@code urgentLimit} tasks are running. */
  public void submitUrgentTask(T task, int urgentLimit) {
    if (runningCount < urgentLimit) {
      waitingTasks.remove(task);
      startTask(task);
    } else {
      waitingTasks.add(task);
    }
  }

  /** Removes {@code task} from the queue, if it is there. */
  public void cancelTask(T task) {
    waitingTasks.remove(task);
  }

  /** Starts the next task in a later event, since a task may finish inside its own start. */
  public void finishTask() {
    runningCount--;
    if (!waitingTasks.isEmpty()) {
      executor.execute(this::startNextTask);
    }
  }

  public int getRunningCount() {
    return runningCount;
  }

  public boolean hasWaitingTasks() {
    return !waitingTasks.isEmpty();
  }

  private void startNextTask() {
    if (runningCount < limit && !waitingTasks.isEmpty()) {
      T task = waitingTasks.iterator().next();
      waitingTasks.remove(task);
      startTask(task);
    }
  }

  private void startTask(T task) {
    runningCount++;
    starter.accept(task);
  }
}
