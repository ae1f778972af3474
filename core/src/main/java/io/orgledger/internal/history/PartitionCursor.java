package io.orgledger.internal.history;

/**
 * A position in a partition. All records up to {@code time} have been read, which is a consistent
 * cut across partitions. If {@code windowEndTime} is later, so have the records until then up to a
 * position in the order of key hash and time.
 */
public record PartitionCursor(
    long time, long windowEndTime, long positionKeyHash, long positionTime) {
  /** Starts at the oldest record that the retention has kept. */
  public static final PartitionCursor OLDEST = afterTime(0);

  public static PartitionCursor afterTime(long time) {
    return new PartitionCursor(time, time, Long.MIN_VALUE, 0);
  }
}
