package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.membership.Seeds.SeededTest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.Call;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.cluster.ViewFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Fault cases 13 to 15 as clients of the production engine see them. */
@Tag("slow")
class EngineFaultTest {
  @SeededTest
  void boundsRoundsWhileViewsDifferForOneMinute(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 5);
    SimulatedReplica first = loaded.replicas.get(0);
    SimulatedReplica second = loaded.replicas.get(1);
    first.setViewFilter(excludeFromPlacement(second));
    second.setViewFilter(excludeFromPlacement(first));

    loaded.assertAcknowledged(loaded.runLoad(loaded.replicas, Duration.ofMinutes(1)));
    loaded.replicas.forEach(replica -> replica.setViewFilter(ViewFilter.NONE));
    loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);

    loaded.assertEveryWriteSucceeds(loaded.replicas);
    assertThat(loaded.replicas.stream().map(r -> r.getEngine().getView().getMembers()).distinct())
        .hasSize(1);
    for (int index = 0; index < LoadedCluster.KEY_COUNT; index++) {
      assertThat(loaded.cluster.getAudit().getHead(LoadedCluster.getKey(index)).getRound())
          .isLessThanOrEqualTo(3);
    }
  }

  @SeededTest
  void acceptsEveryWriteTenSecondsAfterEachKindOfPartition(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 6);
    for (PartitionKind kind : PartitionKind.values()) {
      for (int round = 0; round < 2; round++) {
        kind.injectFault(
            loaded.world, loaded.getAddresses(), loaded.world.getRandom().nextInt(1, 5));
        loaded.runLoad(loaded.replicas, Duration.ofMillis(loaded.world.getRandom().nextInt(6000)));
        loaded.world.getNetwork().heal();
        loaded.world.getStore().heal();
        loaded.runLoad(loaded.replicas, Duration.ofMillis(500));
      }
      loaded.world.runFor(Duration.ofMillis(9500));
      loaded.assertEveryWriteSucceeds(loaded.replicas);
    }
  }

  @SeededTest
  void acceptsEveryWriteOnLargerSideOfLastingPartition(long seed) {
    for (PartitionKind kind : PartitionKind.values()) {
      if (kind != PartitionKind.RANDOM_LINKS) {
        LoadedCluster loaded = new LoadedCluster(seed, 6);
        List<SimulatedReplica> largerSide = loaded.replicas.subList(2, 6);
        kind.injectFault(loaded.world, loaded.getAddresses(), 2);
        loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);

        loaded.assertEveryWriteSucceeds(
            kind == PartitionKind.BRIDGE ? loaded.replicas : largerSide);
        loaded.assertAcknowledged(loaded.runLoad(largerSide, Duration.ofSeconds(10)));
      }
    }
  }

  @SeededTest
  void refusesRequestsQuicklyAndIsNotReadyWhileCutOffFromPeers(long seed) {
    for (PartitionKind kind : List.of(PartitionKind.PEERS_ONLY, PartitionKind.PEERS_AND_STORE)) {
      LoadedCluster loaded = new LoadedCluster(seed, 6);
      List<SimulatedReplica> isolated = loaded.replicas.subList(0, 1);
      kind.injectFault(loaded.world, loaded.getAddresses(), 1);

      assertThat(loaded.runLoad(isolated, Duration.ofSeconds(2))).allMatch(Call::isDone);
      assertThat(loaded.runLoad(isolated, Duration.ofSeconds(15)))
          .allMatch(call -> call.isDone() && !call.isAcknowledged());
      assertThat(isolated.get(0).isReady()).isFalse();
    }
  }

  @SeededTest
  void refusesRequestsAfterLosingStoreAndThenPeers(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 3);
    List<SimulatedReplica> isolated = loaded.replicas.subList(0, 1);
    PartitionKind.STORE_ONLY.injectFault(loaded.world, loaded.getAddresses(), 1);
    loaded.runLoad(isolated, Duration.ofSeconds(3));
    PartitionKind.PEERS_ONLY.injectFault(loaded.world, loaded.getAddresses(), 1);
    loaded.world.runFor(Duration.ofSeconds(2));

    assertThat(loaded.runLoad(isolated, Duration.ofSeconds(4)))
        .allMatch(call -> call.isDone() && !call.isAcknowledged());

    loaded.world.getNetwork().heal();
    loaded.world.runFor(Duration.ofSeconds(2));
    loaded.assertAcknowledged(loaded.runLoad(isolated, Duration.ofSeconds(1)));
  }

  @SeededTest
  void sealsSilentReplicaDespiteLongCommitInterval(long seed) {
    ClusterSettings defaults = ClusterSettings.DEFAULT;
    EngineSettings engine =
        new EngineSettings(
            defaults.engine().log().withCommitIntervalNanos(Duration.ofSeconds(2).toNanos()),
            defaults.engine().ownership(),
            defaults.engine().state());
    LoadedCluster loaded =
        new LoadedCluster(
            seed, 3, 1, new ClusterSettings(engine, defaults.listInterval(), Duration.ZERO));
    loaded.runLoad(loaded.replicas, Duration.ofSeconds(3));

    loaded.replicas.get(0).getProcess().powerOff();
    loaded.world.runFor(Duration.ofSeconds(2));

    assertThat(loaded.getSealCount()).isPositive();
  }

  @SeededTest
  void joinerIsNotReadyUntilItReachesRunningPeers(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 3);
    loaded
        .world
        .getNetwork()
        .partition(List.of("first:7000", "second:7000"), loaded.getAddresses());
    List<SimulatedReplica> joiners =
        List.of(
            loaded.cluster.startReplica("first", "first:7000"),
            loaded.cluster.startReplica("second", "second:7000"));

    for (int step = 0; step < 250; step++) {
      loaded.world.runFor(Duration.ofMillis(100));
      assertThat(joiners).noneMatch(SimulatedReplica::isReady);
    }
    assertThat(joiners.get(0).getEngine().findUnreadyReason()).contains("TLS");

    loaded.world.getNetwork().heal();
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);
    loaded.assertEveryWriteSucceeds(joiners);
  }

  @SeededTest
  void yieldsToMajorityThatRestartsBeyondPartition(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 4);
    List<String> addresses = loaded.getAddresses();
    loaded.world.getNetwork().partition(addresses.subList(0, 1), addresses.subList(1, 4));
    List<SimulatedReplica> majority = new ArrayList<>();
    for (SimulatedReplica replica : loaded.replicas.subList(1, 4)) {
      replica.getProcess().crash();
      String name = seed % 2 == 0 ? replica.getName() : replica.getName() + "-new";
      majority.add(loaded.cluster.startReplica(name, replica.getAddress()));
    }

    assertOnlyLargerSideServes(loaded, loaded.replicas.subList(0, 1), majority);
  }

  @SeededTest
  void keepsJoinersUnreadyWhileReplicasServeBeyondPartition(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 1 + (int) (seed % 2));
    List<String> addresses =
        IntStream.range(0, seed % 4 == 0 ? 2 : 16)
            .mapToObj(index -> "joiner-" + index + ":7000")
            .toList();
    loaded.world.getNetwork().partition(addresses, loaded.getAddresses());
    List<SimulatedReplica> joiners =
        addresses.stream()
            .map(address -> loaded.cluster.startReplica(address.replace(":7000", ""), address))
            .toList();

    assertOnlyLargerSideServes(loaded, loaded.replicas, joiners);
  }

  private static void assertOnlyLargerSideServes(
      LoadedCluster loaded, List<SimulatedReplica> smallerSide, List<SimulatedReplica> largerSide) {
    int unservedStepCount = 0;
    for (int step = 0; step < 150; step++) {
      loaded.world.runFor(Duration.ofMillis(200));
      if (smallerSide.stream().anyMatch(SimulatedReplica::isReady)) {
        assertThat(largerSide).noneMatch(SimulatedReplica::isReady);
      } else if (largerSide.stream().noneMatch(SimulatedReplica::isReady)) {
        unservedStepCount++;
      }
    }
    assertThat(unservedStepCount).as("steps without a ready replica").isLessThanOrEqualTo(2);
    String seals = "seals_total{reason=\"partition\"}";
    assertThat(smallerSide).allMatch(replica -> replica.getMetric(seals) == 1);
    assertThat(largerSide).allMatch(replica -> replica.getMetric("fences_total") == 0);
    assertThat(largerSide).allMatch(replica -> replica.getMetric(seals) == 0);
    assertThat(smallerSide).noneMatch(SimulatedReplica::isReady);
    loaded.assertEveryWriteSucceeds(largerSide);

    loaded.world.getNetwork().heal();
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);
    loaded.assertEveryWriteSucceeds(smallerSide);
  }

  @SeededTest
  void completesColdStartWhileGetsOfOneDeadRootFail(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 3);
    failGetsOfFirstRoot(loaded, seed);
    loaded.replicas.forEach(replica -> replica.getProcess().powerOff());

    SimulatedReplica joiner = loaded.cluster.startReplica("joiner", "joiner:7000");
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(joiner.isReady()).isTrue();
  }

  @SeededTest
  void rejoinsWhileGetsOfOneDeadRootFail(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 3);
    failGetsOfFirstRoot(loaded, seed);
    loaded.replicas.get(0).getProcess().powerOff();
    SimulatedReplica paused = loaded.replicas.get(1);

    paused.getProcess().pause();
    loaded.world.runFor(Duration.ofSeconds(5));
    paused.getProcess().resume();
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(paused.getMetric("fences_total")).isEqualTo(1);
    assertThat(paused.isReady()).isTrue();
  }

  private static void failGetsOfFirstRoot(LoadedCluster loaded, long seed) {
    String rootName = ObjectNames.getRootName(loaded.replicas.get(0).getLogId());
    StoreFault fault = seed % 2 == 0 ? StoreFault.FAIL : StoreFault.TIME_OUT;
    loaded.world.getStore().addRule(request -> request.isGet(rootName), fault, Duration.ZERO);
  }

  @Test
  @ExpectedFailure(message = "replicas without the store")
  void isNotReadyWhileCutOffTogetherWithMostPeers() {
    LoadedCluster loaded = new LoadedCluster(0, 5);
    PartitionKind.PEERS_AND_STORE.injectFault(loaded.world, loaded.getAddresses(), 3);
    loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);
    loaded.assertEveryWriteSucceeds(loaded.replicas.subList(3, 5));

    assertThat(loaded.replicas.subList(0, 3))
        .as("replicas without the store")
        .noneMatch(SimulatedReplica::isReady);
  }

  /**
   * The three replicas observe the same as in {@link #isNotReadyWhileCutOffTogetherWithMostPeers}.
   */
  @Test
  void staysReadyThroughStoreOutageWithTwoFailedMachines() {
    LoadedCluster loaded = new LoadedCluster(0, 5);
    PartitionKind.STORE_ONLY.injectFault(loaded.world, loaded.getAddresses(), 5);
    loaded.replicas.subList(3, 5).forEach(replica -> replica.getProcess().powerOff());
    List<SimulatedReplica> survivors = loaded.replicas.subList(0, 3);

    loaded.runLoad(survivors, Fleet.RECOVERY_TIMEOUT);

    assertThat(survivors).allMatch(SimulatedReplica::isReady);
  }

  @SeededTest
  void staysReadyThroughStoreOutage(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 6);
    loaded.world.getStore().setFaultSelector(request -> StoreFault.TIME_OUT);

    for (int step = 0; step < 100; step++) {
      loaded.runLoad(loaded.replicas, Duration.ofMillis(100));
      assertThat(loaded.replicas).allMatch(SimulatedReplica::isReady);
    }
  }

  @SeededTest
  void isNotReadyButForwardsWhileCutOffFromStore(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 6);
    List<SimulatedReplica> isolated = loaded.replicas.subList(0, 1);
    PartitionKind.STORE_ONLY.injectFault(loaded.world, loaded.getAddresses(), 1);

    loaded.assertAcknowledged(loaded.runLoad(isolated, Duration.ofSeconds(3)));
    assertThat(isolated.get(0).isReady()).isFalse();
  }

  @SeededTest
  void recoversFromStoreOutagesWithoutSeals(long seed) {
    LoadedCluster loaded = new LoadedCluster(seed, 6);
    StoreFault fault =
        List.of(StoreFault.FAIL, StoreFault.TIME_OUT, StoreFault.THROTTLE).get((int) (seed % 3));
    for (long outageSeconds : List.of(1L, 5L, 15L)) {
      loaded.world.getStore().setFaultSelector(request -> fault);
      loaded.runLoad(loaded.replicas, Duration.ofSeconds(outageSeconds));
      loaded.world.getStore().heal();
      loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);

      loaded.assertEveryWriteSucceeds(loaded.replicas);
    }

    assertThat(loaded.getSealCount()).isZero();
  }

  /** Hiding the member altogether would not last: a report of its log puts it into a real view. */
  private static ViewFilter excludeFromPlacement(SimulatedReplica replica) {
    return member ->
        member.name().equals(replica.getName()) ? member.withState(Member.State.DRAINING) : member;
  }
}
