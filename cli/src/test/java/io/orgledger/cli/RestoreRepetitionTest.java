package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox.Delivery;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The imports and webhook runs in step 4 of "Restore from an export" in docs/recovery.md. */
@Timeout(60)
@Tag("slow")
class RestoreRepetitionTest extends RestoreFixture {
  private static final String ORG = "/v1/orgs/acme";
  private static final String ACTION = "'action':{'type':'webhook','payload':7}";

  /** A daily schedule from this time has three past runs, and none in the next 11 hours. */
  private final Instant startTime =
      Instant.now().minus(Duration.ofHours(60)).truncatedTo(ChronoUnit.HOURS);

  private static final class Receiver implements WebhookHandler {
    final List<Instant> runTimes = new CopyOnWriteArrayList<>();

    @Override
    public CompletionStage<CollectionAnswer> collectInvoice(Delivery<Webhook> delivery) {
      throw new AssertionError("no invoice is collected");
    }

    @Override
    public CompletionStage<Empty> sendJobWebhook(Delivery<Webhook> delivery) {
      runTimes.add(Instant.ofEpochMilli(delivery.message().getTimeMillis()));
      return completedFuture(Empty.INSTANCE);
    }
  }

  @Test
  void restoresTotalsAndIdsOfImportsSinceTheExportBegan() throws Exception {
    source.startReplica();
    expectJson(0, importOrg(source, "exported"));
    source.postEvent("exported", "new", 5, startTime);
    exportSource();
    expectJson(0, importOrg(source, "later"));
    source.postEvent("later", "new", 5, startTime);
    source.stopReplica();

    expectJson(0, importBackup());
    target.startReplica();
    assertThat(expectJson(1, importOrg(target, "exported")).get("conflicting_orgs").asInt())
        .isOne();
    expectJson(0, importOrg(target, "later"));

    for (String org : List.of("exported", "later")) {
      target.postEvent(org, "new", 5, startTime);
      assertThat(target.postEvent(org, "imported", 1, startTime)).as(org).isEqualTo("duplicate");
      JsonNode usage = target.requestJson("GET", "/v1/orgs/" + org + "/usage", "");
      assertThat(usage.at("/meters/m/total").asInt()).as(org).isEqualTo(105);
    }
  }

  @Test
  void sendsEachOmittedRunOfWebhookJobOnce() throws Exception {
    List<Instant> runTimes =
        IntStream.range(0, 3).mapToObj(day -> startTime.plus(Duration.ofDays(day))).toList();
    source.startReplica();
    source.postEvent("acme", "e", 1, startTime);
    exportSource();
    source.stopReplica();
    // Stands for a job that was put after the export, and ran once before the source was lost.
    var receiver = new Receiver();
    receiver.runTimes.add(startTime);

    expectJson(0, importBackup());
    target.startReplica(receiver);
    target.requestJson("POST", ORG + "/pause", "");
    putJob("daily", "'cron':'0 %d * * *'".formatted(startTime.atZone(ZoneOffset.UTC).getHour()));
    for (Instant runTime : runTimes.subList(1, 3)) {
      putJob("omitted-" + runTime.getEpochSecond(), "'run_at':'" + runTime + "'");
    }
    assertThat(receiver.runTimes).as("runs before the resumption").containsExactly(startTime);
    expectJson(0, target.runCommand("resume", "--json", "--all"));

    waitUntil(() -> !hasDueJob());
    waitUntil(() -> target.requestJson("GET", ORG + "/deliveries", "").get("deliveries").isEmpty());
    assertThat(receiver.runTimes).containsExactlyInAnyOrderElementsOf(runTimes);
  }

  private CommandResult importOrg(TestDeployment deployment, String org) throws Exception {
    return deployment.importText(
        "{'org':'%s','meters':{'m':{'total':100}},'event_ids':[{'id':'imported','timestamp':'%s'}]}\n"
            .formatted(org, startTime));
  }

  private void putJob(String id, String schedule) throws Exception {
    JsonNode answer =
        target.requestJson("PUT", ORG + "/jobs/" + id, "{" + schedule + "," + ACTION + "}");
    assertThat(answer.has("code")).as("%s", answer).isFalse();
  }

  private boolean hasDueJob() throws Exception {
    return target.requestJson("GET", ORG + "/jobs", "").findValues("next_run_at").stream()
        .anyMatch(time -> time.isTextual() && Instant.parse(time.asText()).isBefore(Instant.now()));
  }
}
