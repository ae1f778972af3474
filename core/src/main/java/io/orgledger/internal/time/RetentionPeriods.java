package io.orgledger.internal.time;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;

/** The lengths of the deduplication windows. */
public final class RetentionPeriods {
  private static final Duration RECENT = Duration.ofHours(24);
  private static final Duration PAST = Duration.ofDays(35);
  private static final Duration FUTURE = Duration.ofHours(1);

  public static final long RECENT_MILLIS = RECENT.toMillis();
  public static final long PAST_MILLIS = PAST.toMillis();
  public static final long FUTURE_MILLIS = FUTURE.toMillis();

  // One percent of slack covers rounding and small differences between clocks.
  public static final long RECENT_SECONDS = RECENT.toSeconds() * 101 / 100;

  /** For how long a step of the clocks must last before it counts toward each window. */
  static final long RECENT_PERIOD_MILLIS = SECONDS.toMillis(RECENT_SECONDS);

  static final long RETENTION_PERIOD_MILLIS = PAST_MILLIS + FUTURE_MILLIS;

  private RetentionPeriods() {}
}
