package io.orgledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.Instant;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a JSON answer, with Jackson's string escaping. A single-event answer is about 100 bytes,
 * too small to repay the setup of a {@code JsonGenerator} and its buffers.
 */
public final class JsonWriter {
  private final StringBuilder text = new StringBuilder(128);
  private boolean needsComma;

  public JsonWriter beginObject() {
    return beginContainer('{');
  }

  public JsonWriter beginObject(String name) {
    return writeName(name).beginContainer('{');
  }

  public JsonWriter endObject() {
    return endContainer('}');
  }

  public JsonWriter beginArray(String name) {
    return writeName(name).beginContainer('[');
  }

  public JsonWriter endArray() {
    return endContainer(']');
  }

  /** Ends a top-level value with a line feed, as in JSON Lines. */
  public JsonWriter endLine() {
    text.append('\n');
    needsComma = false;
    return this;
  }

  public JsonWriter putText(String name, @Nullable String value) {
    return value == null ? putJson(name, "null") : writeName(name).addText(value);
  }

  public JsonWriter putNumber(String name, long value) {
    writeName(name).beginValue().append(value);
    return this;
  }

  public JsonWriter putBoolean(String name, boolean value) {
    writeName(name).beginValue().append(value);
    return this;
  }

  /** Adds an RFC 3339 time in UTC. */
  public JsonWriter putTime(String name, @Nullable Long epochMillis) {
    return putText(name, epochMillis == null ? null : Instant.ofEpochMilli(epochMillis).toString());
  }

  /** Adds an array with one object for each of {@code items}. */
  public <T> JsonWriter putObjects(
      String name, Iterable<T> items, BiConsumer<JsonWriter, T> putMembers) {
    beginArray(name);
    for (T item : items) {
      putMembers.accept(beginObject(), item);
      endObject();
    }
    return endArray();
  }

  /** Adds a member whose value is {@code json}, which must be a valid JSON text. */
  public JsonWriter putJson(String name, String json) {
    writeName(name).beginValue().append(json);
    return this;
  }

  /** Adds the members that {@code source} has between two of its lengths. */
  public JsonWriter copyMembers(JsonWriter source, int start, int end) {
    beginValue().append(source.text, start, end);
    return this;
  }

  public int getLength() {
    return text.length();
  }

  /** Adds a string to the current array. */
  public JsonWriter addText(String value) {
    beginValue().append('"');
    if (isPlainText(value)) {
      text.append(value);
    } else {
      JsonStringEncoder.getInstance().quoteAsString(value, text);
    }
    text.append('"');
    return this;
  }

  public byte[] toByteArray() {
    return toString().getBytes(UTF_8);
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private static boolean isPlainText(String value) {
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character < ' ' || character == '"' || character == '\\') {
        return false;
      }
    }
    return true;
  }

  private JsonWriter writeName(String name) {
    addText(name).text.append(':');
    needsComma = false;
    return this;
  }

  private StringBuilder beginValue() {
    if (needsComma) {
      text.append(',');
    }
    needsComma = true;
    return text;
  }

  private JsonWriter beginContainer(char bracket) {
    beginValue().append(bracket);
    needsComma = false;
    return this;
  }

  private JsonWriter endContainer(char bracket) {
    text.append(bracket);
    needsComma = true;
    return this;
  }
}
