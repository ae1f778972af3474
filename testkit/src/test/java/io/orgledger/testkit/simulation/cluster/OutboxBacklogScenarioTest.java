package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.state.StateSettings;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One key's outbox backlog on pages of 109 bytes, against the job timeout of random seeds. */
class OutboxBacklogScenarioTest {
  private static final int ENTRY_COUNT = 120;

  @Test
  void deliversBacklogInTimeIfItsPagesFitTheCache() {
    checkDeliveryTime(/* cacheBytes= */ 1 << 20);
  }

  @Test
  void deliversBacklogInTimeIfThePagesOfOneWriteExceedTheCache() {
    checkDeliveryTime(/* cacheBytes= */ 1024);
  }

  private static void checkDeliveryTime(long cacheBytes) {
    EngineSettings tiny = ClusterSettings.TINY.engine();
    var state = new StateSettings(cacheBytes, 1661, 109, 8, 16, 256L << 20, 4);
    var scenario =
        new Scenario(
            new ClusterSettings(
                new EngineSettings(tiny.log(), tiny.ownership(), state),
                ClusterSettings.TINY.listInterval(),
                Duration.ZERO));
    scenario.store.setLatency(
        new LatencyModel(new Lognormal(10, 150), new Lognormal(6, 150), 0, 80));
    SimulatedCluster cluster = scenario.cluster;
    SimulatedReplica replica = scenario.startReplica("a");
    cluster.setDeliveryFailureProbability(1);
    for (int index = 0; index < ENTRY_COUNT; index++) {
      cluster.submitWrite(
          replica,
          cluster.createWrite(KEY, Action.Kind.ENQUEUE, 0, 0, /* timestamped= */ true),
          TIMEOUT);
    }
    scenario.world.runFor(Duration.ofSeconds(5));
    long startNanos = scenario.world.getNanos();
    long startVersion = scenario.audit.getSavedVersion(KEY);

    cluster.setDeliveryFailureProbability(0);
    scenario.world.waitUntil(
        () -> scenario.audit.getSavedDueMillis(KEY) == 0, Duration.ofMinutes(10));

    long writeCount = scenario.audit.getSavedVersion(KEY) - startVersion;
    assertThat(writeCount).isGreaterThanOrEqualTo(ENTRY_COUNT);
    assertThat(Duration.ofNanos(scenario.world.getNanos() - startNanos))
        .as("delivery time of the backlog")
        .isLessThan(Duration.ofSeconds(20).plusMillis(250 * writeCount));
  }
}
