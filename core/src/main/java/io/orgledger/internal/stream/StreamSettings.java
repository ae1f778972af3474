package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The policy of the commit stream; journal/decisions/commit/commit-stream.md has its measurements.
 *
 * @param zone a log attaches only to a stream writer with an equal zone
 * @param putIntervalNanos the longest time between two ticks of a {@link SlotClock}
 * @param lateNanos time after which a slot is resent, and an unconfirmed batch gets a root commit
 * @param rootIntervalNanos time between two roots of an attached log; it detaches if idle this long
 * @param minWritesPerSecond load from which a log attaches
 * @param groupWritesPerSecond the target of the total load of one stream; see {@link GroupLoad}
 */
public record StreamSettings(
    String zone,
    long putIntervalNanos,
    long lateNanos,
    long rootIntervalNanos,
    int minWritesPerSecond,
    int groupWritesPerSecond) {
  /** Returns the default policy. */
  public static StreamSettings forZone(String zone) {
    return new StreamSettings(
        zone, MILLISECONDS.toNanos(20), MILLISECONDS.toNanos(150), SECONDS.toNanos(2), 10, 8000);
  }

  /** Returns a policy with which a log neither requests nor grants an attachment. */
  public StreamSettings withoutAttachments() {
    return new StreamSettings(
        zone,
        putIntervalNanos,
        lateNanos,
        rootIntervalNanos,
        /* minWritesPerSecond= */ Integer.MAX_VALUE,
        /* groupWritesPerSecond= */ -1);
  }
}
