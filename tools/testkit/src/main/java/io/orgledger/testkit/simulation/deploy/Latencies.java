package io.orgledger.testkit.simulation.deploy;

import java.time.Duration;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The latencies of a set of writes, including those that failed. */
public final class Latencies {
  private static final int SIGNIFICANT_DIGIT_COUNT = 3;

  private final Histogram micros = new Histogram(SIGNIFICANT_DIGIT_COUNT);

  void addLatency(long latencyNanos) {
    micros.recordValue(latencyNanos / 1000);
  }

  public long getCount() {
    return micros.getTotalCount();
  }

  public long countAbove(Duration latency) {
    return getCount() - micros.getCountBetweenValues(0, latency.toNanos() / 1000);
  }

  /** Returns the latency at {@code percentile}, from 0 to 100, or 0 if there are no writes. */
  public long getPercentileMillis(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%9d writes, p50 %4d ms, p99 %4d ms, max %5d ms",
        getCount(),
        getPercentileMillis(50),
        getPercentileMillis(99),
        getPercentileMillis(100));
  }
}
