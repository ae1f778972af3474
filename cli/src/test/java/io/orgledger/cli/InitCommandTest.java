package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Cluster;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.admin.RequestType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which commands create a cluster, and which cluster they accept. */
@Timeout(60)
class InitCommandTest {
  private static final String OTHER_ID = "0123456789abcdef";

  private final Path directory;
  @AutoClose private final TestDeployment deployment;

  /** Reaches the emulator, under a name that does not count as loopback. */
  private final String remoteEndpoint;

  InitCommandTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    deployment = new TestDeployment(directory);
    remoteEndpoint = "http://[::ffff:127.0.0.1]:" + deployment.emulator.getEndpoint().getPort();
  }

  @Test
  void replicaStartsOffLoopbackOnlyInAnInitializedLocation() throws Exception {
    JsonNode created = expectJson(0, runRemotely("init --json", "prod"));
    assertThat(created.path("created").asBoolean()).isTrue();
    try (Replica replica = createReplica(newRemoteLocation("prod"))) {
      replica.start();
      assertThat(replica.getClusterId()).isEqualTo(created.path("cluster_id").asText());
    }
    long putCount = countPuts();

    CommandResult mistyped =
        runRemotely("replica --name a --http 127.0.0.1:0 --single-host --warm-up=false", "prd");

    assertThat(mistyped.exitCode()).isEqualTo(1);
    assertThat(mistyped.err()).contains("no cluster exists in s3://ledger/prd/", "orgledger init");
    assertThat(countPuts()).isEqualTo(putCount);
  }

  @Test
  void repeatedInitKeepsTheCluster() {
    Cluster first = Cluster.initialize(newRemoteLocation("prod").build());

    assertThat(first.isNew()).isTrue();
    assertThat(runRemotely("init", "prod").out()).startsWith("cluster " + first.id() + " already");
    assertThat(Cluster.initialize(newRemoteLocation("prod").build()))
        .isEqualTo(new Cluster(first.id(), false));
  }

  @Test
  void onlyARealImportCreatesACluster() throws Exception {
    Path file = Files.writeString(directory.resolve("orgs.jsonl"), "{\"org\":\"acme\"}\n");
    for (String command :
        new String[] {
          "import --dry-run " + file,
          "import --cluster-id " + OTHER_ID + " " + file,
          "init --cluster-id " + OTHER_ID,
          "rotate-peer-keys",
          "fsck --collect",
          "get acme",
          "export " + directory.resolve("export.jsonl")
        }) {
      runRemotely(command, "prod");
      assertThat(countPuts()).as(command).isZero();
    }

    assertThat(runRemotely("import " + file, "prod").exitCode()).isZero();
    assertThat(runRemotely("get acme", "prod").exitCode()).isZero();
  }

  @Test
  void clusterIdRefusesAnotherClusterAndAnEmptyLocationOnLoopback() throws Exception {
    String replicaCommand = "replica --name a --http 127.0.0.1:0 --warm-up=false --cluster-id ";
    CommandResult empty = deployment.runCommand((replicaCommand + OTHER_ID).split(" "));
    assertThat(empty.err()).contains("no cluster exists", "expected cluster " + OTHER_ID);
    assertThat(countPuts()).isZero();

    deployment.startReplica();
    String id = expectJson(0, deployment.runCommand("status", "--json")).get("cluster_id").asText();

    CommandResult other = deployment.runCommand((replicaCommand + OTHER_ID).split(" "));
    assertThat(other.exitCode()).isEqualTo(1);
    assertThat(other.err()).contains("holds cluster " + id + ", expected " + OTHER_ID);
    assertThat(deployment.runCommand("get", "acme", "--cluster-id", OTHER_ID).exitCode()).isOne();
    String upperCaseId = id.toUpperCase(Locale.ROOT);
    assertThat(deployment.runCommand("get", "acme", "--cluster-id", upperCaseId).exitCode())
        .isZero();
    assertThatThrownBy(() -> StoreLocation.newBuilder().setClusterId("prod"))
        .hasMessage("cluster id must be 16 hexadecimal digits, got prod");
  }

  private StoreLocation.Builder newRemoteLocation(String prefix) {
    return StoreLocation.newBuilder().addUrl("s3://ledger/" + prefix).addEndpoint(remoteEndpoint);
  }

  private static Replica createReplica(StoreLocation.Builder location) {
    return Replica.newBuilder().setStore(location.build()).setSingleHost(true).build();
  }

  private CommandResult runRemotely(String command, String prefix) {
    return CommandResult.runCommand(
        command + " --store s3://ledger/" + prefix + " --endpoint " + remoteEndpoint);
  }

  private long countPuts() throws IOException, InterruptedException {
    return deployment.emulator.createAdminClient().getStats().getRequestCount(RequestType.PUT);
  }
}
