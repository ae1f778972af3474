package io.orgledger.acceptance.soak;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.soak.SoakClient.Operation;
import io.orgledger.acceptance.workload.Tasks;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One tenant's bursts of requests, with sizes up to the limits of server/README.md. */
record Bursts(SoakClient client, Totals totals, Set<String> dueJobIds) {
  private static final int MAX_BODY_BYTES = 10_000_000;
  private static final int MAX_VALUE_BYTES = (8 << 20) - 64;
  private static final int MAX_TOKEN_COUNT = 999_000;
  private static final Duration MAX_EVENT_AGE = Duration.ofDays(34);

  void sendColdEvents(Sampler sampler) {
    sendEvents(sampler, sampler::drawColdOrg, Duration.ofSeconds(1));
  }

  void sendHotEvents(Sampler sampler) {
    String org = sampler.drawHeavyOrg();
    sendEvents(sampler, () -> org, Duration.ofSeconds(1));
  }

  void sendLateEvents(Sampler sampler) {
    sendEvents(sampler, sampler::drawAgedOrg, MAX_EVENT_AGE);
  }

  private void sendEvents(Sampler sampler, Supplier<String> orgs, Duration maxAge) {
    int eventCount = sampler.drawSize("events", 1000);
    int meterCount = sampler.drawSize("meters", 200);
    String property = "p".repeat(sampler.drawSize("property_bytes", 9000));
    Random random = sampler.getRandom();
    List<List<ObjectNode>> batches = new ArrayList<>();
    for (int count = sampler.drawSize("batches", 30); count > 0; count--) {
      List<ObjectNode> events = new ArrayList<>();
      for (int index = 0; index < eventCount; index++) {
        Instant timestamp = Instant.now().minusMillis(random.nextLong(maxAge.toMillis()));
        ObjectNode event =
            totals.createEvent(
                orgs.get(), random.nextInt(meterCount), 1 + random.nextInt(100), timestamp);
        event.putObject("properties").put("text", property);
        events.add(event);
      }
      batches.add(events);
    }
    runConcurrently(batches.size(), index -> totals.saveEvents(client, batches.get(index)));
  }

  void sendValues(Sampler sampler) {
    String org = sampler.drawHeavyOrg();
    String name = "value-" + sampler.getRandom().nextInt(3);
    byte[] body = encodePut(name, drawValue(sampler));
    Supplier<Operation> put =
        () -> Operation.of("POST /v1/orgs/{org}/transactions", org).withBody(body);
    client.sendWithRetries(put.get());
    runConcurrently(sampler.drawSize("puts", 50), index -> client.sendOnce(put.get()));
    sendConcurrently(sampler, "GET /v1/orgs/{org}/entries/{name}", org, name);
    sendConcurrently(sampler, "GET /v1/orgs/{org}/entries?limit=1000", org);
  }

  /** Stores one value of {@code org}, and returns the path that reads it. */
  String putValue(Sampler sampler, String org) {
    client.sendWithRetries(
        Operation.of("POST /v1/orgs/{org}/transactions", org)
            .withBody(encodePut("value-0", drawValue(sampler))));
    return "/v1/orgs/" + org + "/entries/value-0";
  }

  private static byte[] encodePut(String name, String value) {
    return "{\"operations\":[{\"type\":\"put\",\"name\":\"%s\",\"value\":%s}]}"
        .formatted(name, value)
        .getBytes(UTF_8);
  }

  private static String drawValue(Sampler sampler) {
    return switch (sampler.getRandom().nextInt(4)) {
      case 0 -> '"' + "v".repeat(sampler.drawSize("ascii_characters", MAX_VALUE_BYTES)) + '"';
      case 1 -> '"' + "€".repeat(sampler.drawSize("wide_characters", MAX_VALUE_BYTES / 3)) + '"';
      case 2 -> "[" + "1234.25,".repeat(sampler.drawSize("numbers", MAX_TOKEN_COUNT)) + "1]";
      default ->
          IntStream.range(0, sampler.drawSize("members", MAX_TOKEN_COUNT / 3))
              .mapToObj(index -> "\"" + Integer.toHexString(Integer.reverse(index)) + "\":{}")
              .collect(Collectors.joining(",", "{", "}"));
    };
  }

