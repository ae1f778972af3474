package io.orgledger.testkit.load;

/**
 * The keys {@code org-0} to {@code org-(keyCount - 1)}, and the partition of them that this process
 * uses. Partitions are disjoint, so one process sees every answer about a key.
 */
public record KeySpace(int keyCount, int partitionIndex, int partitionCount) {
  public static final String KEY_PREFIX = "org-";

  public KeySpace {
    if (keyCount < 1 || partitionCount < 1 || partitionCount > keyCount) {
      throw new IllegalArgumentException(
          "expected 1 <= partition count <= key count, got " + partitionCount + " and " + keyCount);
    }
    if (partitionIndex < 0 || partitionIndex >= partitionCount) {
      throw new IllegalArgumentException(
          "partition index must be 0 to " + (partitionCount - 1) + ", got " + partitionIndex);
    }
  }

  public static String getKey(int keyIndex) {
    return KEY_PREFIX + keyIndex;
  }

  public boolean contains(int keyIndex) {
    return keyIndex % partitionCount == partitionIndex;
  }

  public int getPartitionSize() {
    return (keyCount - partitionIndex + partitionCount - 1) / partitionCount;
  }

  /** Returns the key at {@code offset} in the partition. */
  public int getKeyIndex(int offset) {
    return offset * partitionCount + partitionIndex;
  }

  /** Returns the offset in the partition of a key that it contains. */
  int getOffset(int keyIndex) {
    return keyIndex / partitionCount;
  }
}
