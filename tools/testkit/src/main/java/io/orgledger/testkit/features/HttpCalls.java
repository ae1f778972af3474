package io.orgledger.testkit.features;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.UUID;

/** The calls through the HTTP API of one replica, which forwards those for other holders. */
final class HttpCalls implements LedgerCalls {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final URI replicaUrl;

  HttpCalls(URI replicaUrl) {
    this.replicaUrl = replicaUrl;
  }

  @Override
  public int readUsage(String org) throws IOException, InterruptedException {
    return sendRequest(newRequest(org, "usage")).path("meters").size();
  }

  @Override
  public int readEntry(String org, String name) throws IOException, InterruptedException {
    return sendRequest(newRequest(org, "entries/" + name)).path("value").toString().length();
  }

  @Override
  public int listEntries(String org) throws IOException, InterruptedException {
    return countItems(org, "entries");
  }

  @Override
  public int listInvoices(String org) throws IOException, InterruptedException {
    return countItems(org, "invoices");
  }

  @Override
  public int createInvoice(String org, int lineCount) throws IOException, InterruptedException {
    InvoiceRequest request = Feature.createInvoiceRequest(lineCount);
    ObjectNode body =
        JSON.createObjectNode().put("id", request.getId()).put("currency", request.getCurrency());
    ArrayNode lines = body.putArray("lines");
    for (InvoiceLine line : request.getLinesList()) {
      lines.addObject().put("description", line.getDescription()).put("amount", line.getAmount());
    }
    return postJson(org, "invoices", body).path("lines").size();
  }

  @Override
  public int replaceEntries(String org, List<String> names, String valueJson)
      throws IOException, InterruptedException {
    ObjectNode body = JSON.createObjectNode();
    ArrayNode conditions = body.putArray("conditions");
    ArrayNode operations = body.putArray("operations");
    for (String name : names) {
      conditions.addObject().put("name", name).put("exists", true);
      operations
          .addObject()
          .put("type", "put")
          .put("name", name)
          .putRawValue("value", new RawValue(valueJson));
    }
    return postJson(org, "transactions", body).path("results").size();
  }

  private int countItems(String org, String collection) throws IOException, InterruptedException {
    int itemCount = 0;
    String cursorParameter = "";
    while (true) {
      JsonNode page =
          sendRequest(newRequest(org, collection + "?limit=" + PAGE_LIMIT + cursorParameter));
      itemCount += page.path(collection).size();
      if (!page.hasNonNull("next_cursor")) {
        return itemCount;
      }
      cursorParameter = "&cursor=" + URLEncoder.encode(page.get("next_cursor").asText(), UTF_8);
    }
  }

  private JsonNode postJson(String org, String path, JsonNode body)
      throws IOException, InterruptedException {
    return sendRequest(
        newRequest(org, path)
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body))));
  }

  private HttpRequest.Builder newRequest(String org, String path) {
    return HttpRequest.newBuilder(replicaUrl.resolve("/v1/orgs/" + org + "/" + path));
  }

  private JsonNode sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    JsonNode body = JSON.readTree(response.body());
    if (response.statusCode() / 100 != 2) {
      throw new IOException(response + ": " + body);
    }
    return body;
  }
}
