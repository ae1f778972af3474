package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.ArrayDeque;

/**
 * Bounds the takeovers that requests have started. Thousands at once would interleave their store
 * requests so that all finish late, and would each retain the indexes of a sealed log.
 *
 * <p>The bound falls while most head reads are slow. On a saturated machine, further requests only
 * queue in front of the commits, time out and are sent again. A single slow shard changes nothing.
 */
final class TakeoverSlots {
  private static final int MAX_SLOT_COUNT = 128;
  private static final int MIN_SLOT_COUNT = 32;
  private static final int SLOT_COUNT_STEP = 2;
  private static final long SLOW_READ_NANOS = MILLISECONDS.toNanos(200);

  private final Scheduler scheduler;

  /** Has at most one entry for each key with a pending or timed-out request. */
  private final ArrayDeque<Waiter> waiting = new ArrayDeque<>();

  private int slotCount = MAX_SLOT_COUNT;
  private int usedCount;

  private record Waiter(Runnable task, long startNanos) {}

  TakeoverSlots(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether requests wait for so many takeovers that background ones should not start. */
  boolean isCongested() {
    return usedCount > slotCount / 2;
  }

  /** Returns whether enough takeovers wait to refill every slot. */
  boolean hasBacklog() {
    return waiting.size() >= MAX_SLOT_COUNT;
  }

  /** Returns for how long the oldest waiting takeover has had no slot; 0 if none waits. */
  long getWaitNanos() {
    Waiter oldest = waiting.peek();
    return oldest == null ? 0 : scheduler.getNanos() - oldest.startNanos();
  }

  void recordHeadRead(long durationNanos) {
    int step = durationNanos > SLOW_READ_NANOS ? -SLOT_COUNT_STEP : SLOT_COUNT_STEP;
    slotCount = Math.max(MIN_SLOT_COUNT, Math.min(MAX_SLOT_COUNT, slotCount + step));
  }

  /** Runs {@code task} with a slot, which it must release. */
  void acquireSlot(Runnable task) {
    if (usedCount < slotCount && waiting.isEmpty()) {
      usedCount++;
      task.run();
    } else {
      waiting.add(new Waiter(task, scheduler.getNanos()));
    }
  }

  void releaseSlot() {
    usedCount--;
    while (usedCount < slotCount && !waiting.isEmpty()) {
      usedCount++;
      // A separate event, since a task whose requests have timed out releases its slot at once.
      scheduler.schedule(0, waiting.remove().task());
    }
  }
}
