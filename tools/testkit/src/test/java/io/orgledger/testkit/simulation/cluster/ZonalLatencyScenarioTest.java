package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** With zonal buckets, no read of an active key waits for the regional bucket. */
class ZonalLatencyScenarioTest {
  private static final int REGIONAL_MILLIS = 50;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedWorld world = scenario.world;

  @Test
  void confirmsReadsWithoutWritesInZonalBuckets() {
    var latency = new Lognormal(REGIONAL_MILLIS, REGIONAL_MILLIS);
    scenario.store.setLatency(new LatencyModel(latency, latency, 0, 0));
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    SimulatedReplica holder = scenario.startReplica("a");
    scenario.startReplica("b");
    scenario.saveWrites(holder, 200);

    for (int index = 0; index < 10; index++) {
      world.runFor(Duration.ofMillis(370));
      long startNanos = world.getNanos();
      Call read = scenario.cluster.submitRead(holder, KEY, Duration.ofSeconds(1));

      assertThat(scenario.waitForResponse(read).getResponse().getVersion()).isEqualTo(200);
      assertThat(Duration.ofNanos(world.getNanos() - startNanos).toMillis())
          .isLessThan(REGIONAL_MILLIS);
    }
  }
}
