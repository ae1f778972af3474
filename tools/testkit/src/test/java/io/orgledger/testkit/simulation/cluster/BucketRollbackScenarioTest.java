package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The bucket returns to an earlier state while no replica runs. */
class BucketRollbackScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  /** The cluster's checkers accept an error, and reject an answer without the saved writes. */
  @Test
  @ExpectedFailure(message = "stale read of version 3")
  void returnsNoStateWithoutSavedWritesAfterRollback() {
    saveWritesAndStop();
    Map<String, Found> earlierObjects = new TreeMap<>(scenario.store.getObjects());
    saveWritesAndStop();

    scenario.store.getObjects().clear();
    scenario.store.getObjects().putAll(earlierObjects);
    scenario.cluster.allowDamage();

    scenario.waitForResponse(scenario.cluster.submitStoreRead(KEY));
  }

  private void saveWritesAndStop() {
    SimulatedReplica replica = scenario.startReplica("a");
    scenario.saveWrites(replica, 3);
    replica.drain(Scenario.TIMEOUT);
    scenario.waitUntil(() -> !replica.getProcess().isAlive());
  }
}
