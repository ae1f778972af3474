package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.api.SavedRequest;
import io.orgledger.internal.base.WireBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of request ids with their results. In memory a record has 44 little-endian
 * bytes: the id (8 and 4), the request hash (8), the timestamp field (6), the version field (6),
 * the submission tag (6) and the round (6).
 */
public final class IdRecords implements Page {
  /** The stored size of a record without a round, and the estimate for one with a round. */
  public static final int RECORD_BYTES = 32;

  static final int ID_AND_HASH_BYTES = 20;

  private static final int SLOT_BYTES = 44;
  private static final int TAG_OFFSET = 32;
  private static final int ROUND_OFFSET = 38;
  private static final int ID_LOW_OFFSET = 8;
  private static final int HASH_OFFSET = 12;
  private static final int TIMESTAMP_OFFSET = 20;
  private static final int VERSION_OFFSET = 26;

  /** The timestamp field is 0 without a timestamp, else its biased value, plus the late flag. */
  private static final long TIMESTAMP_BIAS = 1L << 40;

  private static final long LATE_FLAG = 1L << 47;

  /** The version field is the version plus this flag. */
  private static final long REJECTED_FLAG = 1L << 47;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final @Nullable ByteString[] NO_RESULTS = {};

  private byte[] bytes;
  private int count;
  private long resultBytes;

  /** Indexed by record, and only as long as needed, since most results are empty. */
  private @Nullable ByteString[] results = NO_RESULTS;

  public IdRecords(int capacity) {
    bytes = new byte[Math.multiplyExact(capacity, SLOT_BYTES)];
  }

  /** Returns the uniform, non-negative key that orders ids in runs; part of the storage format. */
  public static long computeSortKey(long idHigh, int idLow) {
    long mixed = idHigh + idLow * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return (mixed ^ (mixed >>> 31)) >>> 1;
  }

  /**
   * Appends {@code request} with {@code version}.
   *
   * @param late whether its timestamp leaves the window within 24 hours of its arrival
   */
  public void append(StoredRequest request, long version, boolean late) {
    reserve(1);
    int offset = count * SLOT_BYTES;
    long timestamp = encodeTimestamp(request.timestampMillis()) | (late ? LATE_FLAG : 0);
    long versionField = version | (request.rejected() ? REJECTED_FLAG : 0);
    LONG.set(bytes, offset, request.idHigh());
    INT.set(bytes, offset + ID_LOW_OFFSET, request.idLow());
    LONG.set(bytes, offset + HASH_OFFSET, request.requestHash());
    LONG.set(bytes, offset + TIMESTAMP_OFFSET, timestamp | versionField << 48);
    INT.set(bytes, offset + VERSION_OFFSET + Short.BYTES, (int) (versionField >>> Short.SIZE));
    LONG.set(bytes, offset + TAG_OFFSET, request.submissionTag() | request.round() << 48);
    INT.set(bytes, offset + ROUND_OFFSET + Short.BYTES, (int) (request.round() >>> Short.SIZE));
    setResult(count++, request.result());
  }

  /** Clamps to the years 1935 to 6394, outside which only an import can supply a timestamp. */
  private static long encodeTimestamp(long millis) {
    if (millis == StoredRequest.NO_TIMESTAMP) {
      return 0;
    }
    return Math.max(1, Math.min(millis, LATE_FLAG - 1 - TIMESTAMP_BIAS) + TIMESTAMP_BIAS);
  }

  public void append(IdRecords source, int index) {
    appendWithoutResult(source, index);
    setResult(count - 1, source.getResult(index));
  }

  public void appendWithoutResult(IdRecords source, int index) {
    reserve(1);
    System.arraycopy(source.bytes, index * SLOT_BYTES, bytes, count * SLOT_BYTES, SLOT_BYTES);
    count++;
  }

  /** Makes the last record that of an erased request. */
  public void removeLastHash() {
    if (getRequestHash(count - 1) != StoredRequest.UNDECIDED_EXPIRY_HASH) {
      LONG.set(bytes, (count - 1) * SLOT_BYTES + HASH_OFFSET, SavedRequest.ANY_HASH);
    }
  }

  /** Appends records of {@link #RECORD_BYTES}, which have no round and no submission tag. */
  void appendFixedRecords(ByteString encoded) {
    reserve(encoded.size() / RECORD_BYTES);
    ByteBuffer input = encoded.asReadOnlyByteBuffer();
    while (input.hasRemaining()) {
      input.get(bytes, count++ * SLOT_BYTES, RECORD_BYTES);
    }
  }

  void reserve(int addedCount) {
    int length = Math.multiplyExact(count + addedCount, SLOT_BYTES);
    if (length > bytes.length) {
      // Less than doubling, because 5,000 keys each keep a buffer.
      bytes = Arrays.copyOf(bytes, length + (count / 2 + 8) * SLOT_BYTES);
    }
  }

  void setResult(int index, ByteString result) {
    if (!result.isEmpty()) {
      if (index >= results.length) {
        results = Arrays.copyOf(results, index + index / 2 + 1);
      }
      results[index] = result;
      resultBytes += result.size();
    }
  }

  /** Replaces the results by copies, which do not retain the object that they were parsed from. */
  public void copyResults() {
    for (int index = 0; index < results.length; index++) {
      ByteString result = results[index];
      results[index] =
          result == null ? null : UnsafeByteOperations.unsafeWrap(result.toByteArray());
    }
  }

  /** Returns whether a record from {@code start} on may have a result. */
  boolean mayHaveResult(int start) {
    return resultBytes > 0 && start < results.length;
  }

