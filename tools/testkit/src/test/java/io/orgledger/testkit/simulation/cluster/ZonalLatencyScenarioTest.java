package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

  @Test
  void startsSlotWithLastAppendAlthoughBusyHolderHasNoBatch() {
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    world.getNetwork().setLatency(new Lognormal(0.1, 0.1));
    List<SimulatedReplica> holders = Stream.of("a", "b", "c").map(scenario::startReplica).toList();
    sendBursts(holders, /* burstCount= */ 400);
    long[] lastAppendNanos = {0};
    world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              if (message.getOwnership().getStream().hasAppend()) {
                lastAppendNanos[0] = world.getNanos();
              }
              return false;
            });
    List<Duration> putDelays = new ArrayList<>();
    world
        .getZones()
        .getBucket(0)
        .setFaultSelector(
            request -> {
              if (request.method() == StoreRequest.Method.PUT
                  && ObjectNames.isSlotName(request.name())) {
                putDelays.add(Duration.ofNanos(world.getNanos() - lastAppendNanos[0]));
              }
              return StoreFault.NONE;
            });

    sendBursts(holders, /* burstCount= */ 100);

    assertThat(putDelays).hasSizeGreaterThan(90);
    assertThat(putDelays)
        .filteredOn(delay -> delay.toMillis() >= 1)
        .hasSizeLessThan(putDelays.size() / 10);
  }

  /** The holders get 4 writes each in turn, 5 ms apart, so each has a batch in every third tick. */
  private void sendBursts(List<SimulatedReplica> holders, int burstCount) {
    List<String> keys =
        Stream.of(
                Scenario.findKeys("a", "b", "c"),
                Scenario.findKeys("b", "c", "a"),
                Scenario.findKeys("c", "a", "b"))
            .map(candidates -> candidates.findFirst().orElseThrow())
            .toList();
    for (int burst = 0; burst < burstCount; burst++) {
      int index = burst % holders.size();
      for (int count = 0; count < 4; count++) {
        scenario.cluster.submitWrite(
            holders.get(index), scenario.createWrite(keys.get(index)), Scenario.TIMEOUT);
      }
      world.runFor(Duration.ofMillis(5));
    }
  }
}
