package io.orgledger.testkit.simulation.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Replica;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.deploy.FleetSimulation.Phase;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Fleets of two or three replicas, in which few peers can take a replica's keys. */
@Tag("slow")
class SmallFleetTest {
  private static final String READINESS = "readiness of the only replica";
  private static final String SLOW_WRITES = "writes that failed or took over 10 s";
  private static final String REFUSED_REQUESTS = "requests that the restart got refused";
  private static final String PINNED_KEYS = "pinned keys without a joined peer";

  @Test
  void turnsReadyAfterLastPeerHasCrashed() {
    FleetSimulation simulation = startFleet(2, 500, 200);
    SimulatedReplica slow = simulation.getLiveReplicas().get(0);
    slow.getProcess().setContention(10);
    simulation.runSteadyLoad(Duration.ofSeconds(40));
    assertThat(slow.getEngine().findUnreadyReason()).isEqualTo(Replica.WITHDRAWN_REASON);
    slow.getProcess().setContention(1);

    simulation.getLiveReplicas().get(1).getProcess().crash();
    simulation.runSteadyLoad(Duration.ofSeconds(15));

    assertThat(slow.isReady()).as(READINESS).isTrue();
  }

  @Test
  void takesWholeShareAgainOnceFleetIsIdle() {
    FleetSimulation simulation = startFleet(2, 500, 200);
    SimulatedReplica slow = simulation.getLiveReplicas().get(0);
    slow.getProcess().setContention(10);
    simulation.runSteadyLoad(Duration.ofSeconds(40));
    slow.getProcess().setContention(1);
    simulation.runSteadyLoad(Duration.ofSeconds(10));
    assertThat(slow.getEngine().findUnreadyReason()).isEqualTo(Replica.WITHDRAWN_REASON);

    simulation.setWritesPerReplicaSecond(5);
    simulation.runSteadyLoad(Duration.ofSeconds(10));

    assertThat(slow.isReady()).as("readiness in the idle fleet").isTrue();
    assertThat(slow.getMetric("weight_percent")).isEqualTo(100);
    simulation.finish();
  }

  @Test
  void savesWritesWhileTwoOfThreeReplicasHaveShortPauses() {
    assertWritesAreSavedDuringPauses(2);
  }

  @Test
  void savesWritesWhileAllReplicasHaveShortPauses() {
    assertWritesAreSavedDuringPauses(3);
  }

  @Test
  void refusesNoWriteInRestartAmongTwoReplicas() {
    FleetSimulation simulation = startFleet(2, 5000, 650);
    simulation.setContention(2);
    simulation.runSteadyLoad(Duration.ofSeconds(2));
    SimulatedReplica old = simulation.getLiveReplicas().get(0);
    old.drain(Duration.ofSeconds(25));
    while (old.getProcess().isAlive()) {
      simulation.runSteadyLoad(Duration.ofSeconds(1));
    }
    simulation.runSteadyLoad(Duration.ofSeconds(5));
    assertThat(simulation.sumMetric("refused_requests_total")).isZero();

    simulation.startReplica(old.getName());
    simulation.runSteadyLoad(Duration.ofSeconds(10));

    assertThat(simulation.sumMetric("refused_requests_total")).as(REFUSED_REQUESTS).isZero();
  }

  @Test
  void keepsPinOfHotKeyWithoutJoinedPeer() {
    FleetSimulation simulation = startFleet(2, 10, 500);
    simulation.setTraffic(new Traffic(Traffic.Entry.CLIENT, Traffic.Keys.ONE));
    simulation.runSteadyLoad(Duration.ofSeconds(8));
    SimulatedReplica holder =
        simulation.getLiveReplicas().stream()
            .filter(replica -> replica.holdsKey(KeyNames.formatKey(0)))
            .findFirst()
            .orElseThrow();
    assertThat(holder.getMetric("pinned_keys")).isEqualTo(1);

    holder.drain(Duration.ofSeconds(10));
    simulation.runSteadyLoad(Duration.ofSeconds(3));
    SimulatedReplica successor = simulation.getLiveReplicas().get(0);
    assertThat(successor.getMetric("pinned_keys")).isEqualTo(1);
    simulation.runSteadyLoad(Duration.ofSeconds(12));

    assertThat(successor.getMetric("pinned_keys")).as(PINNED_KEYS).isEqualTo(1);
  }

  @Test
  void shedsKeysAndRequestsOfJoinerThatIsShortOfCpu() {
    FleetSimulation simulation = startFleet(3, 2000, 150);
    SimulatedReplica old = simulation.getLiveReplicas().get(0);
    old.drain(Duration.ofSeconds(10));
    while (old.getProcess().isAlive()) {
      simulation.runSteadyLoad(Duration.ofSeconds(1));
    }
    simulation.setTraffic(new Traffic(Traffic.Entry.HTTP, Traffic.Keys.UNIFORM));
    simulation.startReplica(old.getName());
    simulation.runSteadyLoad(Duration.ofSeconds(6));
    SimulatedReplica joiner = simulation.getLiveReplicas().get(2);
    assertThat(joiner.isReady()).isTrue();

    joiner.getProcess().setContention(12);
    simulation.runSteadyLoad(Duration.ofSeconds(10));
    boolean wasReady = joiner.isReady();
    Phase phase = simulation.runSteadyLoad(Duration.ofSeconds(10));
    simulation.finish();

    assertThat(wasReady).as("readiness of the joiner after 10 s").isFalse();
    assertThat(phase.writes().getFailedWriteCount()).isZero();
    assertThat(phase.writes().getAllWrites().getPercentileMillis(97)).isLessThan(1000);
  }

  private static void assertWritesAreSavedDuringPauses(int pausedCount) {
    FleetSimulation simulation = startFleet(3, 200, 340);
    simulation.setContention(3);
    simulation.runSteadyLoad(Duration.ofSeconds(2));
    for (SimulatedReplica replica : simulation.getLiveReplicas().subList(0, pausedCount)) {
      replica.getProcess().pauseRepeatedly(Duration.ofMillis(200), Duration.ofMillis(400));
    }

    Phase phase = simulation.runSteadyLoad(Duration.ofSeconds(40));

    assertThat(
            phase.writes().getFailedWriteCount()
                + phase.writes().getAllWrites().countAbove(Duration.ofSeconds(10)))
        .as(SLOW_WRITES)
        .isZero();
  }

  private static FleetSimulation startFleet(
      int replicaCount, int keysPerReplica, int writesPerReplicaSecond) {
    return new FleetSimulation(
        1,
        new FleetSettings(replicaCount, keysPerReplica, writesPerReplicaSecond, Duration.ZERO),
        1);
  }
}
