package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.server.webhook.WebhookSender;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Step 4 of "Restore from an export" in docs/recovery.md, with a provider that forgot its keys. */
@Timeout(120)
@Tag("slow")
class RestoreBillingTest extends RestoreFixture {
  /** Each organization is named after what happens to its job, or to itself, after the export. */
  private static final List<String> CHARGED_ORGS =
      List.of("unchanged", "moved", "replaced", "created", "erased");

  private static final String REQUEST =
      "'currency':'USD','lines':[{'amount':5}],'usage':{%s'unit_prices':{'m':1}}";

  @AutoClose private final RecordingReceiver before = new RecordingReceiver();
  @AutoClose private final RecordingReceiver after = new RecordingReceiver();
  @AutoClose private final WebhookSender sourceSender = createSender(before);
  @AutoClose private final WebhookSender targetSender = createSender(after);
  private OffsetDateTime runTime;
  private int putCount;

  RestoreBillingTest() throws IOException {}

  @Test
  void chargesEachOrganizationOnce() throws Exception {
    source.startReplica(sourceSender);
    runTime = OffsetDateTime.now(ZoneOffset.UTC).plusSeconds(4).truncatedTo(ChronoUnit.SECONDS);
    for (String org : List.of("unchanged", "replaced", "erased", "late")) {
      source.sendRequest("POST", "/v1/orgs/" + org + "/pause", "");
      putOneTimeJob(source, org, "fee", runTime);
    }
    expectJson(
        0,
        source.importText(
            "{'org':'moved','jobs':[{'id':'fee','next_run_at':'%s',%s}]}"
                .formatted(runTime.toInstant(), formatJob(formatDailySchedule(0)))));
    exportSource();
    applyWrites(source);
    for (String org : CHARGED_ORGS) {
      source.sendRequest("POST", "/v1/orgs/" + org + "/resume", "");
      waitUntil(() -> listInvoices(source, org).at("/0/status").asText().equals("paid"));
    }
    eraseAndReplace(source);
    waitUntil(() -> Instant.now().isAfter(runTime.toInstant()));

    expectJson(0, importBackup());
    target.startReplica(targetSender);
    target.sendRequest("POST", "/v1/orgs/created/pause", "");
    eraseAndReplace(target);
    applyWrites(target);
    for (String org : CHARGED_ORGS) {
      for (JsonNode invoice : listInvoices(source, org)) {
        recreateInvoice(org, invoice.get("id").asText());
      }
    }
    expectJson(0, target.runCommand("resume", "--json", "--all"));

    for (String org : List.of("unchanged", "moved", "created", "late")) {
      String path = "/v1/orgs/" + org + "/jobs/fee";
      waitUntil(() -> target.requestJson("GET", path, "").path("run_count").asInt() == 1);
    }
    waitUntil(() -> streamChargedOrgs(after).anyMatch("late"::equals));
    for (String org : CHARGED_ORGS) {
      assertThat(listInvoices(target, org).findValues("total"))
          .as(org)
          .isEqualTo(listInvoices(source, org).findValues("total"));
    }
    assertThat(Stream.concat(streamChargedOrgs(before), streamChargedOrgs(after)))
        .containsExactlyInAnyOrder("unchanged", "moved", "replaced", "created", "erased", "late");
  }

  private void applyWrites(TestDeployment deployment) throws Exception {
    for (String org : List.of("moved", "created")) {
      deployment.postEvent(org, "e", 100, runTime.minusHours(2).toInstant());
    }
    putJob(deployment, "moved", "fee", formatDailySchedule(10));
    putOneTimeJob(deployment, "created", "fee", runTime);
  }

  private void eraseAndReplace(TestDeployment deployment) throws Exception {
    deployment.sendRequest("DELETE", "/v1/orgs/erased", "");
    deployment.sendRequest("DELETE", "/v1/orgs/replaced/jobs/fee", "");
    putOneTimeJob(deployment, "replaced", "next", runTime.plusDays(1));
  }

  private void recreateInvoice(String org, String id) throws Exception {
    String path = "/v1/orgs/" + org + "/invoices";
    String request = REQUEST.formatted("'before':'" + id.substring("fee-".length()) + "',");
    target.sendRequest("POST", path, "{'id':'%s',%s}".formatted(id, request));
    assertThat(target.requestJson("POST", path + "/" + id + "/pay", "").path("status").asText())
        .isEqualTo("paid");
  }

  /** A zone offset with seconds lets a cron job run {@code minuteCount} before {@link #runTime}. */
  private String formatDailySchedule(int minuteCount) {
    return "'cron':'%d %d * * *','timezone':'%s'"
        .formatted(
            runTime.getMinute(),
            runTime.getHour(),
            ZoneOffset.ofTotalSeconds(minuteCount * 60 - runTime.getSecond()));
  }

  private void putOneTimeJob(TestDeployment deployment, String org, String id, OffsetDateTime time)
      throws Exception {
    putJob(deployment, org, id, "'run_at':'" + time.toInstant() + "'");
  }

  private void putJob(TestDeployment deployment, String org, String id, String schedule)
      throws Exception {
    // The path is the idempotency key.
    putCount++;
    String path = "/v1/orgs/%s/jobs/%s?timeout_ms=%d".formatted(org, id, 20_000 + putCount);
    JsonNode job = deployment.requestJson("PUT", path, "{" + formatJob(schedule) + "}");
    assertThat(job.has("run_count")).as("%s", job).isTrue();
  }

  private static String formatJob(String schedule) {
    return "%s,'action':{'type':'invoice','collect':true,%s}"
        .formatted(schedule, REQUEST.formatted(""));
  }

  private static JsonNode listInvoices(TestDeployment deployment, String org) throws Exception {
    return deployment.requestJson("GET", "/v1/orgs/" + org + "/invoices", "").path("invoices");
  }

  private static Stream<String> streamChargedOrgs(RecordingReceiver receiver) {
    return receiver.answeredWebhooks.values().stream().map(body -> body.findPath("org").asText());
  }

  private static WebhookSender createSender(RecordingReceiver receiver) {
    return new WebhookSender(receiver.getUrl(), List.of(RecordingReceiver.SECRET));
  }
}
