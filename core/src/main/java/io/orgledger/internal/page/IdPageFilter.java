package io.orgledger.internal.page;

import java.util.Arrays;

/**
 * A filter over the sorted ids of one page, which also locates the block of a match. The page's key
 * range is divided into as many buckets as it has ids.
 *
 * <p>An absent id matches with a probability of about 2 to the power of minus the filter's
 * <em>width</em>. Width 0 is only an index of the blocks, in which every key matches.
 */
public abstract sealed class IdPageFilter implements Page permits QuotientFilter, RibbonFilter {
  static final int MAX_WIDTH = Fingerprints.STORED_BITS;

  final long firstKey;
  final long lastKey;
  final int idCount;
  final int width;
  private final long bucketWidth;

  // The first id and the byte offset of each block, followed by the totals.
  private final int[] blockStarts;
  private final int[] blockOffsets;

  IdPageFilter(long firstKey, long lastKey, int[] blockStarts, int[] blockOffsets) {
    this(firstKey, lastKey, blockStarts, blockOffsets, MAX_WIDTH);
  }

  IdPageFilter(IdPageFilter source, int width) {
    this(source.firstKey, source.lastKey, source.blockStarts, source.blockOffsets, width);
  }

  private IdPageFilter(
      long firstKey, long lastKey, int[] blockStarts, int[] blockOffsets, int width) {
    this.firstKey = firstKey;
    this.lastKey = lastKey;
    this.blockStarts = blockStarts;
    this.blockOffsets = blockOffsets;
    this.width = width;
    idCount = blockStarts[blockStarts.length - 1];
    bucketWidth = computeBucketWidth(firstKey, lastKey, idCount);
  }

  static long computeBucketWidth(long firstKey, long lastKey, int count) {
    return (lastKey - firstKey) / count + 1;
  }

  /** Returns a filter of at most this width, which misses no id. */
  abstract IdPageFilter narrowTo(int newWidth);

  /** Reads the memory that {@link #findCandidate} needs, with no branch that depends on it. */
  public abstract int touchCandidate(long sortKey);

  /** Returns the first index, at least {@code minIndex}, that may have {@code sortKey}, or -1. */
  public int findCandidate(long sortKey, int minIndex) {
    return sortKey < firstKey || sortKey > lastKey
        ? -1
        : findInBucket(getBucket(sortKey), sortKey, minIndex);
  }

  abstract int findInBucket(int bucket, long sortKey, int minIndex);

  final int getBucket(long sortKey) {
    return (int) ((sortKey - firstKey) / bucketWidth);
  }

  int getBlockCount() {
    return blockStarts.length - 1;
  }

  /** Returns the block that has the id with {@code index}. */
  public int findBlock(int index) {
    int position = Arrays.binarySearch(blockStarts, index);
    return position >= 0 ? position : -position - 2;
  }

  public int getBlockStart(int block) {
    return blockStarts[block];
  }

  int getBlockOffset(int block) {
    return blockOffsets[block];
  }

  long getBlockIndexBytes() {
    return (long) Integer.BYTES * (blockStarts.length + blockOffsets.length);
  }
}
