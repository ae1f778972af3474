package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Rejected;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica that still believes that it holds a key can neither write it nor serve a stale read.
 */
class FencingScenarioTest {
  private final Scenario scenario = new Scenario(createSettings());
  private final SimulatedReplica a = scenario.startReplica("a");
  private final SimulatedReplica b = scenario.startReplica("b");

  /**
   * Returns the settings of the fallback; {@link StreamFencingScenarioTest} has the default ones.
   */
  ClusterSettings createSettings() {
    return ClusterSettings.TINY.withoutAttachments();
  }

  /** Returns a number of writes after which a takeover needs eight store requests. */
  int getSpilledWriteCount() {
    return 20;
  }

  @Test
  void savesWriteOfResumedHolderAfterItsLogIsCollected() {
    scenario.saveWrites(a, 20);
    long staleLogId = a.getLogId();
    a.getProcess().pause();
    Call staleWrite = scenario.cluster.submitWrite(a, scenario.createWrite(KEY), TIMEOUT);
    scenario.saveWrites(b, 20);
    scenario.waitForCheckpoint();
    scenario.waitForLogState(staleLogId, LogState.LOG_STATE_RETIRED);

    a.getProcess().resume();

    assertThat(scenario.waitForResponse(staleWrite).getResponse().getVersion()).isEqualTo(41);
    assertThat(staleWrite.getResponse().getRound()).isGreaterThan(1);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(41);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void keepsOneHistoryWhenSuccessorPausesAtEachTakeoverRequest(int requestIndex) {
    scenario.saveWrites(a, getSpilledWriteCount());
    List<HeldRequest> holds = new ArrayList<>();
    scenario.runAtRequest(
        Scenario.matchProtocolRequests(b),
        requestIndex,
        () -> {
          holds.add(scenario.store.holdNext(request -> true));
          b.getProcess().pause();
        });
    scenario.cluster.sendSeal(a.getLogId());
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_SEALED);
    Call pausedWrite =
        scenario.cluster.submitWrite(b, scenario.createWrite(KEY), TIMEOUT.multipliedBy(3));
    scenario.waitUntil(() -> !holds.isEmpty());
    scenario.saveWrites(a, 20);
    scenario.waitForCheckpoint();

    holds.get(0).release();
    b.getProcess().resume();
    scenario.saveWrites(b, 1);
    scenario.saveWrites(a, 1);

    assertThat(scenario.waitForResponse(pausedWrite)).matches(Call::isAcknowledged);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(getSpilledWriteCount() + 23);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 9, 12, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26})
  void carriesLateCommitForwardOrRejectsItAtEachTakeoverStep(int requestIndex) {
    scenario.saveWrites(a, 1);
    long logId = a.getLogId();
    HeldRequest commit = scenario.store.holdNext(Scenario.matchCommits(a));
    ClientWrite write = scenario.createWrite(KEY);
    Call lateWrite = scenario.cluster.submitWrite(a, write, TIMEOUT);
    scenario.waitUntil(commit::isCaptured);
    scenario.isolateReplica(a);
    List<Object> results = new ArrayList<>();
    scenario.runAtRequest(
        Scenario.matchProtocolRequests(b),
        requestIndex,
        () -> {
          boolean isOpen = scenario.audit.getRoot(logId).getState() == LogState.LOG_STATE_OPEN;
          results.add(commit.release());
          assertThat(results.get(0)).isInstanceOf(isOpen ? Accepted.class : Rejected.class);
        });

    scenario.saveWrites(b, 10);

    assertThat(results).hasSize(1);
    assertThat(scenario.readStoredVersion(KEY))
        .isEqualTo(results.get(0) instanceof Accepted ? 12 : 11);
    scenario.healAll();
    // Once the replica knows that it is cut off, it leaves the retry to the caller.
    assertThat(scenario.waitForResponse(lateWrite))
        .matches(call -> call.isAcknowledged() || call.getStatus() == Status.STATUS_UNKNOWN);
    scenario.waitUntil(a::isReady);
    scenario.saveWrite(a, write);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsHeldHeadPutAfterKeyReturnsToSameContents(boolean keyExists) {
    scenario.saveWrites(a, keyExists ? 1 : 0);
    HeldRequest headPut = scenario.store.holdNext(request -> request.isPut(HEAD_NAME));
    addToBalance(0);
    scenario.waitUntil(headPut::isCaptured);
    addToBalance(5);
    addToBalance(-5);
    scenario.saveWrite(a, scenario.cluster.createWrite(KEY, Kind.ERASE, 0, 0, true));
    addToBalance(0);
    scenario.waitForCheckpoint();

    assertThat(headPut.release()).isInstanceOf(Rejected.class);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(keyExists ? 6 : 5);
  }

  /** Until 2 s after its first request a replica gets 1.5 s more, in case its JVM is still cold. */
  @ParameterizedTest
  @CsvSource({"5, 3500", "100, 2000"})
  void resumesWritesWhileHolderIsStopped(int earlierWriteCount, int maxLatencyMillis) {
    scenario.saveWrites(b, earlierWriteCount);
    a.getProcess().pause();

    Call write = scenario.saveWrite(b, scenario.createWrite(KEY));

    assertThat(write.getLatency()).isLessThan(Duration.ofMillis(maxLatencyMillis));
    scenario.world.runFor(Duration.ofSeconds(30));
    a.getProcess().resume();
    scenario.saveWrites(a, 1);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(earlierWriteCount + 2);
  }

  @Test
  void endsSealWaitExtensionAfterTwoBusySeconds() {
    scenario.saveWrites(b, 1);
    // The holder's next ack reports the end of the extension.
    long endNanos = scenario.world.getNanos() + Duration.ofMillis(2_300).toNanos();
    while (scenario.world.getNanos() < endNanos) {
      scenario.saveWrites(b, 1);
    }
    a.getProcess().pause();

    Call write = scenario.saveWrite(b, scenario.createWrite(KEY));

    assertThat(write.getLatency()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void servesNoStaleReadFromIsolatedHolder() {
    scenario.saveWrites(a, 1);
    scenario.isolateReplica(a);
    // A holder that had noticed its isolation would refuse the reads without running them.
    a.getProcess().pause();
    scenario.saveWrites(b, 1);
    a.getProcess().resume();
    assertThat(a.holdsKey(KEY)).isTrue();

    Call isolatedRead = scenario.cluster.submitRead(a, KEY, Duration.ofSeconds(1));
    assertThat(scenario.waitForResponse(isolatedRead).getStatus())
        .isEqualTo(Status.STATUS_UNAVAILABLE);

    Call read = scenario.cluster.submitRead(a, KEY, TIMEOUT);
    scenario.healAll();
    assertThat(scenario.waitForResponse(read).getResponse().getVersion()).isEqualTo(2);
  }

  private void addToBalance(int amount) {
    scenario.saveWrite(a, scenario.cluster.createWrite(KEY, Kind.ADD, 0, amount, true));
  }
}
