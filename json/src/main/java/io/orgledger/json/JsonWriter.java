package io.orgledger.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a JSON answer, with Jackson's string escaping. A single-event answer is about 100 bytes,
 * too small to repay the setup of a {@code JsonGenerator} and its buffers.
 */
public final class JsonWriter {
  private static final int DEFAULT_CAPACITY = 192;
  private static final int MAX_LONG_LENGTH = 20;
  private static final int SEGMENT_BYTES = 64 << 10;

  /** A character has at most three bytes in UTF-8. */
  private static final int MAX_SLICE_LENGTH = SEGMENT_BYTES / 4;

  private @Nullable Consumer<byte[]> segmentSink;
  private byte[] bytes;
  private int length;
  private boolean needsComma;

  public JsonWriter() {
    this(DEFAULT_CAPACITY);
  }

  public JsonWriter(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  /**
   * Creates a writer for a text of any size. It passes segments of up to 64 KiB to {@code
   * segmentSink}, and {@link #toByteArray} returns only the rest.
   */
  public JsonWriter(Consumer<byte[]> segmentSink) {
    this(DEFAULT_CAPACITY);
    this.segmentSink = segmentSink;
  }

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
    writeByte('\n');
    needsComma = false;
    return this;
  }

  public JsonWriter putText(String name, @Nullable String value) {
    return value == null ? putJson(name, "null") : writeName(name).addText(value);
  }

  public JsonWriter putNumber(String name, long value) {
    if (value < 0) {
      return putJson(name, Long.toString(value));
    }
    writeName(name).beginValue();
    ensureCapacity(MAX_LONG_LENGTH);
    int digitCount = 1;
    for (long limit = 10; digitCount < MAX_LONG_LENGTH - 1 && value >= limit; limit *= 10) {
      digitCount++;
    }
    byte[] output = bytes;
    long remaining = value;
    for (int index = length + digitCount - 1; index >= length; index--) {
      long quotient = remaining / 10;
      output[index] = (byte) ('0' + remaining - 10 * quotient);
      remaining = quotient;
    }
    length += digitCount;
    return this;
  }

  public JsonWriter putBoolean(String name, boolean value) {
    return putJson(name, Boolean.toString(value));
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
    writeName(name).beginValue();
    writeUtf8(json);
    return this;
  }

  /** Adds the members that {@code source} has between two of its lengths. */
  public JsonWriter copyMembers(JsonWriter source, int start, int end) {
    beginValue();
    writeBytes(source.bytes, start, end - start);
    return this;
  }

  /** Adds {@code elements}, which are zero or more JSON values, to the current array. */
  public JsonWriter addElements(byte[] elements) {
    if (elements.length > 0) {
      beginValue();
    }
    for (int start = 0; start < elements.length; start += MAX_SLICE_LENGTH) {
      writeBytes(elements, start, Math.min(MAX_SLICE_LENGTH, elements.length - start));
    }
    return this;
  }

  public int getLength() {
    return length;
  }

  /** Adds a string to the current array. */
  public JsonWriter addText(String value) {
    beginValue();
    writeByte('"');
    if (!tryWritePlainText(value)) {
      writeUtf8(new String(JsonStringEncoder.getInstance().quoteAsString(value)));
    }
    writeByte('"');
    return this;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, UTF_8);
  }

  /** Writes {@code value} if it is ASCII that needs no escaping. */
  private boolean tryWritePlainText(String value) {
    ensureCapacity(value.length());
    byte[] output = bytes;
    int start = length;
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        return false;
      }
      output[start + index] = (byte) character;
    }
    length += value.length();
    return true;
  }

  private JsonWriter writeName(String name) {
    addText(name).writeByte(':');
    needsComma = false;
    return this;
  }

  private void beginValue() {
    if (needsComma) {
      writeByte(',');
    }
    needsComma = true;
  }

  private JsonWriter beginContainer(char bracket) {
    beginValue();
    writeByte(bracket);
    needsComma = false;
    return this;
  }

  private JsonWriter endContainer(char bracket) {
    writeByte(bracket);
    needsComma = true;
    return this;
  }

  private void writeByte(char character) {
    ensureCapacity(1);
    bytes[length++] = (byte) character;
  }

  private void writeUtf8(String text) {
    for (int start = 0; start < text.length(); ) {
      int end = Math.min(text.length(), start + MAX_SLICE_LENGTH);
      if (end < text.length() && Character.isLowSurrogate(text.charAt(end))) {
        end--;
      }
      byte[] encoded = text.substring(start, end).getBytes(UTF_8);
      writeBytes(encoded, 0, encoded.length);
      start = end;
    }
  }

  private void writeBytes(byte[] source, int offset, int byteCount) {
    ensureCapacity(byteCount);
    System.arraycopy(source, offset, bytes, length, byteCount);
    length += byteCount;
  }

  private void ensureCapacity(int addedBytes) {
    if (addedBytes > bytes.length - length) {
      growBuffer(addedBytes);
    }
  }

  private void growBuffer(int addedBytes) {
    if (segmentSink == null) {
      bytes = Arrays.copyOf(bytes, 2 * length + addedBytes);
    } else if (length + addedBytes <= SEGMENT_BYTES) {
      bytes = Arrays.copyOf(bytes, Math.min(SEGMENT_BYTES, 2 * length + addedBytes));
    } else {
      segmentSink.accept(length == bytes.length ? bytes : toByteArray());
      bytes = new byte[Math.max(SEGMENT_BYTES, addedBytes)];
      length = 0;
    }
  }
}
