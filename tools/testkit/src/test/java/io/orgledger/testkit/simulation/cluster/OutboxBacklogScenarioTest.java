package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Outbox backlogs on pages of 109 bytes, against the job timeout of random seeds. */
@Tag("slow")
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

  @Test
  @ExpectedFailure(message = "delivery time of the backlog")
  void deliversBacklogsOfSeveralKeysInTimeWithSmallMemoryBudget() {
    checkDeliveryTime(
        Scenario.findKeys("a").limit(4).toList(),
        /* cacheBytes= */ 125,
        /* memoryBytes= */ 8 << 20);
  }

  private static void checkDeliveryTime(long cacheBytes) {
    checkDeliveryTime(List.of(KEY), cacheBytes, ClusterSettings.TINY.engine().memoryBytes());
  }

  private static void checkDeliveryTime(List<String> keys, long cacheBytes, long memoryBytes) {
    EngineSettings tiny = ClusterSettings.TINY.engine();
    var state = new StateSettings(cacheBytes, 1661, 109, 8, 16, 256L << 20, 4);
    var scenario =
        new Scenario(
            new ClusterSettings(
                new EngineSettings(tiny.log(), tiny.ownership(), state, memoryBytes),
                ClusterSettings.TINY.listInterval(),
                Duration.ZERO));
    scenario.store.setLatency(
        new LatencyModel(new Lognormal(10, 150), new Lognormal(6, 150), 0, 80));
    SimulatedCluster cluster = scenario.cluster;
    SimulatedReplica replica = scenario.startReplica("a");
    cluster.setDeliveryFailureProbability(1);
    for (String key : keys) {
      for (int index = 0; index < ENTRY_COUNT; index++) {
        cluster.submitWrite(
            replica,
            cluster.createWrite(key, Action.Kind.ENQUEUE, 0, 0, /* timestamped= */ true),
            TIMEOUT);
      }
      scenario.world.runFor(Duration.ofSeconds(5));
    }
    long startNanos = scenario.world.getNanos();
    String firstKey = keys.get(0);
    long startVersion = scenario.audit.getSavedVersion(firstKey);

    cluster.setDeliveryFailureProbability(0);
    scenario.world.waitUntil(
        () -> scenario.audit.getSavedDueMillis(firstKey) == 0, Duration.ofMinutes(10));

    long writeCount = scenario.audit.getSavedVersion(firstKey) - startVersion;
    assertThat(writeCount).isGreaterThanOrEqualTo(ENTRY_COUNT);
    assertThat(Duration.ofNanos(scenario.world.getNanos() - startNanos))
        .as("delivery time of the backlog")
        .isLessThan(Duration.ofSeconds(20).plusMillis(250 * writeCount));
  }
}
