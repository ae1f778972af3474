package io.orgledger.internal.ownership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the rate of the takeovers that no request waits for to what the CPU has to spare. The
 * signal is the lateness of a timer on the protocol thread, compared with its lateness while no
 * keys move. journal/handoff.md has the measurements.
 */
final class MovePacer {
  private static final double MIN_KEYS_PER_SECOND = 40;
  private static final double INITIAL_KEYS_PER_SECOND = 100;
  private static final double MAX_KEYS_PER_SECOND = 4000;
  private static final double INCREASE_FACTOR = 1.1;
  private static final double DECREASE_FACTOR = 0.7;
  private static final long IDLE_SAMPLE_NANOS = MILLISECONDS.toNanos(100);
  private static final long BUSY_SAMPLE_NANOS = MILLISECONDS.toNanos(10);
  private static final long ADJUSTMENT_NANOS = MILLISECONDS.toNanos(100);
  private static final double TOLERATED_LAG_NANOS = MILLISECONDS.toNanos(4);
  private static final double IDLE_LAG_WEIGHT = 0.05;

  /** Sampling stays frequent for this long without a move, since moves come in waves. */
  private static final int MAX_UNUSED_SAMPLES = 20;

  private final Owner owner;
  private final Runnable onPermits;
  private double keysPerSecond = INITIAL_KEYS_PER_SECOND;
  private double permits;
  private double idleLagNanos;
  private long periodLagNanos;
  private long periodNanos;
  private int periodSampleCount;
  private int idleSampleCount = MAX_UNUSED_SAMPLES;
  private boolean exhausted;

  /** Creates a pacer that runs {@code onPermits} when a refused caller should try again. */
  MovePacer(Owner owner, Runnable onPermits) {
    this.owner = owner;
    this.onPermits = onPermits;
  }

  void start() {
    owner.context.metrics().setGauge("move_rate_limit", () -> (long) keysPerSecond);
    scheduleSample(false);
  }

  /** Admits one takeover; {@code cost} is 1, or less for one that has a deadline. */
  boolean tryAcquirePermit(double cost) {
    if (permits < cost) {
      exhausted = true;
      return false;
    }
    permits -= cost;
    return true;
  }

  private void scheduleSample(boolean busy) {
    long startNanos = owner.getNanos();
    long delayNanos = busy ? BUSY_SAMPLE_NANOS : IDLE_SAMPLE_NANOS;
    owner.schedule(
        delayNanos,
        () -> {
          long lagNanos = owner.getNanos() - startNanos - delayNanos;
          if (busy) {
            adjustRate(delayNanos + lagNanos, lagNanos);
          } else {
            idleLagNanos +=
                IDLE_LAG_WEIGHT * (Math.min(lagNanos, IDLE_SAMPLE_NANOS) - idleLagNanos);
            keysPerSecond += IDLE_LAG_WEIGHT * (INITIAL_KEYS_PER_SECOND - keysPerSecond);
          }
          // Time lost to lag earns no permits, so a stall is not followed by a burst.
          permits = Math.min(permits, 1) + keysPerSecond * BUSY_SAMPLE_NANOS / 1e9;
          double earnedPermits = permits;
          exhausted = false;
          onPermits.run();
          idleSampleCount = permits < earnedPermits || exhausted ? 0 : idleSampleCount + 1;
          scheduleSample(idleSampleCount < MAX_UNUSED_SAMPLES);
        });
  }

  private void adjustRate(long elapsedNanos, long lagNanos) {
    periodNanos += elapsedNanos;
    periodLagNanos += lagNanos;
    periodSampleCount++;
    if (periodNanos >= ADJUSTMENT_NANOS) {
      boolean lagging =
          periodLagNanos > periodSampleCount * (TOLERATED_LAG_NANOS + 2 * idleLagNanos);
      if (lagging) {
        keysPerSecond *= DECREASE_FACTOR;
      } else if (exhausted) {
        keysPerSecond *= INCREASE_FACTOR;
      }
      keysPerSecond = Math.max(MIN_KEYS_PER_SECOND, Math.min(MAX_KEYS_PER_SECOND, keysPerSecond));
      periodNanos = 0;
      periodLagNanos = 0;
      periodSampleCount = 0;
    }
  }
}
