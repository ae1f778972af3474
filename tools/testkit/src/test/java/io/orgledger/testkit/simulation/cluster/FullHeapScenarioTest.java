package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder's heap is full, so it runs for only 2 ms between two full garbage collections. */
class FullHeapScenarioTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 400, 900, 3000})
  void savesEveryWriteWhileTheHolderCollectsGarbageContinuously(int collectionMillis) {
    var scenario = new Scenario(ClusterSettings.DEFAULT.withDefaultStandby());
    SimulatedReplica holder = scenario.startReplica("a");
    SimulatedReplica entryPoint = scenario.startReplica("b");
    scenario.startReplica("c");
    scenario.saveWrites(entryPoint, 1);
    assertThat(holder.holdsKey(Scenario.KEY)).isTrue();
    holder.getProcess().pauseRepeatedly(Duration.ofMillis(collectionMillis), Duration.ofMillis(2));

    List<Call> calls = new ArrayList<>();
    for (int count = 0; count < 120; count++) {
      calls.add(scenario.submitWrite(entryPoint));
      scenario.world.runFor(Duration.ofMillis(500));
    }
    calls.forEach(scenario::waitForResponse);

    assertThat(calls).filteredOn(call -> !call.isAcknowledged()).isEmpty();
    assertThat(scenario.readStoredVersion(Scenario.KEY)).isEqualTo(calls.size() + 1);
  }
}
