package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The archive deletes interval objects as fast as a log stores them, which is once a second. */
class IntervalBacklogScenarioTest {
  @Test
  void boundsIntervalObjectsIfStoreListsTenNamesPerSecond() {
    checkObjectCount(Duration.ofMillis(100));
  }

  @Test
  void boundsIntervalObjectsIfStoreListsTwoNamesPerSecond() {
    checkObjectCount(Duration.ofMillis(500));
  }

  private static void checkObjectCount(Duration listDelay) {
    var scenario =
        new Scenario(ClusterSettings.DEFAULT.withHistory(ArchiveScenarioTest.SMALL_FILES));
    scenario.saveWrites(scenario.startReplica("a"), 1);
    scenario.store.setListPageSize(1);
    scenario.store.addRule(
        request ->
            request.method() == Method.LIST && request.name().equals(ObjectNames.INTERVAL_PREFIX),
        StoreFault.NONE,
        listDelay);

    scenario.world.runFor(Duration.ofMinutes(20));

    assertThat(
            scenario.store.getObjects().keySet().stream()
                .filter(name -> name.startsWith(ObjectNames.INTERVAL_PREFIX))
                .count())
        .as("interval objects after 20 minutes")
        .isLessThan(200);
  }
}
