package io.orgledger.internal.page;

/**
 * A homogeneous ribbon filter (Dillinger and Walzer, 2021) in the layout of {@link Fingerprints},
 * so the same truncation applies. It takes 1.09 bits for each id and plane, where a {@link
 * QuotientFilter} takes 1 and a further 2.1 for each id. It exists only in the cache.
 *
 * <p>A key selects a subset of 64 consecutive slots. Each plane is a random assignment of a bit to
 * each slot in which every key's subset has even parity. Another key's has that in half the planes.
 */
final class RibbonFilter extends IdPageFilter {
  /** With fewer slots, dependent equations would add false matches. */
  private static final double SLOTS_PER_KEY = 1.09;

  private final long[] planes;
  private final int startGroupCount;

  /** The bucket of each block's first id. */
  private final int[] blockBuckets;

  RibbonFilter(IdPageFilter source, int width, int[] blockBuckets, long[] planes) {
    super(source, width);
    this.blockBuckets = blockBuckets;
    this.planes = planes;
    startGroupCount = countStartGroups(idCount);
  }

  /** Combines all that a stored filter has of a sort key. */
  static long createKey(int bucket, long sortKey) {
    return (long) bucket << Fingerprints.STORED_BITS | (char) sortKey;
  }

  /** Returns the number of groups in which a subset may start. One more group follows them. */
  private static int countStartGroups(int keyCount) {
    return (int) (keyCount * SLOTS_PER_KEY / Long.SIZE) + 1;
  }

  /** Returns {@code bits} planes that match all of {@code keys}. */
  static long[] solvePlanes(long[] keys, int bits) {
    int startGroupCount = countStartGroups(keys.length);
    // Gaussian elimination: the equation in a slot has its lowest coefficient there.
    long[] equations = new long[(startGroupCount + 1) * Long.SIZE];
    for (long key : keys) {
      long hash = hashKey(key);
      int slot = getStartSlot(hash, startGroupCount);
      long coefficients = getCoefficients(hash);
      while (coefficients != 0 && equations[slot] != 0) {
        coefficients ^= equations[slot];
        int shift = Long.numberOfTrailingZeros(coefficients) % Long.SIZE;
        coefficients >>>= shift;
        slot += shift;
      }
      equations[slot] |= coefficients;
    }
    return substituteBack(equations, bits);
  }

  private static long[] substituteBack(long[] equations, int bits) {
    long[] planes = new long[equations.length / Long.SIZE * bits];
    // For each plane, the values of the 64 slots from the current one on.
    long[] windows = new long[bits];
    for (int slot = equations.length - 1; slot >= 0; slot--) {
      long equation = equations[slot];
      long freeValues = equation == 0 ? hashKey(~slot) : 0;
      for (int plane = 0; plane < bits; plane++) {
        long window = windows[plane] << 1;
        windows[plane] = window | ((Long.bitCount(window & equation) ^ (freeValues >>> plane)) & 1);
      }
      if (slot % Long.SIZE == 0) {
        System.arraycopy(windows, 0, planes, Fingerprints.getGroupStart(bits, slot), bits);
      }
    }
    return planes;
  }

  @Override
  IdPageFilter narrowTo(int newWidth) {
    return new RibbonFilter(
        this, newWidth, blockBuckets, Fingerprints.truncatePlanes(planes, width, newWidth));
  }

  /** Touches nothing, since it would take as long to compute the address as to search. */
  @Override
  public int touchCandidate(long sortKey) {
    return 0;
  }

  @Override
  int findInBucket(int bucket, long sortKey, int minIndex) {
    if (!matchesKey(createKey(bucket, sortKey))) {
      return -1;
    }
    // A bucket can span several blocks, from the one before the first that starts in it.
    for (int block = 0; block < blockBuckets.length && blockBuckets[block] <= bucket; block++) {
      boolean reachesBucket = block + 1 == blockBuckets.length || blockBuckets[block + 1] >= bucket;
      if (reachesBucket && getBlockStart(block + 1) > minIndex) {
        return Math.max(minIndex, getBlockStart(block));
      }
    }
    return -1;
  }

  @Override
  public long getHeapBytes() {
    return (long) Long.BYTES * planes.length
        + (long) Integer.BYTES * blockBuckets.length
        + getBlockIndexBytes();
  }

  private boolean matchesKey(long key) {
    long hash = hashKey(key);
    int slot = getStartSlot(hash, startGroupCount);
    int start = Fingerprints.getGroupStart(width, slot);
    long low = getCoefficients(hash) << (slot % Long.SIZE);
    long high = getCoefficients(hash) >>> 1 >>> (Long.SIZE - 1 - slot % Long.SIZE);
    for (int index = start; index < start + width; index++) {
      if (Long.bitCount((planes[index] & low) ^ (planes[index + width] & high)) % 2 != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns 63 uniform bits. */
  private static long hashKey(long key) {
    return IdRecords.computeSortKey(key, 1);
  }

  private static int getStartSlot(long hash, int startGroupCount) {
    long slotCount = (long) startGroupCount * Long.SIZE;
    return (int) (((hash >>> (Integer.SIZE - 1)) * slotCount) >>> Integer.SIZE);
  }

  private static long getCoefficients(long hash) {
    return hashKey(hash) << 1 | 1;
  }
}
