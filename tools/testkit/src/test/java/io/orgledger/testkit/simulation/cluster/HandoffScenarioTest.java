package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import io.orgledger.testkit.simulation.model.Action.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys move between replicas, with the production settings. */
@Tag("slow")
class HandoffScenarioTest {
  private static final Duration CRASH_TARGET = Duration.ofMillis(750);

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void keepsOneHistoryWhileJoinIsHiddenFromHolder() {
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(b, 1);
    b.setViewFilter(member -> null);
    SimulatedReplica a = scenario.startReplica("a");

    for (int step = 0; step < 50; step++) {
      if (step == 25) {
        assertThat(scenario.getHead().getRound()).isEqualTo(1);
        b.setViewFilter(ViewFilter.NONE);
      }
      Call write = scenario.submitWrite(step % 2 == 0 ? a : b);
      scenario.waitForResponse(write);
      Call read = cluster.submitRead(step % 2 == 0 ? b : a, KEY, TIMEOUT);
      assertThat(write.getStatus()).isEqualTo(Status.STATUS_SAVED);
      assertThat(scenario.waitForResponse(read).getResponse().getVersion()).isEqualTo(step + 2);
      scenario.world.runFor(Duration.ofMillis(100));
    }

    assertThat(scenario.getHead().getRound()).isEqualTo(2);
    assertThat(a.holdsKey(KEY)).isTrue();
  }

