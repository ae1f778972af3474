package io.orgledger.internal.ownership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagePins;
import io.orgledger.internal.store.ObjectNames;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Fires the timers of the held keys, at a pace that leaves live writes alone. Keys with overdue
 * timers take turns, so a long catch-up of one key delays no other.
 */
final class TimerQueue {
  private static final long TURN_MILLIS = 10;
  private static final int MAX_FIRINGS_PER_TURN = 20;
  private static final int MAX_LOADING_KEYS = 48;
  private static final long SHORT_RETRY_MILLIS = 100;
  private static final long RETRY_MILLIS = 1000;
  private static final long CORRUPTION_RETRY_MILLIS = 30_000;

  /** The longest sleep, which bounds the lateness that a jump of the wall clock causes. */
  private static final long MAX_SLEEP_MILLIS = 500;

  private final Owner owner;
  private final TreeSet<HeldKey> queue =
      new TreeSet<>(
          Comparator.comparingLong((HeldKey held) -> held.queuedDueMillis)
              .thenComparing(HeldKey::getKey));

  /** Keys that are out of the queue until a load or a pause ends. */
  private final Set<HeldKey> suspendedKeys = new HashSet<>();

  private int loadingCount;
  private long wakeNumber;
  private long wakeMillis = Long.MAX_VALUE;

  TimerQueue(Owner owner) {
    this.owner = owner;
    owner.context.metrics().setGauge("keys_with_timers", () -> queue.size() + suspendedKeys.size());
  }

  /** Brings the key's position in line with its earliest timer. */
  void updateKey(HeldKey held) {
    long dueMillis = held.getListing().isServing() ? held.getListing().getNextDueMillis() : 0;
    if (dueMillis == held.queuedDueMillis || suspendedKeys.contains(held)) {
      return;
    }
    long nowMillis = getWallMillis();
    if (dueMillis == 0 || dueMillis > nowMillis) {
      moveKey(held, dueMillis);
    } else if (held.queuedDueMillis == 0 || held.queuedDueMillis > nowMillis) {
      moveKey(held, nowMillis);
    }
  }

  private void moveKey(HeldKey held, long dueMillis) {
    if (held.queuedDueMillis != 0) {
      queue.remove(held);
    }
    held.queuedDueMillis = dueMillis;
    if (dueMillis != 0) {
      queue.add(held);
      scheduleWake();
    }
  }

  private void scheduleWake() {
    if (queue.isEmpty()) {
      return;
    }
    long nowMillis = getWallMillis();
    long sleepMillis =
        Math.max(
            TURN_MILLIS, Math.min(MAX_SLEEP_MILLIS, queue.first().queuedDueMillis - nowMillis));
    if (nowMillis + sleepMillis < wakeMillis) {
      wakeMillis = nowMillis + sleepMillis;
      long expectedWakeNumber = ++wakeNumber;
      owner.schedule(
          MILLISECONDS.toNanos(sleepMillis),
          () -> {
            if (wakeNumber == expectedWakeNumber) {
              runTurn();
            }
          });
    }
  }

  private void runTurn() {
    long nowMillis = getWallMillis();
    for (int count = 0;
        count < MAX_FIRINGS_PER_TURN
            && loadingCount < MAX_LOADING_KEYS
            && !queue.isEmpty()
            && queue.first().queuedDueMillis <= nowMillis;
        count++) {
      HeldKey held = queue.first();
      moveKey(held, 0);
      fireTimer(held, new PagePins());
    }
    wakeMillis = Long.MAX_VALUE;
    scheduleWake();
  }

  private void fireTimer(HeldKey held, PagePins pins) {
    KeyState state = held.getListing().getState();
    long dueMillis = held.getListing().getNextDueMillis();
    if (!held.getListing().isServing() || dueMillis == 0 || dueMillis > getWallMillis()) {
      updateKey(held);
      return;
    }
    if (state == null) {
      startLoad(held);
      held.reloadState(() -> finishLoad(held, pins, held.getListing().getState() != null));
      return;
    }
    if (owner.checkpointer.isLogFull(state)) {
      suspendKey(held, RETRY_MILLIS);
      return;
    }
    Outcome outcome = owner.context.runner().fireTimer(held.getKey(), held.getRound(), state, pins);
    if (!(outcome instanceof Completed completed)) {
      loadPages(held, state, pins);
    } else if (completed.response().getStatus() == Status.STATUS_SAVED) {
      held.complete(completed, null, owner.getNanos());
    } else if (completed.response().getStatus() == Status.STATUS_REJECTED) {
      owner.reportCorruption(
          "object "
              + ObjectNames.getHeadName(held.getKey())
              + ": "
              + completed.response().getErrorMessage());
      suspendKey(held, CORRUPTION_RETRY_MILLIS);
    } else {
      suspendKey(held, SHORT_RETRY_MILLIS);
    }
  }

  private void loadPages(HeldKey held, KeyState state, PagePins pins) {
    startLoad(held);
    held.loadPages(state, pins, failure -> finishLoad(held, pins, failure == null));
  }

  private void startLoad(HeldKey held) {
    suspendedKeys.add(held);
    loadingCount++;
  }

  private void finishLoad(HeldKey held, PagePins pins, boolean loaded) {
    suspendedKeys.remove(held);
    loadingCount--;
    if (loaded) {
      fireTimer(held, pins);
    } else {
      suspendKey(held, RETRY_MILLIS);
    }
  }

  private void suspendKey(HeldKey held, long millis) {
    suspendedKeys.add(held);
    owner.schedule(
        MILLISECONDS.toNanos(millis),
        () -> {
          suspendedKeys.remove(held);
          updateKey(held);
        });
  }

  private long getWallMillis() {
    return owner.context.scheduler().getWallMillis();
  }
}
