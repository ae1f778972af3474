package io.orgledger.ledger.value;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;

/** Reads what {@link BinaryWriter} wrote. Damaged bytes cause {@link IllegalArgumentException}. */
public final class BinaryReader {
  /** Far above any sum of inputs. Arithmetic on a longer value could take quadratic time. */
  private static final int MAX_UNSCALED_BYTES = 64;

  private final byte[] bytes;
  private int offset;

  public BinaryReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean hasRemaining() {
    return offset < bytes.length;
  }

  public long readUnsigned() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && hasRemaining(); shift += 7) {
      byte next = bytes[offset++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("unterminated varint at offset " + offset);
  }

  public long readSigned() {
    return decodeZigZag64(readUnsigned());
  }

  /** Returns whether there is more input, and {@link #readSigned} would be negative. */
  public boolean isNextNegative() {
    return hasRemaining() && (bytes[offset] & 1) != 0;
  }

  public String readText() {
    int length = skipField();
    return new String(bytes, offset - length, length, UTF_8);
  }

  public BigDecimal readDecimal() {
    long header = readUnsigned();
    if ((header & 1) == 0) {
      return BigDecimal.valueOf(decodeZigZag64(header >>> 1));
    }
    if (header >>> 2 > Decimals.MAX_DIGITS) {
      throw new IllegalArgumentException("decimal scale " + (header >>> 2) + " is out of range");
    }
    int scale = (int) (header >>> 2);
    if ((header & 3) == BinaryWriter.DECIMAL_TAG_SCALED) {
      return BigDecimal.valueOf(readSigned(), scale);
    }
    int length = skipField();
    if (length > MAX_UNSCALED_BYTES) {
      throw new IllegalArgumentException(
          "decimal has " + length + " bytes, limit is " + MAX_UNSCALED_BYTES);
    }
    return new BigDecimal(new BigInteger(bytes, offset - length, length), scale);
  }

  /** Advances past a length-prefixed field and returns its length. */
  private int skipField() {
    long length = readUnsigned();
    if (length < 0 || length > bytes.length - offset) {
      throw new IllegalArgumentException(
          "field of " + length + " bytes at offset " + offset + " exceeds " + bytes.length);
    }
    offset += (int) length;
    return (int) length;
  }
}