  @Test
  void forwardsRequestsForProposedKeysWithoutReadingTheirHeads() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    List<String> keys = Scenario.findKeys("a", "b").limit(1000).toList();
    saveWriteToEachKey(a, keys);
    int[] headReadCount = {0};
    Set<String> writtenNames = new HashSet<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.isPut(ObjectNames.HEAD_PREFIX)) {
            writtenNames.add(request.name());
          } else if (request.isGet(ObjectNames.HEAD_PREFIX)) {
            // A hedged put reads its head back if one attempt is rejected.
            headReadCount[0] += writtenNames.contains(request.name()) ? 0 : 1;
          }
          return StoreFault.NONE;
        });
    a.drain(Duration.ofSeconds(20));
    scenario.world.runFor(Duration.ofSeconds(1));
    assertThat(keys).anyMatch(a::holdsKey).anyMatch(b::holdsKey);

    saveWriteToEachKey(b, keys);

    assertThat(headReadCount[0]).isZero();
  }

  @Test
  void forwardsCallOfReleasedKeyToItsSuccessorAfterTargetHasChanged() {
    SimulatedReplica b = startReplicaThatHidesA("b");
    SimulatedReplica c = startReplicaThatHidesA("c");
    scenario.startReplica("a");
    scenario.saveWrites(b, 1);
    scenario
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getAcquiredCount() > 0);
    b.drain(Duration.ofSeconds(20));
    scenario.waitUntil(() -> c.holdsKey(KEY));
    b.setViewFilter(ViewFilter.NONE);
    List<String> readNames = recordReads();

    Call write = scenario.saveWrite(b, scenario.createWrite(KEY));

    assertThat(write.getResponse().getRound()).isEqualTo(2);
    assertThat(readNames).doesNotContain(Scenario.HEAD_NAME);
  }

  @Test
  void forwardsRefusedCallToNextHolderWithoutReadingItsLog() {
    SimulatedReplica c = startReplicaThatHidesA("c");
    scenario.saveWrites(c, 1);
    SimulatedReplica a = scenario.startReplica("a");
    scenario.saveWrites(a, 1);
    SimulatedReplica b = startReplicaThatHidesA("b");
    scenario.waitUntil(() -> b.holdsKey(KEY) && c.getMetric("custody_keys") == 0);
    List<String> readNames = recordReads();

    scenario.saveWrites(a, 1);

    assertThat(readNames)
        .contains(Scenario.HEAD_NAME)
        .doesNotContain(ObjectNames.getRootName(b.getLogId()));
  }

  private SimulatedReplica startReplicaThatHidesA(String name) {
    SimulatedReplica replica = scenario.startReplica(name);
    replica.setViewFilter(member -> member.name().equals("a") ? null : member);
    return replica;
  }

  private List<String> recordReads() {
    List<String> names = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.isGet("")) {
            names.add(request.name());
          }
          return StoreFault.NONE;
        });
    return names;
  }

  @Test
  void repeatsOfferToOneSuccessorWithoutItsState() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    scenario.saveWrites(a, 3);
    List<Offer> offers = new ArrayList<>();
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) ->
                offers.addAll(message.getOwnership().getOffersList()) && offers.size() < 3);

    a.drain(Duration.ofSeconds(20));
    scenario.waitUntil(() -> b.holdsKey(KEY));

    assertThat(offers)
        .hasSizeGreaterThan(1)
        .filteredOn(offer -> offer.hasHead() || offer.getHasRecords())
        .hasSize(1);
    assertThat(scenario.saveWrite(b, scenario.createWrite(KEY)).getResponse().getVersion())
        .isEqualTo(4);
  }

  @Test
  void boundsTheStateThatASuccessorHasNotAcknowledged() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    List<String> keys = Scenario.findKeys("a", "b").limit(150).toList();
    keys.forEach(
        key -> scenario.saveWrite(a, cluster.createWrite(key, Action.Kind.PUT, 0, 30_000, true)));
    long[] offeredBytes = {0};
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              message
                  .getOwnership()
                  .getOffersList()
                  .forEach(offer -> offeredBytes[0] += offer.getSerializedSize());
              return message.getOwnership().getAcquiredCount() > 0;
            });

    a.drain(Duration.ofSeconds(10));
    scenario.waitUntil(() -> keys.stream().filter(b::holdsKey).count() >= 100);

    assertThat(offeredBytes[0]).isLessThan(1_500_000);
  }

  @Test
  void drainsAtMinimumRateToSuccessorWhoseTimersLag() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    List<String> keys = Scenario.findKeys("a", "b").limit(600).toList();
    saveWriteToEachKey(a, keys);

    a.drain(Duration.ofSeconds(20));
    for (int millis = 0; millis < 4500; millis += 25) {
      b.getProcess().pause();
      scenario.world.runFor(Duration.ofMillis(20));
      b.getProcess().resume();
      scenario.world.runFor(Duration.ofMillis(5));
    }

    assertThat(keys).allMatch(b::holdsKey);
  }

  @Test
  void takesOverRequestedKeyBeforeRecovererHasListedLargeLog() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    List<String> keys = Scenario.findKeys("a", "b").limit(5000).toList();
    saveWriteToEachKey(a, keys);
    a.getProcess().crash();

    saveWriteToEachKey(b, keys.subList(0, 1));

    assertThat(keys.stream().filter(b::holdsKey)).contains(keys.get(0)).hasSizeLessThan(10);
    scenario.world.waitUntil(() -> b.getMetric("retired_logs_total") == 1, Duration.ofMinutes(1));
    assertThat(keys).allMatch(b::holdsKey);
  }

  @Test
  void readsRequestIdsWhileHeadIsPut() {
    Scenario paged = new Scenario(ClusterSettings.TINY);
    SimulatedReplica a = paged.startReplica("a");
    SimulatedReplica b = paged.startReplica("b");
    for (int count = 0; count < 100; count++) {
      paged.saveWrite(a, paged.cluster.createWrite(KEY, Kind.ADD, 0, 1, /* timestamped= */ false));
    }
    paged.waitForCheckpoint();
    a.getProcess().crash();
    List<Long> holdersAtPageRead = new ArrayList<>();
    paged.store.setFaultSelector(
        request -> {
          if (request.isGet(ObjectNames.PAGE_PREFIX)) {
            holdersAtPageRead.add(paged.getHead().getLogId());
          }
          return StoreFault.NONE;
        });

    paged.saveWrite(b, paged.cluster.createWrite(KEY, Kind.ADD, 0, 1, /* timestamped= */ false));

    assertThat(holdersAtPageRead).startsWith(a.getLogId());
  }

  @Test
  void recoversManyKeysFromThrottledStoreWithoutDelayingOthers() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    List<String> keys = Scenario.findKeys("a", "b").limit(5000).toList();
    saveWriteToEachKey(a, keys);
    for (int index = 0; index < 40; index++) {
      scenario.saveWrite(
          a, cluster.createWrite(keys.get(index % 2), Kind.PUT, index, 1 << 20, true));
    }
    scenario.world.runFor(Duration.ofSeconds(2));
    int[] pageReadCount = {0};
    scenario.store.setFaultSelector(
        request -> {
          pageReadCount[0] += request.isGet(ObjectNames.PAGE_PREFIX) ? 1 : 0;
          return scenario.world.getRandom().nextInt(10) == 0
              ? StoreFault.THROTTLE
              : StoreFault.NONE;
        });

    a.getProcess().crash();
    String otherKey = Scenario.findKeys("b", "a").findFirst().orElseThrow();
    while (scenario.audit.getRoot(a.getLogId()).getState() != LogState.LOG_STATE_RETIRED) {
      assertThat(scenario.world.getNanos()).isLessThan(Duration.ofMinutes(5).toNanos());
      Call write = scenario.saveWrite(b, scenario.createWrite(otherKey));
      assertThat(write.getLatency()).isLessThan(Duration.ofMillis(500));
      scenario.world.runFor(Duration.ofMillis(500));
    }

    assertThat(keys).allMatch(b::holdsKey);
    assertThat(scenario.store.getMaxConcurrency()).isLessThan(300);
    assertThat(pageReadCount[0]).isZero();
    assertThat(b.getMetric("state_memory_bytes")).isLessThan(10 << 20);
  }

  @Test
  void stallsNoKeyWhenAllReplicasAreReplacedAndOneDiesInMidHandoff() {
    List<SimulatedReplica> serving = new ArrayList<>();
    IntStream.range(0, 10).forEach(index -> serving.add(scenario.startReplica("old-" + index)));
    List<Call> writes = new ArrayList<>();
    submitLoad(serving, writes);

    for (int batch = 0; batch < 2; batch++) {
      for (int index = 0; index < 5; index++) {
        SimulatedReplica started =
            cluster.startReplica("new-" + batch + index, "new-" + batch + index);
        scenario.waitUntil(started::isReady);
        serving.add(started);
      }
      List<SimulatedReplica> leaving = List.copyOf(serving.subList(0, 5));
      serving.removeAll(leaving);
      // Like a load balancer, the load stops using a replica before its SIGTERM.
      submitLoad(serving, writes);
      leaving.forEach(replica -> replica.drain(TIMEOUT));
      if (batch == 0) {
        scenario.runAtRequest(
            Scenario.matchCommits(leaving.get(0)), 0, leaving.get(0).getProcess()::crash);
      }
      submitLoad(serving, writes);
      assertThat(leaving).noneMatch(replica -> replica.getProcess().isAlive());
    }

    assertThat(writes)
        .allSatisfy(
            write -> {
              assertThat(write).matches(Call::isAcknowledged);
              assertThat(write.getLatency()).isLessThan(CRASH_TARGET);
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesTimerOnceWhenHolderAndThenSuccessorDie(boolean successorListsKey) {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    scenario.startReplica("c");
    scenario.saveWrite(a, cluster.createWrite(KEY, Kind.SET_TIMER, 0, 2500, true));

    a.getProcess().powerOff();
    scenario.waitUntil(
        () ->
            successorListsKey
                ? scenario.audit.isListed(b.getLogId(), KEY)
                : scenario.getHead().getLogId() == b.getLogId());
    b.getProcess().powerOff();
    assertThat(scenario.audit.getSavedVersion(KEY)).isEqualTo(1);
    scenario.world.runFor(TIMEOUT);

    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
    assertThat(cluster.getModel().hasPendingJobs(KEY)).isFalse();
    assertThat(scenario.store.getObjects()).containsKey(HEAD_NAME);
  }

  @Test
  void failsNoWriteInRollingDeployWithDelayedViews() {
    RollingDeploy.Report report = new RollingDeploy(1, 10).run();

    assertThat(report.failedWriteCount()).isZero();
    assertThat(report.suspicionSealCount()).isZero();
    assertThat(report.maxLatency()).isLessThan(Duration.ofSeconds(1));
    assertThat(report.roundCount()).isBetween(200L, 2 * report.placementChangeCount());
  }

  private void saveWriteToEachKey(SimulatedReplica replica, List<String> keys) {
    List<Call> writes =
        keys.stream()
            .map(key -> cluster.submitWrite(replica, scenario.createWrite(key), TIMEOUT))
            .toList();
    writes.forEach(scenario::waitForResponse);
    assertThat(writes).allMatch(Call::isAcknowledged);
  }

  /** Writes to 200 keys for 3 s, and waits for the responses. */
  private void submitLoad(List<SimulatedReplica> replicas, List<Call> writes) {
    for (int count = 0; count < 600; count++) {
      SimulatedReplica replica = replicas.get(count % replicas.size());
      writes.add(cluster.submitWrite(replica, scenario.createWrite("key-" + count % 200), TIMEOUT));
      scenario.world.runFor(Duration.ofMillis(5));
    }
    writes.forEach(scenario::waitForResponse);
  }
}
