package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The work of a start does not grow with the fleet, except for one connection to each member. */
class FleetStartScenarioTest {
  private static final int REPLICA_COUNT = 100;

  private final Scenario scenario =
      new Scenario(
          ClusterSettings.DEFAULT.withDefaultStandby().withHistory(HistorySettings.DEFAULT));

  @Test
  @Tag("slow")
  void boundsTheRequestsOfAMassStart() {
    scenario.store.setShardCount(32);
    List<StoreRequest> requests = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          requests.add(request);
          return StoreFault.NONE;
        });

    List<SimulatedReplica> replicas = startFleet(REPLICA_COUNT);
    scenario.world.runFor(Duration.ofSeconds(8));

    assertThat(replicas).allMatch(replica -> replica.getMetric("seals_total") == 0);
    assertThat(requests.stream().filter(request -> request.isGet(ObjectNames.MEMBER_PREFIX)))
        .hasSizeLessThanOrEqualTo(8 * REPLICA_COUNT);
    assertThat(requests.stream().filter(request -> request.isGet(ObjectNames.PROBE_PREFIX)))
        .hasSizeBetween(REPLICA_COUNT, 20 * REPLICA_COUNT);
    assertThat(requests).hasSizeLessThan(80 * REPLICA_COUNT);
  }

  @Test
  @Tag("slow")
  void makesAJoinerReadyOnceItHasConnectedToEachMember() {
    startFleet(REPLICA_COUNT);
    Set<String> targets = new HashSet<>();
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              if (source.equals("joiner")) {
                targets.add(target);
              }
              return false;
            });

    SimulatedReplica joiner = scenario.cluster.startReplica("joiner", "joiner");
    scenario.world.waitUntil(joiner::isReady, Duration.ofSeconds(2));

    assertThat(targets).hasSize(REPLICA_COUNT);
  }

  @Test
  @Tag("slow")
  void keepsTheMaintainersOfTheHistoryWhileReplicasJoin() {
    List<SimulatedReplica> replicas = startFleet(REPLICA_COUNT);
    String manifestName = HistoryNames.getManifestName(HistoryNames.getPartition(Scenario.KEY));
    List<String> maintainers = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.isPut(manifestName)) {
            maintainers.add(request.clientAddress());
          }
          return StoreFault.NONE;
        });
    waitForIngest(maintainers);
    String first = maintainers.get(0);

    IntStream.range(0, 24).forEach(index -> scenario.startReplica("joiner" + index));
    maintainers.clear();
    waitForIngest(maintainers);
    assertThat(maintainers).containsOnly(first);

    replicas.stream()
        .filter(replica -> replica.getAddress().equals(first))
        .forEach(replica -> replica.getProcess().crash());
    maintainers.clear();
    waitForIngest(maintainers);
    assertThat(maintainers).doesNotContain(first);
  }

  private void waitForIngest(List<String> maintainers) {
    scenario.saveWrite(
        scenario.cluster.getLiveReplicas().get(0), scenario.createWrite(Scenario.KEY));
    scenario.world.waitUntil(() -> !maintainers.isEmpty(), Duration.ofSeconds(100));
  }

  @Test
  void keepsAStandbyThatStalls() {
    List<SimulatedReplica> members = startFleet(4);
    SimulatedReplica joiner = scenario.startReplica("joiner");
    long logId = joiner.getLogId();

    joiner.getProcess().pause();
    scenario.world.runFor(Duration.ofSeconds(5));
    joiner.getProcess().resume();
    scenario.world.runFor(Duration.ofSeconds(5));

    assertThat(members).allMatch(member -> member.getEngine().getView().isLive(logId));
  }

  @Test
  void sealsAStandbyThatLosesPower() {
    startFleet(4);
    SimulatedReplica joiner = scenario.startReplica("joiner");

    joiner.getProcess().powerOff();

    scenario.waitForLogState(joiner.getLogId(), LogState.LOG_STATE_RETIRED);
    assertThat(scenario.cluster.getLiveReplicas())
        .noneMatch(member -> member.getEngine().getView().isLive(joiner.getLogId()));
  }

  private List<SimulatedReplica> startFleet(int replicaCount) {
    List<SimulatedReplica> replicas =
        IntStream.range(0, replicaCount)
            .mapToObj(index -> scenario.cluster.startReplica("r" + index, "r" + index))
            .toList();
    scenario.waitUntil(() -> replicas.stream().allMatch(SimulatedReplica::isReady));
    scenario.world.runFor(Duration.ofSeconds(2));
    return replicas;
  }
}
