package io.orgledger.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.json.JsonSyntax;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.server.http.Problem;
import io.orgledger.server.json.ParsedEvent.InvalidEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Parses the body of {@code POST /v1/events} in one pass: the envelope {@code {"events": [...]}},
 * or a sequence of events and arrays of events. A syntax error refuses the whole request; an
 * invalid event affects only itself.
 */
public final class EventBatchParser {
  private static final int MAX_ENVELOPE_EVENT_COUNT = 1000;

  /** Log shippers fill 2 MB by default, and discard a batch that is refused as too large. */
  private static final int MAX_SEQUENCE_EVENT_COUNT = 25_000;

  private static final List<String> HEADER_ATTRIBUTES =
      List.of("specversion", "id", "source", "subject", "type", "time");

  private static final String ENVELOPE_SHAPE = "the body must be one object {\"events\": [...]}";

  /** {@code events} is empty only for an empty array outside an envelope. */
  public record ParsedBatch(List<ParsedEvent> events, boolean hasEnvelope) {}

  private final JsonParser parser;
  private final EventParser eventParser;
  private final List<ParsedEvent> events = new ArrayList<>();
  private boolean hasEnvelope;

  /** The length of the first object's {@code events} array, which may exceed the limit. */
  private int envelopeEventCount;

  private EventBatchParser(JsonParser parser, EventParser eventParser) {
    this.parser = parser;
    this.eventParser = eventParser;
  }

  public static ParsedBatch parseBatch(byte[] body) {
    try (JsonParser parser = EventParser.PARSERS.createParser(body);
        var eventParser = new EventParser(parser)) {
      return new EventBatchParser(parser, eventParser).parseBody();
    } catch (IOException e) {
      throw JsonSyntax.toInputError(e);
    }
  }

  /** Parses a CloudEvent in the binary mode, whose body is its data. */
  public static ParsedBatch parseBinaryCloudEvent(
      byte[] body, Function<String, @Nullable String> findAttribute) {
    try (JsonParser parser = EventParser.PARSERS.createParser(body);
        var event = new EventParser(parser)) {
      HEADER_ATTRIBUTES.forEach(name -> event.setAttribute(name, findAttribute.apply(name)));
      if (parser.nextToken() != null) {
        event.readMember("data");
      }
      if (parser.nextToken() != null) {
        throw new InvalidInputException("with ce-specversion, the body must be one JSON object");
      }
      return new ParsedBatch(List.of(event.finishEvent()), /* hasEnvelope= */ false);
    } catch (IOException e) {
      throw JsonSyntax.toInputError(e);
    }
  }

  private ParsedBatch parseBody() throws IOException {
    JsonToken token = parser.nextToken();
    if (token == JsonToken.START_OBJECT) {
      parseFirstObject();
      token = parser.nextToken();
    } else if (token != JsonToken.START_ARRAY) {
      throw new InvalidInputException(ENVELOPE_SHAPE + ", an event, an array of events, or NDJSON");
    }
    if (hasEnvelope && token != null) {
      throw new InvalidInputException(ENVELOPE_SHAPE + ", but another value follows it");
    }
    if (hasEnvelope && events.isEmpty()) {
      throw new InvalidInputException(
          ENVELOPE_SHAPE + ", with 1 to " + MAX_ENVELOPE_EVENT_COUNT + " events");
    }
    for (; token != null; token = parser.nextToken()) {
      if (token == JsonToken.START_ARRAY) {
        parseArray();
      } else {
        parseEvent(eventParser);
      }
    }
    return new ParsedBatch(events, hasEnvelope);
  }

  /**
   * Parses an envelope if the object has the member {@code events} and does not identify an event.
   * Only the object's end shows that, so no error of an envelope is thrown earlier.
   */
  private void parseFirstObject() throws IOException {
    String otherName = null;
    int memberCount = 0;
    boolean hasArray = false;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      JsonToken token = parser.nextToken();
      if (!name.equals("events")) {
        otherName = token == JsonToken.VALUE_NULL ? otherName : name;
        eventParser.readMember(name);
      } else if (++memberCount == 1 && token == JsonToken.START_ARRAY) {
        hasArray = true;
        parseEnvelopeArray();
      } else {
        parser.skipChildren();
      }
    }
    hasEnvelope = memberCount > 0 && !eventParser.identifiesEvent();
    if (!hasEnvelope) {
      events.clear();
      events.add(eventParser.finishEvent());
    } else if (memberCount > 1 || !hasArray) {
      throw new InvalidInputException(ENVELOPE_SHAPE + ", with one events array");
    } else if (envelopeEventCount > MAX_ENVELOPE_EVENT_COUNT) {
      throw createCountError(MAX_ENVELOPE_EVENT_COUNT);
    } else if (otherName != null) {
      throw new InvalidInputException(
          ENVELOPE_SHAPE
              + ", but has the unknown member "
              + InvalidInputException.quoteText(otherName));
    }
  }

  private void parseEnvelopeArray() throws IOException {
    try (var elementParser = new EventParser(parser)) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        if (++envelopeEventCount > MAX_ENVELOPE_EVENT_COUNT) {
          parser.skipChildren();
        } else {
          parseEvent(elementParser);
        }
      }
    }
  }

  private void parseArray() throws IOException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      parseEvent(eventParser);
    }
  }

  private static Problem createCountError(int maxCount) {
    return new Problem(
        413,
        "limit_exceeded",
        "a request may have at most " + maxCount + " events; none was applied");
  }

  private void parseEvent(EventParser memberParser) throws IOException {
    if (events.size() == MAX_SEQUENCE_EVENT_COUNT) {
      throw createCountError(MAX_SEQUENCE_EVENT_COUNT);
    }
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      events.add(new InvalidEvent(null, null, "an event must be an object"));
      return;
    }
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      memberParser.readMember(name);
    }
    events.add(memberParser.finishEvent());
  }
}
