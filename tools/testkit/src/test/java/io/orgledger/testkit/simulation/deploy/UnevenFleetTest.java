package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Callers use HTTP through any of 24 replicas, of which one has a dominant key or little CPU. */
@Tag("slow")
class UnevenFleetTest {
  private static final int REPLICA_COUNT = 24;

  private final FleetSimulation simulation =
      new FleetSimulation(1, new FleetSettings(REPLICA_COUNT, 300, 250, Duration.ZERO), 1);

  @Test
  void movesDominantKeyOnceAndWithoutRefusalsWhileItsHolderRestarts() {
    startDominantKey();
    SimulatedReplica holder = findHolder();

    holder.drain(Duration.ofSeconds(20));
    Phase first = simulation.runSteadyLoad(Duration.ofMillis(400));
    SimulatedReplica successor = findHolder();
    Phase second = simulation.runSteadyLoad(Duration.ofSeconds(3));
    simulation.startReplica(holder.getName());
    Phase join = simulation.runSteadyLoad(Duration.ofSeconds(20));
    simulation.finish();

    assertThat(successor).isNotSameAs(holder).isSameAs(findHolder());
    assertThat(join.moveCount()).as("keys that returned").isGreaterThan(200);
    assertThat(simulation.sumMetric("refused_requests_total")).isZero();
    assertThat(getP99Millis(first)).isLessThan(300);
    assertThat(getP99Millis(second)).isLessThan(200);
    assertThat(getP99Millis(join)).isLessThan(200);
  }

  @Test
  void movesOnlyTheDominantKeyOffHolderThatLosesMostOfItsCore() {
    startDominantKey();
    simulation.runSteadyLoad(Duration.ofSeconds(8));
    SimulatedReplica holder = findHolder();

    holder.getProcess().setContention(3);
    Phase transition = simulation.runSteadyLoad(Duration.ofSeconds(6));
    Phase settled = simulation.runSteadyLoad(Duration.ofSeconds(3));
    simulation.finish();

    assertThat(findHolder()).isNotSameAs(holder);
    assertThat(transition.moveCount() + settled.moveCount()).isEqualTo(1);
    assertThat(getP99Millis(settled)).isLessThan(200);
  }

  @Test
  void withdrawsReplicaDuringStolenTimeAndMovesNoKey() {
    simulation.setSlowdown(0.7);
    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.UNIFORM));
    simulation.runSteadyLoad(Duration.ofSeconds(3));
    SimulatedReplica slow =
        Collections.max(
            simulation.getLiveReplicas(),
            Comparator.comparingLong(replica -> replica.getProcess().getBusyNanos()));

    slow.getProcess().setContention(2.5);
    Phase transition = simulation.runSteadyLoad(Duration.ofSeconds(2));
    Phase stolen = simulation.runSteadyLoad(Duration.ofSeconds(8));
    boolean wasReady = slow.isReady();
    slow.getProcess().setContention(1);
    simulation.setWritesPerReplicaSecond(10);
    Phase recovered = simulation.runSteadyLoad(Duration.ofSeconds(12));
    simulation.finish();

    assertThat(wasReady).isFalse();
    assertThat(slow.isReady()).isTrue();
    assertThat(getP99Millis(stolen)).isLessThan(130);
    assertThat(transition.moveCount() + stolen.moveCount() + recovered.moveCount()).isZero();
  }

  @Test
  void movesDominantKeyAndRequestsOffCoreThatIsWithheldInBursts() {
    simulation.setSlowdown(0.4);
    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.ZIPF_SAMPLE));
    simulation.setWritesPerReplicaSecond(100);
    simulation.runSteadyLoad(Duration.ofSeconds(3));
    SimulatedReplica holder = findHolder();

    // Timers are 7 ms late on average. A quarter of the time in pauses would count as unhealthy.
    Runnable resume =
        holder.getProcess().pauseRepeatedly(Duration.ofMillis(60), Duration.ofMillis(203));
    Phase stolen = simulation.runSteadyLoad(Duration.ofSeconds(30));
    boolean wasReady = holder.isReady();
    resume.run();
    simulation.runSteadyLoad(Duration.ofSeconds(8));
    simulation.finish();

    assertThat(findHolder()).isNotSameAs(holder);
    assertThat(stolen.moveCount()).isEqualTo(1);
    assertThat(wasReady).isFalse();
    assertThat(holder.isReady()).isTrue();
  }

  @Test
  void keepsMostReplicasReadyWhenAllLoseTheirCpuAtOnce() {
    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.UNIFORM));
    simulation.runSteadyLoad(Duration.ofSeconds(3));

    simulation.setContention(4);
    for (int step = 0; step < 30; step++) {
      simulation.runSteadyLoad(Duration.ofMillis(100));
      assertThat(simulation.getLiveReplicas())
          .filteredOn(SimulatedReplica::isReady)
          .hasSizeGreaterThanOrEqualTo(REPLICA_COUNT * 3 / 4);
    }
    simulation.setContention(1);
    simulation.finish();
  }

  private void startDominantKey() {
    simulation.setSlowdown(0.7);
    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.ONE));
    simulation.runSteadyLoad(Duration.ofSeconds(6));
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
}
