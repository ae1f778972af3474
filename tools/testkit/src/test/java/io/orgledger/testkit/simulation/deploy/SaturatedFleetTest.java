package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Fault;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Small fleets whose cores suffice for their writes, but not also for many key moves. */
@Tag("slow")
class SaturatedFleetTest {
  /** Stands for the slowest machines of a large fleet. */
  private static final double CONTENTION = 2.5;

  @Test
  @ExpectedFailure(message = "writes over 10 s")
  void savesWritesInTimeAfterLossOfThird() {
    var fleet = new FleetSimulation(1, new FleetSettings(3, 5000, 375, Duration.ZERO), 1);
    fleet.setContention(CONTENTION);

    checkLatencies(fleet, fleet.runFault(Fault.THIRD));
  }

  @Test
  void savesLoadOfSurvivorsInTimeWithoutTakeovers() {
    var fleet = new FleetSimulation(1, new FleetSettings(2, 7500, 562, Duration.ZERO), 1);
    fleet.setContention(CONTENTION);

    checkLatencies(fleet, fleet.runSteadyLoad(Duration.ofSeconds(15)));
  }

  @Test
  @ExpectedFailure(message = "writes over 10 s")
  void savesWritesInTimeWhileRestartsOverlap() {
    var fleet = new FleetSimulation(1, new FleetSettings(4, 3000, 375, Duration.ZERO), 1);

    checkLatencies(fleet, fleet.runDeploy(Deploy.Style.RESTART, 4, Duration.ofSeconds(4)));
  }

  private static void checkLatencies(FleetSimulation fleet, Phase phase) {
    fleet.finish();
    assertThat(phase.writes().getAllWrites().countAbove(Duration.ofSeconds(10)))
        .as("writes over 10 s")
        .isZero();
  }
}
