package io.orgledger.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.json.JsonParsers;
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

  // Numbers are read as text, so that a long one rejects only its own event.
  private static final JsonParsers PARSERS = new JsonParsers(Integer.MAX_VALUE);

  private static final List<String> HEADER_ATTRIBUTES =
      List.of("specversion", "id", "source", "subject", "type", "time");

  private static final String ENVELOPE_SHAPE = "the body must be one object {\"events\": [...]}";

  /** {@code events} is empty only for an empty array outside an envelope. */
  public record ParsedBatch(List<ParsedEvent> events, boolean hasEnvelope) {}

  private final JsonParser parser;
  private final EventParser eventParser;
  private final List<ParsedEvent> events = new ArrayList<>();
  private boolean hasEnvelope;

  private EventBatchParser(JsonParser parser, EventParser eventParser) {
    this.parser = parser;
    this.eventParser = eventParser;
  }

  public static ParsedBatch parseBatch(byte[] body) {
    try (JsonParser parser = PARSERS.createParser(body);
        var eventParser = new EventParser(parser)) {
      return new EventBatchParser(parser, eventParser).parseBody();
    } catch (IOException e) {
      throw JsonSyntax.toInputError(e);
    }
  }

  /** Parses a CloudEvent in the binary mode, whose body is its data. */
  public static ParsedBatch parseBinaryCloudEvent(
      byte[] body, Function<String, @Nullable String> findAttribute) {
    try (JsonParser parser = PARSERS.createParser(body);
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
        parseEvent();
      }
    }
    return new ParsedBatch(events, hasEnvelope);
  }

  /** Parses an envelope if the object has the member {@code events}, and otherwise an event. */
  private void parseFirstObject() throws IOException {
    String otherName = null;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      JsonToken token = parser.nextToken();
      if (!name.equals("events")) {
        otherName = token == JsonToken.VALUE_NULL ? otherName : name;
        eventParser.readMember(name);
      } else if (token == JsonToken.START_ARRAY && !hasEnvelope) {
        hasEnvelope = true;
        eventParser.clearMembers();
        parseArray();
      } else {
        throw new InvalidInputException(ENVELOPE_SHAPE + ", with one events array");
      }
    }
    if (!hasEnvelope) {
      events.add(eventParser.finishEvent());
    } else if (otherName != null) {
      throw new InvalidInputException(
          ENVELOPE_SHAPE
              + ", but has the unknown member "
              + InvalidInputException.quoteText(otherName));
    }
  }

  private void parseArray() throws IOException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      parseEvent();
    }
  }

  private void parseEvent() throws IOException {
    int maxCount = hasEnvelope ? MAX_ENVELOPE_EVENT_COUNT : MAX_SEQUENCE_EVENT_COUNT;
    if (events.size() == maxCount) {
      throw new Problem(
          413,
          "limit_exceeded",
          "a request may have at most " + maxCount + " events; none was applied");
    }
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      events.add(new InvalidEvent(null, null, "an event must be an object"));
      return;
    }
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      eventParser.readMember(name);
    }
    events.add(eventParser.finishEvent());
  }
}
