package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Replica;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.internal.bucket.StandbyReplication;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No procedure that drops saved writes lets a number, sequence or cursor name two things. */
@Tag("slow")
@Timeout(180)
class LostWritesTest extends RestoreFixture {
  private final Instant timestamp = Instant.now();

  @Test
  void repeatsNoTransferNumberAndNoChangeAfterLossyPromotion() throws Exception {
    startReplica(source);
    putBalance(source, "payer", 100);
    putBalance(source, "payee", 0);
    try (StandbyReplication replication = startReplication()) {
      source.postEvent("acme", "kept", 1, timestamp);
      waitForCut(replication);
    }
    long lostNumber = sendTransfer(source, "payer", 50);
    source.postEvent("acme", "lost", 1, timestamp);
    String cursor = readFeed(source, "", "lost").cursor();
    source.stopReplica();

    expectJson(0, target.runCommand("promote", "--json", "--primary-lost"));
    startReplica(target);
    target.postEvent("acme", "later", 1, timestamp);

    assertThat(sendTransfer(target, "payer", 7)).isGreaterThan(lostNumber);
    String cursorOfLevel3 = cursor.substring(cursor.indexOf('_') + 1);
    for (String lateCursor : List.of(cursor, cursorOfLevel3)) {
      assertThat(readFeed(target, findRewoundCursor(lateCursor), "later").eventIds())
          .containsExactly("later");
    }
  }

  @Test
  void continuesChangeExportOnlyInSuccessor() throws Exception {
    source.startReplica();
    source.postEvent("acme", "first", 1, timestamp);
    Path manifest = Path.of(backup + ".manifest");
    try (StandbyReplication replication = startReplication()) {
      expectJson(0, source.runCommand("export", "--json", "--format=changes", backup.toString()));
      waitForCut(replication);
    }
    expectJson(0, target.runCommand("promote", "--json"));
    target.startReplica();
    target.postEvent("acme", "second", 1, timestamp);
    Path manifestOfLevel3 = directory.resolve("level3.manifest");
    Files.writeString(
        manifestOfLevel3, Files.readString(manifest).replaceFirst("\"[0-9a-f]{16}_", "\""));

    for (Path previous : List.of(manifest, manifestOfLevel3)) {
      String file = previous + ".jsonl";
      JsonNode summary =
          expectJson(
              0,
              target.runCommand(
                  "export", "--json", "--format=changes", "--since=" + previous, file));
      assertThat(summary.get("exported_changes").asInt()).isEqualTo(1);
    }
    try (var other = new TestDeployment(directory.resolve("other"))) {
      other.startReplica();
      String cursor = readFeed(target, "", "second").cursor();
      assertThat(other.requestJson("GET", "/v1/changes?cursor=" + cursor, "").toString())
          .contains("history_unavailable", "does not continue");
      String file = directory.resolve("other.jsonl").toString();
      assertThat(
              other
                  .runCommand("export", "--format=changes", "--since=" + manifestOfLevel3, file)
                  .err())
          .contains("does not continue");
    }
  }

  @Test
  void continuesKeyThatPromotionLacks() throws Exception {
    String migration = "{'org':'payer','entries':{'credit':'100'}}";
    startReplica(source);
    putBalance(source, "payee", 0);
    String cursor;
    try (StandbyReplication replication = startReplication()) {
      waitForCut(replication);
      target
          .emulator
          .createAdminClient()
          .addFault(FaultRule.of(FaultRule.Action.ERROR).withNamePattern("heads/"));
      expectJson(0, source.importText(migration));
      completeTransfer(source, "payer", 5);
      source.postEvent("payer", "resent", 1, timestamp);
      source.postEvent("payee", "kept", 1, timestamp);
      cursor = readFeed(source, "", "kept").cursor();
      waitForCut(replication);
    }
    source.stopReplica();
    target.emulator.createAdminClient().clearFaults();

    expectJson(0, target.runCommand("promote", "--json", "--primary-lost", "--allow-incomplete"));
    expectJson(0, target.importText(migration));
    startReplica(target);
    target.postEvent("payer", "resent", 1, timestamp);
    completeTransfer(target, "payer", 5);
    target.postEvent("payer", "last", 1, timestamp);

    assertThat(getBalance(target, "payee")).isEqualTo(10);
    for (String start : List.of("", findRewoundCursor(cursor))) {
      assertThat(readFeed(target, start, "last").eventIds())
          .containsExactlyInAnyOrder("kept", "resent", "last");
    }
    assertThat(
            target.requestJson("GET", "/v1/orgs/payer/changes", "").findValuesAsText("request_id"))
        .containsOnlyOnce("resent", "last");
    assertThat(target.runCommand("fsck").exitCode()).isZero();
  }

