package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.testkit.membership.Seeds.SeededTest;
import io.orgledger.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Cut links are relayed, and one side of a partition stays. All times are simulated. */
@Tag("slow")
class PartitionTest {
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(3);

  @SeededTest
  void relaysAroundOneWayAndTwoWayCuts(long seed) {
    Fleet fleet = Fleet.start(seed, 12);
    fleet.world.getNetwork().partition(fleet.getAddresses(0, 1), fleet.getAddresses(1, 5));
    fleet.world.getNetwork().partitionOneWay(fleet.getAddresses(5, 8), fleet.getAddresses(8, 12));

    fleet.waitUntilAllPairsDeliver(fleet.replicas, RELAY_TIMEOUT);
    fleet.runForMillis(45_000);
    fleet.waitUntilAllPairsDeliver(fleet.replicas, RELAY_TIMEOUT);

    assertThat(fleet.getSealCount()).isZero();
    assertThat(fleet.get(0).lostLogIds).contains(fleet.get(1).getLogId());
  }

  @SeededTest
  void relaysThroughBridgeAndReturnsToDirectPath(long seed) {
    Fleet fleet = Fleet.start(seed, 7);
    fleet.world.getNetwork().partition(fleet.getAddresses(0, 3), fleet.getAddresses(4, 7));
    fleet.runForMillis(10_000);
    fleet.waitUntilAllPairsDeliver(fleet.replicas, RELAY_TIMEOUT);
    fleet.world.getNetwork().heal();
    fleet.runForMillis(3000);
    long relayedCount = fleet.sumMetrics("peer_messages_relayed_total");
    fleet.waitUntilAllPairsDeliver(fleet.replicas, RELAY_TIMEOUT);

    assertThat(fleet.sumMetrics("peer_messages_relayed_total"))
        .isPositive()
        .isEqualTo(relayedCount);
    assertThat(fleet.getSealCount()).isZero();
  }

  @SeededTest
  void isolatedReplicaSealsItselfAndStaysOutUntilHealed(long seed) {
    Fleet fleet = Fleet.start(seed, 8);
    List<FakeReplica> majority = fleet.replicas.subList(1, 8);
    fleet.world.getNetwork().partition(fleet.getAddresses(0, 1), fleet.getAddresses(1, 8));

    assertThat(fleet.waitUntilSealed(fleet.get(0).getLogId(), majority)).isLessThan(2000);
    fleet.runForMillis(60_000);

    assertThat(Fleet.isConverged(majority)).isTrue();
    assertThat(fleet.getSealCount("partition")).isEqualTo(fleet.getSealCount()).isEqualTo(1);
    fleet.world.getNetwork().heal();
    fleet.waitUntilConverged();
  }

  /** With this seed, three members of the smaller side have no overlay peer on the other side. */
  @Test
  void membersThatLostNoLinkYieldWithTheirSide() {
    keepsLargerSide(226);
  }

  @SeededTest
  void keepsLargerSide(long seed) {
    Fleet fleet = Fleet.start(seed, 31);
    List<FakeReplica> majority = fleet.replicas.subList(15, 31);
    fleet.world.getNetwork().partition(fleet.getAddresses(0, 15), fleet.getAddresses(15, 31));

    fleet.waitUntil(() -> Fleet.isConverged(majority), Fleet.RECOVERY_TIMEOUT);
    fleet.runForMillis(20_000);

    assertThat(fleet.getServingReplicas()).isEqualTo(majority);
    assertThat(fleet.getSealCount()).isEqualTo(15);
  }

  @SeededTest
  void resolvesNearEvenSplitWithinTwoSeconds(long seed) {
    for (int replicaCount : List.of(16, 17, 18, 19)) {
      Fleet fleet = Fleet.start(seed, replicaCount);
      int minorityCount = (replicaCount - 1) / 2;
      PartitionKind.PEERS_ONLY.injectFault(
          fleet.world, fleet.getAddresses(0, replicaCount), minorityCount);

      assertThat(fleet.waitUntilFirstAreSealed(minorityCount)).isLessThan(2000);
    }
  }

