package io.orgledger.internal.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/** An HTTP server's clock: its latest {@code Date} header, plus the monotonic time since then. */
final class ServerClock {
  /** Keeps a jump of the local monotonic clock from appearing as a jump of the server's clock. */
  private static final long MAX_SAMPLE_AGE_NANOS = SECONDS.toNanos(10);

  /** A slower response may have waited, as in a paused process, and its date is then too early. */
  private static final long MAX_ROUND_TRIP_NANOS = SECONDS.toNanos(2);

  private volatile @Nullable Sample latest;

  private record Sample(String header, long millis, long receivedNanos) {}

  /** Ignores a {@code header} that is absent or malformed. */
  void recordDate(@Nullable String header, long sentNanos, long nowNanos) {
    Sample previous = latest;
    if (header != null
        && nowNanos - sentNanos <= MAX_ROUND_TRIP_NANOS
        && (previous == null || !header.equals(previous.header()))) {
      Date date = DateFormatter.parseHttpDate(header);
      if (date != null) {
        latest = new Sample(header, date.toInstant().toEpochMilli(), nowNanos);
      }
    }
  }

  /** Returns epoch milliseconds, or 0 if no recent response has had a new date. */
  long getMillis(long nowNanos) {
    Sample sample = latest;
    return sample == null || nowNanos - sample.receivedNanos() > MAX_SAMPLE_AGE_NANOS
        ? 0
        : sample.millis() + NANOSECONDS.toMillis(nowNanos - sample.receivedNanos());
  }
}
