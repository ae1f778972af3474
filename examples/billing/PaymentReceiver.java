import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The webhook receiver of docs/billing-guide.md. It verifies signatures, and prints each charge in
 * place of calling a payment provider.
 */
public final class PaymentReceiver {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Mac mac;

  /** A real receiver passes the webhook id to its provider, which stores the first response. */
  private final Map<String, Map<String, Object>> responsesByWebhookId = new HashMap<>();

  private PaymentReceiver(String secret) throws GeneralSecurityException {
    byte[] key = Base64.getDecoder().decode(secret.substring("whsec_".length()));
    mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
  }

  public static void main(String[] arguments) throws GeneralSecurityException, IOException {
    PaymentReceiver receiver = new PaymentReceiver(System.getenv("ORGLEDGER_WEBHOOK_SECRET"));
    // Without an executor, the server handles one request at a time.
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 9100), 0);
    server.createContext("/", receiver::handleWebhook);
    server.start();
  }

  private void handleWebhook(HttpExchange exchange) throws IOException {
    try (exchange) {
      Headers headers = exchange.getRequestHeaders();
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (!isSigned(headers, body)) {
        exchange.sendResponseHeaders(401, -1);
        return;
      }
      JsonNode webhook = JSON.readTree(body);
      if (!webhook.path("type").asText().equals("invoice.collect")) {
        exchange.sendResponseHeaders(204, -1);
        return;
      }
      byte[] response =
          JSON.writeValueAsBytes(
              responsesByWebhookId.computeIfAbsent(
                  headers.getFirst("webhook-id"), id -> chargeInvoice(webhook.path("data"))));
      exchange.sendResponseHeaders(200, response.length);
      exchange.getResponseBody().write(response);
    }
  }

  private boolean isSigned(Headers headers, byte[] body) {
    String prefix = headers.getFirst("webhook-id") + "." + headers.getFirst("webhook-timestamp");
    mac.update((prefix + ".").getBytes(UTF_8));
    byte[] expected = ("v1," + Base64.getEncoder().encodeToString(mac.doFinal(body))).getBytes(UTF_8);
    String signatures = headers.getFirst("webhook-signature");
    return signatures != null
        && Arrays.stream(signatures.split(" "))
            .anyMatch(signature -> MessageDigest.isEqual(expected, signature.getBytes(UTF_8)));
  }

  private static Map<String, Object> chargeInvoice(JsonNode data) {
    long amount = data.path("invoice").path("total").asLong();
    String currency = data.path("invoice").path("currency").asText();
    System.out.println("charged " + data.path("org") + " " + amount + " " + currency);
    return Map.of("status", "paid", "amount", amount, "currency", currency);
  }
}
