package io.orgledger.acceptance.soak;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.workload.Tasks;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Sends valid requests through the load balancer, and reports any answer that calls one invalid.
 */
final class SoakClient {
  private static final int NO_RESPONSE = 0;
  private static final int RETAINED_BYTES = 256 << 10;
  private static final long ATTEMPT_TIMEOUT_SECONDS = 60;
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);
  private static final Set<Integer> DEFINITIVE_STATUSES = Set.of(200, 201, 202, 404, 409, 410);
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(NO_RESPONSE, 408, 429, 503, 504);

  private final HttpClient client = newHttpClient();
  private final LoadBalancer balancer;
  private final String token;
  private final SoakReport report;

  /**
   * One request, whose attempts share an idempotency key.
   *
   * @param route the method and the path template, as in the OpenAPI document
   * @param target the path and the query
   */
  @SuppressWarnings("ArrayRecordComponent") // Concurrent requests share one large body.
  record Operation(String route, String target, byte[] body, String idempotencyKey) {
    /** Fills the parameters of {@code template}, such as {@code GET /v1/orgs?limit={limit}}. */
    static Operation of(String template, Object... parameters) {
      String target = template.substring(template.indexOf('/'));
      for (Object parameter : parameters) {
        target = target.replaceFirst("\\{\\w+}", parameter.toString());
      }
      return new Operation(
          template.replaceFirst("\\?.*", ""), target, new byte[0], UUID.randomUUID().toString());
    }

    Operation withBody(JsonNode json) {
      return withBody(json.toString().getBytes(UTF_8));
    }

    Operation withBody(byte[] bytes) {
      return new Operation(route, target, bytes, idempotencyKey);
    }
  }

  /** A response, with the first {@link #RETAINED_BYTES} of its body. */
  record Answer(int status, String body) {
    JsonNode parseBody() {
      return Json.parseText(body);
    }
  }

  SoakClient(LoadBalancer balancer, String token, SoakReport report) {
    this.balancer = balancer;
    this.token = token;
    this.report = report;
  }

  static HttpClient newHttpClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }

  static boolean isDefinitive(int status) {
    return DEFINITIVE_STATUSES.contains(status);
  }

  Answer sendWithRetries(Operation operation) {
    Answer[] answer = new Answer[1];
    retryUntil(
        operation.target(),
        () -> {
          answer[0] = sendOnce(operation);
          return !RETRYABLE_STATUSES.contains(answer[0].status());
        });
    return answer[0];
  }

  /** Repeats {@code attempt}, with backoff, until it returns true. */
  void retryUntil(String subject, BooleanSupplier attempt) {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    for (long delayMillis = 20;
        !attempt.getAsBoolean();
        delayMillis = Math.min(2 * delayMillis, 2000)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        report.addViolation(subject + " was not served within " + RETRY_TIMEOUT.toSeconds() + " s");
        return;
      }
      Tasks.sleepMillis(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis));
    }
  }

  Answer sendOnce(Operation operation) {
    String method = operation.route().substring(0, operation.route().indexOf(' '));
    HttpRequest.Builder request =
        HttpRequest.newBuilder(balancer.selectReplica().resolve(operation.target()))
            .header("Authorization", "Bearer " + token)
            .method(
                method,
                operation.body().length == 0
                    ? HttpRequest.BodyPublishers.noBody()
                    : publishBody(operation.body()));
    if (!method.equals("GET") && !operation.route().equals("POST /v1/events")) {
      request.header("Idempotency-Key", operation.idempotencyKey());
    }
    Answer answer = sendRequest(request.build());
    int status = answer.status();
    report.countStatus(operation.route(), status);
    if (!isDefinitive(status) && !RETRYABLE_STATUSES.contains(status)) {
      report.addViolation(
          "%s %s got %d %.300s".formatted(method, operation.target(), status, answer.body()));
    }
    return answer;
  }

  /** Returns the metrics of {@code replica}; empty if it does not answer. */
  String readMetrics(URI replica) {
    return sendRequest(
            HttpRequest.newBuilder(replica.resolve("/metrics"))
                .header("Authorization", "Bearer " + token)
                .build())
        .body();
  }

  /** Streams {@code body}, since {@code ofByteArray} would copy it for each concurrent request. */
  private static HttpRequest.BodyPublisher publishBody(byte[] body) {
    return HttpRequest.BodyPublishers.fromPublisher(
        HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)),
        body.length);
  }

  private Answer sendRequest(HttpRequest request) {
    var retained = new ByteArrayOutputStream();
    var response =
        client.sendAsync(
            request,
            HttpResponse.BodyHandlers.ofByteArrayConsumer(
                chunk ->
                    chunk
                        .filter(unused -> retained.size() < RETAINED_BYTES)
                        .ifPresent(retained::writeBytes)));
    try {
      int status = response.get(ATTEMPT_TIMEOUT_SECONDS, TimeUnit.SECONDS).statusCode();
      return new Answer(status, retained.toString(UTF_8));
    } catch (ExecutionException | TimeoutException e) {
      response.cancel(true);
      return new Answer(NO_RESPONSE, "");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for " + request.uri(), e);
    }
  }
}
