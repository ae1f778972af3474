package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Tracks the latency that a given fraction of one kind of put exceeds. Hedging at that latency adds
 * that fraction of requests, also when the store or the replica is overloaded.
 */
public final class HedgePolicy {
  private static final double QUANTILE_STEP = 0.1;
  private static final double AVERAGE_WEIGHT = 0.25;
  private static final double MIN_DELAY_NANOS = MILLISECONDS.toNanos(10);
  private static final double MAX_DELAY_NANOS = MILLISECONDS.toNanos(5000);

  /** A burst starts before any of its latencies is known, so only this many puts may be hedged. */
  private static final int MAX_HEDGED_PUTS = 32;

  /** Bounds the puts that are hedged without a delay, since under heavy load all would qualify. */
  private static final long MIN_IMMEDIATE_HEDGE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Twice the p99 of S3 Standard. Puts that often take longer queue, for the link or the CPU. */
  private static final double CONGESTED_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final double fraction;
  private double delayNanos = MILLISECONDS.toNanos(60);
  private double averageNanos;
  private int pendingCount;
  private @Nullable Long lastImmediateHedgeNanos;

  /** Creates a policy that hedges {@code fraction} of the puts; 0 turns hedging off. */
  public HedgePolicy(double fraction) {
    this.fraction = fraction;
  }

  /** Returns the hedge delay of a put that starts now, or 0 for none. */
  public long startPut() {
    if (++pendingCount > MAX_HEDGED_PUTS || fraction == 0) {
      return 0;
    }
    // A hedge would join the queue, so it waits for at least twice the recent mean.
    return (long) (isCongested() ? getLatencyBoundNanos() : delayNanos);
  }

  public boolean isCongested() {
    return getLatencyBoundNanos() > CONGESTED_DELAY_NANOS;
  }

  /** The average rises within two puts, and the quantile falls slowly. */
  private double getLatencyBoundNanos() {
    return Math.max(delayNanos, 2 * averageNanos);
  }

  /** Returns whether an operation that a request waits for may be hedged at once. */
  public boolean tryHedgeImmediately(long nowNanos) {
    if (fraction == 0
        || isCongested()
        || (lastImmediateHedgeNanos != null
            && nowNanos - lastImmediateHedgeNanos < MIN_IMMEDIATE_HEDGE_INTERVAL_NANOS)) {
      return false;
    }
    lastImmediateHedgeNanos = nowNanos;
    return true;
  }

  public boolean isSlow(long latencyNanos) {
    return latencyNanos > delayNanos;
  }

  public void finishPut(long latencyNanos) {
    pendingCount--;
    averageNanos += AVERAGE_WEIGHT * (latencyNanos - averageNanos);
    delayNanos *= 1 + QUANTILE_STEP * ((isSlow(latencyNanos) ? 1 : 0) - fraction);
    delayNanos = Math.max(MIN_DELAY_NANOS, Math.min(MAX_DELAY_NANOS, delayNanos));
  }
}
