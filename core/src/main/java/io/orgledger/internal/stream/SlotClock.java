package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The ticks at which one stream may start a slot. A shorter interval lowers the p99 by about twice
 * the difference, so it shrinks while the group's writes pay for the puts, and the writer has CPU
 * for the messages (journal/decisions/commit/slot-timing.md).
 */
final class SlotClock {
  /** At $5 per million puts, segments then cost at most $0.05 per million writes. */
  private static final int MIN_WRITES_PER_PUT = 100;

  /** Each attachment costs two messages per put, so a writer has at most 2,000 a second. */
  private static final long NANOS_PER_ATTACHMENT = MILLISECONDS.toNanos(1);

  /** Below this, the window would stop the stream before a slow put is resent. */
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(12);

  /** Each change makes a few batches miss their put. */
  private static final long MIN_CHANGE_NANOS = MILLISECONDS.toNanos(1);

  /** Above this busy fraction, a writer's queues add more latency than a longer interval does. */
  private static final double TARGET_CPU_LOAD = 0.6;

  private final long initialIntervalNanos;
  private final long maxIntervalNanos;
  private long intervalNanos;

  /** The time of one tick. */
  private long originNanos;

  /** The tick that the latest slot has used. */
  private long usedTickNanos;

  SlotClock(long initialIntervalNanos, long maxIntervalNanos, long nowNanos) {
    this.initialIntervalNanos = initialIntervalNanos;
    this.maxIntervalNanos = maxIntervalNanos;
    intervalNanos = initialIntervalNanos;
    originNanos = nowNanos;
    usedTickNanos = nowNanos;
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /**
   * While {@code hasPlannedMoves}, the cost does not bound the interval: each move has a put of its
   * own, and a write that meets one waits for a commit and that put.
   */
  void adaptInterval(GroupLoad load, boolean hasPlannedMoves, long nowNanos) {
    long costNanos =
        hasPlannedMoves
            ? 0
            : SECONDS.toNanos(MIN_WRITES_PER_PUT) / Math.max(1, load.writesPerSecond());
    long cpuNanos = NANOS_PER_ATTACHMENT * load.messageWeight() / GroupLoad.FULL_MESSAGE_WEIGHT;
    setInterval(Math.max(MIN_INTERVAL_NANOS, Math.max(costNanos, cpuNanos)), nowNanos);
  }

  /**
   * The policy of a zonal stream, whose puts are cheap: the initial interval, or a longer one that
   * keeps {@code cpuLoad} at its target (journal/decisions/commit/zonal-latency.md).
   */
  void adaptIntervalToCpu(double cpuLoad, long nowNanos) {
    long stepCount = Math.round(intervalNanos * cpuLoad / TARGET_CPU_LOAD / MIN_CHANGE_NANOS);
    setInterval(Math.max(initialIntervalNanos, stepCount * MIN_CHANGE_NANOS), nowNanos);
  }

  private void setInterval(long requestedNanos, long nowNanos) {
    long targetNanos = Math.min(maxIntervalNanos, requestedNanos);
    if (Math.abs(targetNanos - intervalNanos) >= MIN_CHANGE_NANOS) {
      originNanos = nowNanos + getTickDelayNanos(nowNanos);
      intervalNanos = targetNanos;
    }
  }

  /** Returns the time until the next tick that no slot has used; above 0. */
  long getTickDelayNanos(long nowNanos) {
    long delayNanos = intervalNanos - Math.floorMod(nowNanos - originNanos, intervalNanos);
    return nowNanos + delayNanos - usedTickNanos > 0 ? delayNanos : delayNanos + intervalNanos;
  }

  /**
   * Uses the next tick now, and returns true, if it is so near that holders have sent their batches
   * for it.
   */
  boolean tryAdvanceTick(long nowNanos) {
    long delayNanos = getTickDelayNanos(nowNanos);
    if (delayNanos > intervalNanos / 2) {
      return false;
    }
    usedTickNanos = nowNanos + delayNanos;
    return true;
  }
}
