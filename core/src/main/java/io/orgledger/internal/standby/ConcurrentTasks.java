package io.orgledger.internal.standby;

import io.orgledger.internal.base.Scheduler;
import java.util.Collection;
import java.util.Iterator;
import java.util.function.BiConsumer;

/** Runs an asynchronous task for each item of a collection, some at a time. */
final class ConcurrentTasks<T> {
  private final Scheduler scheduler;
  private final Iterator<T> items;
  private final BiConsumer<T, Runnable> task;
  private final Runnable onDone;
  private int laneCount;

  private ConcurrentTasks(
      Scheduler scheduler, Iterator<T> items, BiConsumer<T, Runnable> task, Runnable onDone) {
    this.scheduler = scheduler;
    this.items = items;
    this.task = task;
    this.onDone = onDone;
  }

  /** {@code task} gets an item, and the callback that it must run once. */
  static <T> void runAll(
      Scheduler scheduler,
      Collection<T> items,
      int concurrency,
      BiConsumer<T, Runnable> task,
      Runnable onDone) {
    var tasks = new ConcurrentTasks<>(scheduler, items.iterator(), task, onDone);
    tasks.laneCount = Math.max(1, Math.min(concurrency, items.size()));
    for (int lane = 0; lane < tasks.laneCount; lane++) {
      tasks.scheduleNext();
    }
  }

  /** A task may end inside its own start, which must not nest the next one. */
  private void scheduleNext() {
    scheduler.execute(
        () -> {
          if (items.hasNext()) {
            task.accept(items.next(), this::scheduleNext);
          } else if (--laneCount == 0) {
            onDone.run();
          }
        });
  }
}
