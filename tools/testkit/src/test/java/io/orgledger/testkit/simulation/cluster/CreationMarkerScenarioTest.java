package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.ErrorCodes;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.StoreRequest.Method;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The creation marker of safety rule 8, and the requests that it costs. */
class CreationMarkerScenarioTest {
  private static final String MARKER_NAME = ObjectNames.getCreationMarkerName(KEY);

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  @Test
  void commitsFirstWriteBesideMarkerPutAndAnswersAfterBoth() {
    SimulatedReplica a = scenario.startReplica("a");
    Runnable repair = failMarkerPuts();
    Call write = scenario.submitWrite(a);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == 1);
    scenario.world.runFor(Duration.ofMillis(500));
    assertThat(write.isDone()).isFalse();

    repair.run();

    assertThat(scenario.waitForResponse(write).getStatus()).isEqualTo(Status.STATUS_SAVED);
  }

  @Test
  void successorPutsMarkerOfCreatorThatCrashed() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    Runnable repair = failMarkerPuts();
    Call write = scenario.submitWrite(b);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == 1);
    a.getProcess().crash();
    scenario.world.runFor(Duration.ofMillis(800));
    assertThat(write.isDone()).isFalse();

    repair.run();

    assertThat(scenario.waitForResponse(write).getStatus()).isEqualTo(Status.STATUS_SAVED);
    assertThat(scenario.store.getObjects()).containsKey(MARKER_NAME);
  }

  @Test
  void takeoversOfMarkedKeySendNoMarkerRequest() {
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    SimulatedReplica c = scenario.startReplica("c");
    List<Method> methods = recordMarkerRequests();
    scenario.saveWrites(a, 1);
    assertThat(methods).containsOnly(Method.GET, Method.PUT).containsOnlyOnce(Method.GET);
    methods.clear();

    a.drain(TIMEOUT);
    scenario.waitUntil(() -> b.holdsKey(KEY));
    b.getProcess().crash();
    scenario.saveWrites(c, 1);

    assertThat(scenario.getHead().getRound()).isEqualTo(3);
    assertThat(methods).isEmpty();
  }

  @Test
  void firstTakeoverAtLevel3MarksOlderKey() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);
    SimulatedReplica a = scenario.startReplica("a");
    SimulatedReplica b = scenario.startReplica("b");
    SimulatedReplica c = scenario.startReplica("c");
    scenario.saveWrites(a, 1);
    assertThat(scenario.store.getObjects()).doesNotContainKey(MARKER_NAME);
    scenario.world.getFeatureLevels().raiseLevel(Duration.ZERO);
    List<Method> methods = recordMarkerRequests();

    a.getProcess().crash();
    scenario.saveWrites(b, 1);
    b.getProcess().crash();
    scenario.saveWrites(c, 1);

    assertThat(methods).containsExactly(Method.GET, Method.PUT);
  }

  @Test
  void refusesDeletedKeyThatNoLogLists() {
    SimulatedReplica a = scenario.startReplica("a");
    releaseVacantKey(a);
    a.getProcess().crash();
    SimulatedReplica b = scenario.startReplica("b");
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_RETIRED);
    scenario.waitUntil(() -> !scenario.audit.isListed(b.getLogId(), KEY) && !b.holdsKey(KEY));

    scenario.store.getObjects().remove(HEAD_NAME);
    scenario.cluster.allowDamage();

    assertThat(scenario.waitForResponse(scenario.submitWrite(b)).getResponse().getErrorCode())
        .isEqualTo(ErrorCodes.CORRUPT_STATE);
    Call storeRead = scenario.waitForResponse(scenario.cluster.submitStoreRead(KEY));
    assertThat(storeRead.getResponse().getErrorMessage()).contains(HEAD_NAME);
    assertThat(scenario.store.getObjects()).doesNotContainKey(HEAD_NAME);
  }

  @Test
  @ExpectedFailure(message = "stale read of version 0")
  void refusesDeletedKeyAtLevel2() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_2);

    assertReadFailsAfterDeletion(List.of(HEAD_NAME));
  }

  @Test
  @ExpectedFailure(message = "stale read of version 0")
  void refusesKeyWhoseHeadAndMarkerAreDeleted() {
    assertReadFailsAfterDeletion(List.of(HEAD_NAME, MARKER_NAME));
  }

  @Test
  void refusesReadOfKeyWhoseHeadAloneIsDeleted() {
    assertReadFailsAfterDeletion(List.of(HEAD_NAME));
  }

  private void assertReadFailsAfterDeletion(List<String> objectNames) {
    SimulatedReplica a = scenario.startReplica("a");
    scenario.saveWrites(a, 1);
    a.drain(TIMEOUT);
    scenario.waitUntil(() -> !a.getProcess().isAlive());
    objectNames.forEach(scenario.store.getObjects()::remove);
    scenario.cluster.allowDamage();

    Call storeRead = scenario.waitForResponse(scenario.cluster.submitStoreRead(KEY));

    assertThat(storeRead.getResponse().getErrorMessage()).contains(HEAD_NAME);
  }

  @Test
  void readsKeyThatIsCreatedBetweenItsHeadAndMarkerReads() {
    SimulatedReplica a = scenario.startReplica("a");
    HeldRequest markerRead = scenario.store.holdNext(request -> request.isGet(MARKER_NAME));
    Call storeRead = scenario.cluster.submitStoreRead(KEY);
    scenario.waitUntil(markerRead::isCaptured);
    scenario.saveWrites(a, 1);

    markerRead.release();

    assertThat(scenario.waitForResponse(storeRead).getResponse().getVersion()).isEqualTo(1);
  }

  @Test
  void readsMarkerBesideHeadAfterAnotherNewKey() {
    SimulatedReplica a = scenario.startReplica("a");
    scenario.saveWrite(a, scenario.createWrite("other"));
    HeldRequest headRead = scenario.store.holdNext(request -> request.isGet(HEAD_NAME));
    List<Method> methods = recordMarkerRequests();

    scenario.submitWrite(a);

    scenario.waitUntil(headRead::isCaptured);
    assertThat(methods).containsExactly(Method.GET);
  }

  @Test
  void recognizesOwnCheckpointThatIsRestoredAfterRiseOfFeatureLevel() {
    Scenario tiny = new Scenario(ClusterSettings.TINY);
    tiny.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_3);
    SimulatedReplica a = tiny.startReplica("a");
    tiny.saveWrites(a, 1);
    tiny.waitForCheckpoint();
    tiny.world.runFor(Duration.ofSeconds(1));
    tiny.injectFault(request -> request.isPut(HEAD_NAME), 1, StoreFault.DROP_RESPONSE);
    tiny.saveWrites(a, 1);
    tiny.waitForCheckpoint();
    var head = tiny.store.getObjects().remove(HEAD_NAME);
    tiny.waitUntil(() -> a.getMetric("corrupt_objects_total") > 0);

    tiny.world.getFeatureLevels().raiseLevel(Duration.ZERO);
    tiny.store.getObjects().put(HEAD_NAME, head);
    tiny.saveWrites(a, 1);
    tiny.world.runFor(Duration.ofMinutes(1));

    assertThat(tiny.getHead().getSnapshot().getBuffer().getLastVersion()).isEqualTo(3);
  }

  @Test
  void finishesCheckpointOnceDeletedHeadIsRestored() {
    Scenario tiny = new Scenario(ClusterSettings.TINY);
    SimulatedReplica a = tiny.startReplica("a");
    tiny.saveWrites(a, 1);
    tiny.waitForCheckpoint();
    var head = tiny.store.getObjects().remove(HEAD_NAME);
    tiny.saveWrites(a, 1);
    tiny.waitUntil(() -> a.getMetric("corrupt_objects_total") > 0);

    tiny.store.getObjects().put(HEAD_NAME, head);

    tiny.world.runFor(Duration.ofMinutes(1));
    assertThat(tiny.getHead().getSnapshot().getBuffer().getLastVersion()).isEqualTo(2);
  }

  private void releaseVacantKey(SimulatedReplica replica) {
    scenario.sendWrite(replica, scenario.cluster.createWrite(KEY, Action.Kind.ADD, 0, -30, true));
    scenario.waitUntil(() -> scenario.getHead().getLogId() == 0);
  }

  private Runnable failMarkerPuts() {
    return scenario.store.addRule(
        request -> request.isPut(MARKER_NAME), StoreFault.FAIL, Duration.ZERO);
  }

  private List<Method> recordMarkerRequests() {
    List<Method> methods = new ArrayList<>();
    scenario.store.setFaultSelector(
        request -> {
          if (request.name().equals(MARKER_NAME)) {
            methods.add(request.method());
          }
          return StoreFault.NONE;
        });
    return methods;
  }
}
