package io.orgledger.testkit.load;

import static io.orgledger.testkit.load.EpochClock.NANOS_PER_SECOND;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The whole seconds that a run measures, and the seconds of unmeasured load before them. */
public record MeasuredPeriod(long startEpochSecond, long durationSeconds, long warmUpSeconds) {
  /** Returns a period whose warm-up starts at the next whole second. */
  public static MeasuredPeriod startSoon(long durationSeconds, long warmUpSeconds) {
    long nextSecond = EpochClock.getNanos() / NANOS_PER_SECOND + 1;
    return new MeasuredPeriod(nextSecond + warmUpSeconds, durationSeconds, warmUpSeconds);
  }

  /** Returns a period that starts at {@code startTime}, or soon if that is null. */
  public static MeasuredPeriod startAt(
      @Nullable Instant startTime, long durationSeconds, long warmUpSeconds) {
    if (startTime == null) {
      return startSoon(durationSeconds, warmUpSeconds);
    }
    var period = new MeasuredPeriod(startTime.getEpochSecond(), durationSeconds, warmUpSeconds);
    if (period.getStartNanos() < EpochClock.getNanos()) {
      throw new IllegalStateException("--start-at " + startTime + " passed during the preparation");
    }
    return period;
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
