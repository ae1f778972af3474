package io.orgledger.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Timestamps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Reads the members of a JSON object in canonical form. A null member counts as absent, and each
 * error names the member's path. Loading this class loads Jackson's tree model, so nothing on the
 * start-up path or the usage path refers to it.
 */
public final class JsonFields {
  private static final ObjectMapper MAPPER =
      new ObjectMapper(JsonSyntax.newFactory(Decimals.MAX_TEXT_LENGTH))
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final JsonNode object;
  private final String prefix;

  private JsonFields(JsonNode object, String path) {
    if (!object.isObject()) {
      throw new InvalidInputException((path.isEmpty() ? "the body" : path) + " must be an object");
    }
    this.object = object;
    prefix = path.isEmpty() ? "" : path + ".";
  }

  public static JsonFields parseObject(byte[] json) {
    try (JsonParser parser = MAPPER.createParser(json)) {
      JsonNode root = MAPPER.readTree(parser);
      if (root == null || parser.nextToken() != null) {
        throw new InvalidInputException("the body must be exactly one JSON object");
      }
      return new JsonFields(root, "");
    } catch (IOException e) {
      throw JsonSyntax.toInputError(e);
    } catch (NumberFormatException | ArithmeticException e) {
      throw new InvalidInputException("the body has a number whose exponent is out of range");
    }
  }

  /** Refuses other members, since a misspelled optional one would silently change the result. */
  public JsonFields allowOnly(String... names) {
    List<String> allowed = List.of(names);
    for (String name : getNames()) {
      if (!allowed.contains(name) && has(name)) {
        throw new InvalidInputException(
            "unknown member "
                + InvalidInputException.quoteText(prefix + name)
                + "; expected one of "
                + allowed);
      }
    }
    return this;
  }

  /** Returns a shallow copy without the member {@code name}. */
  public JsonFields omitMember(String name) {
    ObjectNode copy = MAPPER.createObjectNode().setAll((ObjectNode) object);
    return new JsonFields(
        copy.without(name), prefix.substring(0, Math.max(0, prefix.length() - 1)));
  }

  /** Returns a hash of the members that does not depend on their order or spelling. */
  public long computeContentHash() {
    try (JsonParser parser = object.traverse()) {
      parser.nextToken();
      return ContentHash.hashValue(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Set<String> getNames() {
    Set<String> names = new TreeSet<>();
    object.fieldNames().forEachRemaining(names::add);
    return names;
  }

  public boolean has(String name) {
    return object.hasNonNull(name);
  }

  /** Like {@link #has}, for a member that may have any JSON value, including null. */
  public boolean hasValue(String name) {
    return object.has(name);
  }

  /** Returns a string, or the digits of an integer. */
  public String getText(String name) {
    JsonNode node = getRequired(name);
    if (!node.isTextual() && !node.isIntegralNumber()) {
      throw new InvalidInputException(prefix + name + " must be a string");
    }
    return Identifiers.checkText(prefix + name, node.asText(), Integer.MAX_VALUE);
  }

  public String getIdentifier(String name) {
    return Identifiers.checkIdentifier(prefix + name, getText(name));
  }

  /** Returns a number or a numeric string as canonical text. */
  public String getDecimal(String name) {
    return Decimals.formatDecimal(parseDecimal(name));
  }

  public long getInteger(String name) {
    BigDecimal value = parseDecimal(name);
    try {
      return value.longValueExact();
    } catch (ArithmeticException e) {
      throw new InvalidInputException(
          prefix + name, "be an integer that fits 64 bits", value.toPlainString());
    }
  }

  public boolean getBoolean(String name) {
    String text = getRequired(name).asText();
    if (!text.equals("true") && !text.equals("false")) {
      throw new InvalidInputException(prefix + name, "be true or false", text);
    }
    return text.equals("true");
  }

  public long getTimeMillis(String name) {
    return Timestamps.parseTimestamp(prefix + name, getText(name)).toEpochMilli();
  }

  /** Returns any JSON value as canonical text. */
  public String getJson(String name) {
    return CanonicalJson.formatValue(
        prefix + name, hasValue(name) ? object.get(name) : getRequired(name));
  }

  public JsonFields getObject(String name) {
    return new JsonFields(getRequired(name), prefix + name);
  }

  /** Returns the elements of an optional array of objects. */
  public List<JsonFields> getObjects(String name) {
    JsonNode array = object.path(name);
    if (has(name) && !array.isArray()) {
      throw new InvalidInputException(prefix + name + " must be an array");
    }
    List<JsonFields> elements = new ArrayList<>();
    for (JsonNode element : array) {
      elements.add(new JsonFields(element, prefix + name + "[" + elements.size() + "]"));
    }
    return elements;
  }

  /** Returns the error for a member whose text is not one of {@code choices}. */
  public InvalidInputException newChoiceError(String name, String choices) {
    return new InvalidInputException(prefix + name, "be " + choices, getText(name));
  }

  public BigDecimal parseDecimal(String name) {
    return Decimals.parseDecimal(prefix + name, getRequired(name).asText());
  }

  private JsonNode getRequired(String name) {
    if (!has(name)) {
      throw new InvalidInputException(prefix + name + " is required");
    }
    return object.get(name);
  }
}
