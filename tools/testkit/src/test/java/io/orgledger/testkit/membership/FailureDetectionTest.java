package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.membership.Seeds.SeededTest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;

/** Dead replicas are sealed, and working ones are not. All times are simulated. */
@Tag("slow")
class FailureDetectionTest {
  @SeededTest
  void sealsKilledReplicaAfterShortWait(long seed) {
    Fleet fleet = Fleet.start(seed, 2 + (int) (seed % 15));
    fleet.get(0).process.crash();

    long millis = fleet.waitUntilSealed(fleet.get(0).getLogId(), fleet.getRunningReplicas());

    assertThat(millis).isLessThan(700);
    fleet.runForMillis(500);
    assertThat(fleet.getSealCount("refused")).isPositive().isEqualTo(fleet.getSealCount());
  }

  @SeededTest
  void sealsKilledReplicaThatRefusedBeforeItBecameNeighbor(long seed) {
    Fleet fleet = Fleet.start(seed, 20);
    List<FakeReplica> killed =
        fleet.getRunningReplicas().stream()
            .sorted(Comparator.comparingLong(FakeReplica::getLogId))
            .limit(5)
            .toList();
    killed.forEach(replica -> replica.process.crash());
    // All four neighbors of the middle one are dead.
    long logId = killed.get(2).getLogId();
    fleet
        .getRunningReplicas()
        .forEach(replica -> replica.membership.send(logId, OwnershipMessage.getDefaultInstance()));

    assertThat(fleet.waitUntilSealed(logId, fleet.getRunningReplicas())).isLessThan(1500);
  }

  @SeededTest
  void sealsPausedReplicaWhichRejoinsWithNewLog(long seed) {
    Fleet fleet = Fleet.start(seed, 2 + (int) (seed % 15));
    FakeReplica paused = fleet.get(0);
    long logId = paused.getLogId();
    paused.process.pause();

    assertThat(fleet.waitUntilSealed(logId, fleet.getRunningReplicas())).isLessThan(2000);
    fleet.runForMillis(60_000);
    paused.process.resume();
    fleet.waitUntilConverged();

    assertThat(paused.getLogId()).isNotEqualTo(logId);
    assertThat(fleet.sumMetrics("fences_total")).isEqualTo(1);
  }

  @SeededTest
  void sealsPausedReplicaSoonAfterStallTolerance(long seed) {
    long toleranceMillis = seed % 2 == 0 ? 600 : 1000;
    Fleet fleet = new Fleet(seed);
    fleet.stallToleranceNanos = Duration.ofMillis(toleranceMillis).toNanos();
    fleet.startReplicas(8);
    fleet.waitUntilConverged();
    fleet.warmUp();
    fleet.get(1).process.pause();
    fleet.runForMillis(toleranceMillis);
    fleet.get(1).process.resume();
    fleet.runForMillis(10_000 + fleet.world.getRandom().nextInt(200));
    assertThat(fleet.getSealCount()).isZero();

    fleet.get(0).process.pause();

    // The tick of the first ping, a tick of margin, and the seal's put with its gossip.
    assertThat(fleet.waitUntilFirstAreSealed(1)).isLessThan(toleranceMillis + 300);
  }

  /** The root of a busy log that is attached to a stream is large, and its put is slow. */
  @SeededTest
  void losesNoTickOfSealWaitToMonitorsFirstCommit(long seed) {
    // With an even seed the fleet has no load, so that no root put is in flight either.
    Fleet fleet = Fleet.start(2 * seed, 8);
    String rootName = ObjectNames.getRootName(fleet.get(0).getLogId());
    fleet
        .world
        .getStore()
        .addRule(
            request -> request.method() == Method.PUT && !request.name().equals(rootName),
            StoreFault.NONE,
            Duration.ofMillis(100));
    List<String> putNames = new ArrayList<>();
    fleet.get(0).process.pause();
    fleet
        .world
        .getStore()
        .setFaultSelector(
            request -> {
              if (request.method() == Method.PUT) {
                putNames.add(request.name());
              }
              return StoreFault.NONE;
            });

    // The tick of the first ping, the suspicion and the seal wait.
    fleet.runForMillis(100 + 300 + 800 + 5);

    assertThat(putNames).contains(rootName);
  }

