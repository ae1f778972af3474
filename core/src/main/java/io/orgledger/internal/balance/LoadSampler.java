package io.orgledger.internal.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/**
 * Measures the queueing delay of the protocol thread with an empty task that a timer queues. Unlike
 * CPU time, that also shows a quota, a stolen core and the kernel's work on packets.
 *
 * <p>Periods end on whole seconds of the wall clock. All members then change their advertisements
 * together, and share one wave of gossip and one new view each second, however many they are.
 */
final class LoadSampler {
  /** The samples keep to this grid, so that they cover all phases of a 100 ms quota period. */
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(111);

  private static final long PERIOD_NANOS = SECONDS.toNanos(1);

  private static final int MAX_STARVED_CPU_PERCENT = 30;

  private static final int MAX_UNSATURATED_CPU_PERCENT = 70;

  private static final int HIGH_DELAY_MICROS = 8_000;
  static final int MIN_SATURATED_DELAY_MICROS = 50_000;

  /** Outlasts a pause and the work after it, and lets each ring neighbor answer a ping. */
  private static final int BACKLOG_SAMPLE_COUNT = 4;

  private final Scheduler scheduler;
  private final Consumer<Period> listener;
  private final Runnable onBacklog;
  private final DoubleSupplier cpuLoad;
  private long dueNanos;
  private boolean isProbeQueued;
  private long probeDueNanos;
  private long periodStartNanos;
  private long delaySumNanos;
  private long minDelayNanos = PERIOD_NANOS;
  private int sampleCount;
  private int consecutiveDelayedCount;

  /**
   * The samples of about a second, or one that took longer.
   *
   * @param cpuPercent the process's own load
   * @param loadPercent the higher of that and its machine's. On a small virtual machine, the work
   *     on packets outside the process can exceed the process's own
   */
  record Period(
      double seconds, int meanDelayMicros, int minDelayMicros, int cpuPercent, int loadPercent) {
    /** Returns whether the delay adds noticeably to that of a write. */
    boolean isDelayed() {
      return meanDelayMicros > HIGH_DELAY_MICROS;
    }

    /** Returns whether requests arrive faster than the replica reads them. */
    boolean isSaturated() {
      return meanDelayMicros >= MIN_SATURATED_DELAY_MICROS && loadPercent > MAX_STARVED_CPU_PERCENT;
    }

    /** A guest counts part of its stolen time as CPU time, so a starved process can show 60%. */
    boolean isBelowWholeCore() {
      return cpuPercent <= MAX_UNSATURATED_CPU_PERCENT;
    }

    /** Returns whether a delay cannot come from the replica's own work. */
    boolean isShortOfCpu() {
      return cpuPercent <= MAX_STARVED_CPU_PERCENT;
    }
  }

  /** Starts the samples. {@code onBacklog} runs at each sample of a standing backlog. */
  LoadSampler(Scheduler scheduler, Consumer<Period> listener, Runnable onBacklog) {
    this.onBacklog = onBacklog;
    this.scheduler = scheduler;
    this.listener = listener;
    cpuLoad = scheduler.createProcessLoadSampler();
    periodStartNanos = scheduler.getNanos();
    dueNanos = periodStartNanos;
    scheduleSample(periodStartNanos);
    schedulePeriodEnd();
  }

  boolean wasLatestSampleDelayed() {
    return consecutiveDelayedCount > 0;
  }

  private void schedulePeriodEnd() {
    long halfPeriodNanos = PERIOD_NANOS / 2;
    long phaseNanos =
        Math.floorMod(
            MILLISECONDS.toNanos(scheduler.getWallMillis()) + halfPeriodNanos, PERIOD_NANOS);
    scheduler.scheduleUrgently(halfPeriodNanos + PERIOD_NANOS - phaseNanos, this::finishPeriod);
  }

  /** The timer is urgent, so that periods end on time behind a backlog of seconds. */
  private void scheduleSample(long nowNanos) {
    dueNanos += (1 + (nowNanos - dueNanos) / SAMPLE_NANOS) * SAMPLE_NANOS;
    scheduler.scheduleUrgently(dueNanos - nowNanos, this::startSample);
  }

  private void recordDelay() {
    long delayNanos = Math.min(PERIOD_NANOS, scheduler.getNanos() - probeDueNanos);
    delaySumNanos += delayNanos;
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
    sampleCount++;
    boolean isDelayed = NANOSECONDS.toMicros(delayNanos) > HIGH_DELAY_MICROS;
    consecutiveDelayedCount = isDelayed ? consecutiveDelayedCount + 1 : 0;
    if (consecutiveDelayedCount >= BACKLOG_SAMPLE_COUNT) {
      onBacklog.run();
    }
  }

  private void startSample() {
    if (isProbeQueued) {
      recordDelay();
    } else {
      isProbeQueued = true;
      probeDueNanos = dueNanos;
      scheduler.execute(
          () -> {
            isProbeQueued = false;
            recordDelay();
          });
    }
    scheduleSample(scheduler.getNanos());
  }

  private void finishPeriod() {
    long nowNanos = scheduler.getNanos();
    schedulePeriodEnd();
    if (sampleCount > 0) {
      int cpuPercent = (int) (100 * cpuLoad.getAsDouble());
      listener.accept(
          new Period(
              (nowNanos - periodStartNanos) / 1e9,
              (int) NANOSECONDS.toMicros(delaySumNanos / sampleCount),
              (int) NANOSECONDS.toMicros(minDelayNanos),
              cpuPercent,
              Math.max(cpuPercent, (int) (100 * scheduler.getMachineLoad()))));
      periodStartNanos = nowNanos;
      delaySumNanos = 0;
      minDelayNanos = PERIOD_NANOS;
      sampleCount = 0;
    }
  }
}
