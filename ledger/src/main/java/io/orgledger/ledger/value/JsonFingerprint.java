package io.orgledger.ledger.value;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A 128-bit hash of a JSON value that ignores white space, the order of members, escapes, and the
 * spelling of numbers. It needs no memory that grows with the value.
 *
 * @param valueCount the number of values in it, including itself
 */
public record JsonFingerprint(long high, long low, int valueCount) {
  /** Throws {@link InvalidInputException} unless {@code json} is one JSON value. */
  public static JsonFingerprint computeFingerprint(String field, String json) {
    return Objects.requireNonNull(findFingerprint(field, json, Integer.MAX_VALUE));
  }

  /** Returns null, without reading the rest, if {@code json} exceeds {@code maxValueCount}. */
  public static @Nullable JsonFingerprint findFingerprint(
      String field, String json, int maxValueCount) {
    try (JsonParser parser = JsonTexts.FACTORY.createParser(json)) {
      var hasher = new Hasher(parser, maxValueCount);
      HashStream128 stream = Hashing.xxh3_128().hashStream();
      if (parser.nextToken() != null) {
        if (!hasher.putValue(stream)) {
          return null;
        }
        if (parser.nextToken() == null) {
          HashValue128 hash = stream.get();
          return new JsonFingerprint(
              hash.getMostSignificantBits(), hash.getLeastSignificantBits(), hasher.valueCount);
        }
      }
    } catch (IOException malformed) {
      // Reported below.
    }
    throw JsonTexts.newInvalidJson(field, json);
  }

  private static final class Hasher {
    /** A longer exponent may overflow. */
    private static final int MAX_EXPONENT_LENGTH = 18;

    private static final Pattern LEADING_ZEROS = Pattern.compile("^[+-]?0*+");

    private final JsonParser parser;
    private final int maxValueCount;
    private final Deque<HashStream128> unusedStreams = new ArrayDeque<>();
    private int valueCount;

    Hasher(JsonParser parser, int maxValueCount) {
      this.parser = parser;
      this.maxValueCount = maxValueCount;
    }

    /** Returns false once there are more than {@code maxValueCount} values. */
    boolean putValue(HashStream128 stream) throws IOException {
      if (++valueCount > maxValueCount) {
        return false;
      }
      switch (parser.currentToken()) {
        case START_OBJECT -> putMembers(stream.putChar('{'));
        case START_ARRAY -> {
          stream.putChar('[');
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (!putValue(stream)) {
              return false;
            }
          }
          stream.putChar(']');
        }
        case VALUE_STRING -> stream.putChar('s').putString(parser.getText());
        case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> putNumber(stream.putChar('n'));
        default -> stream.putChar('l').putString(parser.getText());
      }
      return valueCount <= maxValueCount;
    }

    private void putMembers(HashStream128 stream) throws IOException {
      long high = 0;
      long low = 0;
      HashStream128 member =
          unusedStreams.isEmpty() ? Hashing.xxh3_128().hashStream() : unusedStreams.pop();
      for (String name; (name = parser.nextFieldName()) != null; ) {
        parser.nextToken();
        if (!putValue(member.reset().putString(name))) {
          return;
        }
        HashValue128 hash = member.get();
        high += hash.getMostSignificantBits();
        low += hash.getLeastSignificantBits();
      }
      unusedStreams.push(member);
      stream.putLong(high).putLong(low);
    }

    /** Hashes sign, significant digits and exponent. A BigDecimal would divide once per zero. */
    private void putNumber(HashStream128 stream) throws IOException {
      char[] text = parser.getTextCharacters();
      int start = parser.getTextOffset();
      int end = start + parser.getTextLength();
      int firstDigit = -1;
      int lastDigit = -1;
      int point = -1;
      int index = start;
      for (; index < end && text[index] <= '9'; index++) {
        if (text[index] == '.') {
          point = index;
        } else if (text[index] > '0') {
          firstDigit = firstDigit < 0 ? index : firstDigit;
          lastDigit = index;
        }
      }
      if (firstDigit < 0) {
        stream.putChar('0');
        return;
      }
      point = point < 0 ? index : point;
      long exponent = point - lastDigit - (lastDigit < point ? 1L : 0L);
      if (index < end) {
        String sum = addToInteger(new String(text, index + 1, end - index - 1), exponent);
        if (sum.length() > MAX_EXPONENT_LENGTH) {
          stream.putString(sum);
          exponent = Long.MAX_VALUE;
        } else {
          exponent = Long.parseLong(sum);
        }
      }
      for (int digit = firstDigit; digit <= lastDigit; digit++) {
        if (digit != point) {
          stream.putByte((byte) text[digit]);
        }
      }
      stream.putChar(text[start] == '-' ? '-' : '+').putLong(exponent);
    }

    /** Returns the canonical text of the sum. A BigInteger would parse in quadratic time. */
    private static String addToInteger(String integer, long addend) {
      String digits = LEADING_ZEROS.matcher(integer).replaceFirst("");
      boolean isNegative = integer.startsWith("-");
      if (digits.length() <= MAX_EXPONENT_LENGTH) {
        return Long.toString((isNegative ? -1 : 1) * Long.parseLong("0" + digits) + addend);
      }
      char[] sum = ("0" + digits).toCharArray();
      long carry = isNegative ? -addend : addend;
      for (int index = sum.length - 1; carry != 0; index--) {
        carry += sum[index] - '0';
        sum[index] = (char) ('0' + Math.floorMod(carry, 10));
        carry = Math.floorDiv(carry, 10);
      }
      return (isNegative ? "-" : "") + LEADING_ZEROS.matcher(new String(sum)).replaceFirst("");
    }
  }
}
