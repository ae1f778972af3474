package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.deploy.FleetSimulation.Fault;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ZonalFleetTest {
  @Test
  void keepsLatencyWithoutOneBucketAndRecoversFromLossOfZone() {
    var simulation =
        new FleetSimulation(
            1, new FleetSettings(6, 200, 200, Duration.ZERO), 1, /* hasZonalBuckets= */ true);
    simulation.setSlowdown(0.1);
    simulation.runSteadyLoad(Duration.ofSeconds(3));

    Phase lost = simulation.runFault(Fault.BUCKET_LOST);
    Phase slow = simulation.runFault(Fault.BUCKET_SLOW);
    Phase zone = simulation.runFault(Fault.ZONE);
    simulation.finish();

    for (Phase phase : List.of(lost, slow)) {
      Latencies writes = phase.writes().getAllWrites();
      assertThat(writes.countAbove(Duration.ofMillis(40))).isLessThan(writes.getCount() / 100);
    }
    assertThat(zone.writes().getFaultWrites().getCount()).isPositive();
    assertThat(zone.writes().getFailedWriteCount()).isZero();
    assertThat(zone.writes().getAllWrites().countAbove(Duration.ofSeconds(5))).isZero();
  }

  @Test
  void keepsOffersThatArriveBeforeTheLastSealOfZone() {
    var simulation =
        new FleetSimulation(
            1, new FleetSettings(36, 50, 40, Duration.ZERO), 1, /* hasZonalBuckets= */ true);
    simulation.setSlowdown(0.1);
    simulation.runSteadyLoad(Duration.ofSeconds(2));

    Phase zone = simulation.runFault(Fault.ZONE);
    simulation.finish();

    assertThat(zone.sealCount()).isEqualTo(12);
    assertThat(simulation.sumMetric("late_offers_total")).isZero();
  }
}
