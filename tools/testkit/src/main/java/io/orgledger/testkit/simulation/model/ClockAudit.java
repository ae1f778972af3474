package io.orgledger.testkit.simulation.model;

import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import org.jspecify.annotations.Nullable;

/**
 * Compares the times of one replica's commands with the true time. Only the error of the better of
 * its two clocks is excused, so one wrong clock excuses nothing.
 */
public record ClockAudit(SimulatedWorld world, SimulatedProcess process) {
  /** Returns why this run of {@code action} must not be saved, or null. */
  @Nullable String findViolation(Transaction transaction, Action action) {
    long trueMillis = world.getWallMillis();
    long excusedMillis =
        TimeSource.TOLERANCE_MILLIS
            + Math.min(
                Math.abs(process.getWallMillis() - trueMillis),
                Math.abs(process.getStore().getClockMillis() - trueMillis));
    Timer timer = transaction.getFiredTimer();
    if (timer != null && timer.dueTime().toEpochMilli() > trueMillis + excusedMillis) {
      return "a timer fired " + (timer.dueTime().toEpochMilli() - trueMillis) + " ms early";
    }
    // Reading the time in any other action would make that depend on the time.
    boolean storesTime =
        timer != null
            || action.kind() == Action.Kind.SET_TIMER
            || action.kind() == Action.Kind.ENQUEUE
            || action.kind() == Action.Kind.ERASE;
    long errorMillis = storesTime ? transaction.getTime().toEpochMilli() - trueMillis : 0;
    return Math.abs(errorMillis) > excusedMillis + TimeSource.DEFAULT_MAX_SKEW.toMillis()
        ? "the time of a write has an error of " + errorMillis + " ms"
        : null;
  }
}
