package io.orgledger.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.RejectedException;
import io.orgledger.ledger.value.Identifiers;
import java.math.BigDecimal;

/**
 * The one spelling in which an application's JSON is stored: sorted members, no white space, and
 * numbers without trailing zeros. Equal values then have equal request hashes and compare as text.
 */
final class CanonicalJson {
  /** Keeps an exponent such as 1e999999 from being written out. */
  private static final int MAX_PLAIN_SCALE = 40;

  private final JsonDocument document;
  private final int maxPlainScale;
  private final StringBuilder text = new StringBuilder();

  private CanonicalJson(JsonDocument document, int maxPlainScale) {
    this.document = document;
    this.maxPlainScale = maxPlainScale;
  }

  static String formatValue(String field, JsonDocument document, int node) {
    String text = new CanonicalJson(document, MAX_PLAIN_SCALE).appendNode(node).toString();
    document.countCanonicalText(node, text.length());
    return Identifiers.checkText(field, text, Integer.MAX_VALUE);
  }

  /** Like {@link #formatValue}, with the spelling of numbers that {@link ContentHash} hashes. */
  static String formatForHash(JsonDocument document, int node) {
    return new CanonicalJson(document, /* maxPlainScale= */ 0).appendNode(node).toString();
  }

  private StringBuilder appendNode(int node) {
    return switch (document.getToken(node)) {
      case START_OBJECT -> appendChildren('{', node, '}');
      case START_ARRAY -> appendChildren('[', node, ']');
      case FIELD_NAME -> {
        appendString(document.getText(node)).append(':');
        yield appendNode(node + 1);
      }
      case VALUE_STRING -> appendString(document.getText(node));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> appendNumber(document.getText(node));
      default -> text.append(document.getText(node));
    };
  }

  private StringBuilder appendChildren(char opening, int container, char closing) {
    text.append(opening);
    for (int index = 0; index < document.getChildCount(container); index++) {
      text.append(index == 0 ? "" : ",");
      appendNode(document.getChild(container, index));
    }
    return text.append(closing);
  }

  private StringBuilder appendNumber(String value) {
    // 1e40 grows tenfold, so the caller's limit would come after the allocation.
    if (maxPlainScale > 0 && text.length() > Limits.MAX_VALUE_BYTES) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "a JSON value may have at most "
              + Limits.MAX_VALUE_BYTES
              + " bytes with its numbers written out");
    }
    // The document's fractions have no trailing zeros, and this length bounds the scale.
    if (value.length() <= maxPlainScale && value.indexOf('E') < 0) {
      return text.append(value);
    }
    BigDecimal number = new BigDecimal(value).stripTrailingZeros();
    boolean isPlain = Math.abs((long) number.scale()) <= maxPlainScale;
    return text.append(isPlain ? number.toPlainString() : number.toString());
  }

  private StringBuilder appendString(String value) {
    text.ensureCapacity(text.length() + value.length() + 2);
    JsonStringEncoder.getInstance().quoteAsString(value, text.append('"'));
    return text.append('"');
  }
}
