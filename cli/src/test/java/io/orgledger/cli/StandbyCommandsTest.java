package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.OwnershipListener;
import io.orgledger.api.Replica;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.harness.ZstdFrames;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.bucket.StandbyReplication;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.standby.Progress;
import io.orgledger.internal.standby.ReplicationSettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code replicate} and {@code promote} between two emulators, with the ledger. */
@Tag("slow")
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class StandbyCommandsTest {
  private static final String INVOICE =
      "{'id':'%s','currency':'USD','lines':[{'description':'plan','amount':100}],'collect':true}";

  private final Instant timestamp = Instant.now();

  /** The ids of the invoices that the provider has charged, by webhook id. */
  private final Map<String, String> charges = new ConcurrentHashMap<>();

  private final WebhookHandler provider =
      new WebhookHandler() {
        @Override
        public CompletionStage<CollectionAnswer> collectInvoice(Outbox.Delivery<Webhook> delivery) {
          charges.put(delivery.id(), delivery.message().getInvoice().getId());
          return CompletableFuture.completedStage(
              CollectionAnswer.newBuilder()
                  .setResult(CollectionResult.COLLECTION_RESULT_PAID)
                  .build());
        }

        @Override
        public CompletionStage<Empty> sendJobWebhook(Outbox.Delivery<Webhook> delivery) {
          return CompletableFuture.completedStage(Empty.INSTANCE);
        }
      };

  @TempDir Path directory;
  private TestDeployment primary;
  private TestDeployment standby;

  @BeforeEach
  void startStores() throws IOException {
    primary = new TestDeployment(directory.resolve("primary"));
    standby = new TestDeployment(directory.resolve("standby"));
  }

  @AfterEach
  void stopStores() throws IOException {
    primary.close();
    standby.close();
  }

  @Test
  void movesAFleetWithoutLoss() throws Exception {
    primary.startReplica(provider);
    primary.postEvent("acme", "before", 1, timestamp);
    primary.sendRequest(
        "PUT",
        "/v1/orgs/erased/jobs/secret",
        "{'cron':'0 0 1 1 *','action':{'type':'webhook','payload':{}}}");
    var replication =
        CompletableFuture.supplyAsync(this::runReplicate, task -> new Thread(task).start());
    waitUntil(() -> standby.runCommand("get", "acme").out().contains("\"total\""));
    assertThatThrownBy(standby::startReplica).hasMessageContaining("run 'orgledger promote' first");
    standby.stopReplica();
    expectJson(0, primary.importText("{'org':'imported','meters':{'m':{'total':'7'}}}"));
    waitUntil(() -> hasContent(standby, "secret"));
    primary.sendRequest("DELETE", "/v1/orgs/erased", "");
    waitUntil(() -> isErased(primary));
    assertThat(hasContent(standby, "secret")).isFalse();
    assertThat(primary.getMetric("standby_lag_millis")).isPositive();
    assertThat(createInvoice(primary, "january")).isEqualTo(1);
    primary.postEvent("acme", "last", 2, timestamp);
    primary.sendRequest(
        "PUT",
        "/v1/orgs/idle/jobs/j",
        "{'run_at':'"
            + Instant.now().plusSeconds(3)
            + "','action':{'type':'event','meter':'m','quantity':5}}");

    JsonNode report = expectJson(0, standby.runCommand("promote", "--json", "--require-primary"));

    assertThat(report.get("lossless").asBoolean()).isTrue();
    assertThat(replication.join().exitCode()).isZero();
    assertThat(primary.importText("{'org':'late'}").err()).contains("has replaced this cluster");
    standby.startReplica(provider);
    assertThat(standby.postEvent("acme", "before", 1, timestamp)).isEqualTo("duplicate");
    assertThat(standby.postEvent("acme", "last", 2, timestamp)).isEqualTo("duplicate");
    assertThat(readTotal("acme")).isEqualTo("3");
    assertThat(standby.requestJson("GET", "/v1/orgs/acme/events", "").findValuesAsText("id"))
        .containsExactlyInAnyOrder("before", "last");
    assertThat(readTotal("imported")).isEqualTo("7");
    assertThat(createInvoice(standby, "february")).isEqualTo(2);
    waitUntil(() -> charges.size() == 2 && readTotal("idle").equals("5"));
    assertThat(charges.values()).containsExactlyInAnyOrder("january", "february");
    assertThat(standby.runCommand("fsck").exitCode()).isZero();
    assertThat(primary.runCommand("fsck").exitCode()).isZero();
    String exportFile = directory.resolve("export.jsonl").toString();
    assertThat(primary.runCommand("get", "acme").err()).contains("has replaced this cluster");
    assertThat(primary.runCommand("export", exportFile).err()).contains("--allow-replaced");
    assertThat(primary.runCommand("export", "--allow-replaced", exportFile).exitCode()).isZero();
  }

  @Test
  void losesNoChargeAndRepeatsNoNumberWithALostPrimary() throws Exception {
    primary.startReplica(provider);
    long lostNumber;
    try (StandbyReplication replication = startReplication()) {
      waitUntil(() -> Progress.isSeeded(replication.readStatus().join().progress()));
      assertThat(primary.postEvent("acme", "kept", 1, timestamp)).isEqualTo("saved");
      createInvoice(primary, "january");
      waitUntil(() -> charges.size() == 1);
    }
    assertThat(primary.postEvent("acme", "lost", 2, timestamp)).isEqualTo("saved");
    lostNumber = createInvoice(primary, "february");
    primary.emulator.createAdminClient().addFault(FaultRule.of(FaultRule.Action.ERROR));
    assertThat(standby.runCommand("promote", "--primary-timeout", "1s").err())
        .contains("is unreachable", "--primary-lost");
    assertThat(Bucket.readRecord(standby.getLocation()).getOrigin().getRole())
        .isEqualTo(StandbyOrigin.Role.ROLE_FOLLOWING);

    JsonNode report = expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));

    assertThat(report.get("lossless").asBoolean()).isFalse();
    assertThat(report.get("primary_fenced").asBoolean()).isFalse();
    standby.startReplica(provider);
    assertThat(standby.postEvent("acme", "kept", 1, timestamp)).isEqualTo("duplicate");
    assertThat(standby.postEvent("acme", "lost", 2, timestamp)).isEqualTo("saved");
    assertThat(createInvoice(standby, "march")).isGreaterThan(lostNumber);
    waitUntil(() -> charges.containsValue("march"));
    assertThat(editJobInPause(standby)).isEqualTo("completed");

    primary.emulator.createAdminClient().clearFaults();
    waitUntil(
        () ->
            primary
                .postEvent("acme", UUID.randomUUID().toString(), 1, timestamp)
                .equals("unavailable"));
    primary.stopReplica();
    assertThatThrownBy(primary::startReplica).hasMessageContaining("has replaced this cluster");
    assertThat(charges.values()).containsExactlyInAnyOrder("january", "march");
    assertThat(
            expectJson(0, standby.runCommand("promote", "--json"))
                .get("primary_fenced")
                .asBoolean())
        .isTrue();
  }

  @Test
  void refusesUnsuitableStoresAndADetachedStandby() throws Exception {
    expectJson(0, primary.importText("{'org':'acme'}"));
    assertThat(primary.runCommand("promote").err()).contains("is not a standby");
    assertThat(primary.runCommand("replicate", "--to", "s3://ledger/test").err())
        .contains("holds the primary itself");
    assertThat(
            primary
                .runCommand(
                    "import",
                    "--store",
                    "s3://ledger/used",
                    directory.resolve("primary/import.jsonl").toString())
                .exitCode())
        .isZero();
    assertThat(primary.runCommand("replicate", "--to", "s3://ledger/used").err())
        .contains("must be empty");
    try (StandbyReplication replication = startReplication()) {
      waitUntil(() -> Progress.isSeeded(replication.readStatus().join().progress()));
    }
    assertThat(standby.importText("{'org':'other'}").err()).contains("this cluster is a standby");
    assertThatThrownBy(
            () ->
                primary.startReplica(
                    provider, Replica.newBuilder().setHistoryRetention(Duration.ZERO)))
        .hasMessageContaining("must not be 0");

    assertThat(runReplicate("--detach").exitCode()).isZero();

    assertThat(Bucket.readRecord(primary.getLocation()).getStandbysList()).isEmpty();
    assertThat(runReplicate().err()).contains("was detached");
    assertThat(standby.runCommand("promote").err()).contains("was detached");
  }

  @Test
  void marksTheStandbyBeforeItsDetachment() throws Exception {
    seedStandby();

    assertThat(runReplicate("--detach").exitCode()).isZero();

    assertThat(standby.runCommand("promote", "--primary-lost").err()).contains("was detached");
  }

  @Test
  void detachesADeletedStandbyOnlyIfItIsDeclaredLost() throws Exception {
    seedStandby();
    deleteStandbyCluster();

    assertThat(runReplicate("--detach").err()).contains("--standby-lost");
    assertThat(runReplicate("--detach", "--standby-lost").exitCode()).isZero();

    assertThat(Bucket.readRecord(primary.getLocation()).getStandbysList()).isEmpty();
  }

  @Test
  void refusesToDetachAPromotedStandby() throws Exception {
    seedStandby();
    expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));

    assertThat(runReplicate("--detach").err()).contains("it has been promoted");

    assertThat(Bucket.readRecord(primary.getLocation()).hasSuccessor()).isTrue();
  }

  @Test
  void recordsThePromotionBeforeAReplicaStops() throws Exception {
    seedStandby();
    var successorAtStop = new CompletableFuture<Boolean>();
    primary.startReplica(
        provider,
        Replica.newBuilder()
            .setFatalErrorHandler(
                error ->
                    successorAtStop.complete(
                        Bucket.readRecord(primary.getLocation()).hasSuccessor())));

    expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));

    assertThat(successorAtStop.get()).isTrue();
  }

  @Test
  void reportsTheKeysOfAReplacedReplicaAsLost() throws Exception {
    seedStandby();
    var lostKey = new CompletableFuture<String>();
    OwnershipListener listener =
        new OwnershipListener() {
          @Override
          public void onKeyAcquired(String key, long round) {}

          @Override
          public void onKeyLost(String key, long round) {
            lostKey.complete(key);
          }
        };
    primary.startReplica(provider, Replica.newBuilder().addOwnershipListener(listener));
    assertThat(primary.postEvent("acme", "first", 1, timestamp)).isEqualTo("saved");

    expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));

    assertThat(lostKey).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("acme");
  }

  @Test
  void usesTheAddressesOfTheLatestReplicator() throws Exception {
    seedStandby();
    ClusterLink primaryLink = Bucket.readRecord(standby.getLocation()).getOrigin().getPrimary();
    ClusterLink standbyLink = Bucket.readRecord(primary.getLocation()).getStandbys(0).getStandby();
    String outdatedUrl = "s3://ledger/outdated";
    updateRecord(
        standby, record -> record.getOriginBuilder().getPrimaryBuilder().setUrls(0, outdatedUrl));
    updateRecord(
        primary,
        record -> record.getStandbysBuilder(0).getStandbyBuilder().setUrls(0, outdatedUrl));
    assertThat(standby.runCommand("promote").err()).contains(outdatedUrl, "--primary-lost");

    try (StandbyReplication unused = startReplication()) {
      assertThat(Bucket.readRecord(standby.getLocation()).getOrigin().getPrimary())
          .isEqualTo(primaryLink);
      waitUntil(
          () ->
              Bucket.readRecord(primary.getLocation())
                  .getStandbys(0)
                  .getStandby()
                  .equals(standbyLink));
    }

    assertThat(expectJson(0, standby.runCommand("promote", "--json")).get("lossless").asBoolean())
        .isTrue();
  }

  @Test
  void changesNothingIfThePrimaryAcceptsNoPut() throws Exception {
    seedStandby();
    primary
        .emulator
        .createAdminClient()
        .addFault(FaultRule.of(FaultRule.Action.ERROR).withMethod(RequestType.PUT));

    assertThat(standby.runCommand("promote", "--primary-timeout", "1s").err())
        .contains("--primary-lost");

    assertThat(Bucket.readRecord(standby.getLocation()).getOrigin().getRole())
        .isEqualTo(StandbyOrigin.Role.ROLE_FOLLOWING);
  }

  @Test
  void refusesToExportAStandbyWithInternalOutboxesAsACut() throws Exception {
    seedStandby();
    updateRecord(standby, record -> record.setHasInternalOutboxes(true));
    String file = directory.resolve("export.jsonl").toString();

    assertThat(standby.runCommand("export", file).err()).contains("not a consistent cut");

    assertThat(standby.runCommand("export", "--independent-keys", file + "2").exitCode()).isZero();
  }

  @Test
  void endsAnImportOnlyOnceTheStandbyHasItsCopy() throws Exception {
    seedStandby();
    try (StandbyReplication unused = startReplication()) {
      expectJson(0, primary.importText("{'org':'imported','meters':{'m':{'total':'7'}}}"));

      assertThat(GoldenFleet.readBucket(standby.getLocation()).keySet())
          .anyMatch(name -> name.endsWith(ObjectNames.getHeadName("imported")));
    }
  }

  @Test
  void schedulesTheJobOfADeletedDueMarkerWithALostPrimary() throws Exception {
    primary.startReplica(provider);
    primary.sendRequest(
        "PUT",
        "/v1/orgs/idle/jobs/j",
        "{'cron':'0 0 1 1 *','action':{'type':'event','meter':'m','quantity':5}}");
    try (StandbyReplication replication = startReplication()) {
      waitUntil(() -> Progress.isSeeded(replication.readStatus().join().progress()));
    }
    deleteStandbyObject(ObjectNames.getDueMarkerName("idle"));

    expectJson(0, standby.runCommand("promote", "--json", "--primary-lost"));
    standby.startReplica(provider);

    waitUntil(() -> standby.getMetric("keys_with_timers") > 0);
  }

  private void seedStandby() throws Exception {
    expectJson(0, primary.importText("{'org':'acme'}"));
    try (StandbyReplication replication = startReplication()) {
      waitUntil(() -> Progress.isSeeded(replication.readStatus().join().progress()));
    }
  }

  private void deleteStandbyCluster() {
    deleteStandbyObject(ObjectNames.CLUSTER);
  }

  private void deleteStandbyObject(String name) {
    try (var loop = new EventLoop(error -> {})) {
      var result = new CompletableFuture<ObjectStore.DeleteResult>();
      Bucket.openReadOnly(loop, standby.getLocation(), new Metrics())
          .getStore()
          .delete(List.of(name), result::complete);
      result.join();
    }
  }

  private static void updateRecord(
      TestDeployment deployment, Consumer<ClusterRecord.Builder> change) {
    try (var loop = new EventLoop(error -> {})) {
      Bucket.openReadOnly(loop, deployment.getLocation(), new Metrics()).updateRecord(change);
    }
  }

  /**
   * Moves a due run, which after the import of an export could repeat a charge. Returns the job's
   * final status.
   */
  private String editJobInPause(TestDeployment deployment) throws Exception {
    String path = "/v1/orgs/edited/jobs/fee";
    deployment.sendRequest("POST", "/v1/orgs/edited/pause", "");
    for (int minutes : List.of(60, -20, -10)) {
      deployment.requestJson(
          "PUT",
          path,
          "edit" + minutes,
          "{'run_at':'%s','action':{'type':'invoice','currency':'USD','collect':false,'lines':[{'description':'fee','amount':1}]}}"
              .formatted(timestamp.plus(Duration.ofMinutes(minutes))));
    }
    deployment.sendRequest("POST", "/v1/orgs/edited/resume", "");
    Callable<String> status = () -> deployment.requestJson("GET", path, "").path("status").asText();
    waitUntil(() -> !List.of("scheduled", "overdue").contains(status.call()));
    return status.call();
  }

  private CommandResult runReplicate(String... flags) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "replicate",
                "--to",
                "s3://ledger/test",
                "--to-endpoint",
                standby.emulator.getEndpoint().toString()));
    arguments.addAll(List.of(flags));
    return primary.runCommand(arguments.toArray(String[]::new));
  }

  private StandbyReplication startReplication() {
    return new StandbyReplication(
        primary.getLocation(),
        standby.getLocation(),
        ReplicationSettings.ofShare(1, 1, Duration.ofHours(1).toNanos(), 256 << 20));
  }

  private static boolean hasContent(TestDeployment deployment, String text) {
    return GoldenFleet.readBucket(deployment.getLocation()).values().stream()
        .map(body -> new String(ZstdFrames.expandFrames(body.toByteArray()), ISO_8859_1))
        .anyMatch(body -> body.contains(text));
  }

  private static boolean isErased(TestDeployment deployment) throws Exception {
    return deployment
        .requestJson("GET", "/v1/orgs/erased/erasure", "")
        .path("status")
        .asText()
        .equals("complete");
  }

  private static long createInvoice(TestDeployment deployment, String id) throws Exception {
    return deployment
        .requestJson("POST", "/v1/orgs/acme/invoices", id, INVOICE.formatted(id))
        .get("number")
        .asLong();
  }

  /** Reads from the store, which gives no key a holder. */
  private String readTotal(String org) throws IOException {
    return expectJson(0, standby.runCommand("get", org)).at("/meters/m/total").asText();
  }
}
