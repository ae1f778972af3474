package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.server.endpoint.Endpoints;
import io.orgledger.server.http.HttpMemory;
import io.orgledger.server.http.Route;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Query parameters, unexpected bodies, content negotiation and dot segments. */
class RequestInputApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet("admin-token-for-tests");

  private static final String JOB = "{'cron':'@yearly','action':{'type':'webhook'}}";
  private static final String[] ADMIN_HEADERS = {
    "Authorization", "Bearer admin-token-for-tests", "Idempotency-Key", "k"
  };

  private final ApiClient api = FLEET.getClient(0);

  @ParameterizedTest
  @ValueSource(strings = {"dry_run=true", "dry_run", "timeout_ms=900&dry%5Frun=", "&dry_run=1&"})
  void refusesAnUnknownParameterOnEveryRoute(String query) {
    for (String operation : ApiClient.OPEN_API.getOperations()) {
      String[] parts = operation.replaceAll("\\{\\w+}", "unknown").split(" ", 2);
      assertThat(
              api.sendRequest(parts[0], parts[1] + "?" + query, "", ADMIN_HEADERS)
                  .expectProblem(400, "invalid"))
          .as(operation)
          .contains("unknown query parameter \"dry_run\"");
    }
    assertThat(api.getJson("/v1/orgs/unknown").get("version").asInt()).isZero();
  }

  @Test
  void refusesAnUnknownMemberBesideTheEventsButNotInOne() {
    String event = formatEvent("e", "members", "m", 1, Instant.now());
    for (String body : List.of("{'dry_run':true,'events':[%s]}", "{'events':[%s],'dry_run':{}}")) {
      assertThat(
              api.sendRequest("POST", "/v1/events", body.formatted(event))
                  .expectProblem(400, "invalid"))
          .contains("unknown member \"dry_run\"");
    }
    assertThat(api.getJson("/v1/orgs/members").get("version").asInt()).isZero();

    String body = "{'dry_run':null,'events':[{'source':'web'," + event.substring(1) + "]}";
    api.sendRequest("POST", "/v1/events", body);
    assertThat(api.getJson("/v1/orgs/members").get("version").asInt()).isEqualTo(1);
  }

  @Test
  void refusesABodyThatItWouldIgnore() {
    api.postEvents(formatEvent("e", "body", "m", 1, Instant.now()));
    api.sendRequest("DELETE", "/v1/orgs/body", "{'dry_run':true}", ADMIN_HEADERS)
        .expectProblem(400, "invalid");
    api.sendWrite("POST", "/v1/orgs/body/pause", "until=monday").expectProblem(400, "invalid");
    assertThat(api.getJson("/v1/orgs/body").get("version").asInt()).isEqualTo(1);
    api.sendWrite("POST", "/v1/orgs/body/pause?", "\ufeff{ }\r\n").expectStatus(200);
    api.sendWrite("POST", "/v1/orgs/body/resume?timeout%5Fms=9000", "null").expectStatus(200);
  }

  @Test
  void acceptsExactlyTheDocumentedParametersAndBodies() {
    JsonNode document = api.getJson("/openapi.json");
    Map<String, Route> routes =
        Endpoints.newRouter(
                Endpoints.Kind.LEDGER,
                FLEET.getCluster().getReplica(0),
                new HttpMemory(new MemoryBudget(1)),
                () -> false,
                () -> false,
                1,
                new CompletableFuture<>())
            .getRoutes();
    routes.forEach(
        (name, route) -> {
          String[] parts = name.split(" ", 2);
          JsonNode operation =
              document.get("paths").get(parts[1]).get(parts[0].toLowerCase(Locale.ROOT));
          Set<String> expectedNames = new TreeSet<>(Set.of("timeout_ms"));
          for (JsonNode item : operation.path("parameters")) {
            JsonNode parameter =
                item.has("$ref") ? document.at(item.get("$ref").asText().substring(1)) : item;
            if (parameter.get("in").asText().equals("query")) {
              expectedNames.add(parameter.get("name").asText());
            }
          }
          assertThat(route.getParameterNames()).as(name).isEqualTo(expectedNames);
          assertThat(route.isBodyAllowed()).as(name).isEqualTo(operation.has("requestBody"));
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "application/json, application/x-ndjson                    | json",
        "application/x-ndjson, application/json                    | x-ndjson",
        "application/x-ndjson;q=0.5, application/json              | json",
        "application/json; Q=0.5, Application/X-NDJSON; q=.6       | x-ndjson",
        "application/x-ndjson;q=0                                  | json",
        "application/x-ndjson;q=0.1, */*                           | json",
        "*/*, application/x-ndjson                                 | x-ndjson",
        "application/json;q=0, application/*                       | x-ndjson",
        "application/x-ndjson; charset=utf-8                       | x-ndjson",
        "text/plain;note=\"a,application/x-ndjson,\"               | json",
        "application/x-ndjson-seq                                  | json",
        "*/*                                                       | json",
        "application/json;q=0.2 + application/x-ndjson             | x-ndjson"
      })
  void negotiatesByWeightAndOrder(String lines, String expectedSubtype) {
    String[] headers = ("Accept + " + lines.replace(" + ", " + Accept + ")).split(" \\+ ", -1);
    String body = "{'events':[" + formatEvent("e", "accept", "m", 1, Instant.now()) + "]}";
    assertThat(
            api.sendRequest("POST", "/v1/events", body, headers)
                .response()
                .headers()
                .firstValue("content-type"))
        .contains("application/" + expectedSubtype);
  }

  @ParameterizedTest
  @CsvSource({".,.", "..,%2E%2e"})
  void createsNothingThatIsNamedByADotSegmentButServesWhatIsStored(String name, String segment) {
    String org = "dots" + name.length();
    String path = "/v1/orgs/" + org;
    String invoice = "{'id':'" + name + "','currency':'USD'}";
    String add = "{'operations':[{'type':'add','name':'" + name + "','amount':1}]}";
    String event = formatEvent("e", name, "m", 1, Instant.now());

    JsonNode results = api.postEvents(event, formatEvent(name, org, name, 1, Instant.now()));
    assertThat(results.findValuesAsText("status")).containsExactly("rejected", "saved");
    assertThat(results.at("/0/error/code").asText()).isEqualTo("invalid");
    api.sendWrite("PUT", "/v1/orgs/" + segment + "/jobs/j", JOB).expectProblem(400, "invalid");
    api.sendWrite("POST", "/v1/orgs/" + segment + "/pause", "").expectProblem(400, "invalid");
    api.sendWrite("POST", path + "/invoices", invoice).expectProblem(400, "invalid");
    api.sendWrite("PUT", path + "/jobs/" + segment, JOB).expectProblem(400, "invalid");
    api.sendWrite("POST", path + "/transactions", add).expectProblem(400, "invalid");
    assertThat(api.getJson("/v1/orgs/" + segment).get("version").asInt()).isZero();
    assertThat(api.getJson(path).get("version").asInt()).isEqualTo(1);

    InvoiceRequest request = InvoiceRequest.newBuilder().setId(name).setCurrency("USD").build();
    saveWrite(name, Invoices.CREATE, request);
    saveWrite(org, Invoices.CREATE, request);
    saveWrite(
        org,
        Jobs.PUT,
        JobDefinition.newBuilder()
            .setId(name)
            .setCron("0 0 1 1 *")
            .setTimezone("UTC")
            .setWebhookPayloadJson("1")
            .build());
    saveWrite(
        org,
        Transactions.APPLY,
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName(name).setPutJson("1"))
            .build());

    assertThat(api.postEvents(event).at("/0/status").asText()).isEqualTo("saved");
    api.sendWrite("PUT", "/v1/orgs/" + segment + "/jobs/j", JOB).expectStatus(200);
    api.sendWrite("POST", path + "/invoices", invoice).expectProblem(409, "already_exists");
    api.sendWrite("POST", path + "/invoices/" + segment + "/pay", "").expectStatus(200);
    api.sendWrite("PUT", path + "/jobs/" + segment, JOB).expectStatus(200);
    api.sendWrite("POST", path + "/transactions", add).expectStatus(200);
    assertThat(api.getJson(path + "/entries/" + segment).get("value").asText()).isEqualTo("2");
  }

  private static <I> void saveWrite(String org, Command<I, ?> command, I input) {
    FLEET
        .getCluster()
        .getReplica(0)
        .submit(org, RequestId.random(), command, input)
        .join()
        .requireValue();
  }
}
