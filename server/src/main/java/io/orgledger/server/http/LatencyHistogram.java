package io.orgledger.server.http;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Counts durations in the fixed buckets that Prometheus aggregates over a fleet. Thread-safe. */
public final class LatencyHistogram {
  /** The inclusive upper bounds. One more bucket holds everything above the last. */
  public static final List<Integer> BOUNDS_MILLIS =
      List.of(
          1, 2, 5, 10, 25, 50, 75, 100, 150, 200, 300, 500, 750, 1000, 2000, 5000, 10_000, 60_000);

  private final LongAdder[] counts = new LongAdder[BOUNDS_MILLIS.size() + 1];
  private final LongAdder sumNanos = new LongAdder();

  public LatencyHistogram() {
    for (int index = 0; index < counts.length; index++) {
      counts[index] = new LongAdder();
    }
  }

  public void recordNanos(long durationNanos) {
    int index = 0;
    while (index < BOUNDS_MILLIS.size() && durationNanos > BOUNDS_MILLIS.get(index) * 1_000_000L) {
      index++;
    }
    counts[index].increment();
    sumNanos.add(durationNanos);
  }

  /** Returns the count at or below each bound, and last the count of all durations. */
  public long[] getCumulativeCounts() {
    long[] cumulative = new long[counts.length];
    long total = 0;
    for (int index = 0; index < counts.length; index++) {
      total += counts[index].sum();
      cumulative[index] = total;
    }
    return cumulative;
  }

  public long getSumNanos() {
    return sumNanos.sum();
  }
}
