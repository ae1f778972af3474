package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.deploy.FleetSettings;
import io.orgledger.testkit.simulation.deploy.FleetSimulation;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Feedback loops that would keep a fleet overloaded after the cause has ended. */
class OverloadScenarioTest {
  private static final int REPLICA_COUNT = 40;

  /** Lets fewer writes load the cores, which shortens the test. */
  private static final double NORMAL_CONTENTION = 4;

  /**
   * Every replica looks silent during the stall. A client that then sent each one's writes through
   * others would triple the messages, and keep them all silent.
   */
  @Test
  void recoversAfterAllReplicasWereSlowForTwoSeconds() {
    var fleet = new FleetSimulation(1, new FleetSettings(REPLICA_COUNT, 50, 150, Duration.ZERO), 1);
    fleet.setContention(NORMAL_CONTENTION);
    fleet.runSteadyLoad(Duration.ofSeconds(1));

    fleet.setContention(30);
    Phase overload = fleet.runSteadyLoad(Duration.ofSeconds(2));
    fleet.setContention(NORMAL_CONTENTION);
    Phase firstSecond = fleet.runSteadyLoad(Duration.ofSeconds(1));
    fleet.runSteadyLoad(Duration.ofSeconds(2));
    Phase recovered = fleet.runSteadyLoad(Duration.ofSeconds(1));
    fleet.finish();

    assertThat(overload.writes().getAllWrites().getPercentileMillis(50)).isGreaterThan(500);
    assertThat(firstSecond.writes().getAllWrites().getPercentileMillis(50))
        .as("median latency in ms, just after the overload")
        .isLessThan(600);
    assertThat(recovered.writes().getAllWrites().getPercentileMillis(50))
        .as("median latency in ms, 3 s after the overload")
        .isLessThan(300);
  }
}
