package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.state.CapturedChange;
import io.orgledger.internal.store.FeatureLevel;

/**
 * The retention and the sizes of the change history. Sizes of records are uncompressed.
 *
 * @param isEnabled false turns off causal time and all objects of the history, which only a cluster
 *     that has never had them allows
 * @param retentionMillis how long records are kept; with 0, only erasures are recorded
 * @param intervalNanos the longest time between two interval objects of a log
 * @param flushBytes the size of the records at which an attached log puts an interval object early
 * @param maxInlineBytes the size above which a record has its own object
 * @param blockBytes the size of the records that are compressed together
 * @param fileBytes the stored size of a file
 * @param stepBytes the stored size that one step of a partition's maintenance reads or writes
 * @param mergeRunCount the number of runs of one level that are merged
 * @param ingestDelayNanos the longest time for which records stay only in interval objects
 * @param savesRecordsInHeads whether a takeover's head may save writes that have records, as in
 *     release 0.3.0. That takes about 30 ms off the handoff p99. It is off, because a fenced
 *     replica can then save a write that no standby gets. Only simulations turn it on, to produce
 *     the heads of that release (journal/decisions/ownership/head-writes-and-history.md).
 */
public record HistorySettings(
    boolean isEnabled,
    long retentionMillis,
    long intervalNanos,
    int flushBytes,
    int maxInlineBytes,
    int blockBytes,
    int fileBytes,
    int stepBytes,
    int mergeRunCount,
    long ingestDelayNanos,
    boolean savesRecordsInHeads) {
  public static final HistorySettings DEFAULT =
      new HistorySettings(
          true,
          DAYS.toMillis(35),
          SECONDS.toNanos(5),
          512 << 10,
          128 << 10,
          64 << 10,
          2 << 20,
          8 << 20,
          48,
          SECONDS.toNanos(80),
          /* savesRecordsInHeads= */ false);

  public static final HistorySettings DISABLED =
      new HistorySettings(false, 0, 0, 0, 0, 0, 0, 0, 0, 0, false);

  public HistorySettings withRetentionMillis(long millis) {
    return createCopy(millis, savesRecordsInHeads);
  }

  public HistorySettings withRecordsInHeads() {
    return createCopy(retentionMillis, /* savesRecords= */ true);
  }

  private HistorySettings createCopy(long millis, boolean savesRecords) {
    return new HistorySettings(
        isEnabled,
        millis,
        intervalNanos,
        flushBytes,
        maxInlineBytes,
        blockBytes,
        fileBytes,
        stepBytes,
        mergeRunCount,
        ingestDelayNanos,
        savesRecords);
  }

  /** Returns for how long a maintainer relies on a manifest that it has read. */
  long getManifestRefreshNanos() {
    return ingestDelayNanos / 2;
  }

  /** Returns whether writes get causal times, and logs put interval objects, at {@code level}. */
  public boolean isActiveAt(FeatureLevel level) {
    return isEnabled && level.isAtLeast(FeatureLevel.LEVEL_3);
  }

  public CapturedChange.Mode getCaptureMode(FeatureLevel level) {
    if (!isActiveAt(level)) {
      return CapturedChange.Mode.NONE;
    }
    return retentionMillis > 0 ? CapturedChange.Mode.ALL : CapturedChange.Mode.ERASURES;
  }
}