  @Test
  void refusesOlderExportBesideIncompleteOneWithTransfers() throws Exception {
    startReplica(source);
    putBalance(source, "payer", 100);
    putBalance(source, "payee", 0);
    exportSource();
    long lostNumber = completeTransfer(source, "payer", 5);
    source.stopReplica();
    deleteObject(source, ObjectNames.getHeadName("payer"));
    String newer = directory.resolve("newer.jsonl").toString();
    expectJson(1, source.runCommand("export", "--json", newer));
    for (String expectedCount : List.of("\"created_orgs\":1", "\"created_orgs\":0")) {
      CommandResult result =
          target.runCommand("import", "--json", "--allow-incomplete", "--final-export", newer);
      assertThat(expectJson(1, result).toString()).contains(expectedCount);
    }

    CommandResult olderImport = importBackup();

    assertThat(olderImport.exitCode()).isEqualTo(1);
    assertThat(olderImport.err()).contains("import one complete export");
    startReplica(target);
    putBalance(target, "payer", 95);
    assertThat(completeTransfer(target, "payer", 5)).isGreaterThan(lostNumber);
    assertThat(getBalance(target, "payee")).isEqualTo(10);
    assertThat(createInvoice(target, "payee", "first")).as("an exported key").isEqualTo(1);
  }

  @Test
  void keepsTransferNumberAcrossErasure() throws Exception {
    startReplica(source);
    putBalance(source, "payer", 100);
    putBalance(source, "payee", 0);
    long erasedNumber = completeTransfer(source, "payer", 5);
    source.sendRequest("DELETE", "/v1/orgs/payer", "");
    putBalance(source, "payer", 100);

    assertThat(sendTransfer(source, "payer", 5)).isEqualTo(erasedNumber + 1);
  }

  @Test
  void createsNoClusterOverExistingKeys() throws Exception {
    source.startReplica();
    exportSource();
    long issuedNumber = createInvoice(source, "acme", "first");
    source.stopReplica();
    deleteObject(source, ObjectNames.CLUSTER);

    CommandResult result = source.runCommand("init");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).contains("no object 'cluster'");
    assertThatThrownBy(source::startReplica).hasMessageContaining("no object 'cluster'");
    source.stopReplica();

