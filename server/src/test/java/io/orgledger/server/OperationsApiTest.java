package io.orgledger.server;

import static io.orgledger.server.ApiClient.OPEN_API;
import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.server.endpoint.Endpoints;
import io.orgledger.server.http.HttpMemory;
import io.orgledger.server.metrics.MetricsPage;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationsApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final ApiClient api = FLEET.getClient(0);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/orgs?prefix=a",
        "/v1/jobs?prefix=a",
        "/v1/orgs/a/jobs?prefix=a",
        "/v1/orgs/a/invoices?status=open",
        "/v1/orgs/a/entries?status=failed",
        "/v1/jobs?status=failed&status=parked"
      })
  void refusesAFilterThatItWouldIgnore(String path) {
    api.sendRequest("GET", path, "").expectProblem(400, "invalid");
  }

  @Test
  void documentsExactlyTheRoutesThatExist() {
    var routes =
        Endpoints.newRouter(
            Endpoints.Kind.LEDGER,
            FLEET.getCluster().getReplica(0),
            new HttpMemory(new MemoryBudget(1)),
            () -> false,
            () -> false,
            1,
            new CompletableFuture<>());
    assertThat(routes.getLatencies().keySet()).isEqualTo(OPEN_API.getOperations());
    assertThat(api.getJson("/openapi.json").get("openapi").asText()).isEqualTo("3.1.0");
  }

  @Test
  void documentsEveryErrorCodeOfAnEvent() throws IllegalAccessException {
    List<String> expectedCodes = new ArrayList<>();
    for (Field field : ErrorCodes.class.getFields()) {
      expectedCodes.add((String) field.get(null));
    }
    // An event has no result to decode, and is neither a read nor a restore.
    expectedCodes.removeAll(
        List.of(
            ErrorCodes.UNDECODABLE_RESULT,
            ErrorCodes.RESULT_NOT_STORED,
            ErrorCodes.STORE_READ_FAILED,
            ErrorCodes.HISTORY_UNAVAILABLE,
            ErrorCodes.MESSAGE_CONFLICT,
            ErrorCodes.STALE_PLAN));
    // An unavailable event has the code of its cause.
    expectedCodes.remove(ErrorCodes.UNAVAILABLE);
    // Only the HTTP server checks the prefix of a token.
    expectedCodes.add("forbidden");

    String description =
        api.getJson("/openapi.json")
            .at("/components/schemas/EventResult/properties/error/properties/code/description")
            .asText();

    assertThat(
            Pattern.compile("`(\\w+)`").matcher(description).results().map(match -> match.group(1)))
        .containsExactlyInAnyOrderElementsOf(expectedCodes);
  }

  @Test
  void detectsAnswersThatDepartFromTheDocument() {
    String valid = "{'org':'a','round':1,'version':1,'meters':{'m':{'total':'1','unbilled':'1'}}}";
    checkUsageAnswer(valid);
    for (String invalid :
        List.of(
            valid.replace("'1'", "1"),
            valid.replace("'round':1,", ""),
            valid.replace("{'org'", "{'x':1,'org'"))) {
      assertThatThrownBy(() -> checkUsageAnswer(invalid)).isInstanceOf(AssertionError.class);
    }
  }

  @Test
  @Timeout(60)
  void namesTheSameOwnerThroughEveryReplica() throws InterruptedException {
    // A join may move the key between the two reads.
    for (ApiClient client : List.of(api, FLEET.getClient(1))) {
      while (Collections.frequency(
              client.getJson("/v1/members").findValuesAsText("state"), "joined")
          < 2) {
        Thread.sleep(20);
      }
    }
    api.postEvents(formatEvent("e", "owned", "m", 1, Instant.now()));
    String owner = api.getJson("/v1/orgs/owned/owner").get("replica").asText();
    assertThat(FLEET.getClient(1).getJson("/v1/orgs/owned/explain").get("holder").asText())
        .isEqualTo(owner);
    assertThat(FLEET.getClient(1).getJson("/v1/members").findValuesAsText("name")).contains(owner);
    assertThat(api.getJson("/healthz").get("status").asText()).isEqualTo("ok");
    assertThat(api.getJson("/readyz").get("status").asText()).isEqualTo("ready");
  }

  @Test
  void listsEveryOrganizationWithAWriteOnce() {
    List<String> orgs = List.of("list/1", "list 2", "list😀", "list4", "list5");
    orgs.forEach(org -> api.postEvents(formatEvent("e", org, "m", 1, Instant.now())));
    api.getJson("/v1/orgs/list-only-read/usage");
    api.postEvents(formatEvent("e", "list-only-rejected", "m", 1, Instant.EPOCH));
    assertThat(
            api.listItems("/v1/orgs?limit=2", "orgs").stream()
                .map(item -> item.get("org").asText()))
        .filteredOn(org -> org.startsWith("list"))
        .containsExactlyInAnyOrderElementsOf(orgs);
    api.sendRequest("GET", "/v1/orgs?cursor=YWJj", "").expectProblem(400, "invalid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yaml", "dashboard.json"})
  void deploymentFilesQueryOnlyKnownSeries(String fileName) throws IOException {
    api.postEvents(formatEvent("e", "series", "m", 1, Instant.now()));
    // Some series exist only with zonal buckets or after an event, but all have a description.
    String knownNames = api.sendRequest("GET", "/metrics", "").response().body();
    try (var help = MetricsPage.class.getResourceAsStream("help.properties")) {
      knownNames += new String(help.readAllBytes(), UTF_8);
    }

    assertThat(knownNames)
        .contains(
            Pattern.compile("orgledger_(\\w+)")
                .matcher(Files.readString(Path.of("../deploy", fileName)))
                .results()
                .map(match -> match.group(1))
                .toList());
  }

  @Test
  void servesWellFormedMetrics() {
    api.postEvents(formatEvent("e", "line\\nbreak\\\"", "m", 1, Instant.now()), "{}");
    String pages =
        api.sendRequest("GET", "/metrics", "").response().body()
            + FLEET.getClient(1).sendRequest("GET", "/metrics", "").response().body();
    assertThat(pages)
        .contains(
            "orgledger_store_cost_dollars_total ",
            "orgledger_timers_fired_total ",
            "orgledger_http_request_duration_seconds_bucket{route=\"POST /v1/events\",le=\"+Inf\"} ");
    assertThat(pages)
        .containsPattern("events_total\\{status=\"saved\"} [1-9]")
        .containsPattern("events_total\\{status=\"rejected\"} [1-9]")
        .containsPattern("http_responses_total\\{status=\"200\"} [1-9]")
        .containsPattern("log_commit_duration_seconds_count [1-9]");
    assertThat(pages.lines())
        .allMatch(line -> line.matches("# HELP \\w+ .+|# TYPE \\w+ \\w+|\\w+(\\{.*})? [-0-9.E]+"));
  }

  @Test
  void answersUnknownRoutesAndMalformedPathsWithProblems() {
    api.sendRequest("GET", "/v2/events", "").expectProblem(404, "not_found");
    api.sendRequest("GET", "/v1/events", "").expectProblem(405, "method_not_allowed");
    api.sendRequest("GET", "/v1/orgs/%FF/usage", "").expectProblem(400, "invalid");
    api.sendRequest("GET", "/v1/orgs//usage", "").expectProblem(400, "invalid");
    api.sendRequest("GET", "/" + "x".repeat(9000), "").expectProblem(414, "limit_exceeded");
  }

  @Test
  void refusesErasingAndWritesFromWebPagesByDefault() {
    api.sendWrite("DELETE", "/v1/orgs/a", "").expectProblem(403, "forbidden");
    api.sendRequest("POST", "/v1/orgs/a/pause", "", "Origin", "https://example.test")
        .expectProblem(403, "forbidden");
  }

  private static void checkUsageAnswer(String body) {
    OPEN_API.checkAnswer("GET", "/v1/orgs/a/usage", 200, "application/json", toJson(body));
  }
}
