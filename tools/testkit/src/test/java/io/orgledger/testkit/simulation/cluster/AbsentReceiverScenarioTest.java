package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Namespace;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.AttemptReport;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.MessageReceipt;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A message to a key without entries, which stores no receipt of a first attempt (rule 58). */
class AbsentReceiverScenarioTest {
  private static final String SENDER = Scenario.findKeys("a", "b").findFirst().orElseThrow();
  private static final String RECEIVER = Scenario.findKeys("b", "a").findFirst().orElseThrow();
  private static final String BALANCE = "balance";
  private static final String HOLDER = "the receiver has a holder, unlike a vacant key";

  private static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> transaction.add(BALANCE, amount));
  private static final Command<Long, Long> CREDIT =
      Command.of(
          "credit",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> {
            if (transaction.getLong(BALANCE) == 0) {
              throw new RejectedException("not_found", "the key has no balance");
            }
            return transaction.add(BALANCE, amount);
          });
  private static final Command<Long, String> SEND =
      Command.of(
          "send",
          1,
          Codec.LONG,
          Codec.STRING,
          (transaction, amount) -> {
            transaction.add(BALANCE, -amount);
            return transaction.send(RECEIVER, CREDIT, amount);
          });
  private static final Query<Empty, Long> GET_BALANCE =
      Query.of("balance", 1, Codec.EMPTY, Codec.LONG, (view, none) -> view.getLong(BALANCE));

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final List<Request> attempts = new ArrayList<>();
  private final SimulatedReplica senderHolder;
  private final SimulatedReplica receiverHolder;
  private boolean failsCompletion;

  AbsentReceiverScenarioTest() {
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(ADD)
            .addCommand(SEND)
            .addQuery(GET_BALANCE)
            .addMessage(
                CREDIT,
                (transaction, receiverKey, amount, code) -> {
                  if (code != null) {
                    transaction.add(BALANCE, amount);
                  }
                  if (failsCompletion) {
                    throw new IllegalStateException("the completion fails");
                  }
                })
            .build());
    senderHolder = scenario.startReplica("a");
    receiverHolder = scenario.startReplica("b");
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              message.getOwnership().getForwardsList().stream()
                  .map(Forward::getRequest)
                  .forEach(attempts::add);
              return false;
            });
  }

  @Test
  void leavesReceiverVacantAndIgnoresDelayedAttempt() {
    submitWrite(SENDER, SEND, 5);
    scenario.world.runFor(Duration.ofSeconds(10));
    assertThat(receiverHolder.holdsKey(RECEIVER)).as(HOLDER).isFalse();
    submitWrite(RECEIVER, ADD, 100);

    submitRequest(attempts.get(0));

    assertThat(attempts.get(0).hasIdTimestampMillis()).as("the id cannot expire").isTrue();
    assertThat(listBalances()).as("rule 58: the balances").containsExactly(0L, 100L);
  }

  @Test
  void ignoresDelayedRejectionOfFirstAttemptOnceSecondIsApplied() {
    failsCompletion = true;
    Response send = submitWrite(SENDER, SEND, 5);
    scenario.waitUntil(() -> receiverHolder.holdsKey(RECEIVER));
    scenario.world.runFor(Duration.ofMillis(50));
    submitWrite(RECEIVER, ADD, 100);
    scenario.world.runFor(Duration.ofSeconds(2));
    assertThat(listBalances()).containsExactly(-5L, 105L);
    failsCompletion = false;

    Response response = submitRequest(createFirstReport(send));
    scenario.world.runFor(Duration.ofSeconds(10));

    assertThat(listBalances()).as("rule 58: the balances").containsExactly(-5L, 105L);
    assertThat(response.getErrorMessage()).contains("a later attempt may be applied");
  }

  @Test
  @ExpectedFailure(message = HOLDER)
  void leavesReceiverVacantAfterSecondAttempt() {
    failsCompletion = true;
    submitWrite(SENDER, SEND, 5);
    scenario.world.runFor(Duration.ofSeconds(1));
    failsCompletion = false;

    scenario.world.runFor(Duration.ofSeconds(10));

    assertThat(receiverHolder.holdsKey(RECEIVER)).as(HOLDER).isFalse();
  }

  /** Returns the report of the first attempt, as a paused former holder would send it. */
  private static Request createFirstReport(Response send) {
    String id = Codec.STRING.decode(send.getResult().toByteArray());
    AttemptReport report =
        AttemptReport.newBuilder()
            .setOutbox("orgledger.messages")
            .setId(new Namespace("orgledger.messages").qualifyName(id))
            .setEnqueueVersion(send.getVersion())
            .setAttempt(1)
            .setAnswer(
                MessageReceipt.newBuilder()
                    .setRejectionCode("not_found")
                    .setCoversOnlyFirstAttempt(true)
                    .build()
                    .toByteString())
            .build();
    return Request.newBuilder()
        .setKey(SENDER)
        .setOperation("orgledger.outbox.report")
        .setOperationVersion(1)
        .setIdHigh(1)
        .setInput(report.toByteString())
        .build();
  }

  private Response submitWrite(String key, Command<Long, ?> command, long amount) {
    var id = RequestId.of(command.getName() + amount);
    Response response = submitRequest(Messages.encodeWrite(Write.of(key, id, command, amount)));
    assertThat(response.getStatus()).isEqualTo(Response.Status.STATUS_SAVED);
    return response;
  }

  private List<Long> listBalances() {
    return Stream.of(SENDER, RECEIVER)
        .map(key -> submitRequest(Messages.encodeQuery(key, GET_BALANCE, Empty.INSTANCE)))
        .map(response -> Messages.decodeQueryResult(response, Codec.LONG).requireValue())
        .toList();
  }

  private Response submitRequest(Request request) {
    Call call =
        scenario.cluster.submitRequest(
            request.getKey().equals(SENDER) ? senderHolder : receiverHolder,
            request.getOperation(),
            request,
            Scenario.TIMEOUT,
            response -> {});
    return scenario.waitForResponse(call).getResponse();
  }
}
