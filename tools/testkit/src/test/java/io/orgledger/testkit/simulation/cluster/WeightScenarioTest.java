package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.peer.WeightSettings;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WeightScenarioTest {
  private static final int KEY_COUNT = 400;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster = new SimulatedCluster(world, ClusterSettings.DEFAULT);

  @Test
  void givesJoinerTheShareOfItsWeight() {
    SimulatedReplica small = startReplica("a", 1);
    writeKeys(small);

    SimulatedReplica large = startReplica("b", 3);
    world.runFor(Duration.ofSeconds(10));

    assertThat(large.getHeldKeyCount()).isBetween(270, 330);
    assertThat(small.getHeldKeyCount()).isEqualTo(KEY_COUNT - large.getHeldKeyCount());
  }

  @Test
  void appliesWeightOnlyOnceFeatureLevelHasRisen() {
    world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    SimulatedReplica small = startReplica("a", 1);
    SimulatedReplica large = startReplica("b", 3);
    writeKeys(small);
    world.runFor(Duration.ofSeconds(5));
    assertThat(large.getHeldKeyCount()).isBetween(170, 230);

    world.getFeatureLevels().raiseLevel(Duration.ofSeconds(1));
    writeKeys(small);
    world.runFor(Duration.ofSeconds(10));

    assertThat(large.getHeldKeyCount()).isBetween(270, 330);
  }

  @Test
  void proposesBusiestKeyFirstAfterReducingWeight() {
    SimulatedReplica holder = startReplica("a", 1);
    SimulatedReplica peer = startReplica("b", 1);
    world.runFor(Duration.ofSeconds(5));
    writeKeys(holder);
    String busyKey = Scenario.findKeys("a", "b").findFirst().orElseThrow();
    for (int index = 0; index < 20; index++) {
      var write = cluster.createWrite(busyKey, Action.Kind.PUT, 0, 1, /* timestamped= */ true);
      world.waitUntil(
          cluster.submitWrite(holder, write, Scenario.TIMEOUT)::isDone, Scenario.TIMEOUT);
    }
    List<String> proposedKeys = new ArrayList<>();
    world
        .getNetwork()
        .addSendObserver(
            message ->
                message
                    .getOwnership()
                    .getProposalsList()
                    .forEach(proposal -> proposedKeys.addAll(proposal.getKeysList())));

    var reduced =
        new Advertisement(1, 1, Advertisement.MIN_WEIGHT, List.of(), List.of(), LoadClass.NORMAL);
    ViewFilter filter =
        member -> member.name().equals("a") ? member.withAdvertisement(reduced) : member;
    peer.setViewFilter(filter);
    holder.setViewFilter(filter);
    world.waitUntil(() -> peer.holdsKey(busyKey), Scenario.TIMEOUT);

    assertThat(proposedKeys).hasSizeGreaterThan(100).startsWith(busyKey);
  }

  private SimulatedReplica startReplica(String name, double weight) {
    cluster.setReplicaSettings(settings -> settings.withWeight(new WeightSettings(weight, true)));
    SimulatedReplica replica = cluster.startReplica(name, name);
    world.waitUntil(replica::isReady, Scenario.TIMEOUT);
    return replica;
  }

  private void writeKeys(SimulatedReplica replica) {
    List<Call> calls =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> cluster.createWrite("org-" + index, Action.Kind.PUT, 0, 1, true))
            .map(write -> cluster.submitWrite(replica, write, Scenario.TIMEOUT))
            .toList();
    world.waitUntil(() -> calls.stream().allMatch(Call::isDone), Scenario.TIMEOUT);
  }
}
