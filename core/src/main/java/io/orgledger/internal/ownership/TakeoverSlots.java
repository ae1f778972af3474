package io.orgledger.internal.ownership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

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

  /** The start times of the unanswered head requests of urgent takeovers, oldest first. */
  private final Map<Long, Long> startNanosByRequestNumber = new LinkedHashMap<>();

  private long lastRequestNumber;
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

  /** Returns for how long the oldest waiting takeover has had no slot; 0 if none waits. */
  long getWaitNanos() {
    Waiter oldest = waiting.peek();
    return oldest == null ? 0 : scheduler.getNanos() - oldest.startNanos();
  }

  /** Returns the age of the oldest unanswered head request; 0 if there is none. */
  long getHeadStallNanos() {
    Iterator<Long> startTimes = startNanosByRequestNumber.values().iterator();
    return startTimes.hasNext() ? scheduler.getNanos() - startTimes.next() : 0;
  }

  /** Returns the callback for a head request that starts now, and counts until it is answered. */
  <T> Consumer<T> trackHeadRequest(Consumer<T> callback) {
    long requestNumber = ++lastRequestNumber;
    startNanosByRequestNumber.put(requestNumber, scheduler.getNanos());
    return result -> {
      startNanosByRequestNumber.remove(requestNumber);
      callback.accept(result);
    };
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
