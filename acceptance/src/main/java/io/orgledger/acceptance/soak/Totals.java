package io.orgledger.acceptance.soak;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.soak.SoakClient.Operation;
import io.orgledger.acceptance.workload.Tasks;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/** Writes usage and counters until they are acknowledged, and compares their sums in the end. */
final class Totals {
  private final AtomicLong nextEventId = new AtomicLong();
  private final Map<String, Long> usageByOrg = new ConcurrentHashMap<>();
  private final Map<String, Long> countersByOrg = new ConcurrentHashMap<>();
  private final SoakReport report;

  Totals(SoakReport report) {
    this.report = report;
  }

  ObjectNode createEvent(String org, int meterIndex, int quantity, Instant timestamp) {
    return Json.newObject()
        .put("id", "event-" + nextEventId.incrementAndGet())
        .put("org", org)
        .put("meter", "meter-" + meterIndex)
        .put("quantity", quantity)
        .put("timestamp", timestamp.toString());
  }

  void saveEvents(SoakClient client, List<ObjectNode> events) {
    List<ObjectNode> unsaved = new ArrayList<>(events);
    client.retryUntil(
        "an event of " + events.get(0).get("org"),
        () -> {
          Operation post =
              Operation.of("POST /v1/events").withBody(Json.newObject("events", unsaved));
          JsonNode results = client.sendOnce(post).parseBody().path("results");
          for (int index = results.size() - 1; index >= 0; index--) {
            switch (Json.getText(results.get(index), "status")) {
              case "saved", "duplicate" -> {
                ObjectNode event = unsaved.remove(index);
                usageByOrg.merge(
                    Json.getText(event, "org"), event.get("quantity").asLong(), Long::sum);
              }
              case "rejected" -> {
                unsaved.remove(index);
                report.addViolation("a valid event got " + results.get(index));
              }
              default -> {}
            }
          }
          return unsaved.isEmpty();
        });
  }

  void incrementCounter(SoakClient client, String org) {
    JsonNode add = Json.newObject("type", "add", "name", "counter", "amount", 1);
    Operation post =
        Operation.of("POST /v1/orgs/{org}/transactions", org)
            .withBody(Json.newObject("operations", List.of(add)));
    if (client.sendWithRetries(post).status() == 200) {
      countersByOrg.merge(org, 1L, Long::sum);
    }
  }

  void verifyTotals(SoakClient client) {
    verifySums(
        "usage",
        usageByOrg,
        org -> {
          JsonNode usage =
              client.sendWithRetries(Operation.of("GET /v1/orgs/{org}/usage", org)).parseBody();
          return Json.getElements(usage, "meters").stream()
              .mapToLong(meter -> meter.path("total").asLong())
              .sum();
        });
    verifySums(
        "counter",
        countersByOrg,
        org ->
            client
                .sendWithRetries(Operation.of("GET /v1/orgs/{org}/entries/{name}", org, "counter"))
                .parseBody()
                .findPath("value")
                .asLong());
  }

  private void verifySums(
      String name, Map<String, Long> expectedSums, ToLongFunction<String> readSum) {
    Tasks.runInParallel(
        expectedSums.entrySet(),
        expected ->
            report.checkTotal(
                "the " + name + " of " + expected.getKey(),
                expected.getValue(),
                readSum.applyAsLong(expected.getKey())));
    report.addSummary("compared the %s of %d organizations".formatted(name, expectedSums.size()));
  }
}
