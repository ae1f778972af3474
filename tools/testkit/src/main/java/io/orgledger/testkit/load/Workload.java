package io.orgledger.testkit.load;

import java.time.Duration;

/**
 * What the generators of all partitions send together.
 *
 * @param hotKeyRate writes per second to {@link #HOT_KEY_INDEX}, in addition to {@code arrivals}
 * @param duplicateFraction the fraction of writes that repeat a recent event
 * @param readFraction owner reads per write
 * @param retriesRefusals whether an attempt that was certainly not applied is retried
 */
public record Workload(
    Arrivals arrivals,
    KeyDistribution distribution,
    double hotKeyRate,
    double duplicateFraction,
    double readFraction,
    boolean retriesRefusals,
    long seed,
    Mix mix) {
  public static final int HOT_KEY_INDEX = 0;

  /** Creates a workload of events without properties, on all keys. */
  public Workload(
      Arrivals arrivals,
      KeyDistribution distribution,
      double hotKeyRate,
      double duplicateFraction,
      double readFraction,
      boolean retriesRefusals,
      long seed) {
    this(
        arrivals,
        distribution,
        hotKeyRate,
        duplicateFraction,
        readFraction,
        retriesRefusals,
        seed,
        Mix.PLAIN);
  }

  /**
   * The sizes of the requests, the keys that they address, and the delay of their retries.
   *
   * @param propertyBytes the length of each event's property of random text
   * @param listingFraction listings of {@link Operation#LISTED_ENTRY_COUNT} entries per write
   * @param activeKeyCount the keys from this index on get only the additional writes of a burst
   * @param backoffNanos the least delay of a first retry, which doubles five times
   */
  public record Mix(
      int propertyBytes, double listingFraction, int activeKeyCount, long backoffNanos) {
    static final Mix PLAIN = new Mix(0, 0, Integer.MAX_VALUE, Duration.ofMillis(5).toNanos());
  }

  /** When writes are sent. */
  public sealed interface Arrivals {}

  /** Poisson arrivals, whether or not earlier writes were answered. */
  public record OpenLoop(double writesPerSecond, Burst burst) implements Arrivals {}

  /** A closed loop that keeps a number of writes outstanding in each process. */
  public record Saturation(int outstandingWriteCount) implements Arrivals {}

  /** Multiplies the rate by {@code factor} for {@code duration} in each {@code period}. */
  public record Burst(double factor, Duration offset, Duration duration, Duration period) {
    public static final Burst NONE = ofSingle(1, Duration.ZERO, Duration.ZERO);

    /** Returns a burst that does not repeat. */
    public static Burst ofSingle(double factor, Duration offset, Duration duration) {
      return new Burst(factor, offset, duration, Duration.ofNanos(Long.MAX_VALUE));
    }

    /** Returns the factor at {@code elapsedNanos} after the start of the measurement. */
    double getFactor(long elapsedNanos) {
      long nanos = elapsedNanos - offset.toNanos();
      return nanos >= 0 && nanos % period.toNanos() < duration.toNanos() ? factor : 1;
    }
  }
}
