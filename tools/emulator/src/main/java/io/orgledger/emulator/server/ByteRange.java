package io.orgledger.emulator.server;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of an object that a Range header selects. */
record ByteRange(int offset, int length) {
  private static final Pattern SYNTAX = Pattern.compile("bytes=([0-9]{0,19})-([0-9]{0,19})");

  /** Returns null for an absent or malformed header and for several ranges, which S3 ignores. */
  static @Nullable ByteRange parse(@Nullable String header, int sizeBytes) {
    if (header == null) {
      return null;
    }
    Matcher matcher = SYNTAX.matcher(header);
    if (!matcher.matches() || (matcher.group(1).isEmpty() && matcher.group(2).isEmpty())) {
      return null;
    }
    int first;
    int last = Integer.MAX_VALUE;
    if (matcher.group(1).isEmpty()) {
      first = Math.max(0, sizeBytes - parseSaturated(matcher.group(2)));
    } else {
      first = parseSaturated(matcher.group(1));
      if (!matcher.group(2).isEmpty()) {
        last = parseSaturated(matcher.group(2));
      }
    }
    if (last < first) {
      return null;
    }
    if (first >= sizeBytes) {
      throw new S3Exception(
          S3Error.INVALID_RANGE, header + " is outside an object of " + sizeBytes + " bytes");
    }
    return new ByteRange(first, Math.min(last, sizeBytes - 1) - first + 1);
  }

  private static int parseSaturated(String digits) {
    long value = Long.parseUnsignedLong(digits);
    return value < 0 || value > Integer.MAX_VALUE ? Integer.MAX_VALUE : (int) value;
  }

  String formatContentRange(int sizeBytes) {
    return "bytes " + offset + '-' + (offset + length - 1) + '/' + sizeBytes;
  }
}
