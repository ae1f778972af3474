package io.orgledger.internal.state;

import io.orgledger.internal.proto.IdRun;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication windows. Ids expire by the key's age, which only monotonic clocks advance, so
 * no jump of a wall clock shortens a window.
 */
final class IdWindows {
  private static final Duration RECENT = Duration.ofHours(24);
  private static final Duration PAST = Duration.ofDays(35);
  private static final Duration FUTURE = Duration.ofHours(1);

  private static final long RECENT_MILLIS = RECENT.toMillis();
  private static final long PAST_MILLIS = PAST.toMillis();
  private static final long FUTURE_MILLIS = FUTURE.toMillis();

  // One percent of slack covers rounding and the rate error of monotonic clocks.
  private static final long RECENT_AGE_SECONDS = RECENT.toSeconds() * 101 / 100;
  private static final long EXPIRY_AGE_SECONDS = PAST.plus(FUTURE).toSeconds() * 101 / 100;

  private IdWindows() {}

  /** Returns why a new id with {@code timestampMillis} is refused, or null. */
  static @Nullable String findRefusal(long timestampMillis, long nowMillis, long floorMillis) {
    if (timestampMillis == StoredRequest.NO_TIMESTAMP) {
      return null;
    }
    if (isTooOld(timestampMillis, nowMillis)) {
      return describe(timestampMillis, "is more than 35 days before", nowMillis);
    }
    if (timestampMillis > nowMillis + FUTURE_MILLIS) {
      return describe(timestampMillis, "is more than 1 hour after", nowMillis);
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

  static boolean isTooOld(long timestampMillis, long nowMillis) {
    return timestampMillis != StoredRequest.NO_TIMESTAMP
        && timestampMillis < nowMillis - PAST_MILLIS;
  }

  /** Returns whether the timestamp becomes too old within the 24 hours that every id has. */
  static boolean isLate(long timestampMillis, long nowMillis) {
    return isTooOld(timestampMillis, nowMillis + RECENT_MILLIS);
  }

  /** Returns whether the timestamp was already too old 24 hours ago. */
  static boolean isPastGracePeriod(long timestampMillis, long nowMillis) {
    return isTooOld(timestampMillis, nowMillis - RECENT_MILLIS);
  }

  static boolean isRecent(IdRun run, long ageSeconds) {
    return ageSeconds - run.getLastAgeSeconds() <= RECENT_AGE_SECONDS;
  }

  /** Returns whether lookups at {@code ageSeconds} can skip live ids of {@code run}. */
  static boolean mayHideCollision(IdRun run, long ageSeconds) {
    return run.hasMinTimestampMillis() && !isRecent(run, ageSeconds);
  }

  static boolean coversTimestamp(IdRun run, long timestampMillis) {
    return run.hasMinTimestampMillis()
        && timestampMillis >= run.getMinTimestampMillis()
        && timestampMillis <= run.getMaxTimestampMillis();
  }

  static boolean isExpired(IdRun run, long ageSeconds, long nowMillis) {
    if (!run.hasMaxTimestampMillis()) {
      return !isRecent(run, ageSeconds);
    }
    return ageSeconds - run.getLastAgeSeconds() > EXPIRY_AGE_SECONDS
        && isTooOld(run.getMaxTimestampMillis(), nowMillis);
  }

  /** Limits a run to 24 hours of arrivals, so that its filter leaves the cache within 48. */
  static boolean canShareRun(long firstAgeSeconds, long lastAgeSeconds) {
    return lastAgeSeconds - firstAgeSeconds <= RECENT_AGE_SECONDS;
  }
}
