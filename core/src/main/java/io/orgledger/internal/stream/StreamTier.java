package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Where a stream keeps its slots, and the timing that follows from the latency of a put there. */
enum StreamTier {
  REGIONAL(/* speedup= */ 1),
  ZONAL(/* speedup= */ 4);

  /** A reservation takes a put and a read of the regional bucket, in either tier. */
  private static final int REGIONAL_RESERVATION_LEAD = 32;

  private static final long ZONAL_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  private final int speedup;

  StreamTier(int speedup) {
    this.speedup = speedup;
  }

  /** Returns the initial time between two ticks of a {@link SlotClock}. */
  long getPutIntervalNanos(StreamSettings settings) {
    return this == ZONAL
        ? Math.min(ZONAL_INTERVAL_NANOS, settings.putIntervalNanos())
        : settings.putIntervalNanos();
  }

  /**
   * Returns whether a holder sends an append before every tick, with or without a batch, so that
   * the put can start with the last of them. From one write per tick on, most ticks have a batch
   * anyway (journal/decisions/commit/zonal-latency.md).
   */
  boolean hasAppendForEveryTick(int writesPerSecond, long intervalNanos) {
    return this == ZONAL && writesPerSecond * intervalNanos >= SECONDS.toNanos(1);
  }

  /** Returns the least time after which a slot is resent, which is less than a window of slots. */
  long getMinHedgeDelayNanos(StreamSettings settings) {
    return settings.lateNanos() / speedup;
  }

  /** Returns how many slots after the next one are reserved in advance. */
  int getReservationLead() {
    return REGIONAL_RESERVATION_LEAD * speedup;
  }
}
