package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.orgledger.api.KeyPartition;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Calls one replica's HTTP API, and retries what it answers with a retryable status. Thread-safe.
 */
final class ReplicaApi {
  static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 503, 504);
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final long FIRST_BACKOFF_MILLIS = 100;
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  /** That request has no pages, so its duration grows with the number of organizations. */
  private static final Duration LOST_HEADS_TIMEOUT = Duration.ofMinutes(30);

  private final HttpClient http;
  private final String baseUrl;
  private final @Nullable String apiToken;

  /** Receives one page of a listing. */
  interface PageHandler {
    void handlePage(JsonNode page) throws IOException, InterruptedException;
  }

  /** An answer with a problem document. */
  static final class ProblemException extends IOException {
    private static final long serialVersionUID = 1;

    final String code;

    ProblemException(String code, String message) {
      super(message);
      this.code = code;
    }
  }

  ReplicaApi(HttpClient http, String baseUrl, @Nullable String apiToken) {
    this.http = http;
    this.baseUrl = baseUrl;
    this.apiToken = apiToken;
  }

  static String formatOrgPath(String org) {
    return "/v1/orgs/" + encodeSegment(org);
  }

  static String encodeSegment(String identifier) {
    return URLEncoder.encode(identifier, UTF_8).replace("+", "%20");
  }

  JsonNode getJson(String path) throws IOException, InterruptedException {
    return sendRequest(newRequest(path).build());
  }

  JsonNode postCommand(String path) throws IOException, InterruptedException {
    return sendRequest(
        newRequest(path)
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.noBody())
            .build());
  }

  /**
   * Reads all pages of a listing. {@code filter} is empty, or query parameters that start with an
   * ampersand.
   */
  void readPages(String path, String filter, PageHandler handler)
      throws IOException, InterruptedException {
    String pageSize = path.startsWith("/v1/orgs/") ? "limit=1000" : "scan_limit=20000";
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = getJson(path + "?" + pageSize + "&cursor=" + cursor + filter);
      handler.handlePage(page);
      cursor = page.path("next_cursor").textValue();
    }
  }

  /** Like {@link #readPages}, for a listing of all organizations. Prints its progress. */
  void scanFleet(
      String path, KeyPartition partition, String filter, PrintWriter err, PageHandler handler)
      throws IOException, InterruptedException {
    var progress = new ProgressPrinter();
    var pageCount = new AtomicLong();
    readPages(
        path,
        filter + formatPartition("&", partition),
        page -> {
          handler.handlePage(page);
          progress.reportCount(err, pageCount.incrementAndGet(), "pages of " + path);
        });
  }

  /** Omits the default, since a replica of release 0.2.0 refuses the parameter. */
  private static String formatPartition(String separator, KeyPartition partition) {
    return partition.equals(KeyPartition.ALL) ? "" : separator + "partition=" + partition;
  }

  /** Returns the organizations whose heads are deleted. */
  List<String> listLostHeads(KeyPartition partition, PrintWriter err)
      throws IOException, InterruptedException {
    try {
      JsonNode answer =
          sendRequest(
              newRequest("/v1/lost-heads" + formatPartition("?", partition))
                  .timeout(LOST_HEADS_TIMEOUT)
                  .build());
      return answer.path("orgs").valueStream().map(JsonNode::asText).toList();
    } catch (ProblemException e) {
      if (!e.code.equals("not_found")) {
        throw e;
      }
      err.println(
          "warning: " + baseUrl + " runs an earlier release, which does not report deleted heads");
      return List.of();
    }
  }

  /** Prints {@link #listLostHeads} without {@code excludedOrgs}, and returns their count. */
  int reportLostHeads(KeyPartition partition, PrintWriter err, Set<String> excludedOrgs)
      throws IOException, InterruptedException {
    List<String> orgs =
        listLostHeads(partition, err).stream().filter(org -> !excludedOrgs.contains(org)).toList();
    orgs.forEach(org -> err.println(TextOutput.escapeText(org) + ": its head is absent"));
    return orgs.size();
  }

  private HttpRequest.Builder newRequest(String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path)).timeout(REQUEST_TIMEOUT);
    return apiToken == null ? request : request.header("Authorization", "Bearer " + apiToken);
  }

  private JsonNode sendRequest(HttpRequest request) throws IOException, InterruptedException {
    HttpResponse<String> response = sendAttempt(request);
    for (int attemptCount = 1;
        attemptCount < MAX_ATTEMPT_COUNT && RETRYABLE_STATUSES.contains(response.statusCode());
        attemptCount++) {
      Thread.sleep(FIRST_BACKOFF_MILLIS << (attemptCount - 1));
      response = sendAttempt(request);
    }
    String summary = baseUrl + " answered " + response.statusCode();
    JsonNode body;
    try {
      body = MAPPER.readTree(response.body());
    } catch (JsonProcessingException e) {
      throw new IOException(summary + " without JSON; --url must be a replica's --http address", e);
    }
    if (response.statusCode() == 401) {
      throw new IOException(summary + ": --api-token is missing or wrong");
    }
    if (response.statusCode() != 200) {
      throw new ProblemException(
          body.path("code").asText(),
          summary + ": " + TextOutput.escapeText(body.path("detail").asText()));
    }
    return body;
  }

  private HttpResponse<String> sendAttempt(HttpRequest request)
      throws IOException, InterruptedException {
    try {
      return http.send(request, HttpResponse.BodyHandlers.ofString(UTF_8));
    } catch (IOException e) {
      throw new IOException("no answer from --url " + baseUrl + ": " + e, e);
    }
  }
}
