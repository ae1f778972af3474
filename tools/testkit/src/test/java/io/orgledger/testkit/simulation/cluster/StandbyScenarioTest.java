package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.Member.State;
import io.orgledger.internal.placement.View;
import io.orgledger.testkit.simulation.CpuCosts;
import io.orgledger.testkit.simulation.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The states of a member, from its start to its exit. */
@Tag("slow")
class StandbyScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT.withDefaultStandby());

  @Test
  void skipsStandbyUntilHalfOfColdFleetHasJoined() {
    List<SimulatedReplica> replicas = startReplicas(30);

    scenario.world.runFor(Duration.ofSeconds(2));

    assertThat(replicas).allMatch(SimulatedReplica::isReady);
    Predicate<SimulatedReplica> isJoined =
        replica -> getState(replicas.get(0), replica) == State.JOINED;
    assertThat(replicas).filteredOn(isJoined).hasSizeGreaterThanOrEqualTo(15);
    scenario.world.runFor(Duration.ofSeconds(5));
    assertThat(replicas).allMatch(isJoined);
  }

  @Test
  void skipsStandbyOfEveryReplicaOfRestartedFleet() {
    List<SimulatedReplica> crashed = startFleet(6);
    writeKeys(crashed.get(0), IntStream.range(0, 3000).mapToObj(index -> "key-" + index).toList());
    crashed.forEach(replica -> replica.getProcess().crash());

    for (int index = 0; index < crashed.size(); index++) {
      SimulatedReplica replica = scenario.cluster.startReplica("new-" + index, "new-" + index);
      replica.getProcess().setExternalCpuLoad(0.9);
      scenario.waitUntil(replica::isReady);
      scenario.world.runFor(Duration.ofMillis(200));

      assertThat(getState(replica, replica)).as(replica.getName()).isEqualTo(State.JOINED);
    }
  }

  @Test
  void routesQueuedRequestsToReplicaThatHasJoinedMeanwhile() {
    SimulatedReplica first = scenario.startReplica("a");
    first.getProcess().setMachine(new Machine(CpuCosts.REFERENCE, 1));
    List<Call> calls =
        Scenario.findKeys("b", "a")
            .limit(1000)
            .map(key -> scenario.cluster.submitWrite(first, scenario.createWrite(key), TIMEOUT))
            .toList();

    SimulatedReplica second = scenario.startReplica("b");
    calls.forEach(scenario::waitForResponse);
    scenario.world.waitUntil(() -> second.getHeldKeyCount() == calls.size(), Duration.ofMinutes(1));

    assertThat(calls).allMatch(Call::isAcknowledged);
    assertThat(first.getMetric("takeovers_total")).as("started before the join").isLessThan(500);
  }

  @Test
  void connectsToEveryMemberAndHoldsNoKeyDuringStandby() {
    List<SimulatedReplica> replicas = startFleet(30);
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
    List<String> keys = IntStream.range(0, 300).mapToObj(index -> "key-" + index).toList();

    SimulatedReplica joiner = scenario.startReplica("joiner");
    writeKeys(joiner, keys);
    scenario.world.runFor(Duration.ofSeconds(2));

    assertThat(getState(replicas.get(0), joiner)).isEqualTo(State.STANDBY);
    assertThat(keys).noneMatch(joiner::holdsKey);
    scenario.waitUntil(() -> getState(replicas.get(0), joiner) == State.JOINING);
    assertThat(targets).hasSize(replicas.size());
    scenario.waitUntil(() -> getState(replicas.get(0), joiner) == State.JOINED);
    assertThat(keys).anyMatch(joiner::holdsKey);
  }

  @Test
  void sendsJoinerOnlyRequestsForKeysThatItHolds() {
    List<SimulatedReplica> replicas = startFleet(3);
    List<String> keys = IntStream.range(0, 2000).mapToObj(index -> "key-" + index).toList();
    writeKeys(replicas.get(0), keys);
    SimulatedReplica joiner = scenario.startReplica("joiner");
    scenario.waitUntil(() -> keys.stream().anyMatch(joiner::holdsKey));

    writeKeys(replicas.get(0), keys);

    assertThat(getState(replicas.get(0), joiner)).isEqualTo(State.JOINING);
    assertThat(joiner.getMetric("forwards_total")).isZero();
    scenario.waitUntil(() -> getState(replicas.get(0), joiner) == State.JOINED);
    assertThat(keys.stream().filter(joiner::holdsKey).count()).isBetween(400L, 600L);
  }

  @Test
  void beginsJoinWithFewProposalsAndKeys() {
    List<SimulatedReplica> replicas = startFleet(20);
    List<String> keys = findKeysOfJoiner(replicas, 1000);
    writeKeys(replicas.get(0), keys);
    Set<String> proposers = new HashSet<>();
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              if (message.getOwnership().getProposalsCount() > 0) {
                proposers.add(source);
              }
              return false;
            });

    SimulatedReplica joiner = scenario.startReplica("joiner");
    scenario.waitUntil(() -> !proposers.isEmpty());
    scenario.world.runFor(Duration.ofSeconds(1));

    assertThat(proposers).hasSizeLessThan(5);
    assertThat(keys).filteredOn(joiner::holdsKey).hasSizeBetween(1, 24);
    scenario.waitUntil(() -> getState(joiner, joiner) == State.JOINED);
    assertThat(keys).allMatch(joiner::holdsKey);
  }

  @Test
  void movesKeysAfterJoinWhenProposalRequestsAreLost() {
    List<SimulatedReplica> replicas = startFleet(3);
    List<String> keys = findKeysOfJoiner(replicas, 30);
    writeKeys(replicas.get(0), keys);
    scenario
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getProposalsRequested());

    SimulatedReplica joiner = scenario.startReplica("joiner");
    scenario.waitUntil(() -> getState(joiner, joiner) == State.JOINED);

    assertThat(keys).noneMatch(joiner::holdsKey);
    scenario.waitUntil(() -> keys.stream().allMatch(joiner::holdsKey));
  }

  @Test
  void connectsEveryPairOfMembersAfterColdStart() {
    Set<List<String>> links = new HashSet<>();
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              links.add(List.of(source, target));
              return false;
            });

    startReplicas(50);
    scenario.world.runFor(Duration.ofSeconds(22));

    assertThat(links.size()).isEqualTo(50 * 49);
  }

  @Test
  void keepsStatesWhileHalfOfFleetIsStarting() {
    List<SimulatedReplica> replicas = startFleet(2);
    writeKeys(replicas.get(0), findKeysOfJoiner(replicas, 200));
    SimulatedReplica joiner = scenario.startReplica("joiner");
    scenario.waitUntil(() -> getState(joiner, joiner) == State.JOINING);

    SimulatedReplica standby = scenario.startReplica("standby");
    scenario.world.runFor(Duration.ofSeconds(1));

    assertThat(getState(joiner, joiner)).isEqualTo(State.JOINING);
    assertThat(getState(standby, standby)).isEqualTo(State.STANDBY);
  }

  @Test
  void sendsDrainingMemberNoRequestForKeyThatHasMoved() {
    List<SimulatedReplica> replicas = startFleet(3);
    SimulatedReplica draining = replicas.get(0);
    List<String> keys = Scenario.findKeys("r0", "r1", "r2").limit(1000).toList();
    writeKeys(draining, keys);
    draining.drain(Duration.ofSeconds(20));
    scenario.world.runFor(Duration.ofMillis(500));
    List<String> movedKeys = keys.stream().filter(replicas.get(1)::holdsKey).toList();

    writeKeys(replicas.get(2), movedKeys);

    assertThat(movedKeys).isNotEmpty();
    assertThat(getState(replicas.get(2), draining)).isEqualTo(State.DRAINING);
    assertThat(draining.getMetric("forwards_total")).isZero();
  }

  @Test
  void takesKeysAtOnceWhenAllOtherMembersDrain() {
    List<SimulatedReplica> replicas = startFleet(3);
    List<String> keys = IntStream.range(0, 100).mapToObj(index -> "key-" + index).toList();
    writeKeys(replicas.get(0), keys);
    SimulatedReplica joiner = scenario.startReplica("joiner");

    replicas.forEach(replica -> replica.drain(TIMEOUT));
    scenario.world.runFor(Duration.ofSeconds(2));

    assertThat(keys).allMatch(joiner::holdsKey);
  }

  @Test
  void drainsTenThousandKeysToOneSuccessorWithinTimeout() {
    List<SimulatedReplica> replicas = startFleet(2);
    List<String> keys = Scenario.findKeys("r0", "r1").limit(10_000).toList();
    writeKeys(replicas.get(0), keys);

    replicas.get(0).drain(Duration.ofSeconds(20));
    scenario.world.waitUntil(() -> !replicas.get(0).getProcess().isAlive(), Duration.ofSeconds(15));

    assertThat(keys).allMatch(replicas.get(1)::holdsKey);
  }

  private List<SimulatedReplica> startReplicas(int count) {
    List<SimulatedReplica> replicas = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      replicas.add(scenario.cluster.startReplica("r" + index, "r" + index));
    }
    return replicas;
  }

  private List<SimulatedReplica> startFleet(int count) {
    List<SimulatedReplica> replicas = startReplicas(count);
    scenario.world.runFor(Duration.ofSeconds(8));
    return replicas;
  }

  private static List<String> findKeysOfJoiner(List<SimulatedReplica> replicas, int keyCount) {
    List<Member> members = new ArrayList<>(replicas.get(0).getEngine().getView().getMembers());
    Member joiner = new Member(1, "joiner", 1, "joiner", State.JOINED);
    members.add(joiner);
    View view = new View(members);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> joiner.equals(view.findTarget(Text.computeHash(key))))
        .limit(keyCount)
        .toList();
  }

  private void writeKeys(SimulatedReplica entry, List<String> keys) {
    List<Call> calls =
        keys.stream()
            .map(key -> scenario.cluster.submitWrite(entry, scenario.createWrite(key), TIMEOUT))
            .toList();
    calls.forEach(scenario::waitForResponse);
    assertThat(calls).allMatch(Call::isAcknowledged);
  }

  private static State getState(SimulatedReplica observer, SimulatedReplica replica) {
    return observer.getEngine().getView().findMember(replica.getLogId()).state();
  }
}
