package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.ErrorCodes;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A head is deleted from outside while a log lists its key. */
class DeletedHeadScenarioTest {
  private static final String OTHER_KEY = "other";

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void refusesKeyOfSealedLogBeforeAndAfterItsOffer() {
    SimulatedReplica a = scenario.startReplica("a");
    scenario.saveWrites(a, 3);
    deleteHead();

    a.getProcess().crash();

    assertWritesAreRefused(scenario.startReplica("a"));
  }

  @Test
  void refusesKeyThatAnOpenLogHasReleased() {
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 3);
    deleteHead();

    SimulatedReplica a = scenario.startReplica("a");
    scenario.waitUntil(() -> a.getMetric("corrupt_objects_total") > 0);

    assertWritesAreRefused(a);
    a.getProcess().crash();
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_RETIRED);
    assertWritesAreRefused(b);
  }

  @Test
  void completesErasureOfOtherKeyAndKeepsRecordsForRestoredHead() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY, OTHER_KEY));
    Found head = deleteHead();
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");

    assertErasureOfOtherKeyCompletes(b);

    scenario.store.getObjects().put(HEAD_NAME, head);
    assertThat(scenario.saveWrite(b, scenario.createWrite(KEY)).getResponse().getVersion())
        .isEqualTo(7);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(7);
    scenario.world.waitUntil(
        () -> scenario.audit.getRoot(a.getLogId()).getState() == LogState.LOG_STATE_RETIRED,
        Duration.ofSeconds(20));
  }

  @Test
  void trimsOnlyAfterEveryLiveMemberConfirmsSupport() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY, OTHER_KEY));
    deleteHead();
    a.getProcess().crash();
    scenario
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getTrimSupported());
    SimulatedReplica b = scenario.startReplica("b");
    scenario.startReplica("c");
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_SEALED);
    long sealedSequence = scenario.audit.getRoot(a.getLogId()).getSequence();

    scenario.world.runFor(Duration.ofMinutes(2));

    assertThat(scenario.audit.getRoot(a.getLogId()).getSequence()).isEqualTo(sealedSequence);
    scenario.world.getNetwork().setDropFilter((source, target, message) -> false);
    assertErasureOfOtherKeyCompletes(b);
  }

  @Test
  void retriesTrimAfterFailedRead() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY, OTHER_KEY));
    deleteHead();
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");
    scenario.world.runFor(Duration.ofSeconds(40));
    Map<String, Found> runs = new TreeMap<>(scenario.store.getObjects());
    runs.keySet().removeIf(name -> !name.startsWith(ObjectNames.getRunPrefix(a.getLogId())));
    scenario.store.getObjects().keySet().removeAll(runs.keySet());
    scenario.world.runFor(Duration.ofMinutes(1));

    scenario.store.getObjects().putAll(runs);

    assertErasureOfOtherKeyCompletes(b);
  }

  @Test
  void completesErasureWhileUnavailableKeysHaveOver8Megabytes() {
    SimulatedReplica a = scenario.startReplica("a");
    List<String> keys = Scenario.findKeys("a").limit(40).toList();
    saveLargeWrites(a, keys);
    saveLargeWrites(a, List.of(OTHER_KEY));
    keys.forEach(key -> scenario.store.getObjects().remove(ObjectNames.getHeadName(key)));
    a.getProcess().crash();

    assertErasureOfOtherKeyCompletes(scenario.startReplica("b"));
  }

  @Test
  void refusesKeyOfOpenLogBeforeItsFirstOffer() {
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 3);
    deleteHead();
    scenario
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getOffersCount() > 0);
    SimulatedReplica a = scenario.startReplica("a");
    scenario.waitUntil(() -> !b.holdsKey(KEY));

    assertWritesAreRefused(a);
  }

  @Test
  void keepsRecordsOfSeveralRunsAcrossTwoTrims() {
    SimulatedReplica a = scenario.startReplica("a");
    List<String> keys = Scenario.findKeys("a").limit(24).toList();
    saveLargeWrites(a, keys);
    saveLargeWrites(a, List.of(OTHER_KEY));
    Map<String, Found> heads = new TreeMap<>(scenario.store.getObjects());
    heads.keySet().removeIf(name -> !name.startsWith(ObjectNames.HEAD_PREFIX));
    scenario.store.getObjects().keySet().removeAll(heads.keySet());
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_SEALED);
    long sealedSequence = scenario.audit.getRoot(a.getLogId()).getSequence();
    scenario.world.runFor(Duration.ofMinutes(2));

    String otherHeadName = ObjectNames.getHeadName(OTHER_KEY);
    scenario.store.getObjects().put(otherHeadName, heads.remove(otherHeadName));
    assertErasureOfOtherKeyCompletes(b);

    assertThat(scenario.audit.getRoot(a.getLogId()).getSequence()).isEqualTo(sealedSequence + 2);
    assertThat(scenario.audit.getRoot(a.getLogId()).getRunsCount()).isGreaterThan(1);
    scenario.store.getObjects().putAll(heads);
    assertThat(keys).allSatisfy(key -> assertThat(scenario.readStoredVersion(key)).isEqualTo(6));
  }

  @Test
  @ExpectedFailure(message = "round=1: checkpoint at version 0")
  void refusesKeyOfUnreadableLog() {
    SimulatedReplica a = scenario.startReplica("a");
    saveLargeWrites(a, List.of(KEY));
    deleteHead();
    a.getProcess().crash();
    String runPrefix = ObjectNames.getRunPrefix(a.getLogId());
    scenario
        .store
        .getObjects()
        .replaceAll(
            (name, found) ->
                name.startsWith(runPrefix)
                    ? new Found(found.body().substring(1), found.etag())
                    : found);

    assertWritesAreRefused(scenario.startReplica("a"));
  }

  private void saveLargeWrites(SimulatedReplica replica, List<String> keys) {
    for (int index = 0; index < 6; index++) {
      for (String key : keys) {
        scenario.saveWrite(replica, cluster.createWrite(key, Action.Kind.PUT, index, 40_000, true));
      }
    }
  }

  private void assertErasureOfOtherKeyCompletes(SimulatedReplica replica) {
    ClientWrite erasure = cluster.createWrite(OTHER_KEY, Action.Kind.ERASE, 0, 0, false);
    scenario.saveWrite(replica, erasure);
    scenario.world.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getErasures().findPendingErasure(List.of(OTHER_KEY))).isNull();
  }

  private Found deleteHead() {
    return requireNonNull(scenario.store.getObjects().remove(HEAD_NAME));
  }

  private void assertWritesAreRefused(SimulatedReplica replica) {
    for (int count = 0; count < 100; count++) {
      assertThat(
              scenario.sendWrite(replica, scenario.createWrite(KEY)).getResponse().getErrorCode())
          .isEqualTo(ErrorCodes.CORRUPT_STATE);
    }
    assertThat(scenario.store.getObjects()).doesNotContainKey(HEAD_NAME);
  }
}
