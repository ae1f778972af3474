package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.testkit.simulation.SimulatedZones;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Replica a drains, and its successor b fills its heap with other keys before it gets the offer.
 */
@Tag("slow")
class FullSuccessorScenarioTest {
  private static final String WRITE = "the write to the drained key";
  private static final long SUCCESSOR_MEMORY_BYTES = 1 << 20;
  private static final int OTHER_KEY_COUNT = 1500;
  private static final String KEY_OF_B =
      Scenario.findKeys("b", "a", "c", "d").findFirst().orElseThrow();

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private boolean dropsOffersToB = true;

  @Test
  void movesKeyToRestartedReplica() {
    checkWriteAfterDrain(/* isRoundReserved= */ false);
  }

  @Test
  void movesKeyWithReservedRoundToRestartedReplica() {
    scenario.world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);

    checkWriteAfterDrain(/* isRoundReserved= */ true);
  }

  private void checkWriteAfterDrain(boolean isRoundReserved) {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica c = scenario.startReplica("c");
    SimulatedReplica d = scenario.startReplica("d");
    scenario.cluster.setReplicaSettings(FullSuccessorScenarioTest::limitMemory);
    SimulatedReplica b = scenario.startReplica("b");
    writeOtherKeys(c);
    keepOnStream(b);
    scenario.saveWrites(a, 200);
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) ->
                dropsOffersToB
                    && target.equals("b")
                    && message.getOwnership().getOffersList().stream()
                        .anyMatch(offer -> offer.getKey().equals(KEY)));

    a.drain(Duration.ofMinutes(1));
    scenario.world.runFor(Duration.ofMillis(300));
    assertThat(scenario.getHead().getPredecessorLogId() != 0).isEqualTo(isRoundReserved);
    c.getProcess().crash();
    writeOtherKeys(d);
    assertThat(b.getMetric("held_keys")).isLessThan(OTHER_KEY_COUNT);
    dropsOffersToB = false;
    a.getProcess().crash();
    scenario.cluster.setReplicaSettings(settings -> settings);
    // The key prefers this replica, which has enough memory.
    scenario.startReplica("a");
    scenario.world.runFor(TIMEOUT);

    assertThat(scenario.waitForResponse(scenario.submitWrite(d)))
        .as(WRITE)
        .matches(Call::isAcknowledged);
  }

  private void writeOtherKeys(SimulatedReplica entryPoint) {
    for (String key : Scenario.findKeys("c", "b", "d", "a").limit(OTHER_KEY_COUNT).toList()) {
      scenario.cluster.submitWrite(entryPoint, scenario.createWrite(key), TIMEOUT);
      scenario.world.runFor(Duration.ofMillis(5));
    }
    scenario.world.runFor(TIMEOUT);
  }

  private void keepOnStream(SimulatedReplica replica) {
    scenario.cluster.submitWrite(replica, scenario.createWrite(KEY_OF_B), TIMEOUT);
    scenario.world.schedule(Duration.ofMillis(40).toNanos(), () -> keepOnStream(replica));
  }

  private static ClusterSettings limitMemory(ClusterSettings settings) {
    EngineSettings engine = settings.engine();
    return new ClusterSettings(
        new EngineSettings(
            engine.log(),
            engine.ownership(),
            engine.state(),
            SUCCESSOR_MEMORY_BYTES,
            engine.history()),
        settings.listInterval(),
        Duration.ZERO);
  }
}