  @SeededTest
  void sealsReplicaThatReachesPeersButNotStore(long seed) {
    Fleet fleet = Fleet.start(seed, 5);
    FakeReplica cut = fleet.get(0);
    fleet.world.getStore().disconnectClient(cut.getAddress());

    fleet.waitUntilSealed(cut.getLogId(), fleet.replicas);
    fleet.runForMillis(5000);
    assertThat(Fleet.isConverged(fleet.replicas.subList(1, 5))).isTrue();
    assertThat(fleet.getSealCount("unhealthy")).isPositive();
    fleet.world.getStore().heal();
    fleet.waitUntilConverged();
  }

  @SeededTest
  void sealsSeveralReplicasThatLoseStoreWithoutOutageWait(long seed) {
    Fleet fleet = Fleet.start(seed, 16);
    PartitionKind.STORE_ONLY.injectFault(fleet.world, fleet.getAddresses(0, 16), 5);

    // An idle replica notices the loss only at its next poll of the challenge.
    assertThat(fleet.waitUntilFirstAreSealed(5)).isLessThan(fleet.loaded ? 2000 : 3500);
  }

  @SeededTest
  void waitsLongerForReplicaWhoseReadsStillSucceed(long seed) {
    Fleet fleet = Fleet.start(2 * seed + 1, 8);
    String address = fleet.get(0).getAddress();
    fleet
        .world
        .getStore()
        .setFaultSelector(
            request ->
                request.method() == Method.PUT && request.clientAddress().equals(address)
                    ? StoreFault.TIME_OUT
                    : StoreFault.NONE);
    fleet.runForMillis(2500);
    assertThat(fleet.getSealCount()).isZero();

    assertThat(fleet.waitUntilFirstAreSealed(1)).isLessThan(3000);
  }

  @SeededTest
  void sealsNobodyAfterOutagesThatOnlySomeRequestsOutlast(long seed) {
    Fleet fleet = Fleet.start(seed, 8);
    fleet.world.getStore().setRequestTimeout(Duration.ofSeconds(3));
    fleet.get(0).loaded = true;
    fleet.get(0).commitRoot(() -> {});
    for (int round = 0; round < 10; round++) {
      fleet.world.getStore().setFaultSelector(request -> StoreFault.TIME_OUT);
      fleet.runForMillis(fleet.world.getRandom().nextInt(200, 1500));
      fleet.world.getStore().heal();
      fleet.runForMillis(15_000);
    }

    assertThat(fleet.getSealCount()).isZero();
  }

  @SeededTest
  void sealsPausedReplicaThatReceivedOnlyOneMessage(long seed) {
    Fleet fleet = new Fleet(seed);
    fleet.startReplicas(4);
    fleet.waitUntilConverged();
    fleet.get(1).membership.send(fleet.get(0).getLogId(), OwnershipMessage.getDefaultInstance());
    fleet.runForMillis(3000);
    fleet.get(0).process.pause();

    assertThat(fleet.waitUntilFirstAreSealed(1)).isLessThan(2000);
  }

  @SeededTest
  void sealsMostOfFleetAfterPowerLoss(long seed) {
    Fleet fleet = Fleet.start(seed, 60);
    fleet.replicas.subList(2, 60).forEach(replica -> replica.process.powerOff());

    fleet.waitUntilConverged();

    assertThat(fleet.sumMetrics("fences_total")).isZero();
  }

  @SeededTest
  void sealsNobodyDuringPausesOfOneSecond(long seed) {
    Fleet fleet = Fleet.start(seed, 8);
    for (int round = 0; round < 40; round++) {
      List<FakeReplica> paused =
          fleet.replicas.stream().filter(replica -> fleet.world.getRandom().nextBoolean()).toList();
      paused.forEach(replica -> replica.process.pause());
      fleet.runForMillis(fleet.world.getRandom().nextInt(300, 1000));
      paused.forEach(replica -> replica.process.resume());
      fleet.runForMillis(fleet.world.getRandom().nextInt(20, 500) + (round % 2 == 0 ? 6000 : 0));
    }

    assertThat(fleet.sumMetrics("suspicions_total")).isPositive();
    assertThat(fleet.getSealCount()).isZero();
  }

  @SeededTest
  void sealsNobodyWhenFirstRequestsStallColdReplica(long seed) {
    Fleet fleet = new Fleet(seed);
    fleet.startReplicas(4);
    fleet.runForMillis(30_000);
    fleet.get(0).process.pause();
    fleet.runForMillis(2400);
    fleet.get(0).process.resume();
    fleet.runForMillis(2000);

    assertThat(fleet.getSealCount()).isZero();
  }

