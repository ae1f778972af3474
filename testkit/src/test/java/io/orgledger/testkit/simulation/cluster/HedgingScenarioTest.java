package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commits that are sent twice without a delay. */
class HedgingScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  @Test
  void hedgesCommitAtOnceAfterSlowPutHasDelayedIt() {
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.saveWrites(holder, 1);
    List<Long> commitNanos = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (!Scenario.matchCommits(holder).test(request)) {
            return StoreFault.NONE;
          }
          commitNanos.add(scenario.world.getNanos());
          return commitNanos.size() == 1 ? StoreFault.TIME_OUT : StoreFault.NONE;
        });

    Call slowWrite = scenario.submitWrite(holder);
    scenario.waitUntil(() -> !commitNanos.isEmpty());
    Call delayedWrite = scenario.submitWrite(holder);
    scenario.waitForResponse(slowWrite);
    long slowEndNanos = scenario.world.getNanos();
    scenario.waitForResponse(delayedWrite);

    assertThat(commitNanos)
        .filteredOn(
            nanos -> nanos >= slowEndNanos && nanos - slowEndNanos < Duration.ofMillis(5).toNanos())
        .hasSize(2);
    assertThat(scenario.readStoredVersion(Scenario.KEY)).isEqualTo(3);
  }
}
