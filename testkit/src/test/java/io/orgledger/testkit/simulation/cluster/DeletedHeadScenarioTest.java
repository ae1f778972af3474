package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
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
    for (int index = 0; index < 6; index++) {
      for (String key : List.of(KEY, OTHER_KEY)) {
        scenario.saveWrite(a, cluster.createWrite(key, Action.Kind.PUT, index, 40_000, true));
      }
    }
    Found head = deleteHead();
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");

    ClientWrite erasure = cluster.createWrite(OTHER_KEY, Action.Kind.ERASE, 0, 0, false);
    scenario.saveWrite(b, erasure);

    scenario.world.waitUntil(
        () -> cluster.getErasures().findPendingErasure(List.of(OTHER_KEY)) == null,
        Duration.ofMinutes(2));
    scenario.store.getObjects().put(HEAD_NAME, head);
    assertThat(scenario.saveWrite(b, scenario.createWrite(KEY)).getResponse().getVersion())
        .isEqualTo(7);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(7);
    scenario.world.waitUntil(
        () -> scenario.audit.getRoot(a.getLogId()).getState() == LogState.LOG_STATE_RETIRED,
        Duration.ofSeconds(20));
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
