package io.orgledger.internal.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/** An HTTP server's clock: its latest {@code Date} header, plus the monotonic time since then. */
final class ServerClock {
  /** Keeps a jump of the local monotonic clock from appearing as a jump of the server's clock. */
  private static final long MAX_EXTRAPOLATION_MILLIS = 10_000;

  private volatile @Nullable Sample latest;

  private record Sample(String header, long millis, long receivedNanos) {}

  /** Ignores a {@code header} that is absent or malformed. */
  void recordDate(@Nullable String header, long nowNanos) {
    Sample previous = latest;
    if (header != null && (previous == null || !header.equals(previous.header()))) {
      Date date = DateFormatter.parseHttpDate(header);
      if (date != null) {
        latest = new Sample(header, date.toInstant().toEpochMilli(), nowNanos);
      }
    }
  }

  /** Returns epoch milliseconds, or 0 if no response has had a date. */
  long getMillis(long nowNanos) {
    Sample sample = latest;
    return sample == null
        ? 0
        : sample.millis()
            + Math.min(
                MAX_EXTRAPOLATION_MILLIS, NANOSECONDS.toMillis(nowNanos - sample.receivedNanos()));
  }
}
