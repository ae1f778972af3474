package io.orgledger.backup;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;

/**
 * Hashes the differences between migration lines that {@link io.orgledger.json.ContentHash}
 * ignores, but the imported state has: the spelling of a text that is also a number, and the types
 * and null members in the application's values.
 */
final class LexicalFormHash {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final Set<String> TEXT_MEMBERS = Set.of("id", "description", "meter");
  private static final Set<String> APPLICATION_MEMBERS =
      Set.of("entries", "metadata", "payload", "properties");

  /** The objects whose member names are meters. */
  private static final Set<String> METER_MAPS = Set.of("meters", "unit_prices");

  private LexicalFormHash() {}

  /** Never returns 0, so a sum with the content hash differs from that hash. */
  static long hashLine(byte[] line) {
    try (JsonParser parser = Part.FACTORY.createParser(line)) {
      parser.nextToken();
      return hashValue(parser, 0, "", /* isApplicationValue= */ false) | 1;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Consumes the value of {@code member}, and returns the sum over its scalars and their paths. */
  private static long hashValue(
      JsonParser parser, long pathHash, String member, boolean isApplicationValue)
      throws IOException {
    JsonToken token = parser.currentToken();
    long sum = 0;
    if (token == JsonToken.START_OBJECT) {
      for (String name; (name = parser.nextFieldName()) != null; ) {
        String child = METER_MAPS.contains(member) ? "" : name;
        if (parser.nextToken() != JsonToken.VALUE_NULL || isApplicationValue) {
          sum +=
              hashValue(
                  parser,
                  hashText(pathHash, name),
                  child,
                  isApplicationValue || APPLICATION_MEMBERS.contains(child));
        }
      }
    } else if (token == JsonToken.START_ARRAY) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        sum +=
            hashValue(parser, HASHER.hashLongLongToLong(pathHash, index), "", isApplicationValue);
      }
    } else if (isApplicationValue ? !token.isNumeric() : TEXT_MEMBERS.contains(member)) {
      sum = hashText(pathHash, parser.getText());
    }
    return sum;
  }

  private static long hashText(long pathHash, String text) {
    return HASHER.hashLongLongToLong(pathHash, HASHER.hashCharsToLong(text));
  }
}
