package io.orgledger.testkit.simulation;

import java.util.random.RandomGenerator;

/** A lognormal latency, given by its median and 99th percentile. */
public record LatencyModel(double p50Millis, double p99Millis) {
  private static final double STANDARD_NORMAL_P99 = 2.3263478740408408;

  public LatencyModel {
    if (p50Millis <= 0 || p99Millis < p50Millis) {
      throw new IllegalArgumentException(
          "expected 0 < p50Millis <= p99Millis, got " + p50Millis + " and " + p99Millis);
    }
  }

  public long sampleNanos(RandomGenerator random) {
    // StrictMath gives the same bits on every platform, which an exact replay needs.
    double sigma = StrictMath.log(p99Millis / p50Millis) / STANDARD_NORMAL_P99;
    return (long) (1e6 * p50Millis * StrictMath.exp(sigma * random.nextGaussian()));
  }
}
