package io.orgledger.ledger.value;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;

/**
 * A 128-bit hash of a JSON value that ignores white space, the order of members, escapes, and the
 * spelling of numbers. It needs no memory that grows with the value.
 */
public record JsonFingerprint(long high, long low) {

  /** Throws {@link InvalidInputException} unless {@code json} is one JSON value. */
  public static JsonFingerprint computeFingerprint(String field, String json) {
    JsonTexts.checkJson(field, json);
    try (JsonParser parser = JsonTexts.FACTORY.createParser(json)) {
      parser.nextToken();
      HashValue128 hash = putValue(parser, Hashing.xxh3_128().hashStream()).get();
      return new JsonFingerprint(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HashStream128 putValue(JsonParser parser, HashStream128 stream)
      throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> putMembers(parser, stream.putChar('{'));
      case START_ARRAY -> {
        stream.putChar('[');
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          putValue(parser, stream);
        }
        yield stream.putChar(']');
      }
      case VALUE_STRING -> stream.putChar('s').putString(parser.getText());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          stream.putChar('n').putString(normalizeNumber(parser.getText()));
      default -> stream.putChar('l').putString(parser.getText());
    };
  }

  private static HashStream128 putMembers(JsonParser parser, HashStream128 stream)
      throws IOException {
    long high = 0;
    long low = 0;
    HashStream128 member = Hashing.xxh3_128().hashStream();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      HashValue128 hash = putValue(parser, member.reset().putString(name)).get();
      high += hash.getMostSignificantBits();
      low += hash.getLeastSignificantBits();
    }
    return stream.putLong(high).putLong(low);
  }

  private static String normalizeNumber(String text) {
    try {
      // Converting a number takes quadratic time.
      return text.length() > Decimals.MAX_TEXT_LENGTH
          ? text
          : new BigDecimal(text).stripTrailingZeros().toString();
    } catch (NumberFormatException | ArithmeticException exponentOverflow) {
      return text;
    }
  }
}