  @SeededTest
  void waitsLongerOnlyForReplicaThatStalledRecently(long seed) {
    Fleet fleet = Fleet.start(seed, 4);
    FakeReplica starved = fleet.get(0);
    for (long stallMillis : List.of(600L, 2000L, 3800L)) {
      starved.process.pause();
      fleet.runForMillis(stallMillis);
      starved.process.resume();
      fleet.runForMillis(400);
    }
    fleet.runForMillis(6000);
    assertThat(fleet.getSealCount()).isZero();

    starved.process.pause();
    assertThat(fleet.waitUntilSealed(starved.getLogId(), fleet.getRunningReplicas()))
        .isLessThan(2000);
  }

  @SeededTest
  void sealsNobodyWhenWholeFleetPauses(long seed) {
    Fleet fleet = Fleet.start(seed, 8);
    fleet.replicas.forEach(replica -> replica.process.pause());
    fleet.runForMillis(30_000);
    fleet.replicas.forEach(replica -> replica.process.resume());
    fleet.runForMillis(5000);

    assertThat(fleet.getSealCount()).isZero();
  }

  /** Fault case 15. */
  @SeededTest
  void sealsNobodyDuringOrAfterStoreOutage(long seed) {
    Fleet fleet = Fleet.start(seed, 16);
    fleet.world.getStore().setRequestTimeout(Duration.ofSeconds(5));
    for (StoreFault fault : List.of(StoreFault.FAIL, StoreFault.TIME_OUT)) {
      for (long outageMillis : List.of(1000L, 5000L, 15_000L)) {
        fleet.world.getStore().setFaultSelector(request -> fault);
        fleet.runForMillis(outageMillis);
        fleet.world.getStore().heal();
        fleet.runForMillis(17_000);
      }
    }

    assertThat(fleet.getSealCount()).isZero();
    fleet.waitUntilConverged();
  }

  @SeededTest
  void sealsNobodyWhileStoreThrottles(long seed) {
    Fleet fleet = Fleet.start(seed, 16);
    for (double probability : List.of(0.1, 0.3, 0.5, 0.7, 0.9)) {
      fleet.world.getStore().setFaultProbabilities(Map.of(StoreFault.THROTTLE, probability));
      fleet.runForMillis(15_000);
    }
    fleet.world.getStore().heal();
    fleet.runForMillis(10_000);

    assertThat(fleet.getSealCount()).isZero();
  }

  @SeededTest
  void sealsOnlyDeadReplicaWhileStoreIsSlow(long seed) {
    Fleet fleet = Fleet.start(seed, 8);
    Lognormal slow = new Lognormal(600, 1500);
    fleet.world.getStore().setLatency(new LatencyModel(slow, slow, 0, 80));
    fleet.runForMillis(10_000);
    fleet.get(0).process.powerOff();

    fleet.waitUntil(() -> Fleet.isConverged(fleet.getRunningReplicas()), Duration.ofSeconds(15));

    assertThat(fleet.sumMetrics("fences_total")).isZero();
  }

  @SeededTest
  void sealsNobodyWhenFirstPacketsTakeSeconds(long seed) {
    Fleet fleet = new Fleet(seed);
    fleet.delayFirstPackets(Duration.ofSeconds(3));
    fleet.startReplicas(40);
    fleet.runForMillis(10_000);
    for (int index = 0; index < 5; index++) {
      fleet.startReplicas(1);
      fleet.runForMillis(4000);
    }
    fleet.runForMillis(10_000);

    fleet.waitUntilConverged();
    assertThat(fleet.getSealCount()).isZero();
  }

  @SeededTest
  void leavesUnreadableRootUntouchedAndPlacesNoKeysOnIt(long seed) {
    Fleet fleet = Fleet.start(seed, 4);
    FakeReplica dead = fleet.get(0);
    String rootName = ObjectNames.getRootName(dead.getLogId());
    byte[] body = fleet.world.getStore().getObjects().get(rootName).body().toByteArray();
    // Byte 4 is the format version.
    body[seed % 4 < 2 ? 4 : body.length - 1]++;
    Found damaged = new Found(ByteString.copyFrom(body), "damaged");
    fleet.world.getStore().getObjects().put(rootName, damaged);
    dead.process.crash();

    fleet.waitUntilConverged();
    fleet.runForMillis(30_000);

    assertThat(fleet.world.getStore().getObjects().get(rootName)).isEqualTo(damaged);
    assertThat(fleet.get(1).findState(dead.getLogId())).isEqualTo(Member.State.LEAVING);
    assertThat(fleet.sumMetrics("unreadable_roots_total")).isPositive();
  }
}
