package io.orgledger.internal.execution;

import static io.orgledger.internal.state.ClusterClock.JUMP_PERIOD_MILLIS;

/** Measures the part of a clock's jumps that has not yet lasted for a minute. */
final class JumpFilter {
  private final long toleranceMillis;

  /** The clock minus the monotonic clock, without the pending jump. */
  private long acceptedOffsetMillis;

  /** The size that the jump has had at least since {@link #jumpMonotonicMillis}, or 0. */
  private long lastingJumpMillis;

  private long jumpMonotonicMillis;

  JumpFilter(long toleranceMillis) {
    this.toleranceMillis = toleranceMillis;
  }

  /** Accepts the reading {@code millis} at once. */
  void acceptReading(long millis, long monotonicMillis) {
    acceptedOffsetMillis = millis - monotonicMillis;
    lastingJumpMillis = 0;
  }

  /** Records the reading {@code millis}, and returns its pending jump, or 0 if it has none. */
  long measureJumpMillis(long millis, long monotonicMillis) {
    long jumpMillis = millis - monotonicMillis - acceptedOffsetMillis;
    if (Math.abs(jumpMillis) <= toleranceMillis) {
      acceptReading(millis, monotonicMillis);
      return 0;
    }
    if (Long.signum(jumpMillis) != Long.signum(lastingJumpMillis)) {
      lastingJumpMillis = jumpMillis;
      jumpMonotonicMillis = monotonicMillis;
    } else if (Math.abs(jumpMillis) < Math.abs(lastingJumpMillis)) {
      lastingJumpMillis = jumpMillis;
    }
    if (monotonicMillis - jumpMonotonicMillis < JUMP_PERIOD_MILLIS) {
      return jumpMillis;
    }
    acceptedOffsetMillis += lastingJumpMillis;
    lastingJumpMillis = 0;
    return measureJumpMillis(millis, monotonicMillis);
  }
}
