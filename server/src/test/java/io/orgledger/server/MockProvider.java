package io.orgledger.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.standardwebhooks.Webhook;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** A payment provider on loopback. It verifies signatures with the Standard Webhooks library. */
final class MockProvider implements AutoCloseable {
  static final String SECRET = "whsec_dGhlLXNlY3JldC1vZi10aGUtbW9jay1wcm92aWRlcg==";

  /** One verified request. */
  record Call(String webhookId, int attempt, JsonNode body) {}

  enum Reply {
    PAID(200, "{\"status\":\"paid\"}"),
    PAID_700_USD(200, "{\"status\":\"paid\",\"amount\":700,\"currency\":\"usd\"}"),
    PAID_700_EUR(200, "{\"status\":\"paid\",\"amount\":\"700\",\"currency\":\"EUR\"}"),
    DECLINED(200, "{\"status\":\"declined\"}"),
    ERROR(500, "{\"status\":\"paid\"}"),
    MALFORMED(200, "<html>"),
    /** The connection closes without an answer, as if that was lost after the charge. */
    DROPPED(0, "");

    final int status;
    final String body;

    Reply(int status, String body) {
      this.status = status;
      this.body = body;
    }
  }

  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Call> calls = new CopyOnWriteArrayList<>();
  private final List<Throwable> violations = new CopyOnWriteArrayList<>();
  private final Map<String, Function<Call, Reply>> behaviorsByOrg = new ConcurrentHashMap<>();

  MockProvider() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/hook", this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/hook");
  }

  void setBehavior(String org, Function<Call, Reply> behavior) {
    behaviorsByOrg.put(org, behavior);
  }

  List<Call> getCalls(String org) {
    if (!violations.isEmpty()) {
      throw new AssertionError("a webhook was invalid", violations.get(0));
    }
    return calls.stream().filter(call -> getOrg(call).equals(org)).toList();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private static String getOrg(Call call) {
    return call.body().at("/data/org").asText();
  }

  private void handleRequest(HttpExchange exchange) {
    try (exchange) {
      String text = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      HttpHeaders headers = HttpHeaders.of(exchange.getRequestHeaders(), (name, value) -> true);
      new Webhook(SECRET).verify(text, headers);
      Call call =
          new Call(
              headers.firstValue("webhook-id").orElseThrow(),
              Integer.parseInt(headers.firstValue("orgledger-attempt").orElseThrow()),
              ApiClient.parseJson(text));
      ApiClient.OPEN_API.checkWebhook(call.body());
      calls.add(call);
      Reply reply = behaviorsByOrg.getOrDefault(getOrg(call), unused -> Reply.PAID).apply(call);
      if (reply != Reply.DROPPED) {
        exchange.sendResponseHeaders(reply.status, reply.body.length());
        exchange.getResponseBody().write(reply.body.getBytes(UTF_8));
      }
    } catch (IOException disconnected) {
      // The sender has stopped, and its successor delivers again.
    } catch (Exception | AssertionError e) {
      violations.add(e);
    }
  }
}
