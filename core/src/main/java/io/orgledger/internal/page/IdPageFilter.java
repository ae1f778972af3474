package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.internal.proto.IdFilter;
import io.orgledger.internal.store.CorruptObjectException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * A quotient filter over the sorted ids of one page, which also locates the block of a match.
 *
 * <p>The page's key range is divided into as many buckets as it has ids. Bucket sizes are coded in
 * unary (2 bits per id), and each id adds a 16-bit fingerprint, so an absent id matches with
 * probability 1 in 65,536. Each bit that a {@linkplain #truncateFingerprints truncation} removes
 * doubles that. See journal/decisions/state/request-id-index.md.
 */
public final class IdPageFilter implements Page {
  static final int STORED_FINGERPRINT_BITS = Character.SIZE;

  /** The heap of an id besides its fingerprint: two bucket bits, and its share of a sample. */
  static final double OVERHEAD_BITS_PER_ID = 2.5;

  private static final int BUCKETS_PER_SAMPLE = 64;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final long firstKey;
  private final long lastKey;
  private final long bucketWidth;
  private final int idCount;
  private final int fingerprintBits;

  /** Packed from the lowest bit on, and padded so that each can be read as part of an int. */
  private final byte[] fingerprints;

  private final long[] bucketBits;

  /** For every 64th bucket, the index in {@code bucketBits} at which it starts. */
  private final int[] bucketStarts;

  // The first id and the byte offset of each block, followed by the totals.
  private final int[] blockStarts;
  private final int[] blockOffsets;

  private IdPageFilter(
      IdFilter filter, int idCount, long[] bucketBits, int[] starts, int[] offsets) {
    this.firstKey = filter.getFirstKey();
    this.lastKey = filter.getLastKey();
    this.bucketWidth = computeBucketWidth(firstKey, lastKey, idCount);
    this.idCount = idCount;
    this.fingerprintBits = STORED_FINGERPRINT_BITS;
    this.fingerprints = allocateFingerprints();
    filter.getFingerprints().substring(0, idCount * Character.BYTES).copyTo(fingerprints, 0);
    this.bucketBits = bucketBits;
    this.blockStarts = starts;
    this.blockOffsets = offsets;
    this.bucketStarts = new int[(idCount - 1) / BUCKETS_PER_SAMPLE + 1];
    for (int sample = 1; sample < bucketStarts.length; sample++) {
      bucketStarts[sample] = skipBuckets(bucketStarts[sample - 1], BUCKETS_PER_SAMPLE);
    }
  }

  private IdPageFilter(IdPageFilter source, int fingerprintBits) {
    this.firstKey = source.firstKey;
    this.lastKey = source.lastKey;
    this.bucketWidth = source.bucketWidth;
    this.idCount = source.idCount;
    this.bucketBits = source.bucketBits;
    this.bucketStarts = source.bucketStarts;
    this.blockStarts = source.blockStarts;
    this.blockOffsets = source.blockOffsets;
    this.fingerprintBits = fingerprintBits;
    this.fingerprints = allocateFingerprints();
    for (int index = 0; index < idCount; index++) {
      long bit = (long) index * fingerprintBits;
      int offset = (int) (bit >>> 3);
      int shifted = toFingerprint(source.getFingerprint(index)) << (bit & 7);
      INT.set(fingerprints, offset, (int) INT.get(fingerprints, offset) | shifted);
    }
  }

  private byte[] allocateFingerprints() {
    return new byte[(int) ((long) idCount * fingerprintBits / Byte.SIZE) + Integer.BYTES];
  }

  /** Returns a filter with at most {@code maxBits} for each fingerprint, which misses no id. */
  IdPageFilter truncateFingerprints(int maxBits) {
    return maxBits < fingerprintBits ? new IdPageFilter(this, maxBits) : this;
  }

  private int getFingerprint(int index) {
    long bit = (long) index * fingerprintBits;
    return toFingerprint((int) INT.get(fingerprints, (int) (bit >>> 3)) >>> (bit & 7));
  }

  private int toFingerprint(long sortKey) {
    return (int) sortKey & ((1 << fingerprintBits) - 1);
  }

  /** Returns the filter of {@code records}, which are sorted, without its block fields. */
  public static IdFilter.Builder encode(IdRecords records) {
    int count = records.getCount();
    long firstKey = records.getSortKey(0);
    long lastKey = records.getSortKey(count - 1);
    long width = computeBucketWidth(firstKey, lastKey, count);
    ByteBuffer fingerprints =
        ByteBuffer.allocate(count * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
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
    int bucket = getBucket(Math.max(firstKey, Math.min(sortKey, lastKey)));
    int offset = bucket % BUCKETS_PER_SAMPLE;
    // A bucket has one id on average, and so two bits.
    int bit = bucketStarts[bucket / BUCKETS_PER_SAMPLE] + 2 * offset;
    return (int) bucketBits[Math.min(bit / Long.SIZE, bucketBits.length - 1)]
        + getFingerprint(Math.min(bit - bucket, idCount - 1));
  }

  /** Returns the first index, at least {@code minIndex}, that may have {@code sortKey}, or -1. */
  public int findCandidate(long sortKey, int minIndex) {
    if (sortKey < firstKey || sortKey > lastKey) {
      return -1;
    }
    int bucket = getBucket(sortKey);
    int bit = skipBuckets(bucketStarts[bucket / BUCKETS_PER_SAMPLE], bucket % BUCKETS_PER_SAMPLE);
    for (; (bucketBits[bit / Long.SIZE] >>> (bit % Long.SIZE) & 1) != 0; bit++) {
      int index = bit - bucket;
      if (index >= minIndex && getFingerprint(index) == toFingerprint(sortKey)) {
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
    for (int index = 0; index < idCount; index++) {
      long sortKey = records.getSortKey(index);
      if (sortKey < previousKey || getFingerprint(index) != toFingerprint(sortKey)) {
        return false;
      }
      previousKey = sortKey;
    }
    return previousKey == lastKey;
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
    return fingerprints.length
        + (long) Long.BYTES * bucketBits.length
        + (long) Integer.BYTES * (bucketStarts.length + blockStarts.length + blockOffsets.length);
  }
}
