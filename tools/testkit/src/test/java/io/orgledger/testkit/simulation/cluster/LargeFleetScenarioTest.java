package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fleet in which two replicas exchange few keys, and many can fail at once. */
@Tag("slow")
class LargeFleetScenarioTest {
  private static final int REPLICA_COUNT = 74;
  private static final int CRASH_COUNT = 7;

  /** More than the logs that a successor reads itself. */
  private static final int MASS_CRASH_COUNT = 9;

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final List<SimulatedReplica> replicas =
      IntStream.range(0, REPLICA_COUNT)
          .mapToObj(index -> scenario.cluster.startReplica("r" + index, "r" + index))
          .toList();

  @BeforeEach
  void waitUntilReady() {
    scenario.waitUntil(() -> replicas.stream().allMatch(SimulatedReplica::isReady));
    scenario.world.runFor(Duration.ofSeconds(2));
  }

  @Test
  void sendsOffersAheadOfRequestsAfterMassFailure() {
    List<SimulatedReplica> crashed = replicas.subList(0, CRASH_COUNT);
    List<String> keys = findKeys(crashed, 700 * CRASH_COUNT);
    writeKeys(keys);
    IntSummaryStatistics offerCounts = countItemsPerMessage(OwnershipMessage::getOffersCount);

    crashed.forEach(replica -> replica.getProcess().crash());
    scenario.world.runFor(Duration.ofSeconds(1));
    // A recoverer's offers to itself are not counted.
    assertThat(offerCounts.getSum()).isGreaterThan(keys.size() * 97L / 100);

    writeKeys(keys);
    assertThat(countLateOffers(CRASH_COUNT)).isZero();
    assertThat(scenario.readStoredVersion(keys.get(0))).isEqualTo(2);
  }

  @Test
  void awaitsOffersThatArriveAfterTheirRequests() {
    List<SimulatedReplica> crashed = replicas.subList(0, MASS_CRASH_COUNT);
    List<String> keys = findKeys(crashed, 2_000);
    writeKeys(keys);

    crashed.forEach(replica -> replica.getProcess().crash());

    writeKeys(keys);

    assertThat(countLateOffers(crashed.size())).isZero();
    assertThat(keys).allMatch(key -> scenario.readStoredVersion(key) == 2);
  }

  @Test
  void readsRecordsWhoseOffersAreLost() {
    List<SimulatedReplica> crashed = replicas.subList(0, MASS_CRASH_COUNT);
    List<String> keys = findKeys(crashed, 200);
    writeKeys(keys);
    scenario
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getOffersCount() > 0);

    crashed.forEach(replica -> replica.getProcess().crash());
    scenario.world.runFor(Duration.ofMillis(700));
    writeKeys(keys);

