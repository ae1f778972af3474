package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class OverloadedJoinFleetTest {
  private static final int KEYS_PER_REPLICA = 3000;

  /** Four saturated survivors get two joiners, of which the first has no CPU to spare. */
  @Test
  void fillsJoinerWithSpareCpuBesideSaturatedOne() {
    var simulation =
        new FleetSimulation(1, new FleetSettings(6, KEYS_PER_REPLICA, 100, Duration.ZERO), 1);
    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.UNIFORM));
    List<SimulatedReplica> crashed = List.copyOf(simulation.getLiveReplicas().subList(0, 2));
    crashed.forEach(replica -> replica.getProcess().crash());
    simulation.runSteadyLoad(Duration.ofSeconds(30));
    simulation.setWritesPerReplicaSecond(800);
    simulation.runSteadyLoad(Duration.ofSeconds(5));

    crashed.forEach(replica -> simulation.startReplica(replica.getName()));
    simulation.runSteadyLoad(Duration.ofSeconds(25));
    long heldKeyCount = simulation.getLiveReplicas().get(5).getHeldKeyCount();
    simulation.finish();

    assertThat(heldKeyCount).isGreaterThan(KEYS_PER_REPLICA * 2 / 3);
  }
}
