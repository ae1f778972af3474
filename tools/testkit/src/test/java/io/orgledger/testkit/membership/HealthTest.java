package io.orgledger.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.membership.Seeds.SeededTest;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import io.orgledger.testkit.simulation.cluster.Call;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A replica gives up its keys if a peer would serve them better, and only then. */
@Tag("slow")
class HealthTest {
  private static final List<StoreFault> FAILURES =
      List.of(StoreFault.TIME_OUT, StoreFault.THROTTLE, StoreFault.DROP_RESPONSE);
  private static final Duration STORE_DELAY = Duration.ofMillis(600);
  private static final Duration PAUSE_DURATION = Duration.ofMillis(450);
  private static final Duration RUN_DURATION = Duration.ofMillis(50);

  /** Scaled down to the heads of this load. */
  private static final int PACKET_BYTES = 16;

  private LoadedCluster loaded;
  private SimulatedStore store;
  private SimulatedReplica faulty;
  private List<SimulatedReplica> peers;

  private void startCluster(long seed, int replicaCount, int shardCount) {
    loaded = new LoadedCluster(seed, replicaCount, shardCount);
    store = loaded.world.getStore();
    faulty = loaded.replicas.get(0);
    peers = new ArrayList<>(loaded.replicas.subList(1, replicaCount));
  }

  @SeededTest
  void givesEveryKeyAnOwnerWhenOneReplicaLosesAShardAndAnotherIsKilled(long seed) {
    startCluster(seed, 3, 2);
    int lostShard = 1 - store.getShardIndex(ObjectNames.getRootName(faulty.getLogId()));
    store.addRule(selectShard(faulty, lostShard), getFailure(seed), Duration.ZERO);
    peers.remove(0).getProcess().crash();

    loaded.runLoad(loaded.cluster.getLiveReplicas(), Fleet.RECOVERY_TIMEOUT);

    assertWithdrawnUntilRepair("store shard " + (lostShard + 1) + " of 2", store::heal);
  }

  @SeededTest
  void leavesAllKeysToOnlyReplicaThatReachesEveryShard(long seed) {
    startCluster(seed, 3, 2);
    store.addRule(selectShard(peers.get(0), 0), StoreFault.TIME_OUT, Duration.ZERO);
    store.addRule(selectShard(peers.get(1), 1), StoreFault.TIME_OUT, Duration.ZERO);

    List<Call> calls = submitWritesToNewKeys(faulty);

    loaded.assertAcknowledged(calls);
    assertThat(peers).noneMatch(SimulatedReplica::isReady);
  }

