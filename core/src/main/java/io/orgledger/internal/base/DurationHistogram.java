package io.orgledger.internal.base;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The counters of a Prometheus histogram in {@link Metrics}. Confined to the protocol thread. */
public final class DurationHistogram {
  /** Below 10 s, so that the order of the series' names is that of their bounds. */
  private static final int[] BOUNDS_MILLIS = {10, 25, 50, 100, 150, 250, 500, 1000, 2500, 5000};

  private final Metrics.Counter[] buckets = new Metrics.Counter[BOUNDS_MILLIS.length];
  private final Metrics.Counter count;
  private final Metrics.Counter sumNanos;

  public DurationHistogram(Metrics metrics, String name) {
    for (int index = 0; index < buckets.length; index++) {
      buckets[index] =
          metrics.getCounter(
              name + "_seconds_bucket{le=\"" + BOUNDS_MILLIS[index] / 1000.0 + "\"}");
    }
    count = metrics.getCounter(name + "_seconds_count");
    sumNanos = metrics.getCounter(name + "_nanoseconds_sum");
  }

  public void recordNanos(long durationNanos) {
    for (int index = 0; index < buckets.length; index++) {
      if (durationNanos <= MILLISECONDS.toNanos(BOUNDS_MILLIS[index])) {
        buckets[index].increment();
      }
    }
    count.increment();
    sumNanos.add(durationNanos);
  }
}