  void writeFixedRecords(int start, int end, WireBuffer output) {
    int target = output.allocateBytes((end - start) * RECORD_BYTES);
    for (int index = start; index < end; index++, target += RECORD_BYTES) {
      System.arraycopy(bytes, index * SLOT_BYTES, output.getArray(), target, RECORD_BYTES);
    }
  }

  void writeIdAndHash(int index, WireBuffer output) {
    output.writeBytes(bytes, index * SLOT_BYTES, ID_AND_HASH_BYTES);
  }

  void writeSubmissionTag(int index, WireBuffer output) {
    output.writeBytes(bytes, index * SLOT_BYTES + TAG_OFFSET, StoredRequest.TAG_BYTES);
  }

  /** Returns the records from {@code start} to {@code end}, which later appends do not affect. */
  public IdRecords copyRange(int start, int end) {
    IdRecords copy = new IdRecords(0);
    copy.bytes = Arrays.copyOfRange(bytes, start * SLOT_BYTES, end * SLOT_BYTES);
    copy.count = end - start;
    for (int index = start; index < Math.min(end, results.length); index++) {
      copy.setResult(index - start, getResult(index));
    }
    return copy;
  }

  /** Returns the records ordered by sort key. */
  public IdRecords sort() {
    // Sorting primitives is several times faster than sorting with a comparator, so the record's
    // index replaces the low bits of its key, and an insertion sort orders the rare ties.
    long indexMask = Long.highestOneBit(count) * 2 - 1;
    long[] order = new long[count];
    for (int index = 0; index < order.length; index++) {
      order[index] = (getSortKey(index) & ~indexMask) | index;
    }
    Arrays.sort(order);
    for (int index = 1; index < order.length; index++) {
      long moved = order[index];
      int slot = index;
      while (slot > 0
          && (order[slot - 1] ^ moved) <= indexMask
          && getSortKey((int) (order[slot - 1] & indexMask))
              > getSortKey((int) (moved & indexMask))) {
        order[slot] = order[slot - 1];
        slot--;
      }
      order[slot] = moved;
    }
    IdRecords sorted = new IdRecords(order.length);
    for (long entry : order) {
      sorted.append(this, (int) (entry & indexMask));
    }
    return sorted;
  }

  public int touchLast() {
    return count == 0
        ? 0
        : bytes[count * SLOT_BYTES - 1] + bytes[Math.max(0, (count - 1) * SLOT_BYTES - 1)];
  }

  public int getCount() {
    return count;
  }

  /** Returns the total length of records and results. */
  public long getSizeBytes() {
    return (long) count * RECORD_BYTES + resultBytes;
  }

  public int getSizeBytes(int index) {
    return RECORD_BYTES + getResult(index).size();
  }

  @Override
  public long getHeapBytes() {
    return bytes.length + resultBytes + (long) Integer.BYTES * results.length;
  }

  public boolean hasId(int index, long idHigh, int idLow) {
    return getIdHigh(index) == idHigh && getIdLow(index) == idLow;
  }

  long getIdHigh(int index) {
    return (long) LONG.get(bytes, index * SLOT_BYTES);
  }

  int getIdLow(int index) {
    return (int) INT.get(bytes, index * SLOT_BYTES + ID_LOW_OFFSET);
  }

  public long getRequestHash(int index) {
    return (long) LONG.get(bytes, index * SLOT_BYTES + HASH_OFFSET);
  }

  public long getSortKey(int index) {
    return computeSortKey(getIdHigh(index), getIdLow(index));
  }

  public long getVersion(int index) {
    return getVersionField(index) & ~REJECTED_FLAG;
  }

  public boolean isRejected(int index) {
    return (getVersionField(index) & REJECTED_FLAG) != 0;
  }

  private long getVersionField(int index) {
    return getField(index, VERSION_OFFSET);
  }

  long getRound(int index) {
    return getField(index, ROUND_OFFSET);
  }

  long getSubmissionTag(int index) {
    return getField(index, TAG_OFFSET);
  }

  boolean isLate(int index) {
    return (getTimestampField(index) & LATE_FLAG) != 0;
  }

  /** Reads the 6 bytes at {@code offset}, and no byte after them. */
  private long getField(int index, int offset) {
    return (long) LONG.get(bytes, index * SLOT_BYTES + offset - Short.BYTES) >>> Short.SIZE;
  }

  private long getTimestampField(int index) {
    return getField(index, TIMESTAMP_OFFSET);
  }

  public long getTimestampMillis(int index) {
    long biased = getTimestampField(index) & ~LATE_FLAG;
    return biased == 0 ? StoredRequest.NO_TIMESTAMP : biased - TIMESTAMP_BIAS;
  }

  /** Returns the lowest version that has a result, or {@link Long#MAX_VALUE}. */
  public long findFirstResultVersion() {
    long firstVersion = Long.MAX_VALUE;
    for (int index = 0; index < Math.min(count, results.length); index++) {
      if (results[index] != null) {
        firstVersion = Math.min(firstVersion, getVersion(index));
      }
    }
    return firstVersion;
  }

  ByteString getResult(int index) {
    ByteString result = index < results.length ? results[index] : null;
    return result == null ? ByteString.EMPTY : result;
  }

  public Match get(int index) {
    return new Match(
        new StoredRequest(
            getIdHigh(index),
            getIdLow(index),
            getRequestHash(index),
            getTimestampMillis(index),
            getVersion(index),
            getResult(index),
            isRejected(index),
            getRound(index),
            getSubmissionTag(index)),
        isLate(index));
  }

  /** A decoded record. */
  public record Match(StoredRequest request, boolean late) {}
}
