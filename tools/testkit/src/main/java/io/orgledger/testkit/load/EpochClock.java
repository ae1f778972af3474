package io.orgledger.testkit.load;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** A monotonic clock that starts at the wall clock's time, so that processes' results align. */
public final class EpochClock {
  public static final long NANOS_PER_SECOND = 1_000_000_000L;

  @SuppressWarnings("TimeInStaticInitializer") // The offset must not change.
  private static final long OFFSET_NANOS = toNanos(Instant.now()) - System.nanoTime();

  private EpochClock() {}

  public static long getNanos() {
    return System.nanoTime() + OFFSET_NANOS;
  }

  public static long getSecond() {
    return getNanos() / NANOS_PER_SECOND;
  }

  public static long toNanos(Instant time) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, time);
  }

  public static void sleepUntil(long epochNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(epochNanos - getNanos());
  }
}
