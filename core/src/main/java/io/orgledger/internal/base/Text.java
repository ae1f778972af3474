package io.orgledger.internal.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;

/**
 * Validates and hashes users' text. The JDK encodes every unpaired surrogate as a question mark,
 * which would make different identifiers equal.
 */
public final class Text {
  private Text() {}

  /** Returns {@code text} if it is well formed and has 1 to {@code maxBytes} bytes in UTF-8. */
  public static String checkIdentifier(String parameter, String text, int maxBytes) {
    int byteCount = countBytes(parameter, text);
    if (byteCount == 0 || byteCount > maxBytes) {
      throw new IllegalArgumentException(describeLengthViolation(parameter, byteCount, maxBytes));
    }
    return text;
  }

  /** Returns the UTF-8 bytes of well-formed {@code text}. */
  public static byte[] encode(String parameter, String text) {
    countBytes(parameter, text);
    return text.getBytes(UTF_8);
  }

  /** Returns the XXH3-64 hash of the UTF-8 bytes of a key or replica name. */
  public static long computeHash(String text) {
    return Hashing.xxh3_64().hashBytesToLong(text.getBytes(UTF_8));
  }

  /**
   * Escapes quotes, control characters and all non-ASCII bytes, so that text cannot forge a line.
   */
  public static String escapeForLog(String text) {
    return TextFormat.escapeBytes(ByteString.copyFromUtf8(text));
  }

  public static String describeLengthViolation(String parameter, int byteCount, int maxBytes) {
    return parameter + " must have 1 to " + maxBytes + " bytes in UTF-8, got " + byteCount;
  }

  /** Returns the UTF-8 length of well-formed {@code text}. */
  public static int countBytes(String parameter, String text) {
    int length = getUtf8Length(text);
    if (length < 0) {
      throw new IllegalArgumentException(
          parameter + " has an unpaired surrogate at index " + ~length);
    }
    return length;
  }

  /** Returns the UTF-8 length, or {@code ~index} for an unpaired surrogate at {@code index}. */
  public static int getUtf8Length(String text) {
    int byteCount = text.length();
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      if (unit < 0x80) {
        continue;
      }
      byteCount += unit < 0x800 ? 1 : 2;
      if (Character.isSurrogate(unit)) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
          return ~index;
        }
        index++;
      }
    }
    return byteCount;
  }
}
