package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FleetSimulationTest {
  @Test
  void givesSameDigestOnAnyNumberOfThreads() {
    assertThat(computeDigest(4)).isEqualTo(computeDigest(1));
  }

  @Test
  void movesKeysOfRestartedReplicaOutAndBack() {
    var fleet = new FleetSimulation(1, new FleetSettings(4, 500, 200, Duration.ZERO), 1);

    Phase phase = fleet.runDeploy(Deploy.Style.RESTART, 1, Duration.ZERO);
    fleet.finish();

    assertThat(phase.moveCount()).isBetween(900L, 1100L);
    assertThat(phase.sealCount()).isZero();
    assertThat(phase.writes().getFailedWriteCount()).isZero();
    assertThat(phase.writes().getBracketedWrites(MoveCause.DRAIN).getCount()).isGreaterThan(25);
    assertThat(phase.writes().getBracketedWrites(MoveCause.JOIN).getCount()).isGreaterThan(25);
    assertThat(phase.writes().getHandoffWrites(MoveCause.FAILURE).getCount()).isZero();
  }

  /** Has enough replicas and writes for most batches of turns to use several threads. */
  private static long computeDigest(int threadCount) {
    var fleet = new FleetSimulation(1, new FleetSettings(40, 50, 375, Duration.ZERO), threadCount);
    fleet.runSteadyLoad(Duration.ofMillis(500));
    fleet.finish();
    return fleet.getDigest();
  }
}
