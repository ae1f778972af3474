package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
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
    long holderBusyNanos = findByRank(0).getProcess().getBusyNanos();
    Phase steady = simulation.runSteadyLoad(Duration.ofSeconds(2));
    assertThat(findByRank(0).getProcess().getBusyNanos() - holderBusyNanos)
        .isLessThan(Duration.ofMillis(1200).toNanos());

    findByRank(1).getProcess().crash();
    Phase relayCrash = simulation.runSteadyLoad(Duration.ofSeconds(2));
    findByRank(0).getProcess().crash();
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

  private static long getP99Millis(Phase phase) {
    return phase.writes().getAllWrites().getPercentileMillis(99);
  }

  private SimulatedReplica findByRank(int rank) {
    List<SimulatedReplica> replicas = simulation.getLiveReplicas();
    Member member =
        replicas
            .get(0)
            .getEngine()
            .getView()
            .getPlacement()
            .listByScore(Text.computeHash(KeyNames.formatKey(0)), rank + 1)
            .get(rank);
    return replicas.stream()
        .filter(replica -> replica.getLogId() == member.logId())
        .findFirst()
        .orElseThrow();
  }
}
