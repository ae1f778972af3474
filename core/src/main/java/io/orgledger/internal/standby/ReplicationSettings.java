package io.orgledger.internal.standby;

import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.page.StateSettings;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The share and the pacing of one process that replicates or promotes.
 *
 * @param partitions consecutive partitions of the history
 * @param applyIntervalNanos how long records wait in the inbox, so that a key's writes share a put
 * @param heapBytes bounds the pages of records, the cached sections and the copies in memory
 */
public record ReplicationSettings(
    List<Integer> partitions,
    long applyIntervalNanos,
    long heapBytes,
    HistorySettings history,
    StateSettings state) {
  public static final List<Integer> ALL_PARTITIONS =
      IntStream.range(0, HistoryNames.PARTITION_COUNT).boxed().toList();

  /** Returns the production settings for the share {@code number} of {@code count}, from 1. */
  public static ReplicationSettings ofShare(
      int number, int count, long applyIntervalNanos, long heapBytes) {
    if (count > HistoryNames.PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "partition must be I/N, with N at most "
              + HistoryNames.PARTITION_COUNT
              + ", got "
              + number
              + "/"
              + count);
    }
    return new ReplicationSettings(
        ALL_PARTITIONS.subList(
            (number - 1) * HistoryNames.PARTITION_COUNT / count,
            number * HistoryNames.PARTITION_COUNT / count),
        applyIntervalNanos,
        heapBytes,
        HistorySettings.DEFAULT,
        StateSettings.DEFAULT.withCacheBytes(8 << 20));
  }

  /** Returns the time between two listings of the primary, which adds to the lag. */
  long getPollIntervalNanos() {
    return history.intervalNanos() * 3 / 10;
  }

  /**
   * Returns the packed size of a page of records. Its decoded records take about four times that.
   */
  long getPageBytes() {
    return Math.min(16 << 20, heapBytes / 64);
  }

  /** Returns the number of copies that may wait for the cut, with heads of about 16 KiB. */
  int getCopyBatchSize() {
    return (int) Math.max(1, Math.min(16 << 10, heapBytes >> 17));
  }

  long getSectionCacheBytes() {
    return Math.min(128 << 20, heapBytes / 8);
  }

  boolean containsKey(String key) {
    return partitions.contains(HistoryNames.getPartition(key));
  }
}
