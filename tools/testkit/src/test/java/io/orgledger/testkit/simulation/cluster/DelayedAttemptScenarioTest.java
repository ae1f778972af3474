package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.Response.Status;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Attempts that overlap with a caller's retry, or with a replica's own resend. */
class DelayedAttemptScenarioTest {
  private final Scenario scenario = new Scenario(ClusterSettings.TINY);
  private final SimulatedReplica a = scenario.startReplica("a");
  private final SimulatedReplica b = scenario.startReplica("b");

  @Test
  void rejectsAttemptThatResumesAfterItsRetryWasRejected() {
    scenario.saveWrites(a, 1);
    ClientWrite debit = createAddition(-30);
    b.getProcess().pause();
    Call delayed = scenario.cluster.submitWrite(b, debit, TIMEOUT);
    Call retry = scenario.sendWrite(a, debit);
    assertThat(retry.getStatus()).isEqualTo(Status.STATUS_REJECTED);
    scenario.saveWrite(a, createAddition(100));

    b.getProcess().resume();

    assertThat(scenario.waitForResponse(delayed).getResponse()).isEqualTo(retry.getResponse());
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(3);
  }

  @Test
  void answersRejectionAlthoughAnAttemptWasLostWithTheHolder() {
    scenario.saveWrites(a, 1);
    a.getProcess().pause();

    Call debit = scenario.sendWrite(b, createAddition(-30));

    assertThat(debit.getStatus()).isEqualTo(Status.STATUS_REJECTED);
    assertThat(debit.getResponse().getRound()).isEqualTo(2);
  }

  @Test
  void keepsRejectionOfNewKeyAcrossCrash() {
    ClientWrite debit = createAddition(-30);
    Call first = scenario.sendWrite(a, debit);
    a.getProcess().crash();
    scenario.saveWrite(b, createAddition(100));

    assertThat(scenario.sendWrite(b, debit).getResponse()).isEqualTo(first.getResponse());
    assertThat(first.getResponse().getVersion()).isEqualTo(1);
  }

  /** Writes that are too large for the root wait for a run, behind the resends' duplicates. */
  @Test
  void answersSavedWhenForwardsAreResentDuringSlowTakeover() {
    scenario.injectFault(
        request -> request.name().equals(Scenario.HEAD_NAME), Integer.MAX_VALUE, StoreFault.FAIL);
    List<Call> calls =
        IntStream.range(0, 100)
            .mapToObj(
                index -> scenario.cluster.createWrite(KEY, Action.Kind.PUT, index, 1_000, true))
            .map(write -> scenario.cluster.submitWrite(b, write, TIMEOUT))
            .toList();
    scenario.world.runFor(Duration.ofSeconds(2));

    scenario.store.setFaultSelector(request -> StoreFault.NONE);

    assertThat(calls)
        .map(call -> scenario.waitForResponse(call).getStatus())
        .containsOnly(Status.STATUS_SAVED);
    assertThat(scenario.getHead().getRound()).isEqualTo(1);
  }

  @Test
  void answersSavedWhenTheFirstAnswerIsLostAndDuplicateToTheRetry() {
    scenario.saveWrites(b, 1);
    ClientWrite write = scenario.createWrite(KEY);
    dropAnswers();
    Call first = scenario.cluster.submitWrite(b, write, TIMEOUT);
    scenario.world.runFor(Duration.ofSeconds(1));
    assertThat(scenario.audit.getSavedVersion(KEY)).isEqualTo(2);

    scenario.world.getNetwork().setDropFilter((source, target, message) -> false);

    assertThat(scenario.waitForResponse(first).getStatus()).isEqualTo(Status.STATUS_SAVED);
    assertThat(scenario.sendWrite(b, write).getStatus()).isEqualTo(Status.STATUS_DUPLICATE);
  }

  @Test
  void answersSavedWhenTheFirstAnswerIsLostWithTheHolder() {
    scenario.saveWrites(b, 1);
    dropAnswers();
    Call first = scenario.submitWrite(b);
    scenario.waitUntil(() -> scenario.audit.getSavedVersion(KEY) == 2);
    a.getProcess().crash();
    scenario.world.getNetwork().setDropFilter((source, target, message) -> false);

    assertThat(scenario.waitForResponse(first)).matches(Call::isAcknowledged);
    assertThat(scenario.readStoredVersion(KEY)).isEqualTo(2);
    assertThat(first.getStatus()).as("status of a first submission").isEqualTo(Status.STATUS_SAVED);
  }

  private void dropAnswers() {
    scenario
        .world
        .getNetwork()
        .setDropFilter((source, target, message) -> message.getOwnership().getAnswersCount() > 0);
  }

  private ClientWrite createAddition(int amount) {
    return scenario.cluster.createWrite(KEY, Action.Kind.ADD, 0, amount, /* timestamped= */ true);
  }
}
