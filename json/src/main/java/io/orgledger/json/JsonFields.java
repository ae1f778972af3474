package io.orgledger.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Timestamps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the members of a JSON object in canonical form. A null member counts as absent, and each
 * error names the member's path.
 */
public final class JsonFields {
  private static final JsonParsers PARSERS = new JsonParsers(Decimals.MAX_TEXT_LENGTH);
  private static final JsonParsers HASH_PARSERS = new JsonParsers(Integer.MAX_VALUE);

  private final JsonDocument document;
  private final int object;
  private final String path;
  private final String prefix;
  private final @Nullable String omittedName;

  private JsonFields(JsonDocument document, int object, String path, @Nullable String omittedName) {
    if (document.getToken(object) != JsonToken.START_OBJECT) {
      throw new InvalidInputException((path.isEmpty() ? "the body" : path) + " must be an object");
    }
    this.document = document;
    this.object = object;
    this.path = path;
    this.omittedName = omittedName;
    prefix = path.isEmpty() ? "" : path + ".";
  }

  public static JsonFields parseObject(byte[] json) {
    try (JsonParser parser = PARSERS.createParser(json)) {
      var document = parser.nextToken() == null ? null : new JsonDocument(parser, json.length);
      if (document == null || parser.nextToken() != null) {
        throw new InvalidInputException("the body must be exactly one JSON object");
      }
      return new JsonFields(document, JsonDocument.ROOT, "", null);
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

  /** Returns a view in which {@link #has} and {@link #allowOnly} ignore the member {@code name}. */
  public JsonFields omitMember(String name) {
    return new JsonFields(document, object, path, name);
  }

  /** Returns a hash of the members that does not depend on their order or spelling. */
  public long computeContentHash() {
    try (JsonParser parser =
        HASH_PARSERS.createParser(CanonicalJson.formatForHash(document, object))) {
      parser.nextToken();
      return ContentHash.hashValue(parser, /* onRepeatedMember= */ () -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the names in order, as a view that holds none of them. */
  public List<String> getNames() {
    return viewChildren(object, index -> document.getText(document.getChild(object, index)));
  }

  public boolean has(String name) {
    int node = findMember(name);
    return node != JsonDocument.ABSENT && document.getToken(node) != JsonToken.VALUE_NULL;
  }

  /** Like {@link #has}, for a member that may have any JSON value, including null. */
  public boolean hasValue(String name) {
    return findMember(name) != JsonDocument.ABSENT;
  }

  /** Returns whether the member {@code name} is present and is an object. */
  public boolean hasObject(String name) {
    return has(name) && document.getToken(findMember(name)) == JsonToken.START_OBJECT;
  }

  /** Returns a string, or the digits of an integer. */
  public String getText(String name) {
    int node = getRequired(name);
    JsonToken token = document.getToken(node);
    if (token != JsonToken.VALUE_STRING && token != JsonToken.VALUE_NUMBER_INT) {
      throw new InvalidInputException(prefix + name + " must be a string");
    }
    return Identifiers.checkText(prefix + name, document.getText(node), Integer.MAX_VALUE);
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
    String text = getScalarText(name, "true or false");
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
        prefix + name, document, hasValue(name) ? findMember(name) : getRequired(name));
  }

  public JsonFields getObject(String name) {
    return new JsonFields(document, getRequired(name), prefix + name, null);
  }

  /** Returns the elements of an optional array of objects. Each is checked when it is read. */
  public List<JsonFields> getObjects(String name) {
    if (!has(name)) {
      return List.of();
    }
    int array = findMember(name);
    if (document.getToken(array) != JsonToken.START_ARRAY) {
      throw new InvalidInputException(prefix + name + " must be an array");
    }
    return viewChildren(
        array,
        index ->
            new JsonFields(
                document,
                document.getChild(array, index),
                prefix + name + "[" + index + "]",
                null));
  }

  /** Returns the error for a member whose text is not one of {@code choices}. */
  public InvalidInputException newChoiceError(String name, String choices) {
    return new InvalidInputException(prefix + name, "be " + choices, getText(name));
  }

  public BigDecimal parseDecimal(String name) {
    return Decimals.parseDecimal(prefix + name, getScalarText(name, "a number"));
  }

  private String getScalarText(String name, String expected) {
    int node = getRequired(name);
    JsonToken token = document.getToken(node);
    if (token.isStructStart()) {
      throw new InvalidInputException(
          "%s%s must be %s, got %s"
              .formatted(
                  prefix,
                  name,
                  expected,
                  token == JsonToken.START_ARRAY ? "an array" : "an object"));
    }
    return document.getText(node);
  }

  private int getRequired(String name) {
    if (!has(name)) {
      throw new InvalidInputException(prefix + name + " is required");
    }
    return findMember(name);
  }

  private int findMember(String name) {
    return name.equals(omittedName) ? JsonDocument.ABSENT : document.findMember(object, name);
  }

  private <T> List<T> viewChildren(int container, IntFunction<T> converter) {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return converter.apply(Objects.checkIndex(index, size()));
      }

      @Override
      public int size() {
        return document.getChildCount(container);
      }
    };
  }
}
