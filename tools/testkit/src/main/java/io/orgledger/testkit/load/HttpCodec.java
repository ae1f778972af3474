package io.orgledger.testkit.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orgledger.testkit.load.Answer.Status;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Encodes one worker's HTTP requests and decodes their response bodies. */
final class HttpCodec {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final String meter;
  private final String authorizationHeader;

  // All generated text is ASCII without characters that JSON or a URL would escape.
  private final StringBuilder head = new StringBuilder();
  private final StringBuilder body = new StringBuilder();
  private Instant timestamp = Instant.EPOCH;
  private String timestampText = "";

  HttpCodec(String meter, @Nullable String apiToken) {
    this.meter = meter;
    authorizationHeader = apiToken == null ? "" : "Authorization: Bearer " + apiToken + "\r\n";
  }

  /** A batch asks for NDJSON, so that each write's latency is its own. */
  static boolean isStreamed(List<Operation> operations) {
    return operations.size() > 1;
  }

  static Status getErrorStatus(int statusCode) {
    if (statusCode == 429 || statusCode == 503) {
      return Status.UNAVAILABLE;
    }
    return statusCode >= 500 ? Status.UNKNOWN : Status.REJECTED;
  }

  /** Encodes a batch of writes, one read, or for an empty list a readiness probe. */
  ByteBuf encodeRequest(ByteBufAllocator allocator, String host, List<Operation> operations) {
    head.setLength(0);
    body.setLength(0);
    if (operations.isEmpty()) {
      head.append("GET /readyz HTTP/1.1\r\n");
    } else if (operations.get(0).event == null) {
      head.append("GET /v1/orgs/").append(KeySpace.getKey(operations.get(0).keyIndex));
      head.append(
          operations.get(0).isListing
              ? "/entries?limit=" + Operation.LISTED_ENTRY_COUNT
              : "/usage");
      head.append(" HTTP/1.1\r\n");
    } else {
      if (Debits.isEntry(meter)) {
        encodeDebit(requireNonNull(operations.get(0).event));
      } else {
        encodeEvents(operations);
      }
      head.append("Content-Type: application/json\r\n");
      head.append("Content-Length: ").append(body.length()).append("\r\n");
      head.append(isStreamed(operations) ? "Accept: application/x-ndjson\r\n" : "");
    }
    head.append("Host: ").append(host).append("\r\n").append(authorizationHeader).append("\r\n");
    byte[] request = head.append(body).toString().getBytes(US_ASCII);
    return allocator.directBuffer(request.length).writeBytes(request);
  }

  /** Decodes and consumes the complete lines of an NDJSON body. */
  void decodeResultLines(ByteBuf lines, ObjIntConsumer<Answer> consumer) throws IOException {
    int length = lines.indexOf(lines.writerIndex(), 0, (byte) '\n') + 1;
    if (length > 0) {
      try (JsonParser parser = JSON.createParser(lines.array(), 0, length)) {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
          decodeResult(parser, consumer);
        }
      }
      lines.skipBytes(length).discardReadBytes();
    }
  }

  /** Decodes the JSON response to a read or to a single write. */
  Answer decodeSingleAnswer(ByteBuf json, Operation operation, boolean isReplayed)
      throws IOException {
    try (JsonParser parser = JSON.createParser(json.array(), 0, json.writerIndex())) {
      if (operation.event == null) {
        return decodeUsage(parser);
      }
      if (Debits.isEntry(meter)) {
        JsonNode result = JSON.readTree(parser);
        return new Answer(
            isReplayed ? Status.DUPLICATE : Status.SAVED,
            result.path("round").asLong(),
            result.path("version").asLong(),
            null);
      }
      JsonToken token;
      do {
        token = parser.nextToken();
      } while (token != null && token != JsonToken.START_ARRAY);
      parser.nextToken();
      Answer[] result = new Answer[1];
      decodeResult(parser, (answer, index) -> result[0] = answer);
      return result[0];
    }
  }

  private void encodeDebit(Event event) {
    head.append("POST /v1/orgs/").append(KeySpace.getKey(event.keyIndex));
    head.append("/transactions HTTP/1.1\r\nIdempotency-Key: ").append(event.id).append("\r\n");
    body.append("{\"operations\":[{\"type\":\"add\",\"name\":\"").append(event.meter);
    body.append("\",\"amount\":").append(-event.quantity);
    body.append(",\"min\":").append(Debits.MIN_BALANCE).append("}]}");
  }

  private void encodeEvents(List<Operation> operations) {
    head.append("POST /v1/events HTTP/1.1\r\n");
    body.append("{\"events\":[");
    for (Operation operation : operations) {
      Event event = requireNonNull(operation.event);
      if (!event.timestamp.equals(timestamp)) {
        timestamp = event.timestamp;
        timestampText = timestamp.toString();
      }
      body.append("{\"id\":\"").append(event.id);
      body.append("\",\"org\":\"").append(KeySpace.KEY_PREFIX).append(event.keyIndex);
      body.append("\",\"meter\":\"").append(event.meter);
      body.append("\",\"quantity\":").append(event.quantity);
      body.append(event.properties.isEmpty() ? "" : ",\"properties\":").append(event.properties);
      body.append(",\"timestamp\":\"").append(timestampText).append("\"},");
    }
    body.setLength(body.length() - 1);
    body.append("]}");
  }

  private static void decodeResult(JsonParser parser, ObjIntConsumer<Answer> consumer)
      throws IOException {
    Status status = Status.UNKNOWN;
    long round = 0;
    long version = 0;
    int index = 0;
    String error = null;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      switch (field) {
        case "status" -> status = parseStatus(parser.getText());
        case "round" -> round = parser.getValueAsLong();
        case "version" -> version = parser.getValueAsLong();
        case "index" -> index = parser.getIntValue();
        case "error" -> error = findText(parser, "code");
        default -> parser.skipChildren();
      }
    }
    consumer.accept(new Answer(status, round, version, error), index);
  }

  private Answer decodeUsage(JsonParser parser) throws IOException {
    long round = 0;
    long version = 0;
    String total = null;
    parser.nextToken();
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      switch (field) {
        case "round" -> round = parser.getLongValue();
        case "version" -> version = parser.getLongValue();
        case "meters" -> total = findText(parser, meter, "total");
        default -> parser.skipChildren();
      }
    }
    return new Answer(Status.READ, round, version, total == null ? "0" : total);
  }

  /** Consumes the current object, and returns the text at {@code path} in it. */
  private static @Nullable String findText(JsonParser parser, String... path) throws IOException {
    JsonNode node = JSON.readTree(parser);
    for (String field : path) {
      node = node.path(field);
    }
    return node.textValue();
  }

  private static Status parseStatus(String text) throws IOException {
    return switch (text) {
      case "saved" -> Status.SAVED;
      case "duplicate" -> Status.DUPLICATE;
      case "rejected" -> Status.REJECTED;
      case "unavailable" -> Status.UNAVAILABLE;
      case "unknown" -> Status.UNKNOWN;
      default -> throw new IOException("unexpected result status: " + text);
    };
  }
}
