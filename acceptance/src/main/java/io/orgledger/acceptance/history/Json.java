package io.orgledger.acceptance.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;

/** Builds and reads JSON trees. */
public final class Json {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private Json() {}

  /** Returns an object of alternating member names and values. */
  public static ObjectNode newObject(Object... namesAndValues) {
    ObjectNode object = MAPPER.createObjectNode();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      object.set((String) namesAndValues[index], MAPPER.valueToTree(namesAndValues[index + 1]));
    }
    return object;
  }

  /** Returns malformed {@code text} as a string node, so that the history keeps it. */
  public static JsonNode parseText(String text) {
    try {
      return text.isBlank() ? newObject() : MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      return TextNode.valueOf(text);
    }
  }

  public static String getText(JsonNode object, String name) {
    return object.path(name).asText();
  }

  public static BigDecimal getDecimal(JsonNode object, String name) {
    return new BigDecimal(object.path(name).asText("0"));
  }

  public static Instant getTime(JsonNode object, String name) {
    return OffsetDateTime.parse(getText(object, name)).toInstant();
  }

  public static List<JsonNode> getElements(JsonNode object, String name) {
    List<JsonNode> elements = new ArrayList<>();
    object.path(name).forEach(elements::add);
    return elements;
  }

  public static String formatDecimal(BigDecimal value) {
    return value.stripTrailingZeros().toPlainString();
  }
}
