package io.orgledger.internal.base;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The keys whose hash, as it appears in object names, has a first byte from {@code start} up to but
 * excluding {@code end}.
 */
public record HashRange(int start, int end) {
  public static final int BYTE_VALUE_COUNT = 256;
  public static final HashRange ALL = new HashRange(0, BYTE_VALUE_COUNT);

  /** Returns the range {@code number} of {@code count}, counted from 1. */
  public static HashRange ofPartition(int number, int count) {
    return new HashRange(
        (number - 1) * BYTE_VALUE_COUNT / count, number * BYTE_VALUE_COUNT / count);
  }

  public boolean containsByte(int firstByte) {
    return firstByte >= start && firstByte < end;
  }

  public boolean containsKey(String key) {
    return containsByte((int) Text.computeHash(key) >>> 24);
  }

  public boolean overlapsRange(HashRange other) {
    return start < other.end && other.start < end;
  }

  /** Returns the fewest prefixes of hexadecimal hashes that cover this range, in order. */
  public List<String> listPrefixes() {
    if (equals(ALL)) {
      return List.of("");
    }
    List<String> prefixes = new ArrayList<>();
    for (int firstByte = start; firstByte < end; ) {
      String digits = HexFormat.of().toHexDigits((byte) firstByte);
      boolean coversDigit = firstByte % 16 == 0 && firstByte + 16 <= end;
      prefixes.add(coversDigit ? digits.substring(0, 1) : digits);
      firstByte += coversDigit ? 16 : 1;
    }
    return prefixes;
  }
}
