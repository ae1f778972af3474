package io.orgledger.internal.key;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.ErasureSweeps;
import io.orgledger.internal.proto.ErasureMark;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The held keys whose completed erasures still need a {@linkplain ErasureSweeps sweep}. Only the
 * last sweep is stored. Until then, each new holder derives the remaining ones from the time of the
 * completion, however long ago that was.
 */
final class SweepSchedule {
  /** A sweep that has not finished starts again after this time. */
  private static final long RETRY_NANOS = MINUTES.toNanos(10);

  private final Scheduler scheduler;
  private final Map<HeldKey, Sweep> sweeps = new LinkedHashMap<>();

  private record Sweep(ErasureMark erasure, long completionNanos, long dueNanos) {}

  /** A sweep of {@code erasure}. */
  record StartedSweep(ErasureMark erasure, boolean isLast) {}

  SweepSchedule(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Schedules the sweeps of {@code erasure}, which has just completed. */
  void addCompletion(HeldKey held, ErasureMark erasure) {
    scheduleNextSweep(held, erasure, scheduler.getNanos(), /* overdueDelayNanos= */ 0);
  }

  /** Continues the sweeps of an erasure that an earlier holder has {@code completed}, if any. */
  void resumeSweeps(HeldKey held, ErasureMark completed) {
    if (completed.getVersion() > completed.getSweptVersion()) {
      long ageNanos =
          MILLISECONDS.toNanos(Math.max(0, scheduler.getWallMillis() - completed.getTimeMillis()));
      scheduleNextSweep(
          held, completed, scheduler.getNanos() - ageNanos, /* overdueDelayNanos= */ 0);
    }
  }

  boolean hasSweep(HeldKey held) {
    return sweeps.containsKey(held);
  }

  void removeKey(HeldKey held) {
    sweeps.remove(held);
  }

  /** Returns false if the key is no longer held, or a later erasure has completed. */
  boolean tryFinishSweeps(HeldKey held, long version) {
    Sweep sweep = sweeps.get(held);
    return sweep != null && sweep.erasure().getVersion() == version && sweeps.remove(held, sweep);
  }

  /** Starts up to {@code maxCount} due sweeps. */
  Map<HeldKey, StartedSweep> takeDueSweeps(int maxCount, Predicate<HeldKey> filter) {
    long nowNanos = scheduler.getNanos();
    Map<HeldKey, StartedSweep> started = new LinkedHashMap<>();
    sweeps.forEach(
        (held, sweep) -> {
          if (nowNanos - sweep.dueNanos() >= 0 && started.size() < maxCount && filter.test(held)) {
            boolean isLast = nowNanos - sweep.completionNanos() >= ErasureSweeps.LAST_DELAY_NANOS;
            started.put(held, new StartedSweep(sweep.erasure(), isLast));
          }
        });
    for (HeldKey held : started.keySet()) {
      Sweep sweep = requireNonNull(sweeps.get(held));
      scheduleNextSweep(held, sweep.erasure(), sweep.completionNanos(), RETRY_NANOS);
    }
    return started;
  }

  /** {@code overdueDelayNanos} applies once the time of the last sweep has passed. */
  private void scheduleNextSweep(
      HeldKey held, ErasureMark erasure, long completionNanos, long overdueDelayNanos) {
    long ageNanos = scheduler.getNanos() - completionNanos;
    long delayNanos =
        LongStream.of(ErasureSweeps.FIRST_DELAY_NANOS, ErasureSweeps.LAST_DELAY_NANOS)
            .filter(nanos -> nanos > ageNanos)
            .findFirst()
            .orElse(ageNanos + overdueDelayNanos);
    sweeps.put(held, new Sweep(erasure, completionNanos, completionNanos + delayNanos));
  }
}
