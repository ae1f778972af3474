package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;

/**
 * Detects from the lateness of timers that the protocol thread has no idle time, which the CPU load
 * does not show on a shared core. It samples only while it is in use.
 */
final class SaturationDetector {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(53);
  private static final long MAX_LATENESS_NANOS = MILLISECONDS.toNanos(4);

  /** A saturated thread reaches {@link #SATURATED_SHARE} after about 1.5 s. */
  private static final double SAMPLE_WEIGHT = 0.05;

  private static final double SATURATED_SHARE = 0.7;
  private static final long IDLE_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private boolean isSampling;
  private long lastUseNanos;
  private double lateShare;

  SaturationDetector(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isSaturated() {
    lastUseNanos = scheduler.getNanos();
    if (!isSampling) {
      isSampling = true;
      lateShare = 0;
      scheduleSample();
    }
    return lateShare > SATURATED_SHARE;
  }

  private void scheduleSample() {
    long dueNanos = scheduler.getNanos() + SAMPLE_NANOS;
    scheduler.schedule(
        SAMPLE_NANOS,
        () -> {
          long nowNanos = scheduler.getNanos();
          lateShare +=
              SAMPLE_WEIGHT * ((nowNanos - dueNanos > MAX_LATENESS_NANOS ? 1 : 0) - lateShare);
          isSampling = nowNanos - lastUseNanos < IDLE_NANOS;
          if (isSampling) {
            scheduleSample();
          }
        });
  }
}
