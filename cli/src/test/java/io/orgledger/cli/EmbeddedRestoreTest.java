package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.parseJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.Pauses;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.Write;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service without the ledger, restored from an export with four keys. */
@Timeout(60)
@Tag("slow")
class EmbeddedRestoreTest {
  private static final Outbox<String, Empty> MAIL =
      Outbox.of("mail", Codec.STRING, Codec.EMPTY, (transaction, id, message, answer) -> {});
  private static final Command<String, Empty> SEND =
      Command.of(
          "send",
          1,
          Codec.STRING,
          Codec.EMPTY,
          (transaction, id) -> {
            transaction.enqueue(MAIL, id, "text");
            return Empty.INSTANCE;
          });

  private final List<String> deliveries = new CopyOnWriteArrayList<>();
  private TestDeployment deployment;

  @BeforeEach
  void restoreExport(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    expectJson(
        0,
        deployment.runCommand(
            "import",
            "--json",
            "--allow-unverified",
            DamagedExportTest.FORMAT_1_EXPORT.toString()));
  }

  @AfterEach
  void stopStore() throws IOException {
    deployment.close();
  }

  @Test
  void countsAndLogsPausedKeysBeforeAndAfterTheirFirstRequest() throws Exception {
    var log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try (Replica replica = startReplica()) {
      waitUntil(() -> getGauge(replica, "paused_imported_keys") == 4);
      assertThat(getGauge(replica, "paused_keys")).isZero();

      replica.submit("application", RequestId.random(), SEND, "new").join().requireValue();
      assertThat(getGauge(replica, "paused_keys")).isEqualTo(1);
      waitUntil(
          () -> log.toString(UTF_8).contains("1 held keys are paused, such as \"application\""));
      assertThat(log.toString(UTF_8)).contains("4 imported keys are paused");
      assertThat(deliveries).isEmpty();

      assertThat(Pauses.resumeAll(replica)).isEqualTo(4);
      waitUntil(() -> deliveries.contains("application/new"));
      assertThat(getGauge(replica, "paused_keys")).isZero();
      waitUntil(() -> getGauge(replica, "paused_imported_keys") == 0);
    } finally {
      System.setErr(standardError);
    }
  }

  @Test
  void resumesThroughThePeerPort() throws Exception {
    assertThat(deployment.runCommand("resume", "--all").err()).contains("no replica runs");
    try (Replica replica = startReplica()) {
      for (String key : List.of("application", "both")) {
        replica.submit(key, RequestId.random(), SEND, "new").join().requireValue();
      }

      CommandResult result = deployment.runCommand("resume", "--json", "application", "typo");
      assertThat(expectJson(0, result)).isEqualTo(parseJson("{'resumed_orgs':1,'failed_orgs':0}"));
      assertThat(result.err()).contains("typo is not paused");
      waitUntil(() -> deliveries.contains("application/new"));

      JsonNode rest =
          expectJson(0, deployment.runCommand("resume", "--json", "--all", "--except", "both"));
      assertThat(rest.get("resumed_orgs").asInt()).isEqualTo(2);
      assertThat(getGauge(replica, "paused_keys")).isEqualTo(1);
      assertThat(deliveries).doesNotContain("both/new");
    }
  }

  @Test
  void deletesTheMarkerOfAKeyThatHasHadAHolder() throws Exception {
    try (Replica replica = startReplica()) {
      Pauses.resumeAll(replica);
    }
    String markerName = ObjectNames.getPauseMarkerName("both");
    GoldenFleetTest.putObjects(deployment, Map.of(markerName, ByteString.EMPTY));

    try (Replica replica = startReplica()) {
      waitUntil(() -> !GoldenFleet.readBucket(deployment.getLocation()).containsKey(markerName));
      assertThat(getGauge(replica, "paused_keys")).isZero();
    }
  }

