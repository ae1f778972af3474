package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;

/**
 * A token bucket of key moves, whose rate follows the CPU that is free. A target of 60% halves the
 * time of a join, but raises the handoff p99 (journal/decisions/ownership/deploy-latency.md).
 */
final class CpuPacer {
  static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  private static final double TARGET_LOAD = 0.5;

  /** Each move from an overloaded holder shortens a delay that is longer than the one it causes. */
  private static final double RELIEF_TARGET_LOAD = 0.9;

  private static final double INITIAL_KEYS_PER_SECOND = 100;

  /** Keys also move on a machine that its requests alone keep above the target. */
  private static final double MIN_KEYS_PER_SECOND = 40;

  /** A slow start takes 3 s and 64 keys to reach the minimum, whatever the load. */
  private static final double SLOW_START_KEYS_PER_SECOND = 8;

  private static final double SLOW_START_INCREASE_FACTOR = 1.05;
  private static final double MAX_INCREASE_FACTOR = 1.25;
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);

  /** After this long without a move, the last rate says nothing about the present load. */
  private static final long IDLE_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private double keysPerSecond = INITIAL_KEYS_PER_SECOND;
  private double permits;
  private long refillNanos;
  private long sampleNanos;
  private boolean wasExhausted;
  private double targetLoad = TARGET_LOAD;

  CpuPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
    refillNanos = scheduler.getNanos() - IDLE_NANOS;
  }

  long getKeysPerSecond() {
    return (long) keysPerSecond;
  }

  /**
   * Lowers the rate for a process that has not run a takeover yet. Its first keys load classes, are
   * interpreted and start the compiler, so one sample's worth of them would saturate the core.
   */
  void beginSlowStart() {
    keysPerSecond = SLOW_START_KEYS_PER_SECOND;
  }

  void setRelieving(boolean isRelieving) {
    targetLoad = isRelieving ? RELIEF_TARGET_LOAD : TARGET_LOAD;
  }

  /** Returns whether a batch of any size may start now. */
  boolean hasPermit() {
    long nowNanos = scheduler.getNanos();
    long elapsedNanos = nowNanos - refillNanos;
    refillNanos = nowNanos;
    if (elapsedNanos >= IDLE_NANOS) {
      keysPerSecond = INITIAL_KEYS_PER_SECOND;
      permits = 0;
      sampleNanos = nowNanos;
      scheduler.sampleCpuLoad();
    } else if (nowNanos - sampleNanos >= SAMPLE_NANOS) {
      sampleNanos = nowNanos;
      adjustRate(scheduler.sampleCpuLoad());
    }
    // Unused time earns one tick at most, so a stall is not followed by a burst.
    double tickPermits = keysPerSecond * TICK_NANOS / 1e9;
    permits = Math.min(tickPermits, permits + keysPerSecond * elapsedNanos / 1e9);
    wasExhausted |= permits <= 0;
    return permits > 0;
  }

  private void adjustRate(double load) {
    // The JDK's load can be NaN, which would make the rate NaN and stop all paced moves for good.
    if (Double.isNaN(load)) {
      return;
    }
    // The root damps the loop: a move uses most of its CPU a few store requests after its start.
    double factor = Math.min(wasExhausted ? MAX_INCREASE_FACTOR : 1, Math.sqrt(targetLoad / load));
    keysPerSecond =
        keysPerSecond < MIN_KEYS_PER_SECOND
            ? keysPerSecond * SLOW_START_INCREASE_FACTOR
            : Math.max(MIN_KEYS_PER_SECOND, keysPerSecond * factor);
    wasExhausted = false;
  }

  /** Delays later batches for {@code keyCount} keys that have started. */
  void consumePermits(int keyCount) {
    // Moves that a deadline forces leave a debt of one second at most.
    permits = Math.max(-keysPerSecond, permits - keyCount);
  }
}
