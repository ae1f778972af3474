package io.orgledger.internal.time;

/**
 * A reading of the {@link TimeSource}, in epoch milliseconds. It contains the true time, within
 * {@link TimeSource#TOLERANCE_MILLIS}, if either clock is right.
 *
 * @param earliestMillis the time of commands, and the latest due time of a timer that may fire
 * @param latestMillis the start of a relative timer's delay, and the end of an outbox entry's age
 * @param isBounded whether the error of both ends is at most the maximum clock skew. If not, no
 *     timer may fire and no write may depend on the time
 */
public record TimeInterval(long earliestMillis, long latestMillis, boolean isBounded) {
  public static TimeInterval ofInstant(long millis) {
    return new TimeInterval(millis, millis, /* isBounded= */ true);
  }

  public long getWidthMillis() {
    return latestMillis - earliestMillis;
  }
}