  @SeededTest
  void keepsLargerSideOfFleetThatExceedsCensusSample(long seed) {
    Fleet fleet = Fleet.start(seed, 81);
    PartitionKind.PEERS_ONLY.injectFault(fleet.world, fleet.getAddresses(0, 81), 40);

    assertThat(fleet.waitUntilFirstAreSealed(40)).isLessThan(5000);
    fleet.runForMillis(2000);
    assertThat(fleet.getServingReplicas()).isEqualTo(fleet.replicas.subList(40, 81));
  }

  @SeededTest
  void keepsSideWithLowestLogIdOfEqualSides(long seed) {
    int sideSize = 1 + (int) (seed % 5);
    Fleet fleet = Fleet.start(seed, 2 * sideSize);
    FakeReplica lowest =
        fleet.replicas.stream().min(Comparator.comparingLong(FakeReplica::getLogId)).orElseThrow();
    fleet
        .world
        .getNetwork()
        .partition(fleet.getAddresses(0, sideSize), fleet.getAddresses(sideSize, 2 * sideSize));
    fleet.runForMillis(20_000);

    assertThat(fleet.getServingReplicas()).hasSize(sideSize).contains(lowest);
    assertThat(fleet.getSealCount()).isEqualTo(sideSize);
  }

  @SeededTest
  void losingSideRejoinsWhenWinningSideDies(long seed) {
    Fleet fleet = Fleet.start(seed, 5);
    fleet.world.getNetwork().partition(fleet.getAddresses(0, 2), fleet.getAddresses(2, 5));
    fleet.runForMillis(10_000);
    fleet.replicas.subList(2, 5).forEach(replica -> replica.process.powerOff());

    fleet.waitUntilConverged();
  }

  @SeededTest
  void replicaThatStartsBehindFirewallSealsOnlyItself(long seed) {
    Fleet fleet = Fleet.start(seed, 8);
    fleet.world.getNetwork().partition(List.of("firewalled:7000"), fleet.getAddresses(0, 8));
    FakeReplica firewalled = fleet.startReplica("firewalled", "firewalled:7000");
    fleet.runForMillis(10_000);

    assertThat(firewalled.isServing()).isFalse();
    assertThat(Fleet.isConverged(fleet.replicas.subList(0, 8))).isTrue();
    fleet.runForMillis(30_000);
    assertThat(fleet.getSealCount("partition")).isEqualTo(fleet.getSealCount()).isEqualTo(1);
  }

  @SeededTest
  void replicaThatEveryPeerRefusesSealsNobodyElse(long seed) {
    Fleet fleet = Fleet.start(seed, 8);
    List<FakeReplica> majority = fleet.replicas.subList(1, 8);
    String address = fleet.get(0).getAddress();
    fleet.refusedLinks = (source, target) -> source.equals(address) || target.equals(address);
    fleet.runForMillis(20_000);

    assertThat(Fleet.isConverged(majority)).isTrue();
    assertThat(fleet.sumMetrics("fences_total")).isEqualTo(1);
  }

  @SeededTest
  void relaysAroundRefusedLinks(long seed) {
    Fleet fleet = Fleet.start(seed, 4);
    List<String> pair = fleet.getAddresses(0, 2);
    fleet.refusedLinks = (source, target) -> pair.contains(source) && pair.contains(target);

    fleet.waitUntilAllPairsDeliver(fleet.replicas, RELAY_TIMEOUT);
    fleet.runForMillis(10_000);

    assertThat(fleet.getSealCount()).isZero();
  }

  @SeededTest
  void toleratesStallOfAllLinksForOneSecond(long seed) {
    Fleet fleet = Fleet.start(seed, 3 + (int) seed % 3);
    for (int round = 0; round < 8; round++) {
      fleet.stallLinks(1000);
      fleet.runForMillis(5030);
    }

    assertThat(fleet.getSealCount()).isZero();
  }

