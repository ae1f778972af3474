package io.orgledger.emulator.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.emulator.signature.SignatureV4;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A blocking, thread-safe client of an emulator's admin API. */
public final class AdminClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
  private final URI endpoint;
  private final @Nullable String secretKey;

  /** Creates a client for an emulator that has no secret key. */
  public AdminClient(URI endpoint) {
    this(endpoint, null);
  }

  public AdminClient(URI endpoint, @Nullable String secretKey) {
    this.endpoint = endpoint;
    this.secretKey = secretKey;
  }

  public Stats getStats() throws IOException {
    return AdminJson.decode(sendRequest("GET", "stats", null), Stats.class);
  }

  /** Returns the counts of each finished second from {@code startSecond}, in Unix time. */
  public RequestHistory getHistory(long startSecond) throws IOException {
    return AdminJson.decode(
        sendRequest("GET", "history/" + startSecond, null), RequestHistory.class);
  }

  public LatencyModel getLatencyModel() throws IOException {
    return AdminJson.decode(sendRequest("GET", "latency", null), LatencyModel.class);
  }

  public void setLatencyModel(LatencyModel model) throws IOException {
    sendRequest("PUT", "latency", model);
  }

  public void setLimits(ServiceLimits limits) throws IOException {
    sendRequest("PUT", "limits", limits);
  }

  public void setBehavior(Behavior behavior) throws IOException {
    sendRequest("PUT", "behavior", behavior);
  }

  /** Installs a rule after the existing ones, and returns its id. */
  public long addFault(FaultRule rule) throws IOException {
    return AdminJson.decode(sendRequest("POST", "faults", rule), FaultStatus.class).id();
  }

  public FaultStatus getFault(long id) throws IOException {
    return AdminJson.decode(sendRequest("GET", "faults/" + id, null), FaultStatus.class);
  }

  public List<FaultStatus> listFaults() throws IOException {
    return List.of(AdminJson.decode(sendRequest("GET", "faults", null), FaultStatus[].class));
  }

  /** Starts the requests that a rule holds, and keeps the rule. */
  public void releaseHeldRequests(long id) throws IOException {
    sendRequest("POST", "faults/" + id + "/release", null);
  }

  /** Removes a rule, and starts the requests that it holds. */
  public void removeFault(long id) throws IOException {
    sendRequest("DELETE", "faults/" + id, null);
  }

  /** Removes all rules, and starts the requests that they hold. */
  public void clearFaults() throws IOException {
    sendRequest("DELETE", "faults", null);
  }

  private byte[] sendRequest(String method, String resource, @Nullable Object value)
      throws IOException {
    URI uri = endpoint.resolve("/_admin/" + resource);
    byte[] body = value == null ? new byte[0] : AdminJson.encode(value);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .timeout(TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    if (secretKey != null) {
      SignatureV4.signRequest("admin", secretKey, method, uri, body, Instant.now())
          .forEach(request::header);
    }
    try {
      HttpResponse<byte[]> response =
          httpClient.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      if (response.statusCode() != 200) {
        String message = new String(response.body(), UTF_8);
        throw new IOException(
            method + " " + uri + " returned " + response.statusCode() + ": " + message);
      }
      return response.body();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(method + " " + uri + " was interrupted");
    }
  }
}
