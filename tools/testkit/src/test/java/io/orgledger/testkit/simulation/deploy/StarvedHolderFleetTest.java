package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StarvedHolderFleetTest {
  /** The guest counts most of the stolen time as the process's, which shows half of a core. */
  @Test
  void sealsHolderWhoseHostWithholdsMostOfItsCore() {
    var simulation = new FleetSimulation(2, new FleetSettings(33, 1500, 5, Duration.ZERO), 1);
    simulation.setSlowdown(0.6);
    simulation.runSteadyLoad(Duration.ofSeconds(30));
    simulation.setWritesPerReplicaSecond(375);
    simulation.runSteadyLoad(Duration.ofSeconds(2));
    SimulatedProcess starved = simulation.getLiveReplicas().get(5).getProcess();

    starved.setMachine(new Machine(Machine.sampleReference(new SplittableRandom(1)).costs(), 3.5));
    starved.setContention(2);
    Phase phase = simulation.runSteadyLoad(Duration.ofSeconds(12));
    simulation.finish();

    assertThat(phase.writes().getAllWrites().countAbove(Duration.ofSeconds(3))).isZero();
    assertThat(phase.sealCount()).isEqualTo(1);
  }
}
