package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.IdBlock;
import io.orgledger.internal.store.CorruptObjectException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of request ids with their results, packed as they are stored. A record has 32
 * little-endian bytes: the id (8 and 4), the request hash (8), the timestamp field (6) and the
 * version field (6).
 */
public final class IdRecords implements Page {
  public static final int RECORD_BYTES = 32;

  private static final int ID_LOW_OFFSET = 8;
  private static final int HASH_OFFSET = 12;
  private static final int TIMESTAMP_OFFSET = 20;
  private static final int VERSION_OFFSET = 26;
  private static final long FIELD_MASK = (1L << 48) - 1;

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
    bytes = new byte[Math.multiplyExact(capacity, RECORD_BYTES)];
  }

  public static IdRecords decode(String objectName, IdBlock block) throws CorruptObjectException {
    IdRecords records = new IdRecords(block.getRecords().size() / RECORD_BYTES);
    records.appendBlock(objectName, block);
    return records;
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
    int offset = count * RECORD_BYTES;
    long timestamp = encodeTimestamp(request.timestampMillis()) | (late ? LATE_FLAG : 0);
    long versionField = version | (request.rejected() ? REJECTED_FLAG : 0);
    LONG.set(bytes, offset, request.idHigh());
    INT.set(bytes, offset + ID_LOW_OFFSET, request.idLow());
    LONG.set(bytes, offset + HASH_OFFSET, request.requestHash());
    LONG.set(bytes, offset + TIMESTAMP_OFFSET, timestamp | versionField << 48);
    INT.set(bytes, offset + VERSION_OFFSET + Short.BYTES, (int) (versionField >>> Short.SIZE));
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
    System.arraycopy(source.bytes, index * RECORD_BYTES, bytes, count * RECORD_BYTES, RECORD_BYTES);
    count++;
  }

  public void appendBlock(String objectName, IdBlock block) throws CorruptObjectException {
    int blockCount = block.getRecords().size() / RECORD_BYTES;
    if (block.getRecords().size() % RECORD_BYTES != 0
        || block.getResultIndexesCount() != block.getResultsCount()) {
      throw new CorruptObjectException(objectName, "id block has a partial record or result");
    }
    int previousIndex = -1;
    for (int result = 0; result < block.getResultsCount(); result++) {
      int index = block.getResultIndexes(result);
      if (index <= previousIndex || index >= blockCount) {
        throw new CorruptObjectException(objectName, "invalid result index " + index);
      }
      setResult(count + index, block.getResults(result));
      previousIndex = index;
    }
    reserve(blockCount);
    block.getRecords().copyTo(bytes, count * RECORD_BYTES);
    count += blockCount;
  }

  private void reserve(int addedCount) {
    int length = Math.multiplyExact(count + addedCount, RECORD_BYTES);
    if (length > bytes.length) {
      // Less than doubling, because 5,000 keys each keep a buffer.
      bytes = Arrays.copyOf(bytes, length + (count / 2 + 8) * RECORD_BYTES);
    }
  }

  private void setResult(int index, ByteString result) {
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

  /** Encodes the records from {@code start} (inclusive) to {@code end} (exclusive). */
  public IdBlock encode(int start, int end) {
    IdBlock.Builder block =
        IdBlock.newBuilder()
            .setRecords(
                UnsafeByteOperations.unsafeWrap(
                    bytes, start * RECORD_BYTES, (end - start) * RECORD_BYTES));
    for (int index = start; index < Math.min(end, results.length); index++) {
      ByteString result = results[index];
      if (result != null) {
        block.addResultIndexes(index - start).addResults(result);
      }
    }
    return block.build();
  }

  /** Appends the encoded {@link IdBlock} of the records from {@code start} on to {@code output}. */
  public void writeBlock(int start, WireBuffer output) {
    if (resultBytes > 0 && start < results.length) {
      output.writeBytes(encode(start, count).toByteString());
    } else {
      output.writeBytesField(
          IdBlock.RECORDS_FIELD_NUMBER,
          bytes,
          start * RECORD_BYTES,
          (count - start) * RECORD_BYTES);
    }
  }

  /** Returns the records from {@code start} to {@code end}, which later appends do not affect. */
  public IdRecords copyRange(int start, int end) {
    IdRecords copy = new IdRecords(0);
    copy.bytes = Arrays.copyOfRange(bytes, start * RECORD_BYTES, end * RECORD_BYTES);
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
        : bytes[count * RECORD_BYTES - 1] + bytes[Math.max(0, (count - 1) * RECORD_BYTES - 1)];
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
    return (long) LONG.get(bytes, index * RECORD_BYTES);
  }

  int getIdLow(int index) {
    return (int) INT.get(bytes, index * RECORD_BYTES + ID_LOW_OFFSET);
  }

  public long getRequestHash(int index) {
    return (long) LONG.get(bytes, index * RECORD_BYTES + HASH_OFFSET);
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
    return (long) LONG.get(bytes, (index + 1) * RECORD_BYTES - Long.BYTES) >>> Short.SIZE;
  }

  private long getTimestampField(int index) {
    return (long) LONG.get(bytes, index * RECORD_BYTES + TIMESTAMP_OFFSET) & FIELD_MASK;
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

  private ByteString getResult(int index) {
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
            isRejected(index)),
        (getTimestampField(index) & LATE_FLAG) != 0);
  }

  /** A decoded record. */
  public record Match(StoredRequest request, boolean late) {}
}
