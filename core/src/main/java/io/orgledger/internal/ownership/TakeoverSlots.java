package io.orgledger.internal.ownership;

import java.util.ArrayDeque;

/**
 * Bounds the takeovers that requests have started. Thousands at once would interleave their store
 * requests so that all finish late, and would each retain the indexes of a sealed log.
 */
final class TakeoverSlots {
  private static final int SLOT_COUNT = 128;

  private final Owner owner;

  /** Has at most one entry for each key with a pending or timed-out request. */
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  private int usedCount;

  TakeoverSlots(Owner owner) {
    this.owner = owner;
  }

  /** Returns whether requests wait for so many takeovers that background ones should not start. */
  boolean isCongested() {
    return usedCount > SLOT_COUNT / 2;
  }

  /** Runs {@code task} with a slot, which it must release. */
  void acquireSlot(Runnable task) {
    if (usedCount < SLOT_COUNT) {
      usedCount++;
      task.run();
    } else {
      waiting.add(task);
    }
  }

  void releaseSlot() {
    Runnable next = waiting.poll();
    if (next == null) {
      usedCount--;
    } else {
      // A separate event, since a task whose requests have timed out releases its slot at once.
      owner.schedule(0, next);
    }
  }
}
