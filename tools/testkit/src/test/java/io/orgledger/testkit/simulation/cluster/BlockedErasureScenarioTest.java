package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The erasure of a healthy key of replica c, after replica a has crashed with another key. */
class BlockedErasureScenarioTest {
  private static final String PENDING_ERASURE = "pending erasure of the healthy key";
  private static final String HEALTHY_KEY =
      Scenario.findKeys("c", "b", "a").findFirst().orElseThrow();

  private Scenario scenario;
  private SimulatedReplica crashing;
  private SimulatedReplica successor;
  private SimulatedReplica survivor;

  BlockedErasureScenarioTest() {
    startCluster(HistorySettings.DEFAULT);
  }

  private void startCluster(HistorySettings history) {
    scenario = new Scenario(ClusterSettings.DEFAULT.withHistory(history));
    crashing = scenario.startReplica("a");
    successor = scenario.startReplica("b");
    survivor = scenario.startReplica("c");
    scenario.saveWrite(survivor, scenario.createWrite(HEALTHY_KEY));
    scenario.saveWrites(crashing, 5);
  }

  @Test
  void completesAfterCrash() {
    crashing.getProcess().crash();

    assertErasureCompletes();
  }

  @Test
  @ExpectedFailure(message = PENDING_ERASURE)
  void completesWhileRootOfCrashedReplicaIsDamaged() {
    crashing.getProcess().crash();
    damageObject(ObjectNames.getRootName(crashing.getLogId()));

    assertErasureCompletes();
  }

  @Test
  void completesWhileLargeRecordPutsOfAnotherKeyFail() {
    submitWriteWhoseRecordPutsFail(200_000);

    assertErasureCompletes();
    assertThat(scenario.audit.getArchive().getTime(KEY, 6))
        .as("the time of the archived record")
        .isPositive();
  }

  @Test
  void completesWhileRecordPutsOfSeveralMegabytesFail() {
    submitWriteWhoseRecordPutsFail(2_000_000);

    assertErasureCompletes();
    assertThat(scenario.saveWrite(survivor, scenario.createWrite(KEY)).getResponse().getVersion())
        .as("the version after the discarded write")
        .isEqualTo(6);
  }

  @Test
  void completesWhileClientResendsWriteWhoseRecordPutsFail() {
    failRecordPuts();
    var write =
        scenario.cluster.createWrite(KEY, Action.Kind.PUT, 0, 2_000_000, /* timestamped= */ false);
    for (int seconds = 0; seconds < 130; seconds += 10) {
      scenario.world.schedule(
          Duration.ofSeconds(seconds).toNanos(),
          () -> scenario.cluster.submitWrite(survivor, write, Scenario.TIMEOUT));
    }

    assertErasureCompletes();
  }

  @Test
  void keepsLogWithLargeRecordOpenDuringStoreOutage() {
    long logId = crashing.getLogId();
    submitWriteWhoseRecordPutsFail(2_000_000);
    scenario.world.runFor(Duration.ofSeconds(1));
    scenario.store.addRule(request -> true, StoreFault.FAIL, Duration.ZERO);
    scenario.world.runFor(Duration.ofMinutes(2));

    scenario.store.heal();
    scenario.world.runFor(Duration.ofMinutes(1));

    assertThat(crashing.getLogId()).as("the log after the outage").isEqualTo(logId);
    assertThat(scenario.audit.getSavedVersion(KEY)).isEqualTo(6);
  }

  private void failRecordPuts() {
    scenario.store.addRule(
        request -> request.isPut("") && request.name().contains("/large/"),
        StoreFault.FAIL,
        Duration.ZERO);
  }

  private void submitWriteWhoseRecordPutsFail(int valueBytes) {
    failRecordPuts();
    scenario.cluster.submitWrite(
        crashing,
        scenario.cluster.createWrite(KEY, Action.Kind.PUT, 0, valueBytes, /* timestamped= */ false),
        Scenario.TIMEOUT);
  }

  @Test
  void completesWhileHeadPutsOfAnotherKeyFail() {
    failPutsOfHeadWithWrite();

    assertErasureCompletes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesWhileTakeoverOfAnotherKeyCannotPutItsHead(boolean holderCrashes) {
    scenario.store.addRule(request -> request.isPut(HEAD_NAME), StoreFault.FAIL, Duration.ZERO);
    if (holderCrashes) {
      crashing.getProcess().crash();
    } else {
      crashing.drain(Scenario.TIMEOUT);
    }
    scenario.waitUntil(() -> !crashing.getProcess().isAlive() || !crashing.holdsKey(KEY));
    scenario.submitWrite(survivor);

    assertErasureCompletes();
    assertThat(scenario.getHead().getLogId()).isEqualTo(crashing.getLogId());
  }

  @Test
  void archivesWriteOfHeadWhosePutSucceedsAfterItsTimeIsClosed() {
    failPutsOfHeadWithWrite();
    scenario.world.runFor(Duration.ofMinutes(2));

    scenario.store.heal();
    scenario.world.runFor(Duration.ofSeconds(20));
    scenario.saveWrites(survivor, 1);
    scenario.world.runFor(Duration.ofMinutes(2));

    assertThat(
            LongStream.rangeClosed(1, 7)
                .map(version -> scenario.audit.getArchive().getTime(KEY, version)))
        .as("the times of the archived records")
        .doesNotContain(0L)
        .isSorted();
  }

  private void failPutsOfHeadWithWrite() {
    startCluster(HistorySettings.DEFAULT.withRecordsInHeads());
    scenario.store.addRule(
        request -> Scenario.matchCommits(successor).test(request) && successor.holdsKey(KEY),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    crashing.getProcess().crash();
    scenario.saveWrites(survivor, 1);
    assertThat(scenario.getHead().getNewWriteCount()).as("writes that only the head has").isOne();
    successor.getProcess().crash();
    scenario.store.heal();
    scenario.store.addRule(request -> request.isPut(HEAD_NAME), StoreFault.FAIL, Duration.ZERO);
  }

  @Test
  void completesWhileManifestOfItsPartitionIsDamaged() {
    String name = HistoryNames.getManifestName(HistoryNames.getPartition(HEALTHY_KEY));
    scenario.world.waitUntil(
        () -> scenario.store.getObjects().containsKey(name), Duration.ofMinutes(2));
    crashing.getProcess().crash();
    damageObject(name);

    assertErasureCompletes();
  }

  private void damageObject(String name) {
    scenario.cluster.allowDamage();
    scenario.store.getObjects().put(name, new Found(ByteString.copyFromUtf8("x"), "damaged"));
  }

  private void assertErasureCompletes() {
    scenario.world.runFor(Duration.ofSeconds(5));
    scenario.saveWrite(
        survivor,
        scenario.cluster.createWrite(
            HEALTHY_KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ false));
    scenario.world.runFor(Duration.ofMinutes(2));

    assertThat(scenario.cluster.getErasures().findPendingErasure(List.of(HEALTHY_KEY)))
        .as(PENDING_ERASURE)
        .isNull();
  }
}
