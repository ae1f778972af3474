package io.orgledger.testkit.load;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;

/** The whole seconds that a run measures, and the seconds of unmeasured load before them. */
public record MeasuredPeriod(long startEpochSecond, long durationSeconds, long warmUpSeconds) {
  /** Returns a period whose warm-up starts at the next whole second. */
  public static MeasuredPeriod startSoon(long durationSeconds, long warmUpSeconds) {
    long nextSecond = EpochClock.getNanos() / NANOS_PER_SECOND + 1;
    return new MeasuredPeriod(nextSecond + warmUpSeconds, durationSeconds, warmUpSeconds);
  }

  public long getEndEpochSecond() {
    return startEpochSecond + durationSeconds;
  }

  public boolean containsSecond(long epochSecond) {
    return epochSecond >= startEpochSecond && epochSecond < getEndEpochSecond();
  }

  public long getWarmUpNanos() {
    return (startEpochSecond - warmUpSeconds) * NANOS_PER_SECOND;
  }

  public long getStartNanos() {
    return startEpochSecond * NANOS_PER_SECOND;
  }

  public long getEndNanos() {
    return getEndEpochSecond() * NANOS_PER_SECOND;
  }
}
