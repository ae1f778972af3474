package io.orgledger.testkit.membership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.membership.Seeds.SeededTest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Joining, generations, leaving, retirement and the convergence of views. */
@Tag("slow")
class LifeCycleTest {
  /** Fault case 13, second part. */
  @SeededTest
  void convergesWhenMembersFillSeveralListPages(long seed) {
    Fleet fleet = new Fleet(seed);
    fleet.world.getStore().setListPageSize(7);
    fleet.startReplicas(50);

    assertThat(fleet.waitUntilConverged()).isLessThan(2000);
    assertThat(fleet.getSealCount()).isZero();
  }

  /** Fault case 13, first part. */
  @SeededTest
  void convergesAfterGossipWasLostForOneMinute(long seed) {
    Fleet fleet = Fleet.start(seed, 12);
    fleet.world.getNetwork().setDropFilter((source, target, message) -> message.hasUpdates());
    for (int index = 0; index < 3; index++) {
      fleet.get(index).process.crash();
      fleet.startReplicas(1);
      fleet.runForMillis(20_000);
    }
    fleet.world.getNetwork().setDropFilter((source, target, message) -> false);

    fleet.waitUntilConverged();
    assertThat(fleet.sumMetrics("fences_total")).isZero();
  }

  @SeededTest
  void restartUnderSameNameSealsPredecessorBeforeOpening(long seed) {
    Fleet fleet = Fleet.start(seed, 3);
    FakeReplica predecessor = fleet.get(0);
    predecessor.process.powerOff();
    FakeReplica successor = fleet.startReplica(predecessor.name, predecessor.getAddress());
    fleet.world.waitUntil(() -> successor.getLogId() != 0, Fleet.RECOVERY_TIMEOUT);

    View view = successor.membership.getView();
    assertThat(view.findMember(predecessor.getLogId()).state()).isEqualTo(Member.State.SEALED);
    assertThat(view.findMember(successor.getLogId()).generation()).isEqualTo(2);
    fleet.waitUntilConverged();
  }

  @SeededTest
  void stopsAllButOneOfProcessesWithSameName(long seed) {
    Fleet fleet = Fleet.start(seed, 3);
    for (int index = 0; index < 3; index++) {
      fleet.startReplica(fleet.get(0).name, "duplicate-" + index + ":7000");
      fleet.runForMillis(fleet.world.getRandom().nextInt(150));
    }
    fleet.runForMillis(10_000);

    assertThat(fleet.get(0).fatalError).contains("superseded", fleet.get(0).name);
    assertThat(fleet.getRunningReplicas()).hasSize(3);
    assertThat(Fleet.isConverged(fleet.getRunningReplicas())).isTrue();
  }

  @SeededTest
  void replacesPredecessorWhoseCommitsPrecedeEverySeal(long seed) {
    Fleet fleet = Fleet.start(2 * seed + 1, 1);
    // Only a sealed root contains a replica's name.
    fleet
        .world
        .getStore()
        .addRule(
            request ->
                request.isPut(ObjectNames.LOG_PREFIX)
                    && request.body().toStringUtf8().contains(fleet.get(0).name),
            StoreFault.NONE,
            Duration.ofMillis(400));
    FakeReplica successor = fleet.startReplica(fleet.get(0).name, "successor:7000");

    fleet.runForMillis(4000);

    assertThat(fleet.get(0).fatalError).contains("superseded");
    assertThat(successor.isServing()).isTrue();
  }

  @SeededTest
  void coldStartSealsAndRetiresAllOldLogs(long seed) {
    Fleet fleet = Fleet.start(seed, 20);
    List<FakeReplica> oldReplicas = List.copyOf(fleet.replicas);
    oldReplicas.forEach(replica -> replica.process.powerOff());
    for (FakeReplica old : oldReplicas.subList(0, (int) (seed % 4) * 5)) {
      fleet.startReplica(old.name, old.getAddress());
    }
    fleet.startReplicas(3);

    fleet.waitUntilConverged();
    int runningCount = fleet.getRunningReplicas().size();
    fleet.waitUntil(() -> fleet.listMemberObjects().size() == runningCount, Fleet.RECOVERY_TIMEOUT);
    assertThat(fleet.sumMetrics("fences_total")).isZero();
  }

  @SeededTest
  void sealsLogWhoseRootWasNeverCreated(long seed) {
    Fleet fleet = Fleet.start(seed, 3);
    fleet
        .world
        .getStore()
        .holdNext(
            request ->
                request.clientAddress().equals("late:7000")
                    && request.isPut(ObjectNames.LOG_PREFIX));
    FakeReplica late = fleet.startReplica("late", "late:7000");
    fleet.world.waitUntil(() -> late.getLogId() != 0, Fleet.RECOVERY_TIMEOUT);
    late.process.crash();
    String rootName = ObjectNames.getRootName(late.getLogId());
    assertThat(fleet.world.getStore().getObjects()).doesNotContainKey(rootName);

    fleet.waitUntil(() -> fleet.getSealCount() > 0, Duration.ofSeconds(100));

    assertThat(fleet.world.getStore().getObjects()).containsKey(rootName);
    fleet.waitUntil(() -> fleet.listMemberObjects().size() == 3, Fleet.RECOVERY_TIMEOUT);
  }