  void sendTransactions(Sampler sampler) {
    String org = sampler.drawAnyOrg();
    int operationCount = sampler.drawSize("operations", 1000);
    String value =
        "t"
            .repeat(
                sampler.drawSize(
                    "value_bytes", Math.min(MAX_VALUE_BYTES, MAX_BODY_BYTES / operationCount)));
    List<ObjectNode> operations = new ArrayList<>();
    List<ObjectNode> conditions = new ArrayList<>();
    for (int index = 0; index < operationCount; index++) {
      operations.add(Json.newObject("type", "put", "name", "row-" + index, "value", value));
      conditions.add(Json.newObject("name", "row-" + index + "-lock", "exists", false));
    }
    client.sendWithRetries(
        Operation.of("POST /v1/orgs/{org}/transactions", org)
            .withBody(Json.newObject("conditions", conditions, "operations", operations)));
    runConcurrently(sampler.drawConcurrency(), index -> totals.incrementCounter(client, org));
    sendTransfer();
  }

  /** Moves one unit between two other organizations, and waits for its credit. */
  private void sendTransfer() {
    ObjectNode add = Json.newObject("type", "add", "name", "credit", "amount", 1);
    for (String org : List.of("sender", "receiver")) {
      client.sendWithRetries(
          Operation.of("POST /v1/orgs/{org}/transactions", org)
              .withBody(Json.newObject("operations", List.of(add))));
    }
    ObjectNode from = Json.newObject("org", "sender", "name", "credit");
    ObjectNode to = Json.newObject("org", "receiver", "name", "credit");
    Operation post =
        Operation.of("POST /v1/transfers")
            .withBody(Json.newObject("from", from, "to", to, "amount", "1"));
    String number = client.sendWithRetries(post).parseBody().required("number").asText();
    Operation get = Operation.of("GET /v1/orgs/{org}/transfers/{id}", "sender", number);
    client.retryUntil(
        "the credit of transfer " + number,
        () -> Json.getText(client.sendWithRetries(get).parseBody(), "status").equals("completed"));
  }

  void sendInvoices(Sampler sampler) {
    String org = sampler.drawAnyOrg();
    String id = sampler.drawId();
    int lineCount = sampler.drawSize("lines", 1000);
    String description =
        "d".repeat(sampler.drawSize("description_bytes", Math.min(4096, 850_000 / lineCount)));
    ObjectNode prices = Json.newObject();
    IntStream.range(0, sampler.drawSize("meters", 200))
        .forEach(index -> prices.put("meter-" + index, 2));
    ObjectNode invoice =
        Json.newObject(
            "id",
            id,
            "currency",
            "USD",
            "lines",
            Collections.nCopies(lineCount, Json.newObject("description", description, "amount", 1)),
            "usage",
            Json.newObject("before", Instant.now().toString(), "unit_prices", prices),
            "metadata",
            Json.newObject("text", "m".repeat(sampler.drawSize("metadata_bytes", 65_000))));
    client.sendWithRetries(
        Operation.of("POST /v1/orgs/{org}/invoices/preview", org).withBody(invoice));
    client.sendWithRetries(Operation.of("POST /v1/orgs/{org}/invoices", org).withBody(invoice));
    List<String> actions = new ArrayList<>(List.of("pay", "void", "collect"));
    Collections.shuffle(actions, sampler.getRandom());
    for (String action : actions) {
      sendConcurrently(sampler, "POST /v1/orgs/{org}/invoices/{id}/" + action, org, id);
    }
    client.sendWithRetries(
        Operation.of("POST /v1/orgs/{org}/invoices/{id}/settle", org, id)
            .withBody(Json.newObject("status", "paid")));
    sendConcurrently(sampler, "GET /v1/orgs/{org}/invoices/{id}", org, id);
    sendConcurrently(sampler, "GET /v1/orgs/{org}/invoices?limit=1000", org);
  }

