package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.toJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("slow")
class HistoryApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet("admin-token-of-the-test");

  private final Instant day = Instant.now().truncatedTo(ChronoUnit.DAYS).minus(3, ChronoUnit.DAYS);

  private final ApiClient api = FLEET.getClient(0);

  private void postEvent(String org, String id, int quantity, int minute) {
    JsonNode result =
        api.postEvents(formatEvent(id, org, "api", quantity, day.plusSeconds(60L * minute))).get(0);
    assertThat(result.get("status").asText()).isEqualTo("saved");
  }

  private JsonNode createInvoice(String org, String id, int beforeMinute) {
    return api.sendWrite(
            "POST",
            "/v1/orgs/" + org + "/invoices",
            "{'id':'%s','currency':'USD','usage':{'before':'%s','unit_prices':{'api':1}}}"
                .formatted(id, day.plusSeconds(60L * beforeMinute)))
        .expectStatus(201);
  }

  private List<String> listEventIds(String org, String query) {
    return api.listItems("/v1/orgs/" + org + "/events?limit=2&" + query, "events").stream()
        .map(event -> event.get("id").asText())
        .toList();
  }

  @Test
  void pastStatesHaveTheirUsageInvoicesAndEntries() {
    String path = "/v1/orgs/past";
    List<String> resources = List.of("/usage?", "/invoices?limit=9&", "/entries?prefix=&");
    List<List<JsonNode>> states = new ArrayList<>();
    for (Runnable write :
        List.<Runnable>of(
            () -> postEvent("past", "e1", 3, 0),
            () -> applyOperations("past", "{'type':'put','name':'a','value':1}"),
            () -> createInvoice("past", "i1", 60),
            () ->
                applyOperations(
                    "past", "{'type':'delete','name':'a'},{'type':'put','name':'b','value':2}"),
            () -> api.sendWrite("POST", path + "/invoices/i1/void", "").expectStatus(200),
            () -> postEvent("past", "e2", 4, 0))) {
      write.run();
      states.add(resources.stream().map(resource -> readState(path + resource)).toList());
    }

    JsonNode changes = api.getJson(path + "/changes").get("changes");
    assertThat(changes).hasSize(states.size());
    for (int index = 0; index < states.size(); index++) {
      for (String point :
          List.of(
              "as_of_version=" + (index + 1), "as_of=" + changes.get(index).get("time").asText())) {
        assertThat(resources.stream().map(resource -> readState(path + resource + point)))
            .as(point)
            .isEqualTo(states.get(index));
      }
    }
    assertThat(api.getJson(path + "/invoices/i1?as_of_version=3").get("status").asText())
        .isEqualTo("open");
    api.sendRequest("GET", path + "/invoices/i1?as_of_version=2", "")
        .expectProblem(404, "not_found");
    assertThat(api.getJson(path + "/entries/a?as_of_version=3").get("value").asInt()).isOne();
    assertThat(api.getJson(path + "/usage?as_of_version=0").get("meters")).isEmpty();
  }

  /** Omits the round, which is the current one. */
  private JsonNode readState(String path) {
    return ((ObjectNode) api.getJson(path)).without("round");
  }

  private void applyOperations(String org, String operations) {
    api.sendWrite(
            "POST", "/v1/orgs/" + org + "/transactions", "{'operations':[" + operations + "]}")
        .expectStatus(200);
  }

  @Test
  void invoiceHasItsEventsAfterLateEventsDeferralsAndVoids() {
    postEvent("lines", "early", 1, 5);
    postEvent("lines", "deferred", 2, 61);
    postEvent("lines", "later", 4, 70);
    createInvoice("lines", "first", 65);
    postEvent("lines", "late", 8, 6);
    createInvoice("lines", "voided", 120);
    postEvent("lines", "between", 16, 7);
    createInvoice("lines", "third", 120);
    api.sendWrite("POST", "/v1/orgs/lines/invoices/voided/void", "").expectStatus(200);
    postEvent("lines", "last", 32, 130);
    postEvent("lines", "unbilled", 64, 200);
    createInvoice("lines", "fourth", 180);

    assertThat(listEventIds("lines", "invoice=first")).containsExactly("early");
    assertThat(listEventIds("lines", "invoice=voided"))
        .containsExactly("deferred", "later", "late");
    assertThat(listEventIds("lines", "invoice=third&meter=api")).containsExactly("between");
    assertThat(listEventIds("lines", "invoice=fourth"))
        .containsExactly("deferred", "later", "late", "last");
    assertThat(listEventIds("lines", "invoice=fourth&meter=other")).isEmpty();
    assertThat(
            listEventIds("lines", "from=" + day.plusSeconds(360) + "&to=" + day.plusSeconds(4200)))
        .containsExactly("deferred", "late", "between");
    api.sendRequest("GET", "/v1/orgs/lines/events?invoice=absent", "")
        .expectProblem(404, "not_found");
  }

  @Test
  void eventsHaveTheirPropertiesAndIncludeThoseOfJobs() {
    api.postEvents(
        formatEvent("e1", "jobs", "api", "'1.5'", day)
            .replace("}", ",'properties':{'path':'/ü','bytes':7}}"));
    api.sendWrite(
            "PUT",
            "/v1/orgs/jobs/jobs/seat",
            "{'run_at':'%s','action':{'type':'event','meter':'api','quantity':5}}"
                .formatted(day.minusSeconds(7)))
        .expectStatus(200);
    ApiClient.waitUntil(() -> api.getJson("/v1/orgs/jobs/jobs/seat").get("run_count").asInt() == 1);

    assertThat(api.getJson("/v1/orgs/jobs/events").get("events"))
        .isEqualTo(
            toJson(
                """
                [{'id':'e1','meter':'api','quantity':'1.5','timestamp':'%s','version':1,
                  'properties':{'path':'/ü','bytes':7}},
                 {'id':null,'meter':'api','quantity':'5','timestamp':'%s','version':3,'properties':{}}]
                """
                    .formatted(day, day.minusSeconds(7))));
  }

  @Test
  void windowsAreTheSameBeforeAndAfterBilling() {
    // Midnight in Kathmandu is at 18:15 UTC.
    postEvent("windows", "e1", 1, 18 * 60 + 14);
    postEvent("windows", "e2", 2, 18 * 60 + 15);
    postEvent("windows", "e3", 4, 40 * 60);
    postEvent("windows", "e4", 8, 60);
    postEvent("windows", "before", 16, -1);
    String path = "/v1/orgs/windows/usage?window=day&timezone=Asia/Kathmandu&from=" + day;
    Instant midnight = day.plusSeconds(18 * 3600 + 900);
    JsonNode expected =
        toJson(
            """
            [{'from':'%s','to':'%s','meters':{'api':{'total':'9'}}},
             {'from':'%2$s','to':'%s','meters':{'api':{'total':'6'}}}]
            """
                .formatted(midnight.minusSeconds(86400), midnight, midnight.plusSeconds(86400)));

    assertThat(api.getJson(path).get("windows")).isEqualTo(expected);
    createInvoice("windows", "i1", 24 * 60);
    assertThat(api.getJson(path).get("windows")).isEqualTo(expected);
    assertThat(api.getJson(path).at("/meters/api/total").asText()).isEqualTo("15");
    assertThat(api.getJson(path + "&as_of_version=2").at("/meters/api/total").asText())
        .isEqualTo("3");
  }

  @Test
  void unavailablePointsAndMalformedParametersAreErrors() {
    postEvent("errors", "e1", 1, 0);
    String path = "/v1/orgs/errors";

    assertThat(
            api.sendRequest("GET", path + "/usage?as_of=2020-01-01T01:00:00+01:00", "")
                .expectProblem(410, "history_unavailable"))
        .contains("2020-01-01T00:00:00Z is before the retention");
    for (String query :
        List.of(
            "/usage?as_of_version=2",
            "/usage?as_of_version=-1",
            "/usage?as_of=yesterday",
            "/usage?as_of_version=1&as_of=" + day,
            "/usage?window=week",
            "/usage?timezone=Mars",
            "/events?from=" + day + "&to=" + day.minusSeconds(1),
            "/events?cursor=YQ",
            "/changes?cursor=YQ")) {
      api.sendRequest("GET", path + query, "").expectProblem(400, "invalid");
    }
    api.sendRequest("GET", "/v1/changes?cursor=YQ", "").expectProblem(400, "invalid");
    api.sendRequest("GET", "/v1/changes?partition=1/32", "").expectProblem(400, "invalid");
  }

  @Test
  void erasedHistoryIsNotReadable() {
    postEvent("erased", "e1", 1, 0);
    String path = "/v1/orgs/erased";
    api.getJson(path + "/usage?as_of_version=0");
    api.sendRequest(
            "DELETE",
            path,
            "",
            "Idempotency-Key",
            "k",
            "Authorization",
            "Bearer admin-token-of-the-test")
        .expectStatus(200);
    postEvent("erased", "e2", 2, 0);

    for (String query :
        List.of("/usage?as_of_version=0", "/usage?as_of_version=1", "/changes?after_version=0")) {
      assertThat(api.sendRequest("GET", path + query, "").expectProblem(410, "history_unavailable"))
          .contains("erased");
    }
    assertThat(listEventIds("erased", "")).containsExactly("e2");
    JsonNode first = api.getJson(path + "/changes").at("/changes/0");
    assertThat(first.get("erased").asBoolean()).isTrue();
    assertThat(first.get("request_id").asText()).isEqualTo("k");
  }

  @Test
  void feedHasEachChangeOnceAndInOrder() {
    Map<String, List<Long>> expected = new TreeMap<>();
    for (int index = 0; index < 60; index++) {
      String org = "feed-" + index % 12;
      postEvent(org, "e" + index, 1, 0);
      expected.computeIfAbsent(org, unused -> new ArrayList<>()).add(index / 12 + 1L);
    }
    Instant lastTime =
        Instant.parse(api.getJson("/v1/orgs/feed-11/changes").at("/changes/4/time").asText());

    Map<String, List<Long>> versions = new TreeMap<>();
    String[] cursor = {""};
    ApiClient.waitUntil(
        () -> {
          JsonNode page = FLEET.getClient(1).getJson("/v1/changes?limit=7&cursor=" + cursor[0]);
          assertThat(page.get("changes")).hasSizeLessThanOrEqualTo(7);
          for (JsonNode change : page.get("changes")) {
            versions
                .computeIfAbsent(change.get("org").asText(), unused -> new ArrayList<>())
                .add(change.get("version").asLong());
          }
          cursor[0] = page.get("next_cursor").asText();
          return Instant.parse(page.get("complete_until").asText()).isAfter(lastTime);
        });

    assertThat(versions).containsAllEntriesOf(expected);
  }
}
