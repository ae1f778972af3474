package io.orgledger.internal.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.EntryChange;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.state.CapturedChange;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.SharedEncoding;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of change records: a header of fixed length, and a {@link ChangeRecord} without
 * the header's fields. Sorts and merges read only headers.
 */
public final class PackedChanges {
  private static final int TIME_OFFSET = 8;

  /** Has the time minus the previous time, which compresses better than that time. */
  private static final int ELAPSED_OFFSET = 16;

  private static final int VERSION_OFFSET = 24;

  /** Has the length of the message. The sign bit marks an erasure. */
  private static final int LENGTH_OFFSET = 32;

  private static final int HEADER_BYTES = 36;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** The key and round of a write. */
  public interface Round {
    byte[] getKeyBytes();

    long getKeyHash();

    long getRound();
  }

  /** A large record copies entries below this size, into pieces of about this size. */
  private static final int PIECE_BYTES = 8 << 10;

  private PackedChanges() {}

  static long getKeyHash(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static long getTime(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset + TIME_OFFSET);
  }

  static long getPreviousTime(byte[] bytes, int offset) {
    return getTime(bytes, offset) - (long) LONGS.get(bytes, offset + ELAPSED_OFFSET);
  }

  static long getVersion(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset + VERSION_OFFSET);
  }

  static boolean isErasure(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset + LENGTH_OFFSET) < 0;
  }

  /** Returns the length of the record at {@code offset}, with its header. */
  static int getLength(byte[] bytes, int offset) {
    return HEADER_BYTES + ((int) INTS.get(bytes, offset + LENGTH_OFFSET) & Integer.MAX_VALUE);
  }

  static void setTimes(byte[] bytes, int offset, long previousTime, long time) {
    LONGS.set(bytes, offset + TIME_OFFSET, time);
    LONGS.set(bytes, offset + ELAPSED_OFFSET, time - previousTime);
  }

  /** Throws unless {@code bytes} is a sequence of whole records. */
  static void checkLengths(String objectName, byte[] bytes) throws CorruptObjectException {
    for (int offset = 0; offset < bytes.length; offset += getLength(bytes, offset)) {
      int remainingBytes = bytes.length - offset;
      if (remainingBytes < HEADER_BYTES
          || Integer.compareUnsigned(getLength(bytes, offset), remainingBytes) > 0) {
        throw new CorruptObjectException(objectName, "truncated change record at offset " + offset);
      }
    }
  }

  /** Appends the record of {@code change}, whose times {@link #setTimes} must then set. */
  static void writeRecord(
      Round round, long version, long nextDueMillis, CapturedChange change, WireBuffer output) {
    int start = beginRecord(round, version, output);
    writeOrigin(change, change.origin().input(), output);
    for (int index = change.isErasure() ? 1 : 0; index < change.mutations().size(); index++) {
      writeEntry(change.mutations().get(index), change.oldValues().get(index), output);
    }
    output.writeVarintField(ChangeRecord.NEXT_DUE_MILLIS_FIELD_NUMBER, nextDueMillis);
    endRecord(start, change.isErasure(), output);
  }

  /**
   * Like {@link #writeRecord}, but appends only the start of the record. Returns the rest, which
   * shares the arrays of the input and the values: a fragmented heap may not fit one for them all.
   */
  static ByteString writeLargeRecord(
      Round round, long version, long nextDueMillis, CapturedChange change, WireBuffer output) {
    int start = beginRecord(round, version, output);
    writeOrigin(change, /* input= */ ByteString.EMPTY, output);
    output.writeVarintField(ChangeRecord.NEXT_DUE_MILLIS_FIELD_NUMBER, nextDueMillis);
    List<ByteString> pieces = new ArrayList<>();
    pieces.add(shareField(ChangeRecord.INPUT_FIELD_NUMBER, change.origin().input()));
    var piece = new WireBuffer(0);
    for (int index = change.isErasure() ? 1 : 0; index < change.mutations().size(); index++) {
      Mutation mutation = change.mutations().get(index);
      ByteString oldValue = change.oldValues().get(index);
      boolean isShared = getSize(mutation.value()) + getSize(oldValue) >= PIECE_BYTES;
      if (isShared || piece.getLength() >= PIECE_BYTES) {
        pieces.add(piece.toByteString());
        piece = new WireBuffer(0);
      }
      if (isShared) {
        pieces.add(shareEntry(mutation, oldValue));
      } else {
        writeEntry(mutation, oldValue, piece);
      }
    }
    pieces.add(piece.toByteString());
    ByteString rest = ByteString.copyFrom(pieces);
    setLength(start, output.getLength() - start + rest.size(), change.isErasure(), output);
    return rest;
  }

  private static int getSize(@Nullable ByteString value) {
    return value == null ? 0 : value.size();
  }

  @SuppressWarnings("ReferenceEquality")
  private static ByteString shareEntry(Mutation mutation, @Nullable ByteString oldValue) {
    boolean isUnknown = oldValue == CapturedChange.UNKNOWN;
    ByteString start =
        EntryChange.newBuilder()
            .setName(mutation.name())
            .setOldValueUnknown(isUnknown)
            .build()
            .toByteString();
    return shareField(
        ChangeRecord.ENTRIES_FIELD_NUMBER,
        start
            .concat(shareField(EntryChange.NEW_VALUE_FIELD_NUMBER, mutation.value()))
            .concat(shareField(EntryChange.OLD_VALUE_FIELD_NUMBER, isUnknown ? null : oldValue)));
  }

  /** Returns no bytes for a null {@code value}. */
  private static ByteString shareField(int fieldNumber, @Nullable ByteString value) {
    return value == null ? ByteString.EMPTY : SharedEncoding.encodeField(fieldNumber, value);
  }

  private static void writeOrigin(CapturedChange change, ByteString input, WireBuffer output) {
    CapturedChange.Origin origin = change.origin();
    writeText(ChangeRecord.OPERATION_FIELD_NUMBER, origin.operation(), output);
    output.writeVarintField(ChangeRecord.OPERATION_VERSION_FIELD_NUMBER, origin.operationVersion());
    writeUnlessEmpty(ChangeRecord.INPUT_FIELD_NUMBER, input, output);
    if (origin.request() != null) {
      writeRequestId(origin.request(), output);
    }
    writeUnlessEmpty(ChangeRecord.RESULT_FIELD_NUMBER, origin.result(), output);
    output.writeVarintField(ChangeRecord.REJECTED_FIELD_NUMBER, origin.isRejected() ? 1 : 0);
    output.writeVarintField(ChangeRecord.CLEARED_FIELD_NUMBER, change.isErasure() ? 1 : 0);
  }

  /** Like {@link #writeRecord}, for a record that has its own object. */
  static void writeReference(
      Round round, long version, boolean isErasure, int recordLength, WireBuffer output) {
    int start = beginRecord(round, version, output);
    output.writeVarintField(ChangeRecord.IS_REFERENCE_FIELD_NUMBER, 1);
    output.writeVarintField(ChangeRecord.REFERENCED_LENGTH_FIELD_NUMBER, recordLength);
    endRecord(start, isErasure, output);
  }

  /**
   * Appends the record at {@code offset}, with a time of its write that outlasts {@link #setTimes}.
   */
  static void copyWithWriteTime(byte[] bytes, int offset, WireBuffer output) {
    int start = output.getLength();
    output.writeBytes(UnsafeByteOperations.unsafeWrap(bytes, offset, getLength(bytes, offset)));
    try {
      if (decodeRecord(bytes, offset).getWriteTime() == 0) {
        output.writeVarintField(ChangeRecord.WRITE_TIME_FIELD_NUMBER, getTime(bytes, offset));
        endRecord(start, isErasure(bytes, offset), output);
      }
    } catch (CorruptObjectException reportedByItsReaders) {
      // The copy stays as it is.
    }
  }

  private static int beginRecord(Round round, long version, WireBuffer output) {
    int start = output.allocateBytes(HEADER_BYTES);
    LONGS.set(output.getArray(), start, round.getKeyHash());
    LONGS.set(output.getArray(), start + VERSION_OFFSET, version);
    byte[] keyBytes = round.getKeyBytes();
    output.writeBytesField(ChangeRecord.KEY_FIELD_NUMBER, keyBytes, 0, keyBytes.length);
    output.writeVarintField(ChangeRecord.ROUND_FIELD_NUMBER, round.getRound());
    return start;
  }

  private static void endRecord(int start, boolean isErasure, WireBuffer output) {
    setLength(start, output.getLength() - start, isErasure, output);
  }

  private static void setLength(int start, int recordLength, boolean isErasure, WireBuffer output) {
    int length = recordLength - HEADER_BYTES;
    INTS.set(
        output.getArray(), start + LENGTH_OFFSET, length | (isErasure ? Integer.MIN_VALUE : 0));
  }

  private static void writeRequestId(Request request, WireBuffer output) {
    if (request.getIdText().isEmpty()) {
      writeFixed64(ChangeRecord.ID_HIGH_FIELD_NUMBER, request.getIdHigh(), output);
      output.writeVarint(ChangeRecord.ID_LOW_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED32);
      int offset = output.allocateBytes(Integer.BYTES);
      INTS.set(output.getArray(), offset, request.getIdLow());
    } else {
      writeBytes(ChangeRecord.ID_TEXT_FIELD_NUMBER, request.getIdText(), output);
    }
    if (request.hasIdTimestampMillis()) {
      output.writeVarint(ChangeRecord.ID_TIMESTAMP_MILLIS_FIELD_NUMBER << 3);
      output.writeVarint(request.getIdTimestampMillis());
    }
    writeFixed64(ChangeRecord.REQUEST_HASH_FIELD_NUMBER, request.getRequestHash(), output);
  }

  @SuppressWarnings("ReferenceEquality")
  private static void writeEntry(
      Mutation mutation, @Nullable ByteString oldValue, WireBuffer output) {
    int start = output.beginField(ChangeRecord.ENTRIES_FIELD_NUMBER);
    writeText(EntryChange.NAME_FIELD_NUMBER, mutation.name(), output);
    if (mutation.value() != null) {
      writeBytes(EntryChange.NEW_VALUE_FIELD_NUMBER, mutation.value(), output);
    }
    if (oldValue == CapturedChange.UNKNOWN) {
      output.writeVarintField(EntryChange.OLD_VALUE_UNKNOWN_FIELD_NUMBER, 1);
    } else if (oldValue != null) {
      writeBytes(EntryChange.OLD_VALUE_FIELD_NUMBER, oldValue, output);
    }
    output.endField(start);
  }

  private static void writeFixed64(int fieldNumber, long value, WireBuffer output) {
    output.writeVarint(fieldNumber << 3 | WireFormat.WIRETYPE_FIXED64);
    int offset = output.allocateBytes(Long.BYTES);
    LONGS.set(output.getArray(), offset, value);
  }

  private static void writeText(int fieldNumber, String text, WireBuffer output) {
    byte[] bytes = text.getBytes(UTF_8);
    output.writeBytesField(fieldNumber, bytes, 0, bytes.length);
  }

  private static void writeUnlessEmpty(int fieldNumber, ByteString value, WireBuffer output) {
    if (!value.isEmpty()) {
      writeBytes(fieldNumber, value, output);
    }
  }

  private static void writeBytes(int fieldNumber, ByteString value, WireBuffer output) {
    output.writeDelimitedTag(fieldNumber);
    output.writeVarint(value.size());
    output.writeBytes(value);
  }

  /** Returns the UTF-8 key of the record at {@code offset}, which is its message's first field. */
  static ByteString getKeyBytes(byte[] bytes, int offset) {
    int lengthOffset = offset + HEADER_BYTES + 1;
    int length = 0;
    int shift = 0;
    do {
      length |= (bytes[lengthOffset] & 0x7F) << shift;
      shift += 7;
    } while (bytes[lengthOffset++] < 0);
    return UnsafeByteOperations.unsafeWrap(bytes, lengthOffset, length);
  }

  static ChangeRecord decodeRecord(byte[] bytes, int offset) throws CorruptObjectException {
    try {
      return ChangeRecord.newBuilder()
          .mergeFrom(bytes, offset + HEADER_BYTES, getLength(bytes, offset) - HEADER_BYTES)
          .setVersion(getVersion(bytes, offset))
          .setTime(getTime(bytes, offset))
          .setPreviousTime(getPreviousTime(bytes, offset))
          .build();
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptObjectException(
          ObjectNames.HISTORY_PREFIX,
          "malformed change record of time " + getTime(bytes, offset) + ": " + e.getMessage());
    }
  }

  /** Decodes all records of {@code bytes}; {@code objectName} appears in error messages. */
  public static List<ChangeRecord> decodeRecords(String objectName, byte[] bytes)
      throws CorruptObjectException {
    checkLengths(objectName, bytes);
    List<ChangeRecord> records = new ArrayList<>();
    for (int offset = 0; offset < bytes.length; offset += getLength(bytes, offset)) {
      records.add(decodeRecord(bytes, offset));
    }
    return records;
  }
}
