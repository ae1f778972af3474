package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.internal.proto.IdFilter;
import io.orgledger.internal.store.CorruptObjectException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * A quotient filter over the sorted ids of one page, which also locates the block of a match.
 *
 * <p>The page's key range is divided into as many buckets as it has ids. Bucket sizes are coded in
 * unary (2 bits per id), and each id adds a 16-bit fingerprint, so an absent id matches with
 * probability 1 in 65,536. See journal/decisions/state/request-id-index.md.
 *
 * <p>Those 18 bits are the filter's <em>width</em>. Each bit that {@link #narrowTo} removes doubles
 * the false matches. Width 0 is only an index of the blocks, in which every key matches.
 */
public final class IdPageFilter implements Page {
  private static final int BUCKET_BITS_PER_ID = 2;
  static final int MAX_WIDTH = BUCKET_BITS_PER_ID + Fingerprints.STORED_BITS;

  /** The least width above 0. Buckets without fingerprints save fewer reads for each bit. */
  static final int MIN_WIDTH = BUCKET_BITS_PER_ID + 1;

  private static final int SAMPLE_SHIFT = 6;

  /** Saves 0.375 bits for each id, and so a fifth of the false matches, for a longer scan. */
  private static final int NARROW_SAMPLE_SHIFT = 8;

  private static final long[] NO_WORDS = {};
  private static final int[] NO_INDEXES = {};

  private final long firstKey;
  private final long lastKey;
  private final long bucketWidth;
  private final int idCount;
  private final int fingerprintBits;

  /** In the layout of {@link Fingerprints}. */
  private final long[] fingerprints;

  private final long[] bucketBits;

  /** The index in {@code bucketBits} at which bucket {@code i << sampleShift} starts. */
  private final int[] bucketStarts;

  private final int sampleShift;

  /** The bucket of each block's first id. Only a filter of width 0 has it. */
  private final int[] blockBuckets;

  // The first id and the byte offset of each block, followed by the totals.
  private final int[] blockStarts;
  private final int[] blockOffsets;

  private IdPageFilter(
      IdFilter filter, int idCount, long[] bucketBits, int[] starts, int[] offsets) {
    this.firstKey = filter.getFirstKey();
    this.lastKey = filter.getLastKey();
    this.bucketWidth = computeBucketWidth(firstKey, lastKey, idCount);
    this.idCount = idCount;
    this.fingerprintBits = Fingerprints.STORED_BITS;
    this.fingerprints = Fingerprints.decodePlanes(filter.getFingerprints(), idCount);
    this.bucketBits = bucketBits;
    this.blockStarts = starts;
    this.blockOffsets = offsets;
    this.blockBuckets = NO_INDEXES;
    this.sampleShift = SAMPLE_SHIFT;
    this.bucketStarts = new int[((idCount - 1) >> sampleShift) + 1];
    for (int sample = 1; sample < bucketStarts.length; sample++) {
      bucketStarts[sample] = skipBuckets(bucketStarts[sample - 1], 1 << sampleShift);
    }
  }

  private IdPageFilter(IdPageFilter source, int width) {
    firstKey = source.firstKey;
    lastKey = source.lastKey;
    bucketWidth = source.bucketWidth;
    idCount = source.idCount;
    blockStarts = source.blockStarts;
    blockOffsets = source.blockOffsets;
    sampleShift = NARROW_SAMPLE_SHIFT;
    if (width == 0) {
      fingerprintBits = 0;
      fingerprints = NO_WORDS;
      bucketBits = NO_WORDS;
      bucketStarts = NO_INDEXES;
      blockBuckets = source.computeBlockBuckets();
    } else {
      fingerprintBits = width - BUCKET_BITS_PER_ID;
      fingerprints =
          Fingerprints.truncatePlanes(source.fingerprints, source.fingerprintBits, fingerprintBits);
      bucketBits = source.bucketBits;
      bucketStarts = new int[((idCount - 1) >> sampleShift) + 1];
      Arrays.setAll(
          bucketStarts,
          sample -> source.bucketStarts[sample << (sampleShift - source.sampleShift)]);
      blockBuckets = NO_INDEXES;
    }
  }

