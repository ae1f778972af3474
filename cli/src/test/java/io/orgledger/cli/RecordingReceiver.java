package io.orgledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A webhook receiver on loopback. It declines the invoice {@code declined}, answers 500 for an
 * invoice or job whose id starts with {@code pending} until {@link #acceptAll}, and accepts the
 * rest.
 */
final class RecordingReceiver implements AutoCloseable {
  static final String SECRET = "whsec_dGhlLXNlY3JldC1vZi10aGUtbW9jay1wcm92aWRlcg==";

  /** Bodies by {@code webhook-id}. */
  final Map<String, JsonNode> failedWebhooks = new ConcurrentHashMap<>();

  final Map<String, JsonNode> answeredWebhooks = new ConcurrentHashMap<>();

  private final HttpServer server;
  private volatile boolean acceptsAll;

  RecordingReceiver() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  void acceptAll() {
    acceptsAll = true;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode body = ReplicaApi.MAPPER.readTree(exchange.getRequestBody());
      String id = body.at("/data/invoice/id").asText() + body.at("/data/job_id").asText();
      boolean fails = id.startsWith("pending") && !acceptsAll;
      (fails ? failedWebhooks : answeredWebhooks)
          .put(exchange.getRequestHeaders().getFirst("webhook-id"), body);
      String status = id.equals("declined") ? "declined" : "paid";
      byte[] answer = ("{\"status\":\"" + status + "\"}").getBytes(UTF_8);
      exchange.sendResponseHeaders(fails ? 500 : 200, answer.length);
      exchange.getResponseBody().write(answer);
    }
  }
}
