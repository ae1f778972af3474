package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.api.Cluster;
import io.orgledger.api.StoreWriter;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.FaultRule.Action;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades the golden bucket of a killed fleet. {@link Format1ProcessTest} has running ones. */
@Timeout(60)
@Tag("slow")
class FormatUpgradeTest {
  private final Map<String, ByteString> golden = GoldenFleet.loadObjects();
  @AutoClose private final TestDeployment deployment;
  private final AdminClient admin;

  FormatUpgradeTest(@TempDir Path directory) throws IOException, InterruptedException {
    deployment = new TestDeployment(directory);
    admin = deployment.emulator.createAdminClient();
    GoldenFleetTest.putObjects(deployment, golden);
  }

  @Test
  void sharesTheFeatureLevelAmongTheStoresOfAllEngines() {
    try (EventLoop loop = new EventLoop(Throwable::printStackTrace)) {
      Bucket bucket = Bucket.openReadOnly(loop, deployment.getLocation(), new Metrics());
      var secondaryStore = bucket.openStore(loop, new Metrics());
      assertThat(secondaryStore.getFeatureLevel()).isEqualTo(FeatureLevel.LEVEL_2);

      bucket.getStore().reportFeatureLevel(FeatureLevel.LEVEL_4);

      assertThat(secondaryStore.getFeatureLevel()).isEqualTo(FeatureLevel.LEVEL_4);
    }
  }

  @Test
  void concurrentUpgradesFenceTheOldReplicasAndRewriteNoData() throws Exception {
    admin.addFault(
        FaultRule.of(Action.DROP_RESPONSE).withMethod(RequestType.PUT).withProbability(0.3));
    List<CompletableFuture<Void>> upgrades =
        Stream.generate(
                () -> CompletableFuture.runAsync(this::upgrade, task -> new Thread(task).start()))
            .limit(3)
            .toList();
    upgrades.forEach(CompletableFuture::join);

    assertUpgraded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"generations/", "/root"})
  void theNextWriterFinishesAnInterruptedUpgrade(String namePattern) throws Exception {
    long faultId =
        admin.addFault(
            FaultRule.of(Action.TIMEOUT).withMethod(RequestType.PUT).withNamePattern(namePattern));
    try (EventLoop loop = new EventLoop(Throwable::printStackTrace)) {
      var unused =
          CompletableFuture.runAsync(
              () -> Bucket.open(loop, deployment.getLocation(), new Metrics()));
      waitUntil(() -> admin.getFault(faultId).affectedCount() > 0);
    }
    admin.clearFaults();
    assertThat(decodeCluster(GoldenFleet.readBucket(deployment.getLocation())).getUpgradePending())
        .isTrue();
    expectJson(0, deployment.runCommand("get", "acme"));

    upgrade();

    assertUpgraded();
  }

  @Test
  void initAndRotationLeaveFormat1Unchanged() {
    assertThat(Cluster.initialize(deployment.getLocation()).isNew()).isFalse();
    assertThatThrownBy(() -> Cluster.rotatePeerKeys(deployment.getLocation()))
        .hasMessageContaining("has storage format 1");

    assertThat(GoldenFleet.readBucket(deployment.getLocation())).containsAllEntriesOf(golden);
  }

  @Test
  void acceptsALateTombstoneFromAnOldRecoverer() throws Exception {
    upgrade();
    Map<String, ByteString> upgraded = GoldenFleet.readBucket(deployment.getLocation());
    String rootName =
        upgraded.keySet().stream()
            .filter(name -> ObjectNames.isRootName(name))
            .filter(name -> !ObjectFormat.isFormat1(upgraded.get(name)))
            .findFirst()
            .orElseThrow();
    Root sealed = ObjectFormat.ROOT.decode(rootName, upgraded.get(rootName), Root.parser());
    long faultId =
        admin.addFault(
            FaultRule.of(Action.HOLD)
                .withMethod(RequestType.PUT)
                .withNamePattern(rootName)
                .withMaxCount(1));
    deployment.startReplica();
    waitUntil(() -> admin.getFault(faultId).affectedCount() > 0);

    Root tombstone =
        Root.newBuilder()
            .setLogId(sealed.getLogId())
            .setSequence(sealed.getSequence() + 1)
            .setState(LogState.LOG_STATE_RETIRED)
            .build();
    GoldenFleetTest.putObjects(
        deployment, Map.of(rootName, ObjectFormat.ROOT.encodeInFormat1(tombstone)));
    admin.releaseHeldRequests(faultId);

    waitUntil(() -> deployment.sendRequest("GET", "/metrics", "").contains("retired_logs_total 2"));
    assertThat(deployment.sendRequest("GET", "/metrics", "")).contains("corrupt_objects_total 0");
  }

  private void upgrade() {
    StoreWriter.open(deployment.getLocation()).close();
  }

  private void assertUpgraded() throws CorruptObjectException {
    Map<String, ByteString> objects = GoldenFleet.readBucket(deployment.getLocation());
    assertThat(ObjectFormat.isFormat1(objects.get(ObjectNames.CLUSTER))).isFalse();
    assertThat(decodeCluster(objects))
        .isEqualTo(decodeCluster(golden).toBuilder().clearPeerSecret().setFeatureLevel(4).build());
    for (String name : golden.keySet()) {
      ByteString body = objects.get(name);
      if (name.startsWith(ObjectNames.GENERATION_PREFIX)) {
        assertThat(ObjectFormat.isFormat1(body)).as(name).isFalse();
      } else if (ObjectNames.isRootName(name)) {
        Root.Builder expected =
            ObjectFormat.ROOT.decode(name, golden.get(name), Root.parser()).toBuilder();
        if (expected.getState() == LogState.LOG_STATE_OPEN) {
          expected.setState(LogState.LOG_STATE_SEALED).setSealedBy("format upgrade");
        }
        assertThat(ObjectFormat.ROOT.decode(name, body, Root.parser())).isEqualTo(expected.build());
      } else if (!name.equals(ObjectNames.CLUSTER)) {
        assertThat(body).as(name).isEqualTo(golden.get(name));
      }
    }
  }

  private static ClusterRecord decodeCluster(Map<String, ByteString> objects)
      throws CorruptObjectException {
    return ObjectFormat.CLUSTER.decode(
        ObjectNames.CLUSTER, objects.get(ObjectNames.CLUSTER), ClusterRecord.parser());
  }
}
