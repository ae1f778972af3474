package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CheckpointScenarioTest {
  private static final Duration BUFFER_CHECK_INTERVAL = Duration.ofMinutes(31);
  private static final int VALUE_BYTES = 10_000;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedReplica a = scenario.startReplica("a");

  @Test
  void checkpointsKeyWithFewWritesOnlyAfterHours() {
    saveValue(a, 0);

    scenario.world.runFor(Duration.ofHours(2));
    assertThat(a.getMetric("checkpoints_total")).isZero();

    scenario.world.runFor(Duration.ofHours(7));
    assertThat(a.getMetric("checkpoints_total")).isOne();
  }

  @Test
  void flushesBufferThatCarriedAndLoggedWritesFillTogether() {
    saveValue(a, 0);
    SimulatedReplica b = scenario.startReplica("b");
    a.drain(TIMEOUT);
    scenario.waitUntil(() -> b.holdsKey(KEY));
    saveValue(b, 1);

    scenario.world.runFor(BUFFER_CHECK_INTERVAL);

    assertThat(b.getMetric("checkpoints_total")).isOne();
    assertThat(scenario.store.getObjects().keySet())
        .anyMatch(name -> name.startsWith(ObjectNames.getPagePrefix(KEY)));
  }

  private void saveValue(SimulatedReplica replica, int index) {
    scenario.saveWrite(
        replica,
        scenario.cluster.createWrite(
            KEY, Action.Kind.PUT, index, VALUE_BYTES, /* timestamped= */ true));
  }
}
