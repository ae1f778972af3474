package io.orgledger.acceptance.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.history.Request;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Sends single attempts over HTTP, and records each. Thread-safe. */
final class ApiClient {
  private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;

  /** Short values provoke {@code unknown} and {@code unavailable}; long ones span a failover. */
  private static final long[] LOAD_TIMEOUTS_MILLIS = {
    40, 300, 1000, 2500, 2500, 2500, DEFAULT_TIMEOUT_MILLIS
  };

  private static final long CLIENT_TIMEOUT_MARGIN_MILLIS = 1000;

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final Deployment deployment;
  private final Recorder recorder;

  ApiClient(Deployment deployment, Recorder recorder) {
    this.deployment = deployment;
    this.recorder = recorder;
  }

  /** Sends a batch of events, or one request of another kind. Returns one call for each. */
  List<Call> sendRequests(URI replica, List<Request> requests) {
    Phase phase = recorder.getPhase();
    long timeoutMillis =
        phase == Phase.LOAD
            ? LOAD_TIMEOUTS_MILLIS[ThreadLocalRandom.current().nextInt(LOAD_TIMEOUTS_MILLIS.length)]
            : DEFAULT_TIMEOUT_MILLIS;
    return exchangeRequests(replica, requests, phase, timeoutMillis);
  }

  Call sendRequest(URI replica, Request request) {
    return sendRequests(replica, List.of(request)).get(0);
  }

  Call sendRequest(URI replica, Request request, long timeoutMillis) {
    return exchangeRequests(replica, List.of(request), recorder.getPhase(), timeoutMillis).get(0);
  }

  private List<Call> exchangeRequests(
      URI replica, List<Request> requests, Phase phase, long timeoutMillis) {
    Request first = requests.get(0);
    boolean isBatch = first.kind() == Kind.EVENT;
    boolean isStreamed = isBatch && ThreadLocalRandom.current().nextBoolean();
    JsonNode body =
        isBatch
            ? Json.newObject("events", requests.stream().map(Request::body).toList())
            : first.body();
    HttpRequest httpRequest = buildRequest(replica, first, body, timeoutMillis, isStreamed);

    HttpExchange exchange = new HttpExchange(recorder::getTimeMicros);
    long startMicros = recorder.getTimeMicros();
    exchange.sendRequest(client, httpRequest, timeoutMillis + CLIENT_TIMEOUT_MARGIN_MILLIS);
    List<Answer> answers =
        isStreamed && exchange.getStatus() <= 200
            ? splitStream(exchange, requests.size())
            : splitBody(exchange, requests.size(), isBatch);

    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      Answer answer = answers.get(index);
      calls.add(
          recorder.recordCall(
              new Call(
                  requests.get(index),
                  phase,
                  replica.getAuthority(),
                  startMicros,
                  answer.endMicros(),
                  answer.status(),
                  exchange.isReplayed(),
                  answer.body())));
    }
    return calls;
  }

  private record Answer(int status, long endMicros, JsonNode body) {}

  /** A batch with the wrong number of results gives every event the whole, malformed body. */
  private List<Answer> splitBody(HttpExchange exchange, int requestCount, boolean isBatch) {
    long endMicros = recorder.getTimeMicros();
    JsonNode body = Json.parseText(exchange.getBody());
    JsonNode results = body.path("results");
    List<Answer> answers = new ArrayList<>();
    for (int index = 0; index < requestCount; index++) {
      JsonNode result = isBatch && results.size() == requestCount ? results.get(index) : body;
      answers.add(new Answer(exchange.getStatus(), endMicros, result));
    }
    return answers;
  }

  /** In a complete stream, an index that is missing or repeated gets an empty, malformed result. */
  private List<Answer> splitStream(HttpExchange exchange, int requestCount) {
    List<HttpExchange.Line> lines = exchange.getLines();
    Answer missing = new Answer(exchange.getStatus(), recorder.getTimeMicros(), Json.newObject());
    List<Answer> answers = new ArrayList<>(Collections.nCopies(requestCount, missing));
    boolean[] isAnswered = new boolean[requestCount];
    for (HttpExchange.Line line : lines) {
      JsonNode result = Json.parseText(line.text());
      int index = result.path("index").asInt(-1);
      if (index >= 0 && index < requestCount) {
        answers.set(
            index,
            new Answer(200, line.arrivalMicros(), isAnswered[index] ? Json.newObject() : result));
        isAnswered[index] = true;
      }
    }
    return answers;
  }

  private HttpRequest buildRequest(
      URI replica, Request request, JsonNode body, long timeoutMillis, boolean isStreamed) {
    Kind kind = request.kind();
    String path =
        kind.getPathTemplate()
            .replace("{org}", encodeText(request.org()))
            .replace("{target}", encodeText(request.target()));
    path += (path.contains("?") ? "&" : "?") + "timeout_ms=" + timeoutMillis;
    boolean isPaged =
        kind == Kind.LIST_INVOICES || kind == Kind.LIST_ORGS || kind == Kind.SCAN_ORGS;
    if (isPaged && !request.target().isEmpty()) {
      path += "&cursor=" + encodeText(request.target());
    }
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(replica.resolve(path))
            .header("Accept", isStreamed ? "application/x-ndjson" : "application/json");
    if (body.isEmpty()) {
      builder.method(kind.getMethod(), BodyPublishers.noBody());
    } else {
      builder
          .method(kind.getMethod(), BodyPublishers.ofString(body.toString()))
          .header("Content-Type", "application/json");
    }
    if (kind.isWrite() && kind != Kind.EVENT) {
      builder.header("Idempotency-Key", request.requestId());
    }
    String token =
        kind == Kind.ERASE || kind == Kind.DRY_RUN_ERASE
            ? deployment.adminToken()
            : deployment.apiToken();
    if (!token.isEmpty()) {
      builder.header("Authorization", "Bearer " + token);
    }
    return builder.build();
  }

  private static String encodeText(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
