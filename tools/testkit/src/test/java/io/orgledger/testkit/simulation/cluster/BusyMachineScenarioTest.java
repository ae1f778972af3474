package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The successor's CPU is above the target load, so paced moves have their lowest rate. */
@Tag("slow")
class BusyMachineScenarioTest {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  private static final int WRITE_BATCH_SIZE = 5_000;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  /** With 6 MB the survivor gets the offers in several parts, as it does those of a large log. */
  @ParameterizedTest
  @ValueSource(longs = {320 << 20, 6 << 20})
  void completesErasureInStatedTimeAfterCrashOfReplicaWithManyKeys(long survivorMemoryBytes) {
    SimulatedReplica crashed = scenario.startReplica("b");
    scenario.cluster.setReplicaSettings(
        settings -> {
          EngineSettings engine = settings.engine();
          return new ClusterSettings(
              new EngineSettings(
                  engine.log(), engine.ownership(), engine.state(), survivorMemoryBytes),
              settings.listInterval(),
              settings.maxViewDelay());
        });
    SimulatedReplica survivor = startBusyReplica("a");
    scenario.saveWrites(survivor, 1);
    writeKeys(crashed, Scenario.findKeys("b", "a").limit(8_000).toList());

    crashed.getProcess().crash();
    scenario.saveWrite(
        survivor, scenario.cluster.createWrite(Scenario.KEY, Action.Kind.ERASE, 0, 0, false));

    scenario.world.waitUntil(
        () -> survivor.getMetric("erasures_completed_total") == 1, Duration.ofMinutes(2));
  }

  @Test
  void drainsMoreKeysThanSuccessorQueues() {
    SimulatedReplica draining = scenario.startReplica("a");
    SimulatedReplica successor = startBusyReplica("b");
    writeKeys(draining, Scenario.findKeys("a", "b").limit(30_000).toList());

    drainReplica(draining);

    assertThat(successor.getHeldKeyCount()).isEqualTo(30_000);
  }

  private SimulatedReplica startBusyReplica(String name) {
    SimulatedReplica replica = scenario.cluster.startReplica(name, name);
    replica.getProcess().setExternalCpuLoad(0.9);
    scenario.waitUntil(replica::isReady);
    scenario.world.runFor(Duration.ofMillis(500));
    return replica;
  }

  private void drainReplica(SimulatedReplica replica) {
    replica.drain(DRAIN_TIMEOUT);
    scenario.world.waitUntil(() -> !replica.getProcess().isAlive(), DRAIN_TIMEOUT);
  }

  private void writeKeys(SimulatedReplica entry, List<String> keys) {
    for (int start = 0; start < keys.size(); start += WRITE_BATCH_SIZE) {
      List<Call> calls =
          keys.subList(start, Math.min(keys.size(), start + WRITE_BATCH_SIZE)).stream()
              .map(key -> scenario.cluster.submitWrite(entry, scenario.createWrite(key), TIMEOUT))
              .toList();
      calls.forEach(scenario::waitForResponse);
      assertThat(calls).allMatch(Call::isAcknowledged);
    }
  }
}
