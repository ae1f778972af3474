package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/** Decides when the next root put starts, trading latency against cost. */
final class CommitPacer {
  /** A put with this many writes costs two cents per million writes, so waiting saves nothing. */
  private static final int FULL_BATCH_WRITES = 256;

  /**
   * Above this rate CPU limits a replica, and even full batches wait: a key's writes in one put
   * share a record. Only a store that is faster than S3 Standard ends a put within that wait.
   */
  private static final double BUSY_WRITES_PER_SECOND = 50_000;

  /** Reached at twice that rate. */
  private static final long MAX_BUSY_INTERVAL_NANOS = MILLISECONDS.toNanos(35);

  /** Below this many writes per put the interval grows, up to twice its setting. */
  private static final double TARGET_BATCH_WRITE_COUNT = 14;

  /** Batches this small come from a few sequential callers, whom a longer interval only slows. */
  private static final double INTERACTIVE_BATCH_WRITES = 4;

  /** Only a replica with over 10,000 writes a second spills this much at once. */
  private static final long MIN_AWAITED_SPILL_BYTES = 128 << 10;

  /** Less than the time that repeating the spilled bytes would add to a put on S3. */
  private static final long SPILL_WAIT_NANOS_PER_BYTE = 100;

  private static final long MAX_SPILL_WAIT_NANOS = MILLISECONDS.toNanos(25);

  /** Monitors seal a root that stays unchanged for 0.8 s, whatever the commit interval. */
  private static final long MAX_REQUESTED_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private static final double AVERAGE_WEIGHT = 0.1;

  private final LogSettings settings;
  private long lastStartNanos;
  private long lastEndNanos;
  private double averageWrites;
  private double averageSpacingNanos;
  private boolean movingKeys;
  private @Nullable Long postponedStartNanos;

  CommitPacer(LogSettings settings, long nowNanos) {
    this.settings = settings;
    lastStartNanos = nowNanos - settings.commitIntervalNanos();
    lastEndNanos = lastStartNanos;
    averageSpacingNanos = settings.commitIntervalNanos();
  }

  /**
   * Keeps the interval from growing during a join or drain. Its few writes per put are temporary,
   * and its head puts cost ten times what the longer interval would save.
   */
  void setMovingKeys(boolean movingKeys) {
    this.movingKeys = movingKeys;
  }

  /** Starts the next put's interval anew, but only once for each put. */
  void postponeStart(long nowNanos) {
    if (postponedStartNanos == null) {
      postponedStartNanos = nowNanos + settings.commitIntervalNanos();
    }
  }

  static boolean isBatchFull(int writeCount) {
    return writeCount >= FULL_BATCH_WRITES;
  }

  /** Returns the time until a put with {@code writeCount} writes may start; at most 0 for now. */
  long getDelayNanos(int writeCount, long nowNanos) {
    if (isBatchFull(writeCount)) {
      return Math.max(0, lastStartNanos + getBusyIntervalNanos() - nowNanos);
    }
    if (postponedStartNanos != null) {
      return postponedStartNanos - nowNanos;
    }
    long interval = settings.commitIntervalNanos();
    if (!movingKeys && averageWrites >= INTERACTIVE_BATCH_WRITES) {
      long targetInterval = (long) (TARGET_BATCH_WRITE_COUNT * averageSpacingNanos / averageWrites);
      interval = Math.max(interval, Math.min(2 * interval, targetInterval));
    }
    return lastStartNanos + interval - nowNanos;
  }

  /** Returns the latest start, relative to now, of a put that is requested without a write. */
  long getMaxRequestedDelayNanos(long nowNanos) {
    return lastStartNanos + MAX_REQUESTED_INTERVAL_NANOS - nowNanos;
  }

  private long getBusyIntervalNanos() {
    double writesPerSecond = averageWrites * SECONDS.toNanos(1) / Math.max(1, averageSpacingNanos);
    double fraction = Math.max(0, Math.min(1, writesPerSecond / BUSY_WRITES_PER_SECOND - 1));
    return Math.min(settings.commitIntervalNanos(), (long) (fraction * MAX_BUSY_INTERVAL_NANOS));
  }

  /** Returns how much longer a put should wait for a spill, whose batches it would else repeat. */
  long getSpillDelayNanos(long spillingBytes, long nowNanos) {
    if (spillingBytes < MIN_AWAITED_SPILL_BYTES) {
      return 0;
    }
    long waitNanos = Math.min(MAX_SPILL_WAIT_NANOS, spillingBytes * SPILL_WAIT_NANOS_PER_BYTE);
    return Math.max(0, lastEndNanos + waitNanos - nowNanos);
  }

  void recordEnd(long nowNanos) {
    lastEndNanos = nowNanos;
  }

  void recordStart(int writeCount, long nowNanos) {
    long spacing = Math.min(nowNanos - lastStartNanos, 4 * settings.commitIntervalNanos());
    averageWrites += AVERAGE_WEIGHT * (writeCount - averageWrites);
    averageSpacingNanos += AVERAGE_WEIGHT * (spacing - averageSpacingNanos);
    lastStartNanos = nowNanos;
    postponedStartNanos = null;
  }

  long getLastStartNanos() {
    return lastStartNanos;
  }
}
