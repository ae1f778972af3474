package io.orgledger.acceptance.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.history.Request;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A payment provider that decides once per {@code webhook-id}, and declines a third of them. It
 * fails some first attempts with 500, and drops the response of others.
 */
public final class MockProvider implements AutoCloseable {
  private static final int BACKLOG = 1024;

  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final WebhookVerifier verifier;
  private final Recorder recorder;
  private final Set<String> receivedWebhookIds = ConcurrentHashMap.newKeySet();
  private final Set<String> receivedJobIds = ConcurrentHashMap.newKeySet();
  private final Set<String> unansweredOrgs = ConcurrentHashMap.newKeySet();

  public MockProvider(InetSocketAddress address, String secret, Recorder recorder)
      throws IOException {
    verifier = new WebhookVerifier(secret);
    this.recorder = recorder;
    server = HttpServer.create(address, BACKLOG);
    server.setExecutor(executor);
    server.createContext("/", this::handleWebhook);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  public Set<String> getReceivedJobIds() {
    return receivedJobIds;
  }

  /** Decides each charge of {@code org}, but drops its response until {@link #deliverAnswers}. */
  void dropAnswers(String org) {
    unansweredOrgs.add(org);
  }

  void deliverAnswers(String org) {
    unansweredOrgs.remove(org);
  }

  private void handleWebhook(HttpExchange exchange) throws IOException {
    try (exchange) {
      String bodyText = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      long startMicros = recorder.getTimeMicros();
      String id = getHeader(exchange, "webhook-id");
      boolean isSignatureValid =
          verifier.isSignatureValid(
              id,
              getHeader(exchange, "webhook-timestamp"),
              bodyText,
              getHeader(exchange, "webhook-signature"));
      int status = receivedWebhookIds.add(id) ? drawFirstStatus() : 200;
      String decision = Math.floorMod(id.hashCode(), 3) == 0 ? "declined" : "paid";
      JsonNode body = Json.parseText(bodyText);
      JsonNode data = body.path("data");
      if (unansweredOrgs.contains(Json.getText(data, "org"))) {
        status = Call.NO_RESPONSE;
      }
      recorder.recordCall(
          new Request(Kind.WEBHOOK, Json.getText(data, "org"), "", id, body),
          startMicros,
          status,
          Json.newObject("status", decision, "signature_valid", isSignatureValid));
      receivedJobIds.add(Json.getText(data, "job_id"));

      // The delay widens the interval in which a fault hits a delivery.
      Tasks.sleepMillis(ThreadLocalRandom.current().nextInt(200));
      if (status != Call.NO_RESPONSE) {
        ObjectNode answer = Json.newObject("status", decision);
        if (decision.equals("paid") && data.has("invoice")) {
          answer.set("amount", data.at("/invoice/total"));
          answer.set("currency", data.at("/invoice/currency"));
        }
        byte[] response = answer.toString().getBytes(UTF_8);
        exchange.sendResponseHeaders(status, response.length);
        exchange.getResponseBody().write(response);
      }
    }
  }

  private static int drawFirstStatus() {
    return switch (ThreadLocalRandom.current().nextInt(10)) {
      case 0 -> 500;
      case 1 -> Call.NO_RESPONSE;
      default -> 200;
    };
  }

  private static String getHeader(HttpExchange exchange, String name) {
    return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdown();
  }
}
