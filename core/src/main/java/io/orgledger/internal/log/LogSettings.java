package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.stream.StreamSettings;

/**
 * Intervals and sizes of the commit path; journal/decisions/commit/commit-path.md has their
 * measurements.
 *
 * @param commitIntervalNanos least time between the starts of two root puts at moderate load
 * @param hedgeFraction share of root puts that are slow enough to be sent twice; 0 for none
 * @param spillBytes size of the root's records at which they move to a run
 * @param maxAbsorbedBytes size up to which a spill also replaces the newest runs
 * @param maxRootRecordBytes size above which a key's new writes are saved in a run, not the root
 * @param mergeIntervalNanos least time between two merges of runs
 * @param stream the policy of the commit stream
 */
public record LogSettings(
    long commitIntervalNanos,
    double hedgeFraction,
    int spillBytes,
    int maxAbsorbedBytes,
    int maxRootRecordBytes,
    long mergeIntervalNanos,
    StreamSettings stream) {
  public static final LogSettings DEFAULT =
      new LogSettings(
          MILLISECONDS.toNanos(50), 0.1, 32 << 10, 256 << 10, 64 << 10, MILLISECONDS.toNanos(500));

  /** Creates settings with the default policy of the stream, and no zone. */
  public LogSettings(
      long commitIntervalNanos,
      double hedgeFraction,
      int spillBytes,
      int maxAbsorbedBytes,
      int maxRootRecordBytes,
      long mergeIntervalNanos) {
    this(
        commitIntervalNanos,
        hedgeFraction,
        spillBytes,
        maxAbsorbedBytes,
        maxRootRecordBytes,
        mergeIntervalNanos,
        StreamSettings.forZone(""));
  }

  public LogSettings withStream(StreamSettings settings) {
    return new LogSettings(
        commitIntervalNanos,
        hedgeFraction,
        spillBytes,
        maxAbsorbedBytes,
        maxRootRecordBytes,
        mergeIntervalNanos,
        settings);
  }

  public LogSettings withCommitIntervalNanos(long nanos) {
    return new LogSettings(
        nanos,
        hedgeFraction,
        spillBytes,
        maxAbsorbedBytes,
        maxRootRecordBytes,
        mergeIntervalNanos,
        stream);
  }

  public LogSettings withHedgeFraction(double fraction) {
    return new LogSettings(
        commitIntervalNanos,
        fraction,
        spillBytes,
        maxAbsorbedBytes,
        maxRootRecordBytes,
        mergeIntervalNanos,
        stream);
  }

  public LogSettings withSpillBytes(int bytes) {
    return new LogSettings(
        commitIntervalNanos,
        hedgeFraction,
        bytes,
        maxAbsorbedBytes,
        maxRootRecordBytes,
        mergeIntervalNanos,
        stream);
  }
}
