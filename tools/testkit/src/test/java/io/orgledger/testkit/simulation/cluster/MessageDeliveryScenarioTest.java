package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.audit.ArchiveAudit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The attempts of messages between two keys with different holders (safety rule 58). */
class MessageDeliveryScenarioTest {
  private static final String SENDER = Scenario.findKeys("a", "b").findFirst().orElseThrow();
  private static final String RECEIVER = Scenario.findKeys("b", "a").findFirst().orElseThrow();
  private static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> transaction.add("balance", amount));
  private static final Command<Long, String> SEND =
      Command.of(
          "send",
          1,
          Codec.LONG,
          Codec.STRING,
          (transaction, amount) -> transaction.send(RECEIVER, ADD, amount));
  private static final Command<Long, String> SEND_UNREGISTERED =
      Command.of(
          "send-unregistered",
          1,
          Codec.LONG,
          Codec.STRING,
          (transaction, amount) ->
              transaction.send(
                  RECEIVER,
                  Command.of("unregistered", 1, Codec.LONG, Codec.LONG, ADD::execute),
                  amount));
  private static final Command<Long, Long> SEND_MANY =
      Command.of(
          "send-many",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, count) -> {
            LongStream.range(0, count).forEach(index -> transaction.send(RECEIVER, ADD, 1L));
            return count;
          });
  private static final Query<Empty, Long> BALANCE =
      Query.of("balance", 1, Codec.EMPTY, Codec.LONG, (view, none) -> view.getLong("balance"));

  private final Scenario scenario;
  private final SimulatedReplica senderHolder;
  private final SimulatedReplica receiverHolder;

  MessageDeliveryScenarioTest() {
    scenario =
        new Scenario(
            ClusterSettings.DEFAULT
                .withHistory(HistorySettings.DEFAULT)
                .withIdleTimeout(Duration.ofMinutes(1)));
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(ADD)
            .addCommand(SEND)
            .addCommand(SEND_UNREGISTERED)
            .addCommand(SEND_MANY)
            .addQuery(BALANCE)
            .addMessage(
                ADD,
                (transaction, receiverKey, amount, code) -> transaction.add("balance", -amount))
            .build());
    senderHolder = scenario.startReplica("a");
    receiverHolder = scenario.startReplica("b");
    submitWrite(SENDER, ADD, 0);
    submitWrite(RECEIVER, ADD, 0);
  }

  @Test
  void ignoresDelayedAttemptAfterItsReceiptIsDropped() {
    List<Request> attempts = recordForwards();
    transferAmount(1);
    transferAmount(10);

    Response response = submitRequest(attempts.get(0).toBuilder().setIdHigh(1).build());

    assertThat(attempts.get(0).getOperation()).isEqualTo("orgledger.message.receive");
    assertThat(readBalance(RECEIVER)).as("rule 58: the receiver's balance").isEqualTo(11);
    assertThat(response.getErrorCode()).isEqualTo("message_conflict");
  }

  @Test
  void ignoresDelayedAttemptAfterItsReceiptIsDroppedBehindPendingMessage() {
    submitWrite(SENDER, SEND_UNREGISTERED, 5);
    List<Request> attempts = recordForwards();
    transferAmount(1);
    Request delayed =
        attempts.stream()
            .filter(attempt -> !attempt.getInput().toStringUtf8().contains("unregistered"))
            .findFirst()
            .orElseThrow();
    submitWrite(SENDER, SEND_MANY, 1100);
    scenario.world.runFor(Duration.ofSeconds(10));

    Response response = submitRequest(delayed.toBuilder().setIdHigh(1).build());

    assertThat(readBalance(RECEIVER)).as("rule 58: the receiver's balance").isEqualTo(1101);
    assertThat(response.getErrorCode()).isEqualTo("message_conflict");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ordersDebitCreditAndCompletionWhileOneClockIsBehind(boolean isSenderBehind) {
    (isSenderBehind ? senderHolder : receiverHolder).getProcess().jumpClock(Duration.ofSeconds(-3));
    scenario.world.runFor(Duration.ofMillis(500));

    submitWrite(SENDER, SEND, 5);
    scenario.world.runFor(Duration.ofSeconds(15));

    // The sender's version 3 is the start of the attempt.
    ArchiveAudit archive = scenario.audit.getArchive();
    assertThat(
            List.of(
                archive.getTime(SENDER, 2),
                archive.getTime(RECEIVER, 2),
                archive.getTime(SENDER, 4)))
        .allMatch(time -> time > 0)
        .isSorted();
  }

  @Test
  void deliversToIdleReceiverAfterSendersHolderHasCrashed() {
    scenario.world.waitUntil(() -> !receiverHolder.holdsKey(RECEIVER), Duration.ofMinutes(10));
    scenario
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) ->
                message.getOwnership().getForwardsList().stream()
                    .anyMatch(forward -> forward.getRequest().getKey().equals(RECEIVER)));

    submitWrite(SENDER, SEND, 5);
    senderHolder.getProcess().crash();
    scenario.world.runFor(Duration.ofSeconds(30));

    assertThat(receiverHolder.holdsKey(RECEIVER)).as("the receiver is woken").isTrue();
    assertThat(List.of(readBalance(SENDER), readBalance(RECEIVER))).containsExactly(-5L, 5L);
  }

  private List<Request> recordForwards() {
    List<Request> attempts = new ArrayList<>();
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
    return attempts;
  }

  private void transferAmount(long amount) {
    submitWrite(SENDER, SEND, amount);
    scenario.world.runFor(Duration.ofSeconds(2));
  }

  private void submitWrite(String key, Command<Long, ?> command, long amount) {
    var id = RequestId.of(command.getName() + amount);
    assertThat(submitRequest(Messages.encodeWrite(Write.of(key, id, command, amount))).getStatus())
        .isEqualTo(Response.Status.STATUS_SAVED);
  }

  private long readBalance(String key) {
    Response response = submitRequest(Messages.encodeQuery(key, BALANCE, Empty.INSTANCE));
    return Messages.decodeQueryResult(response, Codec.LONG).requireValue();
  }

  private Response submitRequest(Request request) {
    SimulatedReplica entryPoint =
        request.getKey().equals(SENDER) && senderHolder.isReady() ? senderHolder : receiverHolder;
    Call call =
        scenario.cluster.submitRequest(
            entryPoint, request.getOperation(), request, Scenario.TIMEOUT, response -> {});
    return scenario.waitForResponse(call).getResponse();
  }
}
