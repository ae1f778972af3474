package io.orgledger.testkit.chaos;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Outcome;
import io.orgledger.testkit.load.KeySpace;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Sends a write to random replicas until its outcome is known, and records every attempt. */
final class LedgerClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration SERVER_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration CLIENT_TIMEOUT = SERVER_TIMEOUT.plusSeconds(1);
  private static final int MAX_BACKOFF_MILLIS = 500;

  /** The share of successful writes that are sent once more, as after a lost answer. */
  private static final double REPLAY_PROBABILITY = 0.05;

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Deployment deployment;
  private final HistoryWriter history;
  private final Duration retryTimeout;

  /**
   * One write.
   *
   * @param template the fields of each attempt that describe the request
   * @param path relative to the organization's URL
   * @param decodeResult copies the fields of a successful answer to an attempt
   */
  record Request(
      Attempt template,
      String method,
      String path,
      String body,
      BiConsumer<JsonNode, Attempt.Builder> decodeResult) {}

  LedgerClient(Deployment deployment, HistoryWriter history, Duration retryTimeout) {
    this.deployment = deployment;
    this.history = history;
    this.retryTimeout = retryTimeout;
  }

  CompletableFuture<Void> sendWrite(Request request) {
    return sendUntilAnswered(request, HistoryWriter.getMicros());
  }

  private CompletableFuture<Void> sendUntilAnswered(Request request, long firstMicros) {
    long startMicros = HistoryWriter.getMicros();
    Attempt.Builder attempt =
        request.template().toBuilder()
            .setStartMicros(startMicros)
            .setDelayMicros(startMicros - firstMicros);
    return sendAttempt(request, attempt)
        .thenCompose(
            outcome -> {
              long nowMicros = HistoryWriter.getMicros();
              history.writeAttempt(
                  attempt.setOutcome(outcome).setDurationMicros(nowMicros - startMicros));
              ThreadLocalRandom random = ThreadLocalRandom.current();
              if (outcome == Outcome.SAVED && random.nextDouble() < REPLAY_PROBABILITY) {
                return sendWrite(request);
              }
              if (EnumSet.of(Outcome.SAVED, Outcome.DUPLICATE, Outcome.REJECTED).contains(outcome)
                  || nowMicros - firstMicros > TimeUnit.MICROSECONDS.convert(retryTimeout)) {
                return CompletableFuture.completedFuture(null);
              }
              return new CompletableFuture<Long>()
                  .completeOnTimeout(
                      firstMicros, random.nextInt(MAX_BACKOFF_MILLIS), TimeUnit.MILLISECONDS)
                  .thenCompose(micros -> sendUntilAnswered(request, micros));
            });
  }

  private CompletableFuture<Outcome> sendAttempt(Request request, Attempt.Builder attempt) {
    List<URI> urls = deployment.getReplicaUrls();
    if (urls.isEmpty()) {
      return CompletableFuture.completedFuture(Outcome.NOT_SENT);
    }
    String path =
        "/v1/orgs/%s/%s?timeout_ms=%d"
            .formatted(
                KeySpace.getKey(attempt.getKeyIndex()), request.path(), SERVER_TIMEOUT.toMillis());
    URI replica = urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(replica.resolve(path))
            .timeout(CLIENT_TIMEOUT)
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", Long.toHexString(attempt.getId()))
            .method(request.method(), HttpRequest.BodyPublishers.ofString(request.body()));
    String token = deployment.getOperationsClient().bearerToken();
    if (token != null) {
      builder.header("Authorization", "Bearer " + token);
    }
    return httpClient
        .sendAsync(builder.build(), HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, failure) ->
                failure == null ? decodeAnswer(request, response, attempt) : Outcome.DISCONNECTED);
  }

  private static Outcome decodeAnswer(
      Request request, HttpResponse<String> response, Attempt.Builder attempt) {
    JsonNode body;
    try {
      body = JSON.readTree(response.body());
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(response + " has a body that is not JSON", e);
    }
    attempt.setRound(body.path("round").asLong()).setVersion(body.path("version").asLong());
    if (response.statusCode() / 100 == 2) {
      request.decodeResult().accept(body, attempt);
      boolean isReplayed = response.headers().firstValue("idempotent-replayed").isPresent();
      return isReplayed ? Outcome.DUPLICATE : Outcome.SAVED;
    }
    attempt.setErrorCode(body.path("code").asText());
    return switch (response.statusCode()) {
      case 429, 503 -> Outcome.UNAVAILABLE;
      case 504 -> Outcome.UNKNOWN;
      default -> Outcome.REJECTED;
    };
  }
}
