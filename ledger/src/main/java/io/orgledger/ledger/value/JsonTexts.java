package io.orgledger.ledger.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;

/** Validates the JSON in a command's input, which HTTP answers and webhooks embed unchanged. */
public final class JsonTexts {
  // Numbers are not converted here, so their length costs only linear time.
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          // The factory would otherwise retain thousands of names of any length.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNumberLength(Integer.MAX_VALUE).build())
          .build();

  private JsonTexts() {}

  /** Throws {@link InvalidInputException} unless {@code text} is exactly one JSON value. */
  public static void checkJson(String field, String text) {
    if (!isOneValue(text)) {
      throw newInvalidJson(field, text);
    }
  }

  static InvalidInputException newInvalidJson(String field, String text) {
    return new InvalidInputException(field, "be one JSON value", text);
  }

  /** Returns whether {@code text} is exactly one JSON value. */
  public static boolean isOneValue(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException malformed) {
      return false;
    }
  }
}
