package io.orgledger.internal.base;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/**
 * A growable buffer that writes the protobuf wire format in one pass. Log records use it, because
 * generated messages allocate about 20 objects for each one. See
 * journal/measurements/throughput.md.
 */
public final class WireBuffer {

  private static final int TAG_TYPE_BITS = 3;
  private static final int MAX_VARINT_BYTES = 10;
  private static final int MIN_TRIMMED_BYTES = 256 << 10;

  /** Room for the fields after a large value, which would otherwise cause another copy of it. */
  private static final int TRAILER_BYTES = 256;

  private byte[] bytes;
  private int length;

  public WireBuffer(int capacity) {
    bytes = new byte[capacity];
  }

  public int getLength() {
    return length;
  }

  /** Returns the backing array, which a later write may replace. */
  public byte[] getArray() {
    return bytes;
  }

  /** Returns the contents without copying them. The buffer must not be truncated afterwards. */
  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes, 0, length);
  }

  public void truncate(int newLength) {
    length = newLength;
  }

  /** Replaces the backing array by an exact copy, if most of a large one is unused. */
  public void trimCapacity() {
    if (bytes.length - length > Math.max(length, MIN_TRIMMED_BYTES)) {
      bytes = Arrays.copyOf(bytes, length);
    }
  }

  /** Appends {@code byteCount} unspecified bytes, and returns the offset of the first. */
  public int allocateBytes(int byteCount) {
    if (byteCount > bytes.length - length) {
      growArray(byteCount);
    }
    length += byteCount;
    return length - byteCount;
  }

  private void growArray(int byteCount) {
    bytes = Arrays.copyOf(bytes, Math.addExact(length, byteCount) + length / 2 + TRAILER_BYTES);
  }

  public void writeBytes(byte[] source, int offset, int byteCount) {
    int target = allocateBytes(byteCount);
    System.arraycopy(source, offset, bytes, target, byteCount);
  }

  public void writeBytes(ByteString source) {
    int target = allocateBytes(source.size());
    source.copyTo(bytes, target);
  }

  public void writeVarint(long value) {
    int freeBytes = bytes.length - length;
    if (freeBytes < MAX_VARINT_BYTES
        && freeBytes < CodedOutputStream.computeUInt64SizeNoTag(value)) {
      growArray(MAX_VARINT_BYTES);
    }
    length = putVarint(length, value);
  }

  /** Writes an integer, enum or boolean field, unless {@code value} is the default, 0. */
  public void writeVarintField(int fieldNumber, long value) {
    if (value != 0) {
      writeVarint(fieldNumber << TAG_TYPE_BITS | WireFormat.WIRETYPE_VARINT);
      writeVarint(value);
    }
  }

  public void writeBytesField(int fieldNumber, byte[] source, int offset, int byteCount) {
    writeDelimitedTag(fieldNumber);
    writeVarint(byteCount);
    writeBytes(source, offset, byteCount);
  }

  /** Starts a length-delimited field, and returns the argument for its {@link #endField}. */
  public int beginField(int fieldNumber) {
    writeDelimitedTag(fieldNumber);
    return allocateBytes(1) + 1;
  }

  /** Sets the length of the field whose contents begin at {@code start}, which may move them. */
  public void endField(int start) {
    int fieldLength = length - start;
    int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(fieldLength) - 1;
    if (extraBytes > 0) {
      allocateBytes(extraBytes);
      System.arraycopy(bytes, start, bytes, start + extraBytes, fieldLength);
    }
    putVarint(start - 1, fieldLength);
  }

  public void writeDelimitedTag(int fieldNumber) {
    writeVarint(fieldNumber << TAG_TYPE_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED);
  }

  /** Returns the offset after the varint. */
  private int putVarint(int start, long value) {
    byte[] output = bytes;
    int offset = start;
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      output[offset++] = (byte) (remaining | 0x80);
    }
    output[offset] = (byte) remaining;
    return offset + 1;
  }
}
