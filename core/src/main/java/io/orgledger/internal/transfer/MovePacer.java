package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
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

  /** Overdue keys of a drain get this rate at any lag; enough for 5,000 keys and 9 successors. */
  private static final double MIN_DRAIN_KEYS_PER_SECOND = 200;

  /** Also the number of keys that a draining holder proposes to one successor at a time. */
  private static final double MAX_DRAIN_PERMITS = 16;

  private static final double INCREASE_FACTOR = 1.1;
  private static final double DECREASE_FACTOR = 0.7;
  private static final long IDLE_SAMPLE_NANOS = MILLISECONDS.toNanos(100);
  private static final long BUSY_SAMPLE_NANOS = MILLISECONDS.toNanos(10);
  private static final long ADJUSTMENT_NANOS = MILLISECONDS.toNanos(100);

  private static final double IDLE_LAG_WEIGHT = 0.05;

  /** Sampling stays frequent for this long without a move, since moves come in waves. */
  private static final int MAX_UNUSED_SAMPLES = 20;

  /** Why a key moves, which decides how much of the CPU its takeover may claim. */
  enum Cause {
    /** Has no deadline, and runs on a JVM that is still compiling. */
    JOIN(1, MICROSECONDS.toNanos(1500)),
    RECOVERY(1, MILLISECONDS.toNanos(4)),
    /** Has a timeout, so its keys move 2.5 times as fast as others at any load. */
    DRAIN(0.4, MILLISECONDS.toNanos(4)),
    /** Would delay the holder's exit, so it also has a minimum rate. */
    OVERDUE_DRAIN(0.4, MILLISECONDS.toNanos(4));

    final double cost;
    final long toleratedLagNanos;

    Cause(double cost, long toleratedLagNanos) {
      this.cost = cost;
      this.toleratedLagNanos = toleratedLagNanos;
    }
  }

  private final Owner owner;
  private final Runnable onPermits;
  private double keysPerSecond = INITIAL_KEYS_PER_SECOND;
  private double permits;
  private double drainPermits = MAX_DRAIN_PERMITS;
  private double idleLagNanos;
  private long periodLagNanos;
  private long periodNanos;
  private long periodToleratedLagNanos = Cause.JOIN.toleratedLagNanos;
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

  /** Admits one takeover. */
  boolean tryAcquirePermit(Cause cause) {
    periodToleratedLagNanos = Math.max(periodToleratedLagNanos, cause.toleratedLagNanos);
    if (cause == Cause.OVERDUE_DRAIN && drainPermits >= 1) {
      drainPermits--;
      // Other moves still yield to this one.
      permits = Math.max(0, permits - cause.cost);
      return true;
    }
    if (permits < cause.cost) {
      exhausted = true;
      return false;
    }
    permits -= cause.cost;
    return true;
  }

  /** Admits {@code count} takeovers now, and delays later ones instead. */
  void borrowPermits(Cause cause, int count) {
    permits -= count * cause.cost;
    if (cause == Cause.OVERDUE_DRAIN) {
      drainPermits -= count;
    }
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
          drainPermits =
              Math.min(
                  MAX_DRAIN_PERMITS,
                  drainPermits + MIN_DRAIN_KEYS_PER_SECOND * (delayNanos + lagNanos) / 1e9);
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
          periodLagNanos > periodSampleCount * (periodToleratedLagNanos + 2 * idleLagNanos);
      if (lagging) {
        keysPerSecond *= DECREASE_FACTOR;
      } else if (exhausted) {
        keysPerSecond *= INCREASE_FACTOR;
      }
      keysPerSecond = Math.max(MIN_KEYS_PER_SECOND, Math.min(MAX_KEYS_PER_SECOND, keysPerSecond));
      periodNanos = 0;
      periodToleratedLagNanos = Cause.JOIN.toleratedLagNanos;
      periodLagNanos = 0;
      periodSampleCount = 0;
    }
  }
}
