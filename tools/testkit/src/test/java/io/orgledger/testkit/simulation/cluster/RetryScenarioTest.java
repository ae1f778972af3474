package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.HEAD_NAME;
import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Rejected;
import io.orgledger.testkit.simulation.HeldRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Puts with an unknown outcome, and clients' retries, apply a write once. */
class RetryScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.TINY);
  private final SimulatedReplica a = scenario.startReplica("a");
  private final SimulatedReplica b = scenario.startReplica("b");

  @ParameterizedTest
  @EnumSource(names = {"DROP_RESPONSE", "DUPLICATE", "LAND_LATE", "TIME_OUT"})
  void savesWriteOnceWhenCommitHasUnknownOutcome(StoreFault fault) {
    scenario.saveWrites(a, 1);
    scenario.injectFault(Scenario.matchCommits(a), 1, fault);

    Call write = scenario.saveWrite(b, scenario.createWrite(KEY));

    assertThat(write.getStatus()).isEqualTo(Status.STATUS_SAVED);
    scenario.world.runFor(TIMEOUT);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
    assertThat(scenario.getHead().getRound()).isEqualTo(1);
  }

  @Test
  void neverRefusesWriteThatLandedBeforeSeal() {
    scenario.saveWrites(a, 1);
    HeldRequest commit = scenario.store.holdNext(Scenario.matchCommits(a));
    ClientWrite write = scenario.createWrite(KEY);
    Call firstAttempt = scenario.cluster.submitWrite(a, write, Duration.ofSeconds(4));
    scenario.waitUntil(commit::isCaptured);
    scenario.isolateReplica(a);
    b.getProcess().pause();
    scenario.world.runFor(Duration.ofSeconds(3));
    assertThat(commit.release()).isInstanceOf(Accepted.class);
    scenario.cluster.sendSeal(a.getLogId());
    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_SEALED);
    scenario.store.heal();

    assertThat(scenario.waitForResponse(firstAttempt).getStatus()).isEqualTo(Status.STATUS_UNKNOWN);

    scenario.healAll();
    b.getProcess().resume();
    assertThat(scenario.sendWrite(b, write).getStatus()).isEqualTo(Status.STATUS_DUPLICATE);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
  }

  @Test
  void acquiresKeyWhenFirstHeadPutsGetConflicts() {
    scenario.injectFault(request -> request.isPut(HEAD_NAME), 10, StoreFault.FAIL);

    scenario.saveWrites(b, 1);

    assertThat(scenario.getHead().getRound()).isEqualTo(1);
    assertThat(a.holdsKey(KEY)).isTrue();
  }

  @Test
  void answersDuplicateOnlyOnceFirstAttemptIsSaved() {
    scenario.saveWrites(a, 1);
    HeldRequest commit = scenario.store.holdNext(Scenario.matchCommits(a));
    ClientWrite write = scenario.createWrite(KEY);
    Call firstAttempt = scenario.cluster.submitWrite(a, write, TIMEOUT);
    scenario.waitUntil(commit::isCaptured);
    scenario.store.disconnectClient(a.getAddress());
    Call retry = scenario.cluster.submitWrite(b, write, TIMEOUT);
    scenario.world.runFor(Duration.ofMillis(300));
    assertThat(retry.isDone()).isFalse();

    scenario.waitForLogState(a.getLogId(), LogState.LOG_STATE_SEALED);
    assertThat(commit.release()).isInstanceOf(Rejected.class);
    scenario.healAll();

    assertThat(List.of(firstAttempt, retry))
        .map(call -> scenario.waitForResponse(call).getStatus())
        .containsExactlyInAnyOrder(Status.STATUS_SAVED, Status.STATUS_DUPLICATE);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
  }

  @Test
  void recognizesRetryUntilWindowEndsAndThenRejectsIt() {
    ClientWrite write = scenario.createWrite(KEY);
    scenario.saveWrite(a, write);

    a.drain(TIMEOUT);
    scenario.waitUntil(() -> !a.getProcess().isAlive());
    assertThat(scenario.sendWrite(b, write).getStatus()).isEqualTo(Status.STATUS_DUPLICATE);

    advanceTimeAndCheckpoint(Duration.ZERO);
    assertThat(scenario.sendWrite(b, write).getStatus()).isEqualTo(Status.STATUS_DUPLICATE);

    advanceTimeAndCheckpoint(Duration.ofHours(25));
    assertThat(scenario.sendWrite(b, write).getStatus()).isEqualTo(Status.STATUS_DUPLICATE);

    advanceTimeAndCheckpoint(Duration.ofDays(40));
    assertThat(scenario.sendWrite(b, write).getResponse().getErrorCode())
        .isEqualTo(ErrorCodes.OUTSIDE_WINDOW);

    b.getProcess().jumpClock(Duration.ofDays(-40));
    assertThat(scenario.sendWrite(b, write).getStatus()).isNotEqualTo(Status.STATUS_SAVED);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(61);
  }

  @Test
  void answersDuplicateWithFirstRoundAfterHandoffAndCheckpoint() {
    ClientWrite write = scenario.createWrite(KEY);
    var firstAnswer = scenario.sendWrite(a, write).getResponse();

    a.drain(TIMEOUT);
    scenario.waitUntil(() -> !a.getProcess().isAlive());
    advanceTimeAndCheckpoint(Duration.ZERO);

    assertThat(scenario.sendWrite(b, scenario.createWrite(KEY)).getResponse().getRound())
        .isGreaterThan(firstAnswer.getRound());
    assertThat(scenario.sendWrite(b, write).getResponse())
        .isEqualTo(firstAnswer.toBuilder().setStatus(Status.STATUS_DUPLICATE).build());
  }

  /** A pause advances both of the replica's clocks without the cost of its pings. */
  private void advanceTimeAndCheckpoint(Duration duration) {
    b.getProcess().pause();
    scenario.world.runFor(duration);
    b.getProcess().resume();
    scenario.saveWrites(b, 20);
    scenario.waitForCheckpoint();
  }
}
