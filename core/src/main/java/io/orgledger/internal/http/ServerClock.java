package io.orgledger.internal.http;

import static io.orgledger.internal.time.TimeSource.TOLERANCE_MILLIS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/** An HTTP server's clock: its latest {@code Date} header, plus the monotonic time since then. */
public final class ServerClock {
  /** Keeps a jump of the local monotonic clock from appearing as a jump of the server's clock. */
  private static final long MAX_SAMPLE_AGE_NANOS = SECONDS.toNanos(10);

  /** A slower response may have waited, as in a paused process, and its date is then too early. */
  private static final long MAX_PRECISE_ROUND_TRIP_NANOS = SECONDS.toNanos(2);

  private static final long MAX_ROUND_TRIP_NANOS = SECONDS.toNanos(50);

  private volatile @Nullable Sample latest;

  private record Sample(String header, long millis, long receivedNanos, long roundTripNanos) {
    boolean isPrecise() {
      return roundTripNanos <= MAX_PRECISE_ROUND_TRIP_NANOS;
    }

    boolean isExpired(long nowNanos) {
      return nowNanos - receivedNanos > MAX_SAMPLE_AGE_NANOS;
    }
  }

  /** Ignores a {@code header} that is absent or malformed. */
  public void recordDate(@Nullable String header, long sentNanos, long nowNanos) {
    Sample previous = latest;
    if (header != null
        && nowNanos - sentNanos <= MAX_ROUND_TRIP_NANOS
        && (previous == null || !header.equals(previous.header()))) {
      Date date = DateFormatter.parseHttpDate(header);
      if (date != null) {
        var sample =
            new Sample(header, date.toInstant().toEpochMilli(), nowNanos, nowNanos - sentNanos);
        if (sample.isPrecise()
            || previous == null
            || !previous.isPrecise()
            || previous.isExpired(nowNanos)) {
          latest = sample;
        }
      }
    }
  }

  /**
   * Returns epoch milliseconds, or 0 if no recent response has had a new date. A slow response only
   * bounds the time: the result is 0 if {@code wallMillis} is within the bounds, which does not
   * confirm it, and otherwise the lower bound.
   */
  public long getMillis(long nowNanos, long wallMillis) {
    Sample sample = latest;
    if (sample == null || sample.isExpired(nowNanos)) {
      return 0;
    }
    long minMillis = sample.millis() + NANOSECONDS.toMillis(nowNanos - sample.receivedNanos());
    long maxMillis = minMillis + NANOSECONDS.toMillis(sample.roundTripNanos());
    boolean contradictsWallClock =
        wallMillis < minMillis - TOLERANCE_MILLIS || wallMillis > maxMillis + TOLERANCE_MILLIS;
    return sample.isPrecise() || contradictsWallClock ? minMillis : 0;
  }
}
