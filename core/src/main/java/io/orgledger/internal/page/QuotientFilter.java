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
 */
public final class QuotientFilter extends IdPageFilter {
  private static final int SAMPLE_SHIFT = 6;

  /** Saves 0.375 bits for each id, and so a fifth of the false matches, for a longer scan. */
  private static final int NARROW_SAMPLE_SHIFT = 8;

  /** In the layout of {@link Fingerprints}. */
  private final long[] fingerprints;

  private final long[] bucketBits;

  /** The index in {@code bucketBits} at which bucket {@code i << sampleShift} starts. */
  private final int[] bucketStarts;

  private final int sampleShift;

  private QuotientFilter(IdFilter filter, long[] bucketBits, int[] starts, int[] offsets) {
    super(filter.getFirstKey(), filter.getLastKey(), starts, offsets);
    this.bucketBits = bucketBits;
    fingerprints = Fingerprints.decodePlanes(filter.getFingerprints(), idCount);
    sampleShift = SAMPLE_SHIFT;
    bucketStarts = new int[((idCount - 1) >> sampleShift) + 1];
    for (int sample = 1; sample < bucketStarts.length; sample++) {
      bucketStarts[sample] = skipBuckets(bucketStarts[sample - 1], 1 << sampleShift);
    }
  }

  private QuotientFilter(QuotientFilter source, int width) {
    super(source, width);
    bucketBits = source.bucketBits;
    fingerprints = Fingerprints.truncatePlanes(source.fingerprints, source.width, width);
    sampleShift = NARROW_SAMPLE_SHIFT;
    bucketStarts = new int[((idCount - 1) >> sampleShift) + 1];
    Arrays.setAll(
        bucketStarts, sample -> source.bucketStarts[sample << (sampleShift - source.sampleShift)]);
  }

  @Override
  IdPageFilter narrowTo(int newWidth) {
    return newWidth == 0
        ? new RibbonFilter(this, 0, computeBlockBuckets(), new long[0])
        : new QuotientFilter(this, newWidth);
  }

  /** Solves an equation for each id, so it belongs in the background. Needs the full width. */
  RibbonFilter toRibbon(int newWidth) {
    char[] values = Fingerprints.decodeValues(fingerprints);
    long[] keys = new long[idCount];
    int index = 0;
    for (int word = 0; word < bucketBits.length; word++) {
      for (long bits = bucketBits[word]; bits != 0; bits &= bits - 1) {
        int bucket = word * Long.SIZE + Long.numberOfTrailingZeros(bits) - index;
        keys[index] = RibbonFilter.createKey(bucket, values[index]);
        index++;
      }
    }
    return new RibbonFilter(
        this, newWidth, computeBlockBuckets(), RibbonFilter.solvePlanes(keys, newWidth));
  }

  private int[] computeBlockBuckets() {
    int[] buckets = new int[getBlockCount()];
    int word = 0;
    int precedingIdCount = 0;
    for (int block = 0; block < buckets.length; block++) {
      int index = getBlockStart(block);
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
    long bucketWidth = computeBucketWidth(firstKey, lastKey, count);
    ByteBuffer fingerprints = allocateFingerprints(count);
    byte[] bits = new byte[getWordCount(count) * Long.BYTES];
    for (int index = 0; index < count; index++) {
      long sortKey = records.getSortKey(index);
      fingerprints.putChar((char) sortKey);
      int bit = index + (int) ((sortKey - firstKey) / bucketWidth);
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

  private static int getWordCount(int idCount) {
    return idCount / (Long.SIZE / 2) + 1;
  }

  static QuotientFilter decode(String objectName, IdFilter filter) throws CorruptObjectException {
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
    return new QuotientFilter(filter, bits, starts, offsets);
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

  @Override
  public int touchCandidate(long sortKey) {
    int bucket = getBucket(Math.max(firstKey, Math.min(sortKey, lastKey)));
    // A bucket has one id on average, and so two bits.
    int bit = bucketStarts[bucket >> sampleShift] + 2 * getSampleOffset(bucket);
    int index = Math.min(bit - bucket, idCount - 1);
    return (int) bucketBits[Math.min(bit / Long.SIZE, bucketBits.length - 1)]
        + (int) fingerprints[Fingerprints.getGroupStart(width, index)];
  }

  private int getSampleOffset(int bucket) {
    return bucket & ((1 << sampleShift) - 1);
  }

  @Override
  int findInBucket(int bucket, long sortKey, int minIndex) {
    int bit = skipBuckets(bucketStarts[bucket >> sampleShift], getSampleOffset(bucket));
    for (; (bucketBits[bit / Long.SIZE] >>> (bit % Long.SIZE) & 1) != 0; bit++) {
      int index = bit - bucket;
      if (index >= minIndex && Fingerprints.matchesKey(fingerprints, width, index, sortKey)) {
        return index;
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

  @Override
  public long getHeapBytes() {
    return (long) Long.BYTES * (fingerprints.length + bucketBits.length)
        + (long) Integer.BYTES * bucketStarts.length
        + getBlockIndexBytes();
  }
}
