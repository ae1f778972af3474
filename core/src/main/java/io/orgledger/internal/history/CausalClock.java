package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * The hybrid logical clock of one log, in epoch microseconds (safety rule 46). It follows the
 * replica's time, never repeats or returns, and passes every time that it is shown.
 */
final class CausalClock {
  private final LongSupplier wallMillis;
  private long time;

  CausalClock(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  void advanceTo(long seenTime) {
    time = Math.max(time, seenTime);
  }

  /** Returns a new time that is above {@code causeTime}, at the wall time {@code nowMillis}. */
  long takeTime(long causeTime, long nowMillis) {
    time = Math.max(Math.max(time, causeTime) + 1, MILLISECONDS.toMicros(nowMillis));
    return time;
  }

  long takeTime(long causeTime) {
    return takeTime(causeTime, wallMillis.getAsLong());
  }
}