  /** Schedules webhook jobs of many organizations for one instant. */
  void sendJobs(Sampler sampler) {
    String prefix = sampler.drawId();
    List<String> orgs =
        IntStream.range(0, sampler.drawSize("orgs", 200))
            .mapToObj(index -> sampler.drawColdOrg())
            .toList();
    int jobCount = sampler.drawSize("jobs", 8);
    JsonNode payload =
        Json.newObject("text", "j".repeat(sampler.drawSize("payload_bytes", 260_000)));
    byte[] job =
        Json.newObject(
                "run_at",
                Instant.now().plusSeconds(10).toString(),
                "action",
                Json.newObject("type", "webhook", "payload", payload))
            .toString()
            .getBytes(UTF_8);
    runConcurrently(
        orgs.size(),
        orgIndex -> {
          for (int index = 0; index < jobCount; index++) {
            String id = prefix + "-" + orgIndex + "-" + index;
            client.sendWithRetries(
                Operation.of("PUT /v1/orgs/{org}/jobs/{id}", orgs.get(orgIndex), id).withBody(job));
            dueJobIds.add(id);
          }
        });
    String org = orgs.get(0);
    client.sendWithRetries(Operation.of("PUT /v1/orgs/{org}/jobs/{id}", org, prefix).withBody(job));
    sendConcurrently(sampler, "GET /v1/orgs/{org}/jobs?limit=1000", org);
    sendInTurn(
        org,
        prefix,
        "POST /pause",
        "GET /jobs/{id}",
        "POST /jobs/{id}/retry",
        "DELETE /jobs/{id}",
        "GET /deliveries",
        "POST /deliveries/{id}/retry",
        "DELETE /deliveries/{id}",
        "POST /resume");
  }

  void sendFleetListings(Sampler sampler) {
    client.sendWithRetries(Operation.of("GET /v1/lost-heads"));
    for (String path : List.of("/v1/orgs", "/v1/jobs", "/v1/deliveries")) {
      sendConcurrently(
          sampler, "GET " + path + "?scan_limit={limit}", sampler.drawSize("scan_limit", 20_000));
    }
  }

  void sendDiagnostics(Sampler sampler) {
    for (String path :
        List.of(
            "/",
            "/status.js",
            "/healthz",
            "/readyz",
            "/metrics",
            "/openapi.json",
            "/v1/members",
            "/v1/status")) {
      sendConcurrently(sampler, "GET " + path);
    }
    for (String suffix : List.of("", "/usage", "/owner", "/explain", "/id-collisions")) {
      sendConcurrently(sampler, "GET /v1/orgs/{org}" + suffix, sampler.drawAnyOrg());
    }
    sendInTurn(sampler.drawAnyOrg(), "", "GET /events", "GET /changes");
    client.sendWithRetries(Operation.of("GET /v1/changes"));
  }

  void sendErasure(Sampler sampler) {
    String org = "erased-" + sampler.drawId();
    putValue(sampler, org);
    sendInTurn(org, "", "DELETE ", "GET /erasure");
  }

  /** Sends each of {@code routes}, whose paths are relative to the organization. */
  private void sendInTurn(String org, String id, String... routes) {
    for (String route : routes) {
      client.sendWithRetries(Operation.of(route.replace(" ", " /v1/orgs/{org}"), org, id));
    }
  }

  /** Sends copies of a request at once. All but the first may be refused. */
  private void sendConcurrently(Sampler sampler, String template, Object... parameters) {
    runConcurrently(
        sampler.drawConcurrency(),
        index -> {
          Operation operation = Operation.of(template, parameters);
          if (index == 0) {
            client.sendWithRetries(operation);
          } else {
            client.sendOnce(operation);
          }
        });
  }

  private static void runConcurrently(int count, IntConsumer task) {
    IntStream.range(0, count)
        .mapToObj(index -> Tasks.startTask(() -> task.accept(index)))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
