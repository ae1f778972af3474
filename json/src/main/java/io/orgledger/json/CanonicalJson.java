package io.orgledger.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;

/**
 * The one spelling in which an application's JSON is stored: sorted members, no white space, and
 * numbers without trailing zeros. Equal values then have equal request hashes and compare as text.
 */
final class CanonicalJson {
  /** Keeps an exponent such as 1e999999 from being written out. */
  private static final int MAX_PLAIN_SCALE = 40;

  private CanonicalJson() {}

  static String formatValue(String field, JsonNode value) {
    StringBuilder text = new StringBuilder();
    try {
      appendValue(text, value);
    } catch (ArithmeticException e) {
      throw new InvalidInputException(field + " has a number whose exponent is out of range");
    }
    return Identifiers.checkText(field, text.toString(), Integer.MAX_VALUE);
  }

  private static void appendValue(StringBuilder text, JsonNode value) {
    String separator = "";
    if (value.isObject()) {
      Map<String, JsonNode> members = new TreeMap<>();
      value.properties().forEach(member -> members.put(member.getKey(), member.getValue()));
      text.append('{');
      for (Map.Entry<String, JsonNode> member : members.entrySet()) {
        appendString(text.append(separator), member.getKey());
        appendValue(text.append(':'), member.getValue());
        separator = ",";
      }
      text.append('}');
    } else if (value.isArray()) {
      text.append('[');
      for (JsonNode element : value) {
        appendValue(text.append(separator), element);
        separator = ",";
      }
      text.append(']');
    } else if (value.isTextual()) {
      appendString(text, value.textValue());
    } else if (value.isNumber()) {
      BigDecimal number = value.decimalValue().stripTrailingZeros();
      boolean isPlain = Math.abs((long) number.scale()) <= MAX_PLAIN_SCALE;
      text.append(isPlain ? number.toPlainString() : number.toString());
    } else {
      text.append(value.asText());
    }
  }

  private static void appendString(StringBuilder text, String value) {
    JsonStringEncoder.getInstance().quoteAsString(value, text.append('"'));
    text.append('"');
  }
}