  /** After a packet loss of 1 s, Linux retransmits at up to 1.65 s. */
  @Test
  @ExpectedFailure(message = "seals after the retransmissions")
  void toleratesRetransmissionDelayAfterPacketLossOfOneSecond() {
    assertNoSealAfterPacketLoss(1000);
  }

  @Test
  void toleratesRetransmissionDelayAfterPacketLossBelowOneSecond() {
    assertNoSealAfterPacketLoss(990);
  }

  private static void assertNoSealAfterPacketLoss(long lossMillis) {
    Fleet fleet = Fleet.start(0, 3);
    for (int round = 0; round < 8; round++) {
      fleet.stallLinks(1650, lossMillis);
      fleet.runForMillis(5030);
    }

    assertThat(fleet.getSealCount()).as("seals after the retransmissions").isZero();
  }

  @Test
  void sealsOneEndOfChainOfRefusedLinksOnce() {
    // The outcome depends on the order of the ring and the phases of the ticks.
    LongStream.range(0, 24).forEach(PartitionTest::assertOneSealInChain);
  }

  private static void assertOneSealInChain(long seed) {
    Fleet fleet = Fleet.start(seed, 4);
    fleet.world.getStore().setLatency(LatencyModel.S3_EXPRESS);
    List<String> addresses = fleet.getAddresses(0, 4);
    fleet.refusedLinks =
        (source, target) -> Math.abs(addresses.indexOf(source) - addresses.indexOf(target)) > 1;

    fleet.runForMillis(45_000);

    assertThat(fleet.sumMetrics("fences_total")).isEqualTo(1);
    fleet.refusedLinks = (source, target) -> false;
    fleet.waitUntilConverged();
  }

  @SeededTest
  void keepsJoinerWhoseNameResolvesToOutdatedAddressAtFirst(long seed) {
    Fleet fleet = Fleet.start(seed, 4);
    fleet.refusedLinks = (source, target) -> target.equals("moved:7000");
    fleet.startReplica("moved", "moved:7000");
    fleet.runForMillis(3000);
    fleet.refusedLinks = (source, target) -> false;

    fleet.waitUntilConverged();

    assertThat(fleet.getSealCount()).isZero();
  }

  /** Fault case 14. */
  @SeededTest
  void recoversFromRepeatedPartitionsOfEveryKind(long seed) {
    Fleet fleet = Fleet.start(seed, 9);
    SimulatedNetwork network = fleet.world.getNetwork();
    for (int round = 0; round < 21; round++) {
      PartitionKind kind = PartitionKind.values()[round % PartitionKind.values().length];
      kind.injectFault(
          fleet.world, fleet.getAddresses(0, 9), fleet.world.getRandom().nextInt(1, 8));
      fleet.runForMillis(fleet.world.getRandom().nextInt(200, 12_000));
      network.heal();
      fleet.world.getStore().heal();
      boolean waitsForRecovery = fleet.world.getRandom().nextBoolean();
      fleet.runForMillis(waitsForRecovery ? 10_000 : 300);
      if (waitsForRecovery) {
        assertThat(Fleet.isConverged(fleet.replicas)).as("round %d", round).isTrue();
        fleet.waitUntilAllPairsDeliver(fleet.replicas, Duration.ofMillis(50));
      }
    }
  }

  @SeededTest
  void keepsOneSideServingWhenRandomLinksStayCut(long seed) {
    Fleet fleet = Fleet.start(seed, 9);
    PartitionKind.RANDOM_LINKS.injectFault(fleet.world, fleet.getAddresses(0, 9), 0);

    for (int second = 0; second < 30; second++) {
      fleet.runForMillis(1000);
      assertThat(fleet.getServingReplicas()).isNotEmpty();
    }
  }
}