  @Test
  void keepsTheMarkerUntilALogListsTheKey() throws Exception {
    try (Replica replica = startReplica()) {
      var admin = deployment.emulator.createAdminClient();
      long faultId =
          admin.addFault(
              FaultRule.of(FaultRule.Action.ERROR)
                  .withMethod(RequestType.PUT)
                  .withNamePattern("/root$"));
      replica
          .submit(Write.of("both", RequestId.random(), SEND, "new"), Duration.ofSeconds(1))
          .join();
      Set<String> names = GoldenFleet.readBucket(deployment.getLocation()).keySet();
      admin.removeFault(faultId);

      assertThat(names).contains(ObjectNames.getPauseMarkerName("both"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversForAnUnpausedImportWithoutTraffic(boolean isOfEarlierRelease) throws Exception {
    try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
      writer
          .importKey(
              "unpaused",
              content -> {
                content.enqueue(MAIL, "id", "text");
                content.setPaused(false);
              })
          .join();
    }
    if (isOfEarlierRelease) {
      try (EventLoop loop = new EventLoop(Throwable::printStackTrace)) {
        Bucket bucket = Bucket.open(loop, deployment.getLocation(), new Metrics());
        bucket.updateRecord(record -> record.clearImportsMarked());
        var deleted = new CompletableFuture<>();
        loop.execute(
            () ->
                bucket
                    .getStore()
                    .delete(List.of(ObjectNames.getDueMarkerName("unpaused")), deleted::complete));
        deleted.join();
      }
    }

    try (Replica replica = startReplica()) {
      waitUntil(() -> deliveries.contains("unpaused/id"));
      waitUntil(
          () ->
              GoldenFleet.readBucket(deployment.getLocation()).keySet().stream()
                  .noneMatch(name -> name.startsWith("due/")));
      assertThat(getGauge(replica, "held_keys")).isEqualTo(1);
    }
  }

  @Test
  void countsAKeyThatFormat1Paused(@TempDir Path directory) throws Exception {
    String name = ObjectNames.getHeadName("both");
    Map<String, ByteString> objects = GoldenFleet.readBucket(deployment.getLocation());
    Head.Builder head =
        ObjectFormat.HEAD.decode(name, objects.get(name), Head.parser()).toBuilder();
    head.getSnapshotBuilder().getBufferBuilder().clearNextDueMillis();
    deployment.close();
    deployment = new TestDeployment(directory);
    GoldenFleetTest.putObjects(
        deployment,
        Map.of(
            name,
            ObjectFormat.HEAD.encode(head.build()),
            ObjectNames.CLUSTER,
            GoldenFleet.loadObjects().get(ObjectNames.CLUSTER)));

    try (Replica replica = startReplica()) {
      waitUntil(
          () ->
              GoldenFleet.readBucket(deployment.getLocation())
                  .containsKey(ObjectNames.getPauseMarkerName("both")));
      assertThat(getGauge(replica, "held_keys")).isZero();
    }
    try (Replica replica = startReplica()) {
      waitUntil(() -> getGauge(replica, "paused_imported_keys") == 1);
    }
  }

  @Test
  void getShowsNoKeyWithEntriesAsEmpty() throws IOException {
    JsonNode both = expectJson(0, deployment.runCommand("get", "both", "--entries")).get("entries");
    assertThat(both)
        .hasSize(11)
        .contains(
            parseJson("{'name':'credit','value':'500','entry_version':1}"),
            parseJson("{'name':'max_seats','value_base64':'AAAAAAAAAAU='}"));

    JsonNode usage = expectJson(0, deployment.runCommand("get", "application"));
    assertThat(usage.get("meters")).isEmpty();
    assertThat(usage.get("has_other_entries").asBoolean()).isTrue();

    expectJson(0, deployment.importText("{'org':'metered','meters':{'m':{'total':1}}}"));
    JsonNode metered = expectJson(0, deployment.runCommand("get", "metered", "--entries"));
    assertThat(metered.get("has_other_entries").asBoolean()).isTrue();
    assertThat(expectJson(0, deployment.runCommand("get", "absent", "--entries")))
        .isEqualTo(parseJson("{'org':'absent','round':0,'version':0,'entries':[]}"));
  }

  private Replica startReplica() {
    Replica replica =
        Replica.newBuilder()
            .setStore(deployment.getLocation())
            .setApiToken(TestDeployment.TOKEN)
            .addCommand(SEND)
            .addOutbox(
                MAIL,
                delivery -> {
                  deliveries.add(delivery.key() + "/" + delivery.id());
                  return CompletableFuture.completedFuture(Empty.INSTANCE);
                })
            .build();
    replica.start();
    return replica;
  }

  private static long getGauge(Replica replica, String name) {
    return replica.getMetrics().join().get(name);
  }
}
