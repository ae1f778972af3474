package io.orgledger.testkit.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orgledger.testkit.history.HistoryReader;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.history.proto.WebhookDelivery;
import io.orgledger.testkit.load.KeySpace;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A mock payment provider and webhook receiver that records every delivery. Like a real provider,
 * it charges once per webhook id, declines some, and sometimes fails after it has charged.
 */
public final class PaymentProvider implements AutoCloseable {
  /** For {@code --webhook-secret}. The mock does not verify signatures. */
  public static final String SECRET = "whsec_b3JnbGVkZ2VyLWNoYW9zLW1vY2stc2VjcmV0";

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int BACKLOG = 1_024;
  private static final int DECLINE_PERIOD = 10;
  private static final double FAILURE_PROBABILITY = 0.1;

  private final HistoryWriter history;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** Starts to serve, and to write {@code provider.history} in {@code directory}. */
  public PaymentProvider(InetSocketAddress address, Path directory) throws IOException {
    history = HistoryWriter.createFile(directory.resolve("provider" + HistoryReader.FILE_SUFFIX));
    server = HttpServer.create(address, BACKLOG);
    server.setExecutor(executor);
    server.createContext("/", this::handleDelivery);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() throws IOException {
    server.stop(0);
    executor.shutdownNow();
    history.close();
  }

  private void handleDelivery(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode data = JSON.readTree(exchange.getRequestBody()).path("data");
      String webhookId = exchange.getRequestHeaders().getFirst("webhook-id");
      String org = data.path("org").asText();
      if (webhookId == null || !org.matches(KeySpace.KEY_PREFIX + "\\d{1,9}")) {
        exchange.sendResponseHeaders(400, -1);
        return;
      }
      JsonNode invoice = data.path("invoice");
      boolean isCharged = invoice.isObject() && webhookId.hashCode() % DECLINE_PERIOD != 0;
      history.writeRecord(
          HistoryRecord.newBuilder()
              .setWebhook(
                  WebhookDelivery.newBuilder()
                      .setKeyIndex(Integer.parseInt(org.substring(KeySpace.KEY_PREFIX.length())))
                      .setWebhookId(webhookId)
                      .setSubjectId(invoice.path("id").asText(data.path("job_id").asText()))
                      .setInvoiceNumber(invoice.path("number").asLong())
                      .setInvoiceTotal(invoice.path("total").asLong())
                      .setIsCharged(isCharged)));
      boolean fails = ThreadLocalRandom.current().nextDouble() < FAILURE_PROBABILITY;
      byte[] body = JSON.writeValueAsBytes(Map.of("status", isCharged ? "paid" : "declined"));
      exchange.sendResponseHeaders(fails ? 500 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