    assertThat(countLateOffers(crashed.size())).isPositive();
    assertThat(keys).allMatch(key -> scenario.readStoredVersion(key) == 2);
  }

  private long countLateOffers(int crashCount) {
    return sumMetric(crashCount, "late_offers_total");
  }

  private long sumMetric(int firstReplicaIndex, String name) {
    return replicas.subList(firstReplicaIndex, REPLICA_COUNT).stream()
        .mapToLong(replica -> replica.getMetric(name))
        .sum();
  }

  @Test
  void prefetchesKeysOfOnePausedReplica() {
    writeKeysOfPausedReplicas(1);
    assertThat(sumMetric(1, "takeover_prefetch_hits_total")).isGreaterThan(50);
  }

  @Test
  void prefetchesEachKeyOnceWhileManyReplicasAreSilent() {
    writeKeysOfPausedReplicas(CRASH_COUNT);
    assertThat(sumMetric(CRASH_COUNT, "takeover_prefetches_total")).isBetween(50L, 100L);
  }

  private void writeKeysOfPausedReplicas(int pauseCount) {
    List<SimulatedReplica> paused = replicas.subList(0, pauseCount);
    List<String> keys = findKeys(paused, 100);
    writeKeys(keys);
    paused.forEach(replica -> replica.getProcess().pause());
    writeKeys(keys);
    assertThat(keys).allMatch(key -> scenario.readStoredVersion(key) == 2);
  }

  @Test
  void grantsKeysInBatches() {
    SimulatedReplica draining = replicas.get(0);
    List<String> keys = findKeys(List.of(draining), 800);
    writeKeys(keys);
    IntSummaryStatistics grantCounts =
        countItemsPerMessage(OwnershipMessage::getReservingGrantsCount);

    draining.drain(TIMEOUT);
    scenario.waitUntil(() -> keys.stream().noneMatch(draining::holdsKey));

    // Each successor gets about 11 keys, which are two batches.
    assertThat(grantCounts.getAverage()).isBetween(5.5, 8.0);
    assertThat(grantCounts.getSum()).isEqualTo(keys.size());
  }

  @Test
  void combinesForwardsToSlowPeerAndLosesNone() {
    SimulatedReplica slowReplica = replicas.get(0);
    SimulatedReplica entry = replicas.get(1);
    scenario.store.setFaultSelector(
        request ->
            request.name().startsWith(ObjectNames.HEAD_PREFIX) ? StoreFault.FAIL : StoreFault.NONE);
    List<String> keys = findKeys(List.of(slowReplica), 101);
    List<Call> calls = new ArrayList<>();
    calls.add(scenario.cluster.submitWrite(entry, scenario.createWrite(keys.get(0)), TIMEOUT));
    scenario.world.runFor(Duration.ofMillis(600));
    IntSummaryStatistics forwardCounts = countItemsPerMessage(OwnershipMessage::getForwardsCount);

    // The first forward is overdue, but is not resent within the next 750 ms.
    for (String key : keys.subList(1, keys.size())) {
      calls.add(scenario.cluster.submitWrite(entry, scenario.createWrite(key), TIMEOUT));
      scenario.world.runFor(Duration.ofMillis(5));
    }
    scenario.world.runFor(Duration.ofMillis(250));

    assertThat(forwardCounts.getSum()).isEqualTo(100);
    assertThat(forwardCounts.getCount()).isLessThan(30);
    scenario.store.heal();
    calls.forEach(scenario::waitForResponse);
    assertThat(calls).allMatch(Call::isAcknowledged);
  }

  @Test
  void combinesAcknowledgementsInMassRecoveryAndRetiresEveryLog() {
    List<SimulatedReplica> crashed = replicas.subList(0, CRASH_COUNT);
    List<Long> logIds = crashed.stream().map(SimulatedReplica::getLogId).toList();
    List<String> keys = findKeys(crashed, 700 * CRASH_COUNT);
    writeKeys(keys);
    IntSummaryStatistics acquiredCounts = countItemsPerMessage(OwnershipMessage::getAcquiredCount);

    crashed.forEach(replica -> replica.getProcess().crash());
    logIds.forEach(logId -> scenario.waitForLogState(logId, LogState.LOG_STATE_RETIRED));

    // Each survivor has about 10 keys of each log.
    assertThat(acquiredCounts.getAverage()).isGreaterThan(8);
    assertThat(acquiredCounts.getSum()).isLessThanOrEqualTo(keys.size());
  }

  /** Records the size of each later ownership message that has any of the counted items. */
  private IntSummaryStatistics countItemsPerMessage(ToIntFunction<OwnershipMessage> itemCounter) {
    IntSummaryStatistics statistics = new IntSummaryStatistics();
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              int itemCount = itemCounter.applyAsInt(message.getOwnership());
              if (itemCount > 0) {
                statistics.accept(itemCount);
              }
              return false;
            });
    return statistics;
  }

  @Test
  void keepsSlowJoinerOfOlderFleetDuringMassRecovery() {
    scenario.world.runFor(Duration.ofSeconds(61));

    keepsSlowJoinerDuringMassRecovery();
  }

  @Test
  void keepsSlowJoinerDuringMassRecovery() {
    SimulatedReplica joiner = scenario.startReplica("joiner");

    long logId = joiner.getLogId();

    writeKeysDuringMassRecovery(joiner);

    assertThat(joiner.getLogId()).isEqualTo(logId);
  }

  @Test
  void keepsSlowOlderMemberDuringMassRecovery() {
    scenario.world.runFor(Duration.ofSeconds(61));
    SimulatedReplica slowReplica = replicas.get(CRASH_COUNT);
    long logId = slowReplica.getLogId();

    writeKeysDuringMassRecovery(slowReplica);

    assertThat(slowReplica.getLogId()).isEqualTo(logId);
  }

  /** For 6 s the takeovers of {@code owner} stall, and no sealed log is retired. */
  private void writeKeysDuringMassRecovery(SimulatedReplica owner) {
    scenario.store.setFaultSelector(
        request ->
            (request.clientAddress().equals(owner.getAddress())
                        && request.name().startsWith(ObjectNames.HEAD_PREFIX))
                    || (request.method() == StoreRequest.Method.LIST
                        && request.name().startsWith(ObjectNames.LOG_PREFIX))
                ? StoreFault.TIME_OUT
                : StoreFault.NONE);
    scenario.world.schedule(Duration.ofSeconds(6).toNanos(), scenario.store::heal);
    replicas.subList(0, CRASH_COUNT).forEach(replica -> replica.getProcess().crash());
    writeKeys(findKeys(List.of(owner), 200));
  }

  private List<String> findKeys(List<SimulatedReplica> owners, int count) {
    View view =
        new View(
            Stream.concat(replicas.stream(), owners.stream())
                .distinct()
                .map(SimulatedReplica::getAddress)
                .map(
                    name ->
                        new Member(
                            Integer.toUnsignedLong(name.hashCode()),
                            name,
                            1,
                            name,
                            Member.State.JOINED))
                .toList());
    Set<String> names =
        owners.stream().map(SimulatedReplica::getAddress).collect(Collectors.toSet());
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(
            key ->
                names.contains(
                    view.getPlacement().findPreferredOwner(Text.computeHash(key)).name()))
        .limit(count)
        .toList();
  }

  private void writeKeys(List<String> keys) {
    SimulatedReplica entry = replicas.get(REPLICA_COUNT - 1);
    List<Call> calls =
        keys.stream()
            .map(key -> scenario.cluster.submitWrite(entry, scenario.createWrite(key), TIMEOUT))
            .toList();
    calls.forEach(scenario::waitForResponse);
    assertThat(calls).allMatch(Call::isAcknowledged);
  }
}