  /** Returns a narrower filter, which misses no id. {@code width} is 0 or at least 3. */
  IdPageFilter narrowTo(int width) {
    return new IdPageFilter(this, width);
  }

  int getWidth() {
    return fingerprintBits == 0 ? 0 : BUCKET_BITS_PER_ID + fingerprintBits;
  }

  private int[] computeBlockBuckets() {
    int[] buckets = new int[getBlockCount()];
    int word = 0;
    int precedingIdCount = 0;
    for (int block = 0; block < buckets.length; block++) {
      int index = blockStarts[block];
      while (precedingIdCount + Long.bitCount(bucketBits[word]) <= index) {
        precedingIdCount += Long.bitCount(bucketBits[word++]);
      }
      int bit = word * Long.SIZE + selectBit(bucketBits[word], index - precedingIdCount);
      buckets[block] = bit - index;
    }
    return buckets;
  }

  /** Returns the filter of {@code records}, which are sorted, without its block fields. */
  public static IdFilter.Builder encode(IdRecords records) {
    int count = records.getCount();
    long firstKey = records.getSortKey(0);
    long lastKey = records.getSortKey(count - 1);
    long width = computeBucketWidth(firstKey, lastKey, count);
    ByteBuffer fingerprints = allocateFingerprints(count);
    byte[] bits = new byte[getWordCount(count) * Long.BYTES];
    for (int index = 0; index < count; index++) {
      long sortKey = records.getSortKey(index);
      fingerprints.putChar((char) sortKey);
      int bit = index + (int) ((sortKey - firstKey) / width);
      bits[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
    }
    return IdFilter.newBuilder()
        .setFirstKey(firstKey)
        .setLastKey(lastKey)
        .setFingerprints(UnsafeByteOperations.unsafeWrap(fingerprints.flip()))
        .setBucketBits(UnsafeByteOperations.unsafeWrap(bits));
  }

  private static ByteBuffer allocateFingerprints(int count) {
    return ByteBuffer.allocate(count * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static long computeBucketWidth(long firstKey, long lastKey, int count) {
    return (lastKey - firstKey) / count + 1;
  }

  private static int getWordCount(int idCount) {
    return idCount / (Long.SIZE / 2) + 1;
  }

  static IdPageFilter decode(String objectName, IdFilter filter) throws CorruptObjectException {
    int count = filter.getFingerprints().size() / Character.BYTES;
    int[] starts = computePrefixSums(objectName, filter.getBlockIdCountsList());
    int[] offsets = computePrefixSums(objectName, filter.getBlockLengthsList());
    if (count == 0
        || filter.getFirstKey() < 0
        || filter.getFirstKey() > filter.getLastKey()
        || (count == 1 && filter.getFirstKey() != filter.getLastKey())
        || filter.getBucketBits().size() != getWordCount(count) * Long.BYTES
        || starts.length != offsets.length
        || starts[starts.length - 1] != count) {
      throw new CorruptObjectException(objectName, "filter of " + count + " ids is inconsistent");
    }
    long[] bits = new long[getWordCount(count)];
    toLittleEndian(filter.getBucketBits()).asLongBuffer().get(bits);
    int setBitCount = 0;
    for (long word : bits) {
      setBitCount += Long.bitCount(word);
    }
    if (setBitCount != count) {
      throw new CorruptObjectException(
          objectName, "filter has " + setBitCount + " bucket bits, expected " + count);
    }
    return new IdPageFilter(filter, count, bits, starts, offsets);
  }

  private static ByteBuffer toLittleEndian(ByteString bytes) {
    return bytes.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int[] computePrefixSums(String objectName, List<Integer> sizes)
      throws CorruptObjectException {
    int[] sums = new int[sizes.size() + 1];
    for (int index = 0; index < sizes.size(); index++) {
      int size = sizes.get(index);
      if (size <= 0 || size > Integer.MAX_VALUE / 2 - sums[index]) {
        throw new CorruptObjectException(objectName, "filter has invalid block size " + size);
      }
      sums[index + 1] = sums[index] + size;
    }
    return sums;
  }

  /** Returns the bit index after the next {@code count} zero bits from {@code start}. */
  private int skipBuckets(int start, int count) {
    if (count == 0) {
      return start;
    }
    int remaining = count;
    int word = start / Long.SIZE;
    long zeros = ~bucketBits[word] & (-1L << (start % Long.SIZE));
    while (Long.bitCount(zeros) < remaining) {
      remaining -= Long.bitCount(zeros);
      zeros = ~bucketBits[++word];
    }
    return word * Long.SIZE + selectBit(zeros, remaining - 1) + 1;
  }

  /** Returns the index of the set bit with {@code rank} set bits below it, without branches. */
  private static int selectBit(long bits, int rank) {
    int index = 0;
    int remaining = rank;
    for (int width = Long.SIZE / 2; width > 0; width /= 2) {
      int lowCount = Long.bitCount((bits >>> index) & ((1L << width) - 1));
      int skipMask = ~((remaining - lowCount) >> (Integer.SIZE - 1));
      remaining -= lowCount & skipMask;
      index += width & skipMask;
    }
    return index;
  }

  private int getBucket(long sortKey) {
    return (int) ((sortKey - firstKey) / bucketWidth);
  }

  /** Reads the memory that {@link #findCandidate} needs, with no branch that depends on it. */
  public int touchCandidate(long sortKey) {
    if (fingerprintBits == 0) {
      return 0;
    }
    int bucket = getBucket(Math.max(firstKey, Math.min(sortKey, lastKey)));
    // A bucket has one id on average, and so two bits.
    int bit = bucketStarts[bucket >> sampleShift] + 2 * getSampleOffset(bucket);
    int index = Math.min(bit - bucket, idCount - 1);
    return (int) bucketBits[Math.min(bit / Long.SIZE, bucketBits.length - 1)]
        + (int) fingerprints[Fingerprints.getGroupStart(fingerprintBits, index)];
  }

  private int getSampleOffset(int bucket) {
    return bucket & ((1 << sampleShift) - 1);
  }

  /** Returns the first index, at least {@code minIndex}, that may have {@code sortKey}, or -1. */
  public int findCandidate(long sortKey, int minIndex) {
    if (sortKey < firstKey || sortKey > lastKey) {
      return -1;
    }
    int bucket = getBucket(sortKey);
    if (fingerprintBits == 0) {
      return findBlockCandidate(bucket, minIndex);
    }
    int bit = skipBuckets(bucketStarts[bucket >> sampleShift], getSampleOffset(bucket));
    for (; (bucketBits[bit / Long.SIZE] >>> (bit % Long.SIZE) & 1) != 0; bit++) {
      int index = bit - bucket;
      if (index >= minIndex
          && Fingerprints.matchesKey(fingerprints, fingerprintBits, index, sortKey)) {
        return index;
      }
    }
    return -1;
  }

  /** A bucket can span several blocks, from the one before the first that starts in it. */
  private int findBlockCandidate(int bucket, int minIndex) {
    for (int block = 0; block < blockBuckets.length && blockBuckets[block] <= bucket; block++) {
      boolean reachesBucket = block + 1 == blockBuckets.length || blockBuckets[block + 1] >= bucket;
      if (reachesBucket && blockStarts[block + 1] > minIndex) {
        return Math.max(minIndex, blockStarts[block]);
      }
    }
    return -1;
  }

  /** Returns whether {@code records} are sorted, and have this filter's keys and fingerprints. */
  boolean matches(IdRecords records) {
    if (records.getCount() != idCount || records.getSortKey(0) != firstKey) {
      return false;
    }
    long previousKey = firstKey;
    ByteBuffer expected = allocateFingerprints(idCount);
    for (int index = 0; index < idCount; index++) {
      long sortKey = records.getSortKey(index);
      if (sortKey < previousKey) {
        return false;
      }
      expected.putChar((char) sortKey);
      previousKey = sortKey;
    }
    return previousKey == lastKey
        && Arrays.equals(
            fingerprints,
            Fingerprints.decodePlanes(UnsafeByteOperations.unsafeWrap(expected.flip()), idCount));
  }

  int getIdCount() {
    return idCount;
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

  @Override
  public long getHeapBytes() {
    return (long) Long.BYTES * (fingerprints.length + bucketBits.length)
        + (long) Integer.BYTES
            * (bucketStarts.length
                + blockBuckets.length
                + blockStarts.length
                + blockOffsets.length);
  }
}
