package io.orgledger.testkit.bench;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;

/** The epoch times {@code [startNanos, endNanos)}. Its seconds are those that it overlaps. */
record TimeSpan(long startNanos, long endNanos) {
  static TimeSpan ofSecond(long epochSecond) {
    return new TimeSpan(epochSecond * NANOS_PER_SECOND, (epochSecond + 1) * NANOS_PER_SECOND);
  }

  long getStartSecond() {
    return startNanos / NANOS_PER_SECOND;
  }

  long getEndSecond() {
    return Math.max(getStartSecond(), (endNanos - 1) / NANOS_PER_SECOND + 1);
  }

  long getMillis() {
    return (endNanos - startNanos) / 1_000_000;
  }

  boolean contains(long nanos) {
    return startNanos <= nanos && nanos < endNanos;
  }
}
