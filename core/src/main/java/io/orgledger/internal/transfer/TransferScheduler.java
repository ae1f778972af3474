package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The only place that decides when keys move, for drains, joins and crashes alike. Tasks start in
 * this order, and only while a permit is free:
 *
 * <ol>
 *   <li>The proposals of an overloaded replica, and those that a request waits for, at once.
 *   <li>Those with a deadline, as the CPU allows, and at the deadline whatever the load.
 *   <li>Those that relieve an overloaded holder, with nearly all of the CPU.
 *   <li>The rest, as the CPU allows.
 * </ol>
 *
 * <p>A key has a permit while it needs the store or is promised a head put. Thousands of takeovers
 * at once would interleave their requests so that all finish late, and a released key would wait in
 * a queue while no replica serves it. A key whose store requests keep failing retries without a
 * permit.
 */
final class TransferScheduler {
  /** The share of the store scheduler's bound that takeovers may use. */
  static final int PERMIT_COUNT = 192;

  /**
   * The next keys start behind the events that have queued meanwhile. On a saturated core the
   * backlog therefore stays here, and not in the event loop, where it would delay every other step.
   */
  static final int KEYS_PER_EVENT = 8;

  /** An event that has waited for this long shows that the core is saturated. */
  private static final long MAX_EVENT_DELAY_NANOS = MILLISECONDS.toNanos(5);

  /**
   * On a saturated core, further permits would only lengthen the event queue of the loaded keys.
   */
  private static final int SATURATED_PERMIT_COUNT = 32;

  /** With requests for this many keys at once, a failover is limited by the CPU. */
  private static final int BACKLOG_KEY_COUNT = 32;

  private static final long TIMED_PERMIT_NANOS = MILLISECONDS.toNanos(1000);

  /** Work on a batch of keys. It may find that nothing is left to do. */
  interface Task {
    /** Starts the work, and returns the number of keys that it moves. */
    int start();
  }

  private record TimedTask(long nanos, long sequence, Task task) implements Comparable<TimedTask> {
    @Override
    public int compareTo(TimedTask other) {
      return nanos == other.nanos
          ? Long.compare(sequence, other.sequence)
          : Long.signum(nanos - other.nanos);
    }
  }

  private final Scheduler scheduler;
  private final CpuPacer pacer;
  private final Queue<TimedTask> requestTasks = new PriorityQueue<>();
  private final Queue<TimedTask> deadlineTasks = new PriorityQueue<>();
  private long nextSequence;
  private int usedPermitCount;
  private int reservedPermitCount;
  private int requestPermitLimit = PERMIT_COUNT;
  private int reliefTaskCount;
  private int awaitedKeyCount;
  private boolean isRecovering;
  private boolean isForcedByDeadline;
  private boolean dispatchScheduled;
  private Scheduler.@Nullable Cancellable timer;
  private long timerNanos;

  TransferScheduler(Scheduler scheduler, Metrics metrics) {
    this.scheduler = scheduler;
    pacer = new CpuPacer(scheduler);
    metrics.setGauge("move_rate_limit", pacer::getKeysPerSecond);
    metrics.setGauge("takeover_slots_used", this::getUsedPermitCount);
    metrics.setGauge("takeover_wait_millis", this::getRequestWaitMillis);
  }

  /** A task whose request has waited since {@code arrivalNanos} precedes those of later ones. */
  void submitForRequest(long arrivalNanos, Task task) {
    requestTasks.add(new TimedTask(arrivalNanos, nextSequence++, task));
    scheduleDispatch();
  }

  /** Starts {@code task} ahead of the takeovers that requests wait for, whatever the load. */
  void submitFirst(Task task) {
    TimedTask oldest = requestTasks.peek();
    submitForRequest(
        oldest == null ? scheduler.getNanos() : oldest.nanos() - 1,
        () -> {
          isForcedByDeadline = true;
          return task.start();
        });
  }

  void submitWithDeadline(long delayNanos, Task task) {
    deadlineTasks.add(new TimedTask(scheduler.getNanos() + delayNanos, nextSequence++, task));
    scheduleDispatch();
  }

  void submitInBackground(Task task) {
    submitWithDeadline(Long.MAX_VALUE / 2, task);
  }

  void submitForRelief(Task task) {
    reliefTaskCount++;
    submitWithDeadline(
        Long.MAX_VALUE / 4,
        () -> {
          reliefTaskCount--;
          return task.start();
        });
  }

  /** Returns whether keys of an overloaded holder are waiting. */
  boolean isRelieving() {
    return reliefTaskCount > 0;
  }

  /** While a log is sealed, its keys have no holder, so all permits are used whatever the load. */
  void setRecovering(boolean isRecovering) {
    this.isRecovering = isRecovering;
  }

  /** Sets the number of takeovers, queued or running, that requests wait for. */
  void setAwaitedKeyCount(int awaitedKeyCount) {
    this.awaitedKeyCount = awaitedKeyCount;
  }

