package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.toJson;
import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Replica;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.server.MockProvider.Reply;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobsApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private static final String EVENT_ACTION = "{'type':'event','meter':'m','quantity':2}";

  private final ApiClient api = FLEET.getClient(0);
  private final Instant hourStart = Instant.now().truncatedTo(ChronoUnit.HOURS);

  @Test
  void runsAOneTimeJobOnceEvenIfItIsPutAgain() {
    putJob("once", EVENT_ACTION);
    JsonNode job = waitForStatus("once", "completed");
    assertThat(job.get("last_run_at").asText()).isEqualTo(hourStart.toString());
    assertThat(putJob("once", EVENT_ACTION).get("status").asText()).isEqualTo("completed");
    assertThat(api.getJson("/v1/orgs/once/usage").at("/meters/m/total").asText()).isEqualTo("2");
  }

  @Test
  void runsRestoredJobOnlyAfterConfirmation() {
    api.sendWrite("POST", "/v1/orgs/restored/pause", "").expectStatus(200);
    long version = putJob("restored", EVENT_ACTION).get("version").asLong();
    api.sendWrite("DELETE", "/v1/orgs/restored/jobs/j", "").expectStatus(200);
    Replica replica = FLEET.getCluster().getReplica(0);
    Restoration.restoreOrganization(
            replica.getHistoryReader(),
            write -> replica.submit(write, Duration.ofSeconds(60)),
            "restored",
            PastPoint.ofVersion(version))
        .join();
    api.sendWrite("POST", "/v1/orgs/restored/resume", "").expectStatus(200);
    assertThat(waitForStatus("restored", "failed").get("last_error").asText())
        .contains("confirmation_required");

    api.sendWrite("POST", "/v1/orgs/restored/jobs/j/retry?confirm_not_charged=true", "")
        .expectStatus(200);

    waitForStatus("restored", "completed");
  }

  @Test
  void keepsAFailedInvoiceJobUntilARetrySucceeds() {
    Instant time = hourStart.minusSeconds(1);
    api.postEvents(formatEvent("typo", "failing", "m", "1e30", time));
    putJob("failing", "{'type':'invoice','currency':'EUR','usage':{'unit_prices':{'m':3}}}");
    assertThat(waitForStatus("failing", "failed").get("last_error").asText()).contains("64 bits");
    assertThat(api.listItems("/v1/jobs?status=failed,overdue&limit=2", "jobs"))
        .extracting(job -> job.get("org").asText())
        .containsExactly("failing");

    api.postEvents(formatEvent("fix", "failing", "m", "-" + "9".repeat(30), time));
    api.sendWrite("POST", "/v1/orgs/failing/jobs/j/retry", "");
    waitForStatus("failing", "completed");
    JsonNode invoice = api.getJson("/v1/orgs/failing/invoices/j-" + hourStart);
    assertThat(invoice.get("total").asInt()).isEqualTo(3);
    assertThat(invoice.get("number").asInt()).isEqualTo(1);
    assertThat(invoice.at("/usage/before").asText()).isEqualTo(hourStart.toString());
  }

  @Test
  void sendsThePayloadOfAWebhookJobAfterTheOrganizationIsResumed() {
    api.sendWrite("POST", "/v1/orgs/paused/pause", "").expectStatus(200);
    assertThat(putJob("paused", "{'type':'webhook','payload':{'a':['é']}}").get("status").asText())
        .isEqualTo("paused");
    assertThat(api.getJson("/v1/orgs/paused").get("paused").asBoolean()).isTrue();
    api.sendWrite("POST", "/v1/orgs/paused/resume", "").expectStatus(200);
    waitUntil(() -> !FLEET.getProvider().getCalls("paused").isEmpty());
    assertThat(FLEET.getProvider().getCalls("paused").get(0).body().get("data"))
        .isEqualTo(toJson("{'org':'paused','job_id':'j','payload':{'a':['é']}}"));
  }

  @Test
  void retriesAndCancelsTheDeliveryOfAJob() {
    String path = "/v1/orgs/refused/deliveries";
    FLEET.getProvider().setBehavior("refused", call -> Reply.ERROR);
    putJob("refused", "{'type':'webhook'}");
    waitUntil(() -> !api.getJson(path + "?status=failed").get("deliveries").isEmpty());
    String id = api.getJson(path).at("/deliveries/0/id").asText();
    api.sendWrite("POST", path + "/" + id + "/retry", "").expectStatus(200);
    api.sendWrite("DELETE", path + "/" + id, "").expectStatus(200);
    assertThat(api.getJson(path).get("deliveries")).isEmpty();
  }

  @Test
  void schedulesAndCancelsACronJob() {
    String path = "/v1/orgs/cron/jobs";
    String body = "{'cron':'@yearly','timezone':'Asia/Kolkata','action':" + EVENT_ACTION + "}";
    assertThat(
            api.sendWrite("PUT", path + "/j", body).expectStatus(200).get("next_run_at").asText())
        .endsWith("-12-31T18:30:00Z");
    api.sendWrite("POST", path + "/j/retry", "").expectStatus(200);
    assertThat(
            api.sendWrite("DELETE", path + "/j", "").expectStatus(200).get("next_run_at").isNull())
        .isTrue();
    assertThat(api.getJson(path).findValuesAsText("status")).containsExactly("cancelled");
    assertThat(api.getJson(path + "?status=scheduled").get("jobs")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'cron':'0 0 31 2 *'                                | match a future time",
        "'cron':'@daily','timezone':'Berlin'                | IANA",
        "'cron':'@daily','run_at':'2027-01-07T10:00:00Z'    | exactly one",
        "'run_at':'2027-01-07T10:00:00','timezone':'UTC'    | offset"
      })
  void refusesAnInvalidSchedule(String members, String expectedDetail) {
    String body = "{" + members + ",'action':" + EVENT_ACTION + "}";
    assertThat(api.sendWrite("PUT", "/v1/orgs/invalid/jobs/j", body).expectProblem(400, "invalid"))
        .contains(expectedDetail);
  }

  private JsonNode putJob(String org, String action) {
    String body = "{'run_at':'" + hourStart + "','action':" + action + "}";
    return api.sendWrite("PUT", "/v1/orgs/" + org + "/jobs/j", body).expectStatus(200);
  }

  private JsonNode waitForStatus(String org, String status) {
    String path = "/v1/orgs/" + org + "/jobs/j";
    waitUntil(() -> api.getJson(path).get("status").asText().equals(status));
    return api.getJson(path);
  }
}
