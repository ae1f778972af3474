package io.orgledger.server.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.orgledger.json.ContentHash;
import io.orgledger.json.JsonParsers;
import io.orgledger.json.JsonSyntax;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Timestamps;
import io.orgledger.server.http.Problem;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses the body of {@code POST /v1/events} in one pass. A syntax error refuses the whole request;
 * an invalid event affects only itself. Unknown members of an event are skipped: every member that
 * changes the result is required, so a misspelled one is reported as missing.
 */
public final class EventBatchParser {
  public static final int MAX_EVENT_COUNT = 1000;

  // Numbers are read as text, so that a long one rejects only its own event.
  private static final JsonParsers PARSERS = new JsonParsers(Integer.MAX_VALUE);
  private static final List<String> MEMBER_NAMES =
      List.of("id", "org", "meter", "quantity", "timestamp", "properties");

  private static final String BODY_SHAPE = "the body must be one object {\"events\": [...]}";

  /** One element of the batch. {@code id} and {@code org} are echoed in its result. */
  public sealed interface ParsedEvent {
    @Nullable String id();

    @Nullable String org();
  }

  public record ValidEvent(String id, String org, UsageEvent event) implements ParsedEvent {}

  public record InvalidEvent(@Nullable String id, @Nullable String org, String reason)
      implements ParsedEvent {}

  private final JsonParser parser;
  private @Nullable String firstError;

  private EventBatchParser(JsonParser parser) {
    this.parser = parser;
  }

  public static List<ParsedEvent> parseBatch(byte[] body) {
    try (JsonParser parser = PARSERS.createParser(body)) {
      return new EventBatchParser(parser).parseBody();
    } catch (IOException e) {
      throw JsonSyntax.toInputError(e);
    }
  }

  private List<ParsedEvent> parseBody() throws IOException {
    List<ParsedEvent> events = null;
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw new InvalidInputException(BODY_SHAPE);
    }
    for (String name; (name = parser.nextFieldName()) != null; ) {
      JsonToken token = parser.nextToken();
      if (!name.equals("events")) {
        parser.skipChildren();
        if (token != JsonToken.VALUE_NULL) {
          throw new InvalidInputException(
              BODY_SHAPE + ", but has the unknown member " + InvalidInputException.quoteText(name));
        }
      } else if (token == JsonToken.START_ARRAY && events == null) {
        events = parseEvents();
      } else {
        throw new InvalidInputException(BODY_SHAPE + ", with one events array");
      }
    }
    if (parser.nextToken() != null) {
      throw new InvalidInputException(BODY_SHAPE + ", but another value follows it");
    }
    if (events == null || events.isEmpty()) {
      throw new InvalidInputException(BODY_SHAPE + ", with 1 to " + MAX_EVENT_COUNT + " events");
    }
    return events;
  }

  private List<ParsedEvent> parseEvents() throws IOException {
    List<ParsedEvent> events = new ArrayList<>();
    for (JsonToken token; (token = parser.nextToken()) != JsonToken.END_ARRAY; ) {
      if (events.size() == MAX_EVENT_COUNT) {
        throw new Problem(
            413,
            "limit_exceeded",
            "a request may have at most " + MAX_EVENT_COUNT + " events; none was applied");
      }
      if (token == JsonToken.START_OBJECT) {
        events.add(parseEvent());
      } else {
        parser.skipChildren();
        events.add(new InvalidEvent(null, null, "an event must be an object"));
      }
    }
    return events;
  }

  private ParsedEvent parseEvent() throws IOException {
    firstError = null;
    String id = null;
    String org = null;
    String meter = null;
    String quantity = null;
    String timestamp = null;
    long propertiesHash = 0;
    String properties = "";
    int memberBits = 0;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      int memberIndex = MEMBER_NAMES.indexOf(name);
      if (memberIndex >= 0) {
        if ((memberBits & (1 << memberIndex)) != 0) {
          recordError(name + " must occur once in an event");
        }
        memberBits |= 1 << memberIndex;
      }
      switch (name) {
        case "id" -> id = readIdentifier(name);
        case "org" -> org = readIdentifier(name);
        case "meter" -> meter = readIdentifier(name);
        case "quantity" -> quantity = readScalar(name);
        case "timestamp" -> timestamp = readScalar(name);
        case "properties" -> {
          var copier = new CopyingParser(parser);
          propertiesHash =
              ContentHash.hashValue(
                  copier, () -> recordError("each member of properties must occur once"));
          properties = copier.finishCopy();
        }
        default -> parser.skipChildren();
      }
    }
    if (firstError != null) {
      return new InvalidEvent(id, org, firstError);
    }
    try {
      return new ValidEvent(
          Identifiers.checkIdentifier("id", requireMember("id", id)),
          Identifiers.checkIdentifier("org", requireMember("org", org)),
          new UsageEvent(
              requireMember("meter", meter),
              parseQuantity(requireMember("quantity", quantity)),
              Timestamps.parseTimestamp("timestamp", requireMember("timestamp", timestamp)),
              propertiesHash,
              properties));
    } catch (InvalidInputException e) {
      return new InvalidEvent(id, org, String.valueOf(e.getMessage()));
    }
  }

  private static BigDecimal parseQuantity(String text) {
    return Decimals.parseDecimal("quantity", text);
  }

  /** Accepts an integer as its digits. {@code 1.0} could stand for several identifiers. */
  private @Nullable String readIdentifier(String name) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NUMBER_FLOAT) {
      recordError(name + " must be a string or an integer");
      return null;
    }
    return readScalar(name);
  }

  private @Nullable String readScalar(String name) throws IOException {
    JsonToken token = parser.currentToken();

    if (token == JsonToken.VALUE_STRING || token.isNumeric()) {
      return parser.getText();
    }
    if (token != JsonToken.VALUE_NULL) {
      recordError(name + " must not be a boolean, an array or an object");
      parser.skipChildren();
    }
    return null;
  }

  private void recordError(String reason) {
    if (firstError == null) {
      firstError = reason;
    }
  }

  private static String requireMember(String name, @Nullable String value) {
    if (value == null) {
      throw new InvalidInputException(name + " is required");
    }
    return value;
  }
}