  @SeededTest
  void withdrawsIdleReplicaThatLosesAShard(long seed) {
    startCluster(seed, 2, 2);
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);
    store.addRule(selectShard(faulty, 1), getFailure(seed), Duration.ZERO);

    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(faulty.getEngine().findUnreadyReason()).contains("store shard 2 of 2");
  }

  @SeededTest
  void probesIdleShardAgainAfterConflict(long seed) {
    startCluster(seed, 2, 2);
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);
    Runnable endConflicts =
        store.addRule(
            request -> request.isGet(ObjectNames.PROBE_PREFIX), StoreFault.FAIL, Duration.ZERO);
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);
    endConflicts.run();
    HeldRequest probe =
        store.holdNext(
            selectShard(faulty, 1).and(request -> request.isGet(ObjectNames.PROBE_PREFIX)));

    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(probe.isCaptured()).isTrue();
  }

  @SeededTest
  void withdrawsReplicaThatIsDeniedHeads(long seed) {
    startCluster(seed, 3, 1);
    store.addRule(
        request ->
            request.clientAddress().equals(faulty.getAddress())
                && (seed % 2 == 0
                    ? request.isPut(ObjectNames.HEAD_PREFIX)
                    : request.isGet(ObjectNames.HEAD_PREFIX)),
        StoreFault.FORBID,
        Duration.ZERO);

    submitWritesToNewKeys(peers.get(0));
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);

    loaded.assertAcknowledged(submitWritesToNewKeys(peers.get(0)));
    assertWithdrawnUntilRepair("under heads/", store::heal);
  }

  @SeededTest
  void withdrawsNobodyWhenAllAreDeniedHeads(long seed) {
    startCluster(seed, 3, 1);
    store.addRule(
        request -> request.name().startsWith(ObjectNames.HEAD_PREFIX),
        StoreFault.FORBID,
        Duration.ZERO);

    submitWritesToNewKeys(faulty);

    assertAllStayReady();
  }

  @SeededTest
  void withdrawsReplicaWhoseLargeBodiesAreLost(long seed) {
    startCluster(seed, 3, 1);
    if (seed % 4 >= 2) {
      // A peer's probe then takes longer than one trial.
      store.addRule(this::hasLargeBody, StoreFault.NONE, Duration.ofMillis(200));
    }
    var method = seed % 2 == 0 ? StoreRequest.Method.PUT : StoreRequest.Method.GET;
    store.addRule(
        selectShard(faulty, 0).and(request -> request.method() == method).and(this::hasLargeBody),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    peers.remove(0).getProcess().crash();

    loaded.runLoad(peers, Duration.ofSeconds(seed % 4 >= 2 ? 45 : 20));
    // A pause keeps the only peer out of the trials for 8 s.
    peers.get(0).getProcess().pause();
    loaded.world.runFor(PAUSE_DURATION);
    peers.get(0).getProcess().resume();

    assertWithdrawnUntilRepair("for 10000 bytes", store::heal);
    assertProbeObjectsAreSmall();
  }

  @Test
  void rejoinsInTimeWhileLargeBodiesAreLostIfLastPeerIsKilled() {
    startCluster(/* seed= */ 1, 3, 1);
    store.addRule(
        selectShard(faulty, 0).and(request -> request.isGet("")).and(this::hasLargeBody),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    peers.remove(0).getProcess().crash();
    loaded.runLoad(peers, Duration.ofSeconds(30));
    assertThat(faulty.getEngine().findUnreadyReason()).contains("for 10000 bytes");

    peers.get(0).getProcess().crash();
    loaded.world.runFor(Duration.ofSeconds(10));

    assertThat(faulty.getEngine().findUnreadyReason()).as("the unready reason after 10 s").isNull();
  }

  @SeededTest
  void withdrawsNobodyWhenAllLoseLargeBodies(long seed) {
    startCluster(seed, 3, 1);
    store.addRule(
        this::hasLargeBody,
        seed % 2 == 0 ? StoreFault.TIME_OUT : StoreFault.LAND_LATE,
        Duration.ZERO);
    submitWritesToNewKeys(faulty);
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);

    assertAllStayReady();
    store.heal();
    assertProbeObjectsAreSmall();
  }

  @SeededTest
  void leavesNoLargeProbeObjectAfterRandomFailures(long seed) {
    startCluster(seed, 3, 1);
    store.setFaultProbabilities(Map.of(StoreFault.TIME_OUT, 0.5));
    submitWritesToNewKeys(faulty);
    loaded.runLoad(peers, Duration.ofSeconds(20));

    assertAllStayReady();
    store.heal();
    assertProbeObjectsAreSmall();
  }

  @SeededTest
  void keepsKeysOfReplicaWhoseLargeBodiesAreOnlySlow(long seed) {
    startCluster(seed, 3, 1);
    store.addRule(
        selectShard(faulty, 0).and(this::hasLargeBody), StoreFault.NONE, Duration.ofMillis(1500));
    store.addRule(
        selectShard(faulty, 0)
            .and(request -> request.isPut(ObjectNames.HEAD_PREFIX) && hasLargeBody(request)),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    submitWritesToNewKeys(faulty);
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);

    assertAllStayReady();
  }

  @SeededTest
  void completesErasureWhileAnotherReplicaIsDeniedListings(long seed) {
    startCluster(seed, 3, 1);
    String runPrefix = ObjectNames.getRunPrefix(faulty.getLogId());
    Map<String, Found> deletedRuns = new TreeMap<>();
    store.addObserver(
        (request, previous, current) -> {
          if (request.isPut(runPrefix)) {
            deletedRuns.put(request.name(), current);
          }
        });
    // Seed 0 has more runs than one request can delete.
    while (deletedRuns.size() < (seed == 0 ? 1100 : 10)) {
      loaded.assertAcknowledged(List.of(submitPut(faulty, findKeyOf(faulty), 70_000)));
    }
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);
    deletedRuns.keySet().removeAll(store.getObjects().keySet());
    assertThat(deletedRuns).isNotEmpty();
    // As if their deletions had failed.
    store.getObjects().putAll(deletedRuns);
    denyListings();

    String key = eraseKeyOf(peers.get(0));
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(loaded.cluster.getErasures().findPendingErasure(List.of(key))).isNull();
    assertThat(store.getObjects().keySet()).doesNotContainAnyElementsOf(deletedRuns.keySet());
    assertAllStayReady();
    faulty.getProcess().crash();
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);
    loaded.assertEveryWriteSucceeds(peers);
  }

  @Test
  @ExpectedFailure(message = "pending erasure")
  void completesErasureWhileItsHolderIsDeniedListings() {
    startCluster(0, 3, 1);
    denyListings();

    String key = eraseKeyOf(faulty);
    loaded.world.runFor(Duration.ofMinutes(2));

    assertThat(loaded.cluster.getErasures().findPendingErasure(List.of(key)))
        .as("pending erasure")
        .isNull();
  }

  @Test
  void relaysLargeWriteThatDirectLinkLoses() {
    startCluster(0, 3, 1);
    loaded
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) ->
                source.equals(peers.get(0).getAddress())
                    && target.equals(faulty.getAddress())
                    && message.getSerializedSize() > 250);
    submitWritesToLongKeys();
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);

    List<Call> calls = submitWritesToLongKeys();
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(calls).as("forwarded large writes").allMatch(Call::isAcknowledged);
  }

  @Test
  void servesEveryKeyWhileHeadsOfOneReplicaAreThrottled() {
    startCluster(0, 3, 1);
    store.addRule(
        selectShard(faulty, 0).and(request -> request.isGet(ObjectNames.HEAD_PREFIX)),
        StoreFault.THROTTLE,
        Duration.ZERO);
    submitWritesToNewKeys(peers.get(0));
    loaded.runLoad(peers, Duration.ofSeconds(20));

    List<Call> calls = submitWritesToNewKeys(peers.get(0));
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(calls).as("writes to new keys").allMatch(Call::isAcknowledged);
  }

  @Test
  void keepsKeysOfReplicaThatExceedsItsOwnRateLimitForHeads() {
    startCluster(0, 3, 1);
    long[] windowAndCount = {0, 0};
    store.addRule(
        selectShard(faulty, 0)
            .and(request -> request.name().startsWith(ObjectNames.HEAD_PREFIX))
            .and(
                request -> {
                  long windowIndex = loaded.world.getNanos() / 10_000_000_000L;
                  windowAndCount[1] = windowIndex == windowAndCount[0] ? windowAndCount[1] + 1 : 1;
                  windowAndCount[0] = windowIndex;
                  return windowAndCount[1] > 40;
                }),
        StoreFault.THROTTLE,
        Duration.ZERO);
    submitWritesToNewKeys(faulty);
    loaded.runLoad(peers, Duration.ofSeconds(20));

    assertAllStayReady();
  }

  @Test
  @ExpectedFailure(message = "writes to new keys")
  void servesEveryKeyWhenEachReplicaLosesAnotherShard() {
    startCluster(0, 2, 2);
    store.addRule(selectShard(faulty, 0), StoreFault.TIME_OUT, Duration.ZERO);
    store.addRule(selectShard(peers.get(0), 1), StoreFault.TIME_OUT, Duration.ZERO);
    submitWritesToNewKeys(faulty);
    loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);

    List<Call> calls = submitWritesToNewKeys(faulty);
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(loaded.replicas).allMatch(SimulatedReplica::isReady);
    assertThat(calls).as("writes to new keys").allMatch(Call::isAcknowledged);
  }

  @Test
  void forwardsToItsOnlyPeerAfterThatPeerChangesItsLog() {
    startCluster(0, 2, 2);
    int lostShard = store.getShardIndex(ObjectNames.getRootName(faulty.getLogId()));
    store.addRule(selectShard(faulty, lostShard), StoreFault.THROTTLE, Duration.ZERO);
    store.addRule(selectShard(faulty, 0), StoreFault.THROTTLE, Duration.ZERO);
    loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);
    loaded.assertAcknowledged(List.of(loaded.submitWrite(faulty, 0)));
    loaded.cluster.sendSeal(peers.get(0).getLogId());
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);

    Call call = loaded.submitWrite(faulty, 0);
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(faulty.isReady()).isFalse();
    assertThat(call.isAcknowledged()).as("write through the withdrawn replica").isTrue();
  }

  @SeededTest
  void forwardsThroughRelayAfterItHasGivenUpItsKeys(long seed) {
    startCluster(seed, 4, 2);
    store.addRule(selectShard(faulty, 0), getFailure(seed), Duration.ZERO);
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);
    loaded
        .world
        .getNetwork()
        .partition(List.of(faulty.getAddress()), List.of(peers.get(0).getAddress()));
    loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);

    assertThat(faulty.isReady()).isFalse();
    loaded.assertAcknowledged(submitWritesToNewKeys(faulty));

    loaded.world.getNetwork().heal();
    peers.get(1).getProcess().powerOff();
    loaded.runLoad(List.of(faulty), Fleet.RECOVERY_TIMEOUT);
    loaded.assertAcknowledged(submitWritesToNewKeys(faulty));
  }

  @Test
  @ExpectedFailure(message = "writes after 10 s")
  void servesKeysOfRootThatNobodyCanPut() {
    startCluster(0, 3, 1);
    String rootName = ObjectNames.getRootName(faulty.getLogId());
    store.addRule(request -> request.isPut(rootName), StoreFault.FAIL, Duration.ZERO);
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);

    List<Call> calls = loaded.runLoad(peers, Duration.ofSeconds(1));
    loaded.world.runFor(Fleet.RECOVERY_TIMEOUT);

    assertThat(calls).as("writes after 10 s").allMatch(Call::isAcknowledged);
  }

  @SeededTest
  void forwardsWithoutStoreThroughShortPauseOfItsOnlyPeer(long seed) {
    startCluster(seed, 2, 1);
    store.addRule(selectShard(faulty, 0), getFailure(seed), Duration.ZERO);
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);

    peers.get(0).getProcess().pause();
    List<Call> calls = loaded.runLoad(List.of(faulty), Duration.ofMillis(900));
    peers.get(0).getProcess().resume();

    loaded.assertAcknowledged(calls);
  }

  @SeededTest
  void withdrawsReplicaWhoseStoreRequestsAreSlow(long seed) {
    startCluster(seed, 2 + (int) (seed % 4), 1);
    store.addRule(selectShard(faulty, 0), StoreFault.NONE, STORE_DELAY);

    loaded.assertAcknowledged(loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT));

    assertWithdrawnUntilRepair("are slow", store::heal);
  }

  /** The only peer is too busy to take the keys of a replica that still serves. */
  @SeededTest
  void withdrawsSlowReplicaBesideBusyPeerOnceItCannotServe(long seed) {
    startCluster(seed, 2, 1);
    boolean isDeniedHeads = seed % 2 == 0;
    var costs = Machine.sampleReference(loaded.world.getRandom()).costs();
    peers.get(0).getProcess().setMachine(new Machine(costs, /* slowdown= */ 5));
    store.addRule(selectShard(faulty, 0), StoreFault.NONE, Duration.ofMillis(700));
    loaded.runLoad(peers, Duration.ofSeconds(15));
    assertThat(faulty.isReady()).as("readiness while it still serves").isTrue();

    if (isDeniedHeads) {
      store.addRule(
          selectShard(faulty, 0).and(request -> request.isGet(ObjectNames.HEAD_PREFIX)),
          StoreFault.FORBID,
          Duration.ZERO);
      submitWritesToNewKeys(peers.get(0));
    }
    // A sudden rise would silence the shard, which is a failure by itself.
    for (int delayMillis = 800; !isDeniedHeads && delayMillis <= 2000; delayMillis += 100) {
      store.heal();
      store.addRule(selectShard(faulty, 0), StoreFault.NONE, Duration.ofMillis(delayMillis));
      loaded.runLoad(peers, Duration.ofMillis(500));
    }
    // The delay has exceeded 1.2 s for 4 s by now.
    loaded.runLoad(peers, isDeniedHeads ? Fleet.RECOVERY_TIMEOUT : Duration.ofMillis(100));

    assertThat(faulty.getEngine().findUnreadyReason()).contains("is healthy");
  }

  @SeededTest
  void withdrawsReplicaThatIsPausedRepeatedly(long seed) {
    startCluster(seed, 2 + (int) (seed % 4), 1);
    Runnable repair = faulty.getProcess().pauseRepeatedly(PAUSE_DURATION, RUN_DURATION);

    loaded.assertAcknowledged(loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT));

    assertWithdrawnUntilRepair("was paused", repair);
  }

  @SeededTest
  void movesToNewLogWhenItsRootAcceptsOnePutInFiveSeconds(long seed) {
    startCluster(seed, 3, 1);
    long logId = faulty.getLogId();
    long[] acceptedNanos = {loaded.world.getNanos()};
    store.addRule(
        request -> {
          if (!request.isPut(ObjectNames.getRootName(logId))) {
            return false;
          }
          boolean isThrottled = loaded.world.getNanos() - acceptedNanos[0] < 5_000_000_000L;
          acceptedNanos[0] = isThrottled ? acceptedNanos[0] : loaded.world.getNanos();
          return isThrottled;
        },
        StoreFault.THROTTLE,
        Duration.ZERO);

    loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);

    assertThat(faulty.getLogId()).isNotEqualTo(logId);
    loaded.assertEveryWriteSucceeds(loaded.replicas);
  }

  @SeededTest
  void forwardsWritesWhileItsNextLogCannotBeOpened(long seed) {
    startCluster(seed, 3, 1);
    long logId = faulty.getLogId();
    store.addRule(
        request ->
            request.clientAddress().equals(faulty.getAddress())
                && request.isPut(ObjectNames.LOG_PREFIX)
                && !request.isPut(ObjectNames.getRootName(logId)),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    loaded.cluster.sendSeal(logId);
    loaded.world.runFor(Duration.ofSeconds(1));

    loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);

    assertThat(faulty.isReady()).isFalse();
    loaded.assertAcknowledged(List.of(loaded.submitWrite(faulty, 0)));
  }

  @SeededTest
  void rejoinsDespiteItsFaultWhenNoPeerIsLeft(long seed) {
    startCluster(seed, 2, 1);
    store.addRule(selectShard(faulty, 0), StoreFault.NONE, Duration.ofMillis(450));
    loaded.runLoad(loaded.replicas, Fleet.RECOVERY_TIMEOUT);
    assertThat(faulty.isReady()).isFalse();

    peers.get(0).getProcess().crash();
    loaded.runLoad(List.of(faulty), Duration.ofSeconds(15));

    loaded.assertEveryWriteSucceeds(List.of(faulty));
  }

  @SeededTest
  void withdrawsNobodyWhenAllHaveTheSameFault(long seed) {
    startCluster(seed, 2 + (int) (seed % 4), 2);
    Predicate<StoreRequest> isSecondShard = request -> store.getShardIndex(request.name()) == 1;

    store.addRule(isSecondShard, getFailure(seed), Duration.ZERO);
    assertAllStayReady();
    store.heal();
    store.addRule(request -> true, StoreFault.NONE, STORE_DELAY);
    assertAllStayReady();
    store.heal();
    for (double probability : List.of(0.3, 0.6, 0.9)) {
      store.setFaultProbabilities(Map.of(getFailure(seed), probability));
      assertAllStayReady();
    }
    store.heal();
    for (SimulatedReplica replica : loaded.replicas) {
      replica.getProcess().pauseRepeatedly(PAUSE_DURATION, RUN_DURATION);
    }
    assertAllStayReady();
  }

  @SeededTest
  void probesRarelyWhileShardIsSlowOrSilentForAll(long seed) {
    int replicaCount = 12;
    int durationSeconds = 20;
    startCluster(seed, replicaCount, 2);
    Predicate<StoreRequest> isSecondShard = request -> store.getShardIndex(request.name()) == 1;
    AtomicInteger putCount = new AtomicInteger();
    store.addRule(
        request -> {
          putCount.addAndGet(request.isPut(ObjectNames.PROBE_PREFIX) ? 1 : 0);
          return isSecondShard.test(request);
        },
        seed % 2 == 0 ? StoreFault.NONE : StoreFault.TIME_OUT,
        STORE_DELAY);
    loaded.runLoad(loaded.replicas, Duration.ofSeconds(10));

    putCount.set(0);
    loaded.runLoad(loaded.replicas, Duration.ofSeconds(durationSeconds));

    assertThat(putCount.get()).isPositive().isLessThan(2 * replicaCount * durationSeconds);
  }

  @SeededTest
  void keepsKeysOfReplicaThatHotKeySaturates(long seed) {
    startCluster(seed, 3, 1);
    faulty.getProcess().setMachine(Machine.sampleReference(loaded.world.getRandom()));
    faulty.getProcess().setContention(20);
    int hotKeyIndex = 0;
    while (!faulty.holdsKey(LoadedCluster.getKey(hotKeyIndex))) {
      hotKeyIndex++;
    }

    // The first trial begins at a random time, and the load continues for 12 s after it.
    for (int count = 0, endCount = 6000; count < endCount; count++) {
      if (faulty.getMetric("health_trials_total") == 0) {
        assertThat(count).as("writes before the first trial").isLessThan(30_000);
        endCount++;
      }
      loaded.submitWrite(loaded.replicas.get(count % 3), hotKeyIndex);
      loaded.world.runFor(Duration.ofMillis(2));
    }

    assertThat(faulty.getMetric("health_trials_total")).isPositive();
    assertThat(loaded.replicas)
        .allMatch(replica -> replica.getMetric("seals_total{reason=\"unhealthy\"}") == 0);
  }

  private void assertWithdrawnUntilRepair(String expectedReason, Runnable repair) {
    long logId = faulty.getLogId();
    for (int second = 0; second < 10; second++) {
      assertThat(faulty.getEngine().findUnreadyReason()).contains(expectedReason, "is healthy");
      List<Call> calls = loaded.runLoad(peers, Duration.ofMillis(600));
      loaded.world.runFor(Duration.ofMillis(400));
      assertThat(calls).allMatch(Call::isAcknowledged);
    }
    loaded.assertEveryWriteSucceeds(peers);
    assertThat(faulty.getLogId()).as("log after the fault").isEqualTo(logId);

    repair.run();
    loaded.runLoad(peers, Fleet.RECOVERY_TIMEOUT);

    loaded.assertEveryWriteSucceeds(loaded.cluster.getLiveReplicas());
    assertThat(faulty.getHeldKeyCount()).isPositive();
    assertThat(peers).allMatch(peer -> peer.getMetric("fences_total") == 0);
  }

  private List<Call> submitWritesToNewKeys(SimulatedReplica replica) {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      calls.add(loaded.submitWrite(replica, LoadedCluster.KEY_COUNT + index));
    }
    return calls;
  }

  private void denyListings() {
    store.addRule(
        selectShard(faulty, 0).and(request -> request.method() == StoreRequest.Method.LIST),
        StoreFault.FORBID,
        Duration.ZERO);
  }

  private List<Call> submitWritesToLongKeys() {
    return IntStream.range(0, 20)
        .mapToObj(index -> submitPut(peers.get(0), "k".repeat(250) + index, 1))
        .toList();
  }

  private Call submitPut(SimulatedReplica replica, String key, int valueBytes) {
    var write =
        loaded.cluster.createWrite(key, Action.Kind.PUT, 0, valueBytes, /* timestamped= */ false);
    return loaded.cluster.submitWrite(replica, write, Duration.ofSeconds(5));
  }

  private static String findKeyOf(SimulatedReplica holder) {
    return IntStream.range(0, LoadedCluster.KEY_COUNT)
        .mapToObj(LoadedCluster::getKey)
        .filter(holder::holdsKey)
        .findFirst()
        .orElseThrow();
  }

  private String eraseKeyOf(SimulatedReplica holder) {
    String key = findKeyOf(holder);
    var erasure = loaded.cluster.createWrite(key, Action.Kind.ERASE, 0, 0, /* timestamped= */ true);
    loaded.assertAcknowledged(
        List.of(loaded.cluster.submitWrite(holder, erasure, Duration.ofSeconds(5))));
    return key;
  }

  private void assertProbeObjectsAreSmall() {
    loaded.world.runFor(Duration.ofSeconds(20));
    assertThat(store.getObjects().entrySet())
        .filteredOn(object -> object.getKey().startsWith(ObjectNames.PROBE_PREFIX))
        .extracting(object -> object.getValue().body().size())
        .isNotEmpty()
        .allMatch(sizeBytes -> sizeBytes <= PACKET_BYTES);
  }

  /** Excludes roots, which fit one packet under a light load. */
  private boolean hasLargeBody(StoreRequest request) {
    Found stored = request.isGet("") ? store.getObjects().get(request.name()) : null;
    return (stored == null ? request.body() : stored.body()).size() > PACKET_BYTES
        && !ObjectNames.isRootName(request.name());
  }

  private void assertAllStayReady() {
    for (int step = 0; step < 40; step++) {
      loaded.runLoad(loaded.replicas, Duration.ofMillis(200));
      assertThat(loaded.replicas)
          .map(replica -> replica.getEngine().findUnreadyReason())
          .containsOnlyNulls();
    }
    assertThat(loaded.getSealCount()).isZero();
  }

  private Predicate<StoreRequest> selectShard(SimulatedReplica replica, int shardIndex) {
    return request ->
        request.clientAddress().equals(replica.getAddress())
            && store.getShardIndex(request.name()) == shardIndex;
  }

  private static StoreFault getFailure(long seed) {
    return FAILURES.get((int) (seed % FAILURES.size()));
  }
}
