package io.orgledger.testkit.load;

import java.util.List;

/**
 * The keys {@code org-0} to {@code org-(keyCount - 1)}, and the partition of them that this process
 * uses. Partitions are disjoint, so one process sees every answer about a key.
 *
 * @param sharedKeyIndexes the exception: keys with more load than one process can send. They belong
 *     to every partition, which sends an equal part of that load to a meter of its own
 */
public record KeySpace(
    int keyCount, int partitionIndex, int partitionCount, List<Integer> sharedKeyIndexes) {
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

  /** Creates a partition without shared keys. */
  public KeySpace(int keyCount, int partitionIndex, int partitionCount) {
    this(keyCount, partitionIndex, partitionCount, List.of());
  }

  public KeySpace withSharedKeys(List<Integer> keyIndexes) {
    return new KeySpace(keyCount, partitionIndex, partitionCount, List.copyOf(keyIndexes));
  }

  public static String getKey(int keyIndex) {
    return KEY_PREFIX + keyIndex;
  }

  /** Returns the fraction of the load on a key that this partition sends. */
  double getLoadFraction(int keyIndex) {
    if (sharedKeyIndexes.contains(keyIndex)) {
      return 1.0 / partitionCount;
    }
    return isOwnKey(keyIndex) ? 1 : 0;
  }

  public int getPartitionSize() {
    return getOwnKeyCount() + getOtherSharedKeys().size();
  }

  /** Returns the key at {@code offset} in the partition. */
  public int getKeyIndex(int offset) {
    return offset < getOwnKeyCount() || sharedKeyIndexes.isEmpty()
        ? offset * partitionCount + partitionIndex
        : getOtherSharedKeys().get(offset - getOwnKeyCount());
  }

  /** Returns the offset in the partition of a key that it contains. */
  int getOffset(int keyIndex) {
    return isOwnKey(keyIndex)
        ? keyIndex / partitionCount
        : getOwnKeyCount() + getOtherSharedKeys().indexOf(keyIndex);
  }

  private boolean isOwnKey(int keyIndex) {
    return keyIndex % partitionCount == partitionIndex;
  }

  private int getOwnKeyCount() {
    return (keyCount - partitionIndex + partitionCount - 1) / partitionCount;
  }

  private List<Integer> getOtherSharedKeys() {
    return sharedKeyIndexes.stream().filter(keyIndex -> !isOwnKey(keyIndex)).toList();
  }
}
