package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One key gets 3,000 writes a second over HTTP, through 40 replicas. */
@Tag("slow")
class HotKeyFleetTest {
  private final FleetSimulation simulation =
      new FleetSimulation(1, new FleetSettings(40, 10, 75, Duration.ZERO), 1);

  @Test
  void relaysOnlyHotKeyAndSurvivesCrashesOfRelayAndHolder() {
    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.ONE));
    simulation.runSteadyLoad(Duration.ofSeconds(4));
    long holderBusyNanos = findHolder().getProcess().getBusyNanos();
    Phase steady = simulation.runSteadyLoad(Duration.ofSeconds(2));
    assertThat(findHolder().getProcess().getBusyNanos() - holderBusyNanos)
        .isLessThan(Duration.ofMillis(1200).toNanos());

    findRelay().getProcess().crash();
    Phase relayCrash = simulation.runSteadyLoad(Duration.ofSeconds(2));
    findHolder().getProcess().crash();
    Phase holderCrash = simulation.runSteadyLoad(Duration.ofSeconds(3));
    Phase afterCrashes = simulation.runSteadyLoad(Duration.ofSeconds(2));

    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.UNIFORM));
    simulation.runSteadyLoad(Duration.ofMillis(100));
    long relayedCount = simulation.sumMetric("relayed_forwards_total");
    simulation.runSteadyLoad(Duration.ofSeconds(1));
    simulation.finish();

    assertThat(simulation.sumMetric("relayed_forwards_total") - relayedCount)
        .as("relayed forwards of 3,000 writes, of which 1 in 400 is for the hot key")
        .isLessThan(20);
    assertThat(simulation.sumMetric("refused_requests_total")).isZero();
    assertThat(getP99Millis(steady)).isLessThan(200);
    assertThat(getP99Millis(afterCrashes)).isLessThan(200);
    assertThat(getP99Millis(relayCrash)).as("two attempts").isLessThan(2 * 200);
    assertThat(List.of(steady, relayCrash, holderCrash, afterCrashes))
        .allMatch(phase -> phase.writes().getFailedWriteCount() == 0);
  }

  @Test
  void reservesRoundOnlyForKeyWithLargeHead() {
    simulation.recordMarkersInHeads();
    simulation.setTraffic(new Traffic(Traffic.Entry.CLIENT, Traffic.Keys.ONE));
    simulation.setWritesPerReplicaSecond(20);
    simulation.runSteadyLoad(Duration.ofSeconds(3));
    SimulatedReplica holder = findHolder();

    holder.drain(Duration.ofSeconds(10));
    Phase drain = simulation.runSteadyLoad(Duration.ofSeconds(3));
    simulation.finish();

    assertThat(drain.moveCount()).isGreaterThan(1);
    assertThat(simulation.sumMetric("reserved_rounds_total")).isEqualTo(1);
    assertThat(drain.writes().getFailedWriteCount()).isZero();
  }

  private static long getP99Millis(Phase phase) {
    return phase.writes().getAllWrites().getPercentileMillis(99);
  }

  private SimulatedReplica findHolder() {
    return simulation.getLiveReplicas().stream()
        .filter(replica -> replica.holdsKey(KeyNames.formatKey(0)))
        .findFirst()
        .orElseThrow();
  }

  /** A relay forwards its own callers' writes and those of its peers. */
  private SimulatedReplica findRelay() {
    return Collections.max(
        simulation.getLiveReplicas(),
        Comparator.comparingLong(replica -> replica.getMetric("forwards_total")));
  }
}
