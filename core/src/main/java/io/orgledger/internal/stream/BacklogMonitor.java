package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Scheduler;
import java.util.function.BooleanSupplier;

/**
 * Tells from the lateness of timers whether the protocol thread has a lasting backlog, which would
 * delay every holder of a stream (journal/decisions/commit/busy-writer.md). One long pause is only
 * one late sample.
 */
final class BacklogMonitor {
  /** No multiple of a put interval, so that the samples cover all of its phases. */
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(97);

  private static final long MAX_LATENESS_NANOS = MILLISECONDS.toNanos(4);

  /** A saturated thread counts as busy after about 2 s, which outlasts the recovery of a crash. */
  private static final double SAMPLE_WEIGHT = 0.03;

  private static final double BUSY_SHARE = 0.4;

  /**
   * How long a writer stays busy after its backlog. Without its group it has spare CPU again, and
   * would otherwise take the group back. Only a backlog that recurs shows that the group causes it:
   * that of a cold start does not, and no stream can merge into a busy one.
   */
  private static final Backoff REFUSAL_NANOS = new Backoff(SECONDS.toNanos(10), MINUTES.toNanos(5));

  private final Scheduler scheduler;
  private final BooleanSupplier hasGroup;
  private double lateShare;
  private long refusalEndNanos;

  /**
   * The refusals so far, each of which began within the maximum refusal time of the previous end.
   */
  private int refusalCount;

  BacklogMonitor(Scheduler scheduler, BooleanSupplier hasGroup) {
    this.scheduler = scheduler;
    this.hasGroup = hasGroup;
    refusalEndNanos = scheduler.getNanos();
    scheduleSample();
  }

  private boolean hasBacklog() {
    return lateShare > BUSY_SHARE;
  }

  /** Returns whether the thread has a backlog, or recently had one while it wrote a stream. */
  boolean isBusy() {
    return hasBacklog() || scheduler.getNanos() - refusalEndNanos < 0;
  }

  private void extendRefusal(long nowNanos) {
    long nanosSinceRefusal = nowNanos - refusalEndNanos;
    if (nanosSinceRefusal >= 0) {
      refusalCount = nanosSinceRefusal > REFUSAL_NANOS.max() ? 1 : refusalCount + 1;
    }
    refusalEndNanos = nowNanos + REFUSAL_NANOS.getDelay(refusalCount - 1);
  }

  private void scheduleSample() {
    long dueNanos = scheduler.getNanos() + SAMPLE_NANOS;
    scheduler.schedule(
        SAMPLE_NANOS,
        () -> {
          long nowNanos = scheduler.getNanos();
          lateShare +=
              SAMPLE_WEIGHT * ((nowNanos - dueNanos > MAX_LATENESS_NANOS ? 1 : 0) - lateShare);
          if (hasBacklog() && hasGroup.getAsBoolean()) {
            extendRefusal(nowNanos);
          }
          scheduleSample();
        });
  }
}
