package io.orgledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a fleet answered before it was killed, and the checks that a later fleet on the same bucket
 * agrees with it. Answers may gain members, but must keep the recorded ones.
 *
 * @param endMillis the wall clock at the kill
 * @param eventBatches bodies for {@code POST /v1/events}, whose events were all saved
 * @param writes the other writes, each with its first answer
 * @param reads the final state
 * @param pendingWebhooks the body of each webhook that has no answer yet, by {@code webhook-id}
 */
record FleetRecording(
    long endMillis,
    List<String> eventBatches,
    List<Exchange> writes,
    List<Exchange> reads,
    Map<String, JsonNode> pendingWebhooks) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** A takeover or a further delivery attempt changes these members. */
  private static final Set<String> VOLATILE_MEMBERS =
      Set.of("round", "version", "attempt_count", "next_attempt_at", "last_error");

  /** One request and its answer. An empty {@code idempotencyKey} is not sent. */
  record Exchange(
      String method, String path, String idempotencyKey, String body, int status, JsonNode answer) {
    static Exchange send(URI url, String method, String path, String idempotencyKey, String body)
        throws IOException, InterruptedException {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(url + path))
              .header("Authorization", "Bearer " + FleetWorkload.ADMIN_TOKEN)
              .method(method, HttpRequest.BodyPublishers.ofString(body));
      if (!idempotencyKey.isEmpty()) {
        request.header("Idempotency-Key", idempotencyKey);
      }
      HttpResponse<String> response =
          HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
      JsonNode answer = ReplicaApi.MAPPER.readTree(response.body());
      return new Exchange(method, path, idempotencyKey, body, response.statusCode(), answer);
    }

    private Exchange repeatRequest(URI url) throws IOException, InterruptedException {
      Exchange repeated = send(url, method, path, idempotencyKey, body);
      assertThat(repeated.status).as("%s %s: %s", method, path, repeated.answer).isEqualTo(status);
      assertContains(method + " " + path + " ", repeated.answer, answer);
      return repeated;
    }
  }

  static JsonNode getJson(URI url, String path) throws IOException, InterruptedException {
    Exchange exchange = Exchange.send(url, "GET", path, "", "");
    assertThat(exchange.status()).as("GET %s: %s", path, exchange.answer()).isEqualTo(200);
    return exchange.answer();
  }

  static List<String> postEvents(URI url, String batch) throws IOException, InterruptedException {
    return Exchange.send(url, "POST", "/v1/events", "", batch)
        .answer()
        .path("results")
        .findValuesAsText("status");
  }

  /** Returns the recorded answer to {@code GET path}. */
  JsonNode getRead(String path) {
    return reads.stream().filter(read -> read.path().equals(path)).findAny().orElseThrow().answer();
  }

  void verifyReads(URI url) throws IOException, InterruptedException {
    for (Exchange read : reads) {
      assertThat(read.repeatRequest(url).answer().path("version").asLong())
          .as("version of " + read.path())
          .isGreaterThanOrEqualTo(read.answer().path("version").asLong());
    }
  }

  /** Repeats every write, and requires the first answer, including its version. */
  void verifyRetries(URI url) throws IOException, InterruptedException {
    for (String batch : eventBatches) {
      assertThat(Exchange.send(url, "POST", "/v1/events", "", batch).answer().path("results"))
          .isNotEmpty()
          .allMatch(FleetRecording::isRecognized);
    }
    for (Exchange write : writes) {
      assertThat(write.repeatRequest(url).answer().path("version"))
          .as("version of " + write.path())
          .isEqualTo(write.answer().path("version"));
    }
  }

  /**
   * An earlier release, or its export, answers the event of an erased organization as a duplicate.
   */
  private static boolean isRecognized(JsonNode result) {
    return result.path("status").asText().equals("duplicate")
        || (result.path("org").asText().startsWith("erased")
            && result.at("/error/code").asText().equals("erased"));
  }

  /** Asserts that {@code actual} equals {@code expected}, apart from new and volatile members. */
  static void assertContains(String pointer, JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      expected.properties().stream()
          .filter(member -> !VOLATILE_MEMBERS.contains(member.getKey()))
          .forEach(
              member ->
                  assertContains(
                      pointer + "/" + member.getKey(),
                      actual.path(member.getKey()),
                      member.getValue()));
      if (pointer.endsWith("/meters")) {
        assertThat(actual.size()).as(pointer + ": " + actual).isEqualTo(expected.size());
      }
    } else if (expected.isArray()) {
      assertThat(actual.size()).as(pointer + ": " + actual).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContains(pointer + "/" + index, actual.path(index), expected.get(index));
      }
    } else {
      assertThat(actual.toString()).as(pointer).isEqualTo(expected.toString());
    }
  }
}
