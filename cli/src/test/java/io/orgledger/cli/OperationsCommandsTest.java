package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Empty;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.StoreWriter;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class OperationsCommandsTest {
  private TestDeployment deployment;

  @BeforeEach
  void startDeployment(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    deployment.startReplica();
  }

  @AfterEach
  void stopDeployment() throws IOException {
    deployment.close();
  }

  @Test
  void describesTheReplicaAndAnOrganizationAsJsonTextAndMetrics() throws Exception {
    String org = "a/b +\nü";
    deployment.postEvent(org.replace("\n", "\\n"), "e", 1, Instant.now());

    JsonNode status = expectJson(0, deployment.runCommand("status", "--json"));
    assertThat(status.at("/members/0/name").asText()).isEqualTo("a");
    assertThat(status.at("/load/saved_writes").asInt()).isEqualTo(1);
    assertThat(status.at("/handoffs/0/org").asText()).isEqualTo(org);
    assertThat(expectJson(0, deployment.runCommand("orgs", "--json")).findValuesAsText("org"))
        .containsExactly(org);
    assertThat(
            expectJson(0, deployment.runCommand("explain", "--json", org)).get("holder").asText())
        .isEqualTo("a");
    for (String[] arguments : new String[][] {{"status"}, {"orgs"}, {"explain", org}}) {
      assertThat(deployment.runCommand(arguments).out())
          .contains("a/b +\\u000aü")
          .doesNotContain(org);
    }
    assertThat(deployment.runCommand("status", "--api-token=wrong").err())
        .contains("401", "--api-token");
    assertThat(deployment.sendRequest("GET", "/metrics", ""))
        .contains(
            "store_cost_dollars_total",
            "takeovers_total{cause=",
            "seals_total{reason=",
            "timers_late_total{over_millis=",
            "busiest_org_requests{org=")
        .doesNotContain(TestDeployment.TOKEN);
  }

  @Test
  void resumesOnlyTheRequestedOrganizations() throws IOException {
    String job =
        "{'org':'%s','jobs':[{'id':'j','cron':'0 0 1 1 *','action':{'type':'webhook'}}]}\n";
    expectJson(
        0, deployment.importText(job.formatted("a") + job.formatted("b") + job.formatted("c")));

    assertThat(deployment.runCommand("resume", "a", "misspelled").err())
        .contains("misspelled is not paused");
    assertThat(listPausedOrgs()).containsExactlyInAnyOrder("b", "c");
    expectJson(0, deployment.runCommand("resume", "--json", "--all", "--except=c"));
    assertThat(listPausedOrgs()).containsExactly("c");
  }

  @Test
  void listsAndRetriesOverdueJobsBeyondTheLimitOfTheFleetListing() throws Exception {
    importUnpaused(
        "few",
        transaction -> {
          putLateJob(transaction, "overdue", Duration.ofMinutes(2));
          putLateJob(transaction, "future", Duration.ofDays(-1));
        });

    JsonNode items = expectJson(0, deployment.runCommand("jobs", "--json"));
    assertThat(items.findValuesAsText("id")).containsExactly("overdue");
    assertThat(items.findValuesAsText("status")).containsExactly("overdue");

    deployment.runCommand("jobs", "--retry");
    waitUntil(
        () ->
            deployment.requestJson("GET", "/v1/orgs/few/usage", "").at("/meters/m/total").asInt()
                == 1);
    assertThat(expectJson(0, deployment.runCommand("jobs", "--json")).get("items")).isEmpty();

    importUnpaused(
        "many",
        transaction -> {
          for (int index = 0; index < 150; index++) {
            putLateJob(transaction, "job-" + index, Duration.ofDays(-1));
          }
        });
    assertThat(
            expectJson(0, deployment.runCommand("jobs", "--json", "--status=scheduled"))
                .findValuesAsText("id"))
        .hasSize(151)
        .doesNotHaveDuplicates();
  }

  @Test
  void retriesAParkedCollectionOnlyOnRequest() throws IOException {
    importUnpaused(
        "acme",
        transaction -> {
          putParkedEntry(
              transaction,
              "collect",
              Webhook.newBuilder().setInvoice(Invoice.newBuilder().setId("i")));
          putParkedEntry(transaction, "webhook", Webhook.newBuilder().setJobId("j"));
        });

    assertThat(deployment.runCommand("jobs", "--status=parked", "--retry").err())
        .contains("retried 1, failed 0, parked collections skipped 1");
    assertThat(listParkedIds()).containsExactly("collect");
    deployment.runCommand("jobs", "--status=parked", "--retry", "--include-parked-collections");
    assertThat(listParkedIds()).isEmpty();
  }

  private List<String> listPausedOrgs() throws IOException {
    return expectJson(0, deployment.runCommand("orgs", "--json", "--paused"))
        .findValuesAsText("org");
  }

  private List<String> listParkedIds() throws IOException {
    return expectJson(0, deployment.runCommand("jobs", "--json", "--status=parked"))
        .findValuesAsText("id");
  }

  /** The key has no holder, so its timers wait, as they do while a holder does not answer. */
  private void importUnpaused(String org, Consumer<ImportTransaction> content) {
    try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
      writer.importKey(org, content.andThen(transaction -> transaction.setPaused(false))).join();
    }
  }

  private static void putLateJob(ImportTransaction transaction, String id, Duration lateness) {
    Instant dueTime = transaction.getTime().minus(lateness);
    Job job =
        Job.newBuilder()
            .setDefinition(
                JobDefinition.newBuilder()
                    .setId(id)
                    .setRunAtMillis(dueTime.toEpochMilli())
                    .setEvent(EventAction.newBuilder().setMeter("m").setQuantity("1")))
            .setStatus(WorkStatus.WORK_STATUS_SCHEDULED)
            .setNextRunAtMillis(dueTime.toEpochMilli())
            .build();
    transaction.runInNamespace(
        LedgerOperations.NAMESPACE,
        () -> {
          transaction.put(EntryNames.ofJob(id), Codecs.JOB, job);
          transaction.setTimer(id, dueTime, Jobs.FIRE, Empty.INSTANCE);
        });
  }

  private static void putParkedEntry(
      ImportTransaction transaction, String outbox, Webhook.Builder webhook) {
    Instant dayAgo = transaction.getTime().minus(Duration.ofDays(1));
    transaction.restoreOutboxEntry(
        new OutboxEntry(
            LedgerOperations.NAMESPACE.qualifyName(outbox),
            outbox,
            webhook.build().toByteArray(),
            dayAgo,
            9,
            dayAgo,
            null,
            "timeout"));
  }
}