  @SeededTest
  void leaveSealsOwnLogAndEndsAllTraffic(long seed) {
    Fleet fleet = Fleet.start(seed, 5);
    FakeReplica leaving = fleet.get(0);
    leaving.membership.startDrain();
    assertThat(leaving.findState(leaving.getLogId())).isEqualTo(Member.State.DRAINING);
    fleet.runForMillis(200);
    assertThat(fleet.get(1).findState(leaving.getLogId())).isEqualTo(Member.State.DRAINING);
    fleet.waitUntilAllPairsDeliver(fleet.replicas, Duration.ofMillis(50));
    List<String> events = new ArrayList<>();

    leaving.membership.leave(() -> events.add("left"));
    fleet.waitUntil(() -> !events.isEmpty(), Fleet.RECOVERY_TIMEOUT);
    fleet
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> source.equals(leaving.getAddress()) && events.add("sent"));

    assertThat(fleet.waitUntilSealed(leaving.getLogId(), fleet.replicas)).isLessThan(200);
    fleet.runForMillis(10_000);
    assertThat(events).containsExactly("left");
    assertThat(fleet.getSealCount("left")).isEqualTo(fleet.getSealCount()).isEqualTo(1);
  }

  @SeededTest
  void deletesMemberObjectThatOutlivesItsRetiredRoot(long seed) {
    Fleet fleet = Fleet.start(seed, 4);
    Map<String, Found> objects = fleet.world.getStore().getObjects();
    Map<String, Found> memberObjects = new HashMap<>(objects);
    memberObjects.keySet().retainAll(fleet.listMemberObjects());
    fleet.get(0).process.crash();
    fleet.runForMillis(40_000);
    assertThat(fleet.listMemberObjects()).hasSize(3);
    assertThat(fleet.get(1).findState(fleet.get(0).getLogId())).isNull();

    objects.putAll(memberObjects);
    fleet.waitUntil(() -> fleet.listMemberObjects().size() == 3, Duration.ofSeconds(100));
    assertThat(fleet.get(1).findState(fleet.get(0).getLogId())).isNull();

    // A new fleet has no memory of the retirement.
    objects.putAll(memberObjects);
    fleet.replicas.forEach(replica -> replica.process.crash());
    fleet.startReplicas(2);
    fleet.waitUntil(() -> fleet.listMemberObjects().size() == 2, Fleet.RECOVERY_TIMEOUT);
  }

  @SeededTest
  void staleReplicaDoesNotResurrectRetiredMembers(long seed) {
    Fleet fleet = Fleet.start(seed, 6);
    FakeReplica stale = fleet.get(0);
    stale.process.pause();
    for (int index = 1; index < 6; index++) {
      fleet.startReplicas(1);
      fleet.runForMillis(1000);
      fleet.get(index).process.crash();
      fleet.runForMillis(40_000);
    }
    stale.process.resume();

    fleet.waitUntilConverged();
    fleet.runForMillis(45_000);
    for (FakeReplica replica : fleet.getRunningReplicas()) {
      assertThat(replica.membership.getView().getMembers()).hasSize(6);
    }
  }

  @SeededTest
  void delaysSecondHandFactsUntilLogIsReported(long seed) {
    Fleet fleet = new Fleet(seed);
    fleet.maxViewDelayNanos = SECONDS.toNanos(5);
    fleet.startReplicas(16);
    fleet.waitUntilConverged();
    FakeReplica joiner = fleet.startReplica("joiner", "joiner:7000");
    fleet.runForMillis(1000);
    List<FakeReplica> unaware =
        fleet.replicas.stream()
            .filter(replica -> replica.findState(joiner.getLogId()) == null)
            .toList();

    assertThat(unaware).hasSizeGreaterThan(2);
    unaware.get(0).membership.reportUnresponsive(joiner.getLogId());
    assertThat(unaware.get(0).findState(joiner.getLogId())).isEqualTo(Member.State.JOINED);
    assertThat(fleet.waitUntilConverged()).isLessThan(5000);
    assertThat(fleet.getSealCount()).isZero();
  }

  @Test
  void looksUpLogsThatOnlyHeadsName() {
    Fleet fleet = Fleet.start(1, 3);
    long logWithoutMemberObject = 42;
    fleet.get(0).membership.reportUnresponsive(logWithoutMemberObject);

    fleet.waitUntilSealed(logWithoutMemberObject, fleet.replicas);

    assertThat(fleet.world.getStore().getObjects())
        .containsKey(ObjectNames.getRootName(logWithoutMemberObject));
  }

  @Test
  void refusesToStartWithCorruptGenerationObject() {
    Fleet fleet = new Fleet(1);
    String objectName = ObjectNames.getGenerationName("a");
    Found damaged = new Found(ByteString.copyFromUtf8("not a frame"), "damaged");
    fleet.world.getStore().getObjects().put(objectName, damaged);

    FakeReplica replica = fleet.startReplica("a", "a:7000");
    fleet.runForMillis(1000);

    assertThat(replica.fatalError).contains(objectName);
    assertThat(fleet.world.getStore().getObjects()).containsOnly(Map.entry(objectName, damaged));
  }

  @Test
  void steadyFleetOfFourHundredUsesFewRequestsAndSpreadsChangesQuickly() {
    Fleet fleet = Fleet.start(0, 400);
    long putCount = fleet.world.getStore().getRequestCount(StoreRequest.Method.PUT);
    long messageCount = fleet.world.getNetwork().getMessageCount();
    fleet.runForMillis(5000);

    assertThat(fleet.world.getStore().getRequestCount(StoreRequest.Method.PUT)).isEqualTo(putCount);
    assertThat(fleet.world.getNetwork().getMessageCount() - messageCount).isLessThan(400 * 5 * 60);
    fleet.get(0).membership.startDrain();
    fleet.runForMillis(200);
    assertThat(fleet.replicas)
        .allMatch(replica -> replica.findState(fleet.get(0).getLogId()) == Member.State.DRAINING);
  }
}