  /** Returns whether work that no request waits for would delay the requests of a failover. */
  boolean hasFailoverBacklog() {
    return isRecovering && awaitedKeyCount >= BACKLOG_KEY_COUNT;
  }

  /** Returns whether the latest paced task has started at its deadline, without free CPU. */
  boolean isForcedByDeadline() {
    return isForcedByDeadline;
  }

  void discardTasks() {
    requestTasks.clear();
    deadlineTasks.clear();
    reliefTaskCount = 0;
  }

  void beginSlowStart() {
    pacer.beginSlowStart();
  }

  /** Takes a permit even if none is free, so a batch can exceed the bound by its size. */
  void acquirePermit() {
    usedPermitCount++;
  }

  /**
   * Takes a permit for a request that outlasts its takeover, and returns the action that releases
   * it. The permit expires, since a request that keeps failing retries without one.
   */
  Runnable acquireTimedPermit() {
    acquirePermit();
    Lifetime permit = new Lifetime();
    Runnable release =
        permit.bindTask(
            () -> {
              permit.close();
              releasePermit();
            });
    Scheduler.Cancellable expiry = scheduler.schedule(TIMED_PERMIT_NANOS, release);
    return () -> {
      expiry.cancel();
      release.run();
    };
  }

  int getUsedPermitCount() {
    return usedPermitCount + reservedPermitCount;
  }

  /**
   * Reserves a permit for the head put of a granted key. Until that put the key needs no store
   * request that a waiting request competes with, so the reservation delays only paced tasks.
   */
  void reservePermit() {
    reservedPermitCount++;
  }

  void cancelReservation() {
    reservedPermitCount--;
    scheduleDispatch();
  }

  void releasePermit() {
    usedPermitCount--;
    scheduleDispatch();
  }

  private long getRequestWaitMillis() {
    TimedTask oldest = requestTasks.peek();
    return oldest == null ? 0 : NANOSECONDS.toMillis(scheduler.getNanos() - oldest.nanos());
  }

  /** A separate event, since tasks submit tasks and release permits. */
  private void scheduleDispatch() {
    if (!dispatchScheduled && hasTasks()) {
      dispatchScheduled = true;
      long scheduledNanos = scheduler.getNanos();
      scheduler.execute(
          () -> {
            dispatchScheduled = false;
            adjustRequestPermitLimit(scheduler.getNanos() - scheduledNanos);
            startTasks();
          });
    }
  }

  private void adjustRequestPermitLimit(long eventDelayNanos) {
    requestPermitLimit =
        eventDelayNanos > MAX_EVENT_DELAY_NANOS
            ? Math.max(SATURATED_PERMIT_COUNT, requestPermitLimit / 2)
            : Math.min(PERMIT_COUNT, requestPermitLimit + 1);
  }

  private void startTasks() {
    int permitLimit = isRecovering || requestTasks.isEmpty() ? PERMIT_COUNT : requestPermitLimit;
    for (int startedCount = 0; usedPermitCount < permitLimit; ) {
      if (startedCount >= KEYS_PER_EVENT) {
        scheduleDispatch();
        return;
      }
      boolean isPaced = requestTasks.isEmpty();
      if (isPaced && !mayStartPacedTask()) {
        break;
      }
      int keyCount = (isPaced ? deadlineTasks : requestTasks).remove().task().start();
      startedCount += keyCount;
      pacer.consumePermits(isPaced ? keyCount : 0);
    }
    if (hasTasks() && usedPermitCount < PERMIT_COUNT) {
      scheduleTimer();
    }
  }

  /**
   * Dispatches at the next tick of the pacer, or at an earlier deadline. A drain submits one batch
   * after another, so deadlines that were rounded up to a tick would leave a burst for its end.
   */
  private void scheduleTimer() {
    long nowNanos = scheduler.getNanos();
    TimedTask earliest = deadlineTasks.peek();
    long delayNanos = earliest == null ? 0 : earliest.nanos() - nowNanos;
    delayNanos = delayNanos > 0 ? Math.min(delayNanos, CpuPacer.TICK_NANOS) : CpuPacer.TICK_NANOS;
    if (timer != null) {
      if (timerNanos - (nowNanos + delayNanos) <= 0) {
        return;
      }
      timer.cancel();
    }
    timerNanos = nowNanos + delayNanos;
    timer =
        scheduler.schedule(
            delayNanos,
            () -> {
              timer = null;
              scheduleDispatch();
            });
  }

  private boolean hasTasks() {
    return !requestTasks.isEmpty() || !deadlineTasks.isEmpty();
  }

  private boolean mayStartPacedTask() {
    TimedTask earliest = deadlineTasks.peek();
    if (earliest == null || getUsedPermitCount() >= PERMIT_COUNT) {
      return false;
    }
    pacer.setRelieving(isRelieving());
    boolean hasPermit = pacer.hasPermit() && !hasFailoverBacklog();
    if (!hasPermit && scheduler.getNanos() - earliest.nanos() < 0) {
      return false;
    }
    isForcedByDeadline = !hasPermit;
    return true;
  }
}
