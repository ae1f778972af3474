package io.orgledger.emulator.admin;

import java.util.random.RandomGenerator;

/**
 * The total time from the arrival of a request to its response. DELETE uses the distribution of
 * PUT; HEAD and LIST use that of GET.
 *
 * @param putMillisPerKb added for each of the first 256 KB of a PUT
 * @param megabytesPerSecond transfer rate for the rest of a PUT and for responses; 0 is unlimited
 */
public record LatencyModel(
    Lognormal put, Lognormal get, double putMillisPerKb, double megabytesPerSecond) {
  public static final LatencyModel NONE = new LatencyModel(Lognormal.ZERO, Lognormal.ZERO, 0, 0);
  public static final LatencyModel S3_STANDARD =
      new LatencyModel(new Lognormal(30, 100), new Lognormal(18, 45), 0.15, 80);
  public static final LatencyModel S3_EXPRESS =
      new LatencyModel(new Lognormal(6, 15), new Lognormal(4, 8), 0, 80);
  private static final int SLOW_PUT_BYTES = 256 * 1024;

  /** A lognormal distribution, given by two percentiles. */
  public record Lognormal(double p50Millis, double p99Millis) {
    public static final Lognormal ZERO = new Lognormal(0, 0);
    private static final double NORMAL_P99 = 2.3263478740408408;

    public Lognormal {
      boolean isZero = p50Millis == 0 && p99Millis == 0;
      if (!isZero && !(p50Millis > 0 && p99Millis >= p50Millis && Double.isFinite(p99Millis))) {
        throw new IllegalArgumentException(
            "latency must have 0 < P50 <= P99, or be 0,0; got " + p50Millis + "," + p99Millis);
      }
    }

    /** Parses {@code P50,P99} in milliseconds. */
    public static Lognormal parse(String text) {
      String[] parts = text.split(",", -1);
      if (parts.length != 2) {
        throw new IllegalArgumentException("latency must be P50,P99 in milliseconds, got " + text);
      }
      return new Lognormal(Double.parseDouble(parts[0]), Double.parseDouble(parts[1]));
    }

    /** Gives the same bits on every platform, which the replay of a simulation needs. */
    public double sampleMillis(RandomGenerator random) {
      return p50Millis == 0
          ? 0
          : p50Millis * StrictMath.pow(p99Millis / p50Millis, random.nextGaussian() / NORMAL_P99);
    }
  }

  public LatencyModel {
    if (put == null || get == null || !(putMillisPerKb >= 0) || !(megabytesPerSecond >= 0)) {
      throw new IllegalArgumentException(
          "put and get are required; put_millis_per_kb and megabytes_per_second must be >= 0");
    }
  }

  public static LatencyModel forName(String name) {
    return switch (name) {
      case "none" -> NONE;
      case "s3-standard" -> S3_STANDARD;
      case "s3-express" -> S3_EXPRESS;
      default ->
          throw new IllegalArgumentException(
              "latency model must be none, s3-standard or s3-express, got " + name);
    };
  }

  public LatencyModel withPut(Lognormal distribution) {
    return new LatencyModel(distribution, get, putMillisPerKb, megabytesPerSecond);
  }

  public LatencyModel withGet(Lognormal distribution) {
    return new LatencyModel(put, distribution, putMillisPerKb, megabytesPerSecond);
  }

  public long sampleWriteNanos(RandomGenerator random, int sizeBytes) {
    int slowBytes = Math.min(sizeBytes, SLOW_PUT_BYTES);
    double millis = put.sampleMillis(random) + putMillisPerKb * slowBytes / 1024;
    return (long) (millis * 1e6) + getTransferNanos(sizeBytes - slowBytes);
  }

  public long sampleReadNanos(RandomGenerator random, int sizeBytes) {
    return (long) (get.sampleMillis(random) * 1e6) + getTransferNanos(sizeBytes);
  }

  public long getTransferNanos(int sizeBytes) {
    return megabytesPerSecond == 0 ? 0 : (long) (sizeBytes * 1e3 / megabytesPerSecond);
  }
}
