package io.orgledger.internal.page;

import static io.orgledger.internal.time.RetentionPeriods.FUTURE_MILLIS;
import static io.orgledger.internal.time.RetentionPeriods.PAST_MILLIS;
import static io.orgledger.internal.time.RetentionPeriods.RECENT_MILLIS;
import static io.orgledger.internal.time.RetentionPeriods.RECENT_SECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.time.TimeBounds;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The deduplication windows. A run is <em>recent</em> for 24 hours, and then <em>old</em>. */
public final class IdWindows {
  private IdWindows() {}

  /** Returns why a new id with {@code timestampMillis} is refused, or null. */
  public static @Nullable String findRefusal(
      long timestampMillis, long nowMillis, long floorMillis) {
    if (timestampMillis == StoredRequest.NO_TIMESTAMP) {
      return null;
    }
    String refusal = findLeadRefusal(timestampMillis, nowMillis);
    return refusal != null ? refusal : findAgeRefusal(timestampMillis, nowMillis, floorMillis);
  }

  /** Returns the part of {@link #findRefusal} for a timestamp that is too late. */
  public static @Nullable String findLeadRefusal(long timestampMillis, long nowMillis) {
    return isTooNew(timestampMillis, nowMillis)
        ? describe(timestampMillis, "is more than 1 hour after", nowMillis)
        : null;
  }

  /** Returns the part of {@link #findRefusal} for a timestamp that is too early. */
  public static @Nullable String findAgeRefusal(
      long timestampMillis, long nowMillis, long floorMillis) {
    if (isTooOld(timestampMillis, nowMillis)) {
      return describe(timestampMillis, "is more than 35 days before", nowMillis);
    }
    if (floorMillis != 0 && timestampMillis < floorMillis) {
      return describe(timestampMillis, "precedes the retained ids, which start at", floorMillis);
    }
    return null;
  }

  private static String describe(long timestampMillis, String relation, long boundMillis) {
    return "timestamp "
        + Instant.ofEpochMilli(timestampMillis)
        + " "
        + relation
        + " "
        + Instant.ofEpochMilli(boundMillis);
  }

  public static boolean isTooOld(long timestampMillis, long nowMillis) {
    return timestampMillis != StoredRequest.NO_TIMESTAMP
        && timestampMillis < nowMillis - PAST_MILLIS;
  }

  static boolean isTooNew(long timestampMillis, long nowMillis) {
    return timestampMillis > nowMillis + FUTURE_MILLIS;
  }

  /** Returns whether the timestamp becomes too old within the 24 hours that every id has. */
  public static boolean isLate(long timestampMillis, long nowMillis) {
    return isTooOld(timestampMillis, nowMillis + RECENT_MILLIS);
  }

  /** Returns whether the timestamp was already too old 24 hours ago. */
  public static boolean isPastGracePeriod(long timestampMillis, long nowMillis) {
    return isTooOld(timestampMillis, nowMillis - RECENT_MILLIS);
  }

  /** Returns the timestamp below which the ids of old runs may be dropped. */
  public static long getOldestTimestampMillis(TimeBounds now) {
    return now.retentionMillis() - PAST_MILLIS;
  }

  /** Returns the lowest timestamp that is not {@linkplain #isPastGracePeriod past its grace}. */
  public static long getGraceStartMillis(long nowSeconds) {
    return SECONDS.toMillis(nowSeconds) - RECENT_MILLIS - PAST_MILLIS;
  }

  public static boolean isRecent(IdRun run, long nowSeconds) {
    return run.getLastFlushSeconds() != 0
        && nowSeconds - run.getLastFlushSeconds() <= RECENT_SECONDS;
  }

  /** Returns the number of runs before the first recent one. */
  public static int countOldRuns(List<IdRun> runs, long nowSeconds) {
    int count = 0;
    while (count < runs.size() && !isRecent(runs.get(count), nowSeconds)) {
      count++;
    }
    return count;
  }

  /** Returns whether lookups at {@code timeSeconds} can skip live ids of {@code run}. */
  public static boolean mayHideCollision(IdRun run, long timeSeconds) {
    return run.hasMinTimestampMillis() && !isRecent(run, timeSeconds);
  }

  public static boolean coversTimestamp(IdRun run, long timestampMillis) {
    return run.hasMinTimestampMillis()
        && timestampMillis >= run.getMinTimestampMillis()
        && timestampMillis <= run.getMaxTimestampMillis();
  }

  /** Returns for how long an id of {@code run} stays in either window; negative if none is. */
  public static long getExpiryDelayMillis(IdRun run, TimeBounds now) {
    long recentMillis = getRecentUntilMillis(run.getLastFlushSeconds()) - now.earliestMillis();
    return run.hasMaxTimestampMillis()
        ? Math.max(recentMillis, run.getMaxTimestampMillis() - getOldestTimestampMillis(now))
        : recentMillis;
  }

  public static long getRecentUntilMillis(long arrivalSeconds) {
    return SECONDS.toMillis(arrivalSeconds + RECENT_SECONDS);
  }

  /** Limits a run to 24 hours of arrivals, so that its filter leaves the cache within 48. */
  public static boolean canShareRun(long firstSeconds, long lastSeconds) {
    return lastSeconds - firstSeconds <= RECENT_SECONDS;
  }
}