    // "A lost cluster object" in docs/recovery.md.
    expectJson(0, importBackup());
    var cluster = GoldenFleet.readBucket(target.getLocation()).get(ObjectNames.CLUSTER);
    GoldenFleetTest.putObjects(source, Map.of(ObjectNames.CLUSTER, cluster));
    source.startReplica();
    assertThat(createInvoice(source, "acme", "second")).isGreaterThan(issuedNumber + 1);
  }

  private record FeedResult(List<String> eventIds, String cursor) {}

  /** Reads the feed until it has returned the event {@code lastId}. */
  private static FeedResult readFeed(TestDeployment deployment, String start, String lastId)
      throws Exception {
    List<String> eventIds = new ArrayList<>();
    String[] cursor = {start};
    waitUntil(
        () -> {
          String query = cursor[0].isEmpty() ? "" : "?cursor=" + cursor[0];
          JsonNode page = deployment.requestJson("GET", "/v1/changes" + query, "");
          page.required("changes").findValues("event").stream()
              .filter(JsonNode::isObject)
              .map(event -> event.required("id").asText())
              .forEach(eventIds::add);
          cursor[0] = page.required("next_cursor").asText();
          return eventIds.contains(lastId) && !page.required("has_more").asBoolean();
        });
    return new FeedResult(eventIds, cursor[0]);
  }

  /** Returns the cursor that the promoted cluster's refusal of {@code cursor} names. */
  private String findRewoundCursor(String cursor) throws Exception {
    JsonNode refusal = target.requestJson("GET", "/v1/changes?cursor=" + cursor, "");
    assertThat(refusal.path("code").asText()).isEqualTo("history_unavailable");
    String detail = refusal.required("detail").asText();
    return detail.substring(detail.lastIndexOf(' ') + 1);
  }

  private StandbyReplication startReplication() {
    return new StandbyReplication(
        source.getLocation(),
        target.getLocation(),
        ReplicationSettings.ofShare(1, 1, Duration.ofHours(1).toNanos(), 256 << 20));
  }

  /** Waits until the standby has all keys, and its cut has all writes so far. */
  private static void waitForCut(StandbyReplication replication) throws Exception {
    long nowTime = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    waitUntil(
        () -> {
          var progress = replication.readStatus().join().progress();
          return Progress.isSeeded(progress) && Progress.getCutTime(progress) > nowTime;
        });
  }

  private static void startReplica(TestDeployment deployment) {
    deployment.startReplica(
        WebhookHandler.UNCONFIGURED,
        Replica.newBuilder().addApplication(Transfers.newApplication()));
  }

  private static long sendTransfer(TestDeployment deployment, String fromOrg, int amount)
      throws Exception {
    String body =
        "{'from':{'org':'%s','name':'credit'},'to':{'org':'payee','name':'credit'},'amount':%d}";
    return postJson(deployment, "/v1/transfers", body.formatted(fromOrg, amount))
        .required("number")
        .asLong();
  }

  private static long completeTransfer(TestDeployment deployment, String fromOrg, int amount)
      throws Exception {
    long number = sendTransfer(deployment, fromOrg, amount);
    String path = "/v1/orgs/" + fromOrg + "/transfers/" + number;
    waitUntil(
        () -> deployment.requestJson("GET", path, "").path("status").asText().equals("completed"));
    return number;
  }

  private static long createInvoice(TestDeployment deployment, String org, String id)
      throws Exception {
    String body = "{'id':'%s','currency':'USD','lines':[{'amount':5}]}".formatted(id);
    return postJson(deployment, "/v1/orgs/" + org + "/invoices", body).required("number").asLong();
  }

  private static void putBalance(TestDeployment deployment, String org, int value)
      throws Exception {
    postJson(
        deployment,
        "/v1/orgs/" + org + "/transactions",
        "{'operations':[{'type':'put','name':'credit','value':" + value + "}]}");
  }

  private static int getBalance(TestDeployment deployment, String org) throws Exception {
    return deployment
        .requestJson("GET", "/v1/orgs/" + org + "/entries/credit", "")
        .required("value")
        .asInt();
  }

  private static JsonNode postJson(TestDeployment deployment, String path, String body)
      throws Exception {
    JsonNode response = deployment.requestJson("POST", path, UUID.randomUUID().toString(), body);
    assertThat(response.has("code")).as(response.toString()).isFalse();
    return response;
  }

  private static void deleteObject(TestDeployment deployment, String name) throws Exception {
    var shard = deployment.getLocation().getShards().get(0);
    URI uri =
        deployment
            .emulator
            .getEndpoint()
            .resolve("/" + shard.bucket() + "/" + shard.prefix() + name);
    HttpClient.newHttpClient()
        .send(HttpRequest.newBuilder(uri).DELETE().build(), HttpResponse.BodyHandlers.discarding());
  }
}
