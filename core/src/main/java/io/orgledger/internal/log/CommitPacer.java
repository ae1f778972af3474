package io.orgledger.internal.log;

/** Decides when the next root put starts, trading latency against cost. */
final class CommitPacer {
  /** A put with this many writes costs two cents per million writes, so waiting saves nothing. */
  private static final int FULL_BATCH_WRITES = 256;

  /** Below this many writes per put the interval grows, up to twice its setting. */
  private static final double ECONOMIC_BATCH_WRITES = 16;

  /** Batches this small come from a few sequential callers, whom a longer interval only slows. */
  private static final double INTERACTIVE_BATCH_WRITES = 4;

  private static final double AVERAGE_WEIGHT = 0.1;

  private final LogSettings settings;
  private long lastStartNanos;
  private double averageWrites;
  private double averageSpacingNanos;

  CommitPacer(LogSettings settings, long nowNanos) {
    this.settings = settings;
    lastStartNanos = nowNanos - settings.commitIntervalNanos();
    averageSpacingNanos = settings.commitIntervalNanos();
  }

  static boolean isBatchFull(int writeCount) {
    return writeCount >= FULL_BATCH_WRITES;
  }

  /** Returns the time until a put with {@code writeCount} writes may start; at most 0 for now. */
  long getDelayNanos(int writeCount, long nowNanos) {
    if (isBatchFull(writeCount)) {
      return 0;
    }
    long interval = settings.commitIntervalNanos();
    if (averageWrites >= INTERACTIVE_BATCH_WRITES) {
      long economicInterval = (long) (ECONOMIC_BATCH_WRITES * averageSpacingNanos / averageWrites);
      interval = Math.max(interval, Math.min(2 * interval, economicInterval));
    }
    return lastStartNanos + interval - nowNanos;
  }

  void recordStart(int writeCount, long nowNanos) {
    long spacing = Math.min(nowNanos - lastStartNanos, 4 * settings.commitIntervalNanos());
    averageWrites += AVERAGE_WEIGHT * (writeCount - averageWrites);
    averageSpacingNanos += AVERAGE_WEIGHT * (spacing - averageSpacingNanos);
    lastStartNanos = nowNanos;
  }

  long getLastStartNanos() {
    return lastStartNanos;
  }
}
