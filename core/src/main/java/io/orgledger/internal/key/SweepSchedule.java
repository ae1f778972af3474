package io.orgledger.internal.key;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.ErasureSweeps;
import io.orgledger.internal.proto.ErasureMark;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The held keys whose completed erasures still need a {@linkplain ErasureSweeps sweep}. Sweeps are
 * not stored: a new holder derives the remaining ones from the time of the completion.
 */
final class SweepSchedule {
  /**
   * Up to this age of a completion, a new holder repeats the last sweep, which a failure of the
   * previous holder may have prevented.
   */
  private static final long MAX_RESUMED_AGE_NANOS = 2 * Collections.max(ErasureSweeps.DELAYS_NANOS);

  private final Scheduler scheduler;
  private final Map<HeldKey, Sweep> sweeps = new LinkedHashMap<>();

  private record Sweep(long version, long completionNanos, long dueNanos) {}

  SweepSchedule(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Schedules the sweeps of the erasure at {@code version}, which has just completed. */
  void addCompletion(HeldKey held, long version) {
    scheduleNextSweep(held, version, scheduler.getNanos());
  }

  /** Continues the sweeps of an erasure that an earlier holder has {@code completed}, if any. */
  void resumeSweeps(HeldKey held, ErasureMark completed) {
    long ageNanos =
        MILLISECONDS.toNanos(Math.max(0, scheduler.getWallMillis() - completed.getTimeMillis()));
    if (completed.getVersion() > 0 && ageNanos < MAX_RESUMED_AGE_NANOS) {
      long nowNanos = scheduler.getNanos();
      sweeps.put(held, new Sweep(completed.getVersion(), nowNanos - ageNanos, nowNanos));
      scheduleNextSweep(held, completed.getVersion(), nowNanos - ageNanos);
    }
  }

  void removeKey(HeldKey held) {
    sweeps.remove(held);
  }

  /** Starts up to {@code maxCount} due sweeps, and returns the erased version of each key. */
  Map<HeldKey, Long> takeDueSweeps(int maxCount, Predicate<HeldKey> filter) {
    long nowNanos = scheduler.getNanos();
    Map<HeldKey, Long> versions = new LinkedHashMap<>();
    sweeps.forEach(
        (held, sweep) -> {
          if (nowNanos - sweep.dueNanos() >= 0 && versions.size() < maxCount && filter.test(held)) {
            versions.put(held, sweep.version());
          }
        });
    versions.forEach(
        (held, version) ->
            scheduleNextSweep(
                held, version, requireNonNull(sweeps.remove(held)).completionNanos()));
    return versions;
  }

  /** Has no effect once the last delay has passed. */
  private void scheduleNextSweep(HeldKey held, long version, long completionNanos) {
    long ageNanos = scheduler.getNanos() - completionNanos;
    ErasureSweeps.DELAYS_NANOS.stream()
        .filter(delayNanos -> delayNanos > ageNanos)
        .findFirst()
        .ifPresent(
            delayNanos ->
                sweeps.put(
                    held, new Sweep(version, completionNanos, completionNanos + delayNanos)));
  }
}
