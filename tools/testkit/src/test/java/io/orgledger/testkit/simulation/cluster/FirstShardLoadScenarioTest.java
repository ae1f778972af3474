package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * All replicas share the first shard. Its load must not grow with the product of their number and
 * the number of failures, suspects or members.
 */
@Tag("slow")
class FirstShardLoadScenarioTest {
  private final List<StoreRequest> requests = new ArrayList<>();
  private Scenario scenario;

  @Test
  void boundsThePollsOfTheQuarantineWhileMembersKeepFailing() {
    int survivorCount = 20;
    List<SimulatedReplica> replicas = startFleet(ClusterSettings.DEFAULT, survivorCount + 30);
    List<SimulatedReplica> failing = replicas.subList(survivorCount, replicas.size());
    crashInTurn(failing.subList(0, 10));
    requests.clear();

    crashInTurn(failing.subList(10, 30));

    for (SimulatedReplica survivor : replicas.subList(0, survivorCount)) {
      assertThat(
              countRequests(
                  request ->
                      request.isGet(ObjectNames.QUARANTINE)
                          && request.clientAddress().equals(survivor.getAddress())))
          .as("polls in 10 s")
          .isBetween(9L, 12L);
    }
  }

  private void crashInTurn(List<SimulatedReplica> replicas) {
    for (SimulatedReplica replica : replicas) {
      replica.getProcess().crash();
      scenario.world.runFor(Duration.ofMillis(500));
    }
  }

  @Test
  void sharesChallengesWhileEveryConnectionIsSlowToOpen() {
    int replicaCount = 160;
    startFleet(ClusterSettings.DEFAULT, 0);
    Map<List<String>, Long> openNanosByLink = new HashMap<>();
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              long nowNanos = scenario.world.getNanos();
              return nowNanos
                  < openNanosByLink.computeIfAbsent(
                      List.of(source, target), link -> nowNanos + Duration.ofSeconds(2).toNanos());
            });

    List<SimulatedReplica> replicas = new ArrayList<>();
    for (int index = 0; index < replicaCount; index++) {
      replicas.add(scenario.cluster.startReplica("r" + index, "r" + index));
      scenario.world.runFor(Duration.ofMillis(50));
    }
    scenario.world.runFor(Duration.ofSeconds(15));

    assertThat(replicas).allMatch(SimulatedReplica::isReady);
    assertThat(replicas).allMatch(replica -> replica.getMetric("seals_total") == 0);
    assertThat(countRequests(request -> request.isPut(ObjectNames.CHALLENGE)))
        .isBetween(1L, 7L * replicaCount);
  }

  @Test
  void addsFewRequestsWhenTheFirstShardSlowsDown() {
    int replicaCount = 40;
    int durationSeconds = 5;
    startFleet(ClusterSettings.DEFAULT, replicaCount);
    scenario.store.addRule(
        request -> scenario.store.getShardIndex(request.name()) == 0,
        StoreFault.NONE,
        Duration.ofMillis(900));

    scenario.world.runFor(Duration.ofSeconds(durationSeconds));

    assertThat(countRequests(request -> request.isPut(ObjectNames.PROBE_PREFIX)))
        .as("puts of probes")
        .isBetween(1L, 3L * replicaCount * durationSeconds / 2);
    assertThat(countRequests(request -> request.isPut(ObjectNames.LOG_PREFIX)))
        .as("puts of roots")
        .isBetween(1L, 3L * replicaCount * durationSeconds / 2);
  }

  @Test
  void listsTheMembersAsOftenAsAFleetOfHundred() {
    int intervalCount = 4;
    Duration listInterval = Duration.ofSeconds(1);
    startFleet(
        new ClusterSettings(ClusterSettings.DEFAULT.engine(), listInterval, Duration.ZERO), 160);

    scenario.world.runFor(listInterval.multipliedBy(intervalCount));

    assertThat(
            countRequests(
                request ->
                    request.method() == StoreRequest.Method.LIST
                        && request.name().equals(ObjectNames.MEMBER_PREFIX)))
        .isBetween(80L * intervalCount, 120L * intervalCount);
  }

  /** Records the requests that follow the start. */
  private List<SimulatedReplica> startFleet(ClusterSettings settings, int replicaCount) {
    scenario = new Scenario(settings);
    scenario.store.setShardCount(8);
    List<SimulatedReplica> replicas =
        IntStream.range(0, replicaCount)
            .mapToObj(index -> scenario.cluster.startReplica("r" + index, "r" + index))
            .toList();
    scenario.waitUntil(() -> replicas.stream().allMatch(SimulatedReplica::isReady));
    scenario.world.runFor(Duration.ofSeconds(2));
    scenario.store.setFaultSelector(
        request -> {
          requests.add(request);
          return StoreFault.NONE;
        });
    return replicas;
  }

  private long countRequests(Predicate<StoreRequest> filter) {
    return requests.stream().filter(filter).count();
  }
}
