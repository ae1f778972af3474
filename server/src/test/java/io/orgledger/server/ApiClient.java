package io.orgledger.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Sends requests to one server, and checks every answer against the OpenAPI document. JSON in tests
 * is written with single quotes.
 */
record ApiClient(HttpClient http, String baseUrl) {
  private static final HttpClient PLAIN_HTTP = HttpClient.newHttpClient();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  static final OpenApiChecker OPEN_API = new OpenApiChecker(readOpenApi());

  record Answer(HttpResponse<String> response) {
    /** Returns the body, after asserting the status. */
    JsonNode expectStatus(int status) {
      assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
      return parseJson(response.body());
    }

    /** Returns the problem's detail. */
    String expectProblem(int status, String code) {
      JsonNode problem = expectStatus(status);
      assertThat(problem.get("code").asText()).as(response.body()).isEqualTo(code);
      return problem.get("detail").asText();
    }
  }

  ApiClient(LedgerServer server) {
    this(PLAIN_HTTP, server.getUrl());
  }

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static JsonNode toJson(String singleQuoted) {
    return parseJson(singleQuoted.replace('\'', '"'));
  }

  static String encodeSegment(String identifier) {
    return URLEncoder.encode(identifier, UTF_8).replace("+", "%20");
  }

  static String formatEvent(String id, String org, String meter, Object quantity, Object time) {
    return "{'id':'"
        + id
        + "','org':'"
        + org
        + "','meter':'"
        + meter
        + "','quantity':"
        + quantity
        + ",'timestamp':'"
        + time
        + "'}";
  }

  static void waitUntil(BooleanSupplier condition) {
    Instant deadline = Instant.now().plus(TIMEOUT);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as("the condition holds before the timeout").isBefore(deadline);
      LockSupport.parkNanos(20_000_000);
    }
  }

  JsonNode getJson(String path) {
    return sendRequest("GET", path, "").expectStatus(200);
  }

  /** Returns the items of all pages. {@code path} must have a query. */
  List<JsonNode> listItems(String path, String member) {
    List<JsonNode> items = new ArrayList<>();
    String cursor = "";
    while (cursor != null) {
      JsonNode page = getJson(path + "&cursor=" + cursor);
      page.get(member).forEach(items::add);
      cursor = page.get("next_cursor").textValue();
    }
    return items;
  }

  JsonNode postEvents(String... events) {
    return sendRequest("POST", "/v1/events", "{'events':[" + String.join(",", events) + "]}")
        .expectStatus(200)
        .get("results");
  }

  /** Sends a write with a new idempotency key. */
  Answer sendWrite(String method, String path, String body) {
    return sendRequest(method, path, body, "Idempotency-Key", UUID.randomUUID().toString());
  }

  Answer sendRequest(String method, String path, String body, String... headers) {
    return sendBytes(method, path, body.replace('\'', '"').getBytes(UTF_8), headers);
  }

  Answer sendBytes(String method, String path, byte[] body, String... headers) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .timeout(TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    HttpRequest request = (headers.length == 0 ? builder : builder.headers(headers)).build();
    HttpResponse<String> response =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    String contentType = response.headers().firstValue("content-type").orElseThrow();
    if (contentType.endsWith("json")) {
      for (String value :
          contentType.endsWith("ndjson")
              ? response.body().lines().toList()
              : List.of(response.body())) {
        OPEN_API.checkAnswer(
            method,
            request.uri().getRawPath(),
            response.statusCode(),
            contentType,
            parseJson(value));
      }
    }
    return new Answer(response);
  }

  private static JsonNode readOpenApi() {
    try (var document = LedgerServer.class.getResourceAsStream("endpoint/openapi.json")) {
      return MAPPER.readTree(document);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
