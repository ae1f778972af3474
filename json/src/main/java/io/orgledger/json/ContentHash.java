package io.orgledger.json;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.ledger.value.Decimals;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Hashes a JSON value regardless of its spelling: member order, null members, white space, escapes,
 * and {@code 1} against {@code "1.0"}. Saved request hashes depend on it, so it must never change.
 */
public final class ContentHash {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][+-]?[0-9]{1,4})?");

  private ContentHash() {}

  /**
   * Consumes the value at the current token. Null and an empty object hash to 0. {@code
   * onRepeatedMember} runs if an object has two members of one name.
   */
  public static long hashValue(JsonParser parser, Runnable onRepeatedMember) throws IOException {
    JsonToken token = parser.currentToken();
    long hash = 0;
    if (token == JsonToken.START_OBJECT) {
      // Hashes need a tenth of the memory of a set of names.
      long[] nameHashes = new long[8];
      int count = 0;
      for (String name; (name = parser.nextFieldName()) != null; count++) {
        if (count == nameHashes.length) {
          nameHashes = Arrays.copyOf(nameHashes, 2 * count);
        }
        nameHashes[count] = HASHER.hashCharsToLong(name);
        if (parser.nextToken() != JsonToken.VALUE_NULL) {
          hash += HASHER.hashLongLongToLong(nameHashes[count], hashValue(parser, onRepeatedMember));
        }
      }
      Arrays.sort(nameHashes, 0, count);
      for (int index = 1; index < count; index++) {
        if (nameHashes[index] == nameHashes[index - 1]) {
          onRepeatedMember.run();
        }
      }
    } else if (token == JsonToken.START_ARRAY) {
      hash = 1;
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        hash = HASHER.hashLongLongToLong(hash, hashValue(parser, onRepeatedMember));
      }
    } else if (token.isBoolean()) {
      hash = token == JsonToken.VALUE_TRUE ? 2 : 3;
    } else if (token != JsonToken.VALUE_NULL) {
      hash = HASHER.hashCharsToLong(normalizeScalar(parser.getText()));
    }
    return hash;
  }

  private static String normalizeScalar(String text) {
    boolean isNumber =
        !text.isEmpty()
            && text.charAt(0) <= '9'
            && text.length() <= Decimals.MAX_TEXT_LENGTH
            && mayHaveOtherNormalForm(text)
            && NUMBER.matcher(text).matches();
    return isNumber ? new BigDecimal(text).stripTrailingZeros().toString() : text;
  }

  /** A number without a trailing zero or an exponent is normal, unless it is below 0.000001. */
  private static boolean mayHaveOtherNormalForm(String text) {
    return text.endsWith("0")
        || text.indexOf('e') >= 0
        || text.indexOf('E') >= 0
        || text.startsWith("0.000000", text.charAt(0) == '-' ? 1 : 0);
  }
}
