package io.orgledger.ledger.value;

import static com.google.protobuf.CodedOutputStream.encodeZigZag64;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Writes the untagged encoding of the usage path, where each byte goes to the log on every write.
 * {@link BinaryReader} is its inverse.
 */
public final class BinaryWriter {
  static final int DECIMAL_TAG_SCALED = 1;
  static final int DECIMAL_TAG_BIG = 3;

  private static final int MAX_VARINT_BYTES = 10;
  private static final int MAX_LONG_DIGITS = 18;

  private byte[] buffer = new byte[48];
  private int length;

  /** Writes 7 bits per byte, lowest first. */
  public BinaryWriter writeUnsigned(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[length++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[length++] = (byte) remaining;
    return this;
  }

  public BinaryWriter writeSigned(long value) {
    return writeUnsigned(encodeZigZag64(value));
  }

  public BinaryWriter writeText(String text) {
    return writeBytes(text.getBytes(UTF_8));
  }

  /**
   * Writes an integer of up to 18 digits as one even varint. Any other value is an odd varint with
   * its scale and a tag, followed by the unscaled value.
   */
  public BinaryWriter writeDecimal(BigDecimal value) {
    BigDecimal canonical = Decimals.normalizeDecimal(value);
    int scale = canonical.scale();
    if (canonical.precision() > MAX_LONG_DIGITS) {
      return writeUnsigned((long) scale << 2 | DECIMAL_TAG_BIG)
          .writeBytes(canonical.unscaledValue().toByteArray());
    }
    if (scale == 0) {
      return writeUnsigned(encodeZigZag64(canonical.longValue()) << 1);
    }
    return writeUnsigned((long) scale << 2 | DECIMAL_TAG_SCALED)
        .writeSigned(canonical.scaleByPowerOfTen(scale).longValue());
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, length);
  }

  private BinaryWriter writeBytes(byte[] bytes) {
    writeUnsigned(bytes.length);
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
    return this;
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * length + byteCount);
    }
  }
}
