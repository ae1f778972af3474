package io.orgledger.testkit.simulation.cluster;

import static io.orgledger.testkit.simulation.cluster.Scenario.KEY;
import static io.orgledger.testkit.simulation.cluster.Scenario.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.testkit.simulation.model.SimulatedHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore frees request ids while a former holder is paused or cut off. */
class RestoreScenarioTest {
  private static final Command<Long, Empty> ADD =
      Command.of(
          "credit.add",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, amount) -> {
            if (transaction.add("credit", amount) < 0) {
              throw new RejectedException("no_credit", "amount " + amount + " exceeds the credit");
            }
            return Empty.INSTANCE;
          });
  private static final Command<byte[], Empty> RESTORE =
      Command.of(
          "credit.restore",
          1,
          Codec.BYTES,
          Codec.EMPTY,
          (transaction, plan) -> {
            transaction.applyRestore(plan);
            return Empty.INSTANCE;
          });
  private static final Query<Empty, Long> GET =
      Query.of("credit.get", 1, Codec.EMPTY, Codec.LONG, (view, none) -> view.getLong("credit"));

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));
  private final SimulatedReplica holder;
  private final SimulatedReplica successor;
  private long submissionCount;

  RestoreScenarioTest() {
    scenario.cluster.setOtherApplication(
        Application.newBuilder().addCommand(ADD).addCommand(RESTORE).addQuery(GET).build());
    holder = scenario.startReplica("a");
    successor = scenario.startReplica("b");
    assertThat(sendRequest(holder, createAddition("deposit", 100)).getVersion()).isOne();
  }

  private Request createAddition(String id, long amount) {
    return Messages.encodeSubmission(
        Write.of(KEY, RequestId.of(id), ADD, amount), ++submissionCount);
  }

  private Call submitRequest(SimulatedReplica replica, Request request) {
    return scenario.cluster.submitRequest(
        replica, request.getOperation(), request, TIMEOUT, response -> {});
  }

  private Response sendRequest(SimulatedReplica replica, Request request) {
    return scenario.waitForResponse(submitRequest(replica, request)).getResponse();
  }

  private long readCredit() {
    Response response = sendRequest(successor, Messages.encodeQuery(KEY, GET, Empty.INSTANCE));
    return Codec.LONG.decode(response.getResult().toByteArray());
  }

  private void restoreDeposit() {
    // The takeover precedes the plan, which then needs no record of the paused holder's memory.
    readCredit();
    var history = new SimulatedHistory(scenario.world, scenario.audit, "restorer");
    var plan = history.getReader().planRestore(KEY, PastPoint.ofVersion(1));
    scenario.world.waitUntil(plan::isDone, Duration.ofMinutes(1));
    var write = Write.of(KEY, RequestId.of("restore"), RESTORE, plan.join().content());
    assertThat(sendRequest(successor, Messages.encodeWrite(write)).getStatus())
        .isEqualTo(Status.STATUS_SAVED);
    assertThat(readCredit()).isEqualTo(100);
  }

  private void resumeHolder() {
    holder.getProcess().resume();
    scenario.world.runFor(TIMEOUT);
  }

  @Test
  void fencedHolderDoesNotConfirmUndoneWrite() {
    sendRequest(holder, createAddition("undone", 5));
    // The holder keeps half of its peers, as in a zone that is cut off.
    scenario.startReplica("c");
    scenario.world.getNetwork().partition(List.of("a", "c"), List.of("b"));
    List.of("a", "c").forEach(scenario.store::disconnectClient);
    scenario.cluster.sendSeal(holder.getLogId());
    restoreDeposit();

    Call resend = submitRequest(holder, createAddition("undone", 5));
    scenario.world.runFor(Duration.ofSeconds(1));
    scenario.healAll();

    assertThat(scenario.waitForResponse(resend).getResponse().getStatus())
        .isIn(Status.STATUS_SAVED, Status.STATUS_UNKNOWN);
    sendRequest(successor, createAddition("undone", 5));
    assertThat(readCredit()).isEqualTo(105);
  }

  /** The successor saves an amount of 60, and rejects one of -60. */
  @ParameterizedTest
  @ValueSource(longs = {60, -60})
  void delayedForwardOfAnsweredRequestIsNotApplied(long amount) {
    sendRequest(holder, createAddition("mistake", -100));
    holder.getProcess().pause();
    assertThat(sendRequest(successor, createAddition("delayed", amount)).getRejected())
        .isEqualTo(amount < 0);
    restoreDeposit();

    resumeHolder();

    assertThat(readCredit()).isEqualTo(100);
  }

  @Test
  void delayedAttemptIsNotAppliedAfterItsRetryWasRejected() {
    sendRequest(holder, createAddition("mistake", -100));
    Request delayedAttempt = createAddition("debit", -60);
    assertThat(sendRequest(holder, createAddition("debit", -60)).getRejected()).isTrue();
    restoreDeposit();

    assertThat(sendRequest(holder, delayedAttempt).getRejected()).isTrue();
    assertThat(readCredit()).isEqualTo(100);
  }

  @Test
  void conflictIsUnknownWhileForwardIsUnresolved() {
    sendRequest(holder, createAddition("mistake", -100));
    holder.getProcess().pause();

    assertThat(sendRequest(successor, createAddition("mistake", -60)).getStatus())
        .isEqualTo(Status.STATUS_UNKNOWN);
    assertThat(sendRequest(successor, createAddition("mistake", -60)).getErrorCode())
        .isEqualTo(ErrorCodes.ID_CONFLICT);
  }
}
