package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Messages that wait behind other messages, or that meet a wrong clock or a renamed command. */
@Tag("slow")
class MessageBacklogScenarioTest {
  private static final String SENDER = "sender";
  private static final String RECEIVER = "receiver";
  private static final String BALANCE = "balance of the receiver";

  private static final Query<Empty, Long> GET_BALANCE =
      Query.of("balance", 1, Codec.EMPTY, Codec.LONG, (view, none) -> view.getLong("balance"));

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final SimulatedWorld world = scenario.world;
  private final Map<Long, Consumer<Transaction>> actionsById = new HashMap<>();
  private final Command<Long, Empty> runAction =
      Command.of(
          "run",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, id) -> {
            actionsById.get(id).accept(transaction);
            return Empty.INSTANCE;
          });
  private final Command<Long, Long> credit = createCredit("credit");

  /** Runs at the start of each credit, and may reject it. */
  private Consumer<Transaction> creditCheck = transaction -> {};

  /** The completion of a credit of this amount throws. */
  private long failingAmount = -1;

  private SimulatedReplica holder = startReplica(credit);

  @Test
  @ExpectedFailure(message = BALANCE)
  void deliversBacklogAfterReceiverHasRefusedCredits() {
    creditCheck =
        transaction -> {
          throw new RejectedException(ErrorCodes.UNAVAILABLE, "the receiver refuses credits");
        };
    sendCredits(100);
    world.runFor(Duration.ofSeconds(35));
    creditCheck = transaction -> {};

    sendCredits(1100);
    world.runFor(Duration.ofMinutes(2));

    assertThat(readBalance()).as(BALANCE).isEqualTo(1200);
  }

  @Test
  void deliversBacklogWithoutFault() {
    sendCredits(1200);
    world.runFor(Duration.ofMinutes(2));

    assertThat(readBalance()).as(BALANCE).isEqualTo(1200);
  }

  @Test
  @ExpectedFailure(message = BALANCE)
  void deliversLaterMessagesWhileOneCompletionFails() {
    failingAmount = 0;
    saveAction(SENDER, transaction -> transaction.send(RECEIVER, credit, 0L));
    world.runFor(Duration.ofSeconds(1));

    sendCredits(1050);
    world.runFor(Duration.ofMinutes(2));

    assertThat(readBalance()).as(BALANCE).isEqualTo(1050);
  }

  @Test
  @ExpectedFailure(message = BALANCE)
  void deliversMessageOfRenamedCommand() {
    saveAction(SENDER, transaction -> transaction.setPaused(true));
    sendCredits(1);
    holder.drain(Scenario.TIMEOUT);
    scenario.waitUntil(() -> !holder.getProcess().isAlive());
    holder = startReplica(createCredit("deposit").withAlias("credit"));

    saveAction(SENDER, transaction -> transaction.setPaused(false));
    world.runFor(Duration.ofMinutes(1));

    assertThat(readBalance()).as(BALANCE).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(message = BALANCE)
  void deliversMessageWhileAnotherReceiverIsStalled() {
    String stalledKey = "stalled";
    scenario.store.addRule(
        request -> request.name().equals(ObjectNames.getHeadName(stalledKey)),
        StoreFault.TIME_OUT,
        Duration.ZERO);
    List<Call> calls =
        IntStream.range(0, 800)
            .mapToObj(
                index ->
                    submitAction(
                        "sender-" + index, transaction -> transaction.send(stalledKey, credit, 1L)))
            .toList();
    calls.forEach(this::assertSaved);

    sendCredits(1);
    world.runFor(Duration.ofSeconds(2));

    assertThat(readBalance()).as(BALANCE).isEqualTo(1);
  }

  @Test
  void deliversMessageThatOnlyWrongClockRejects() {
    Instant startTime = Instant.ofEpochMilli(world.getWallMillis()).minusSeconds(60);
    creditCheck =
        transaction -> {
          if (transaction.getTime().isBefore(startTime)) {
            throw new RejectedException("too_early", "credits start at " + startTime);
          }
        };
    scenario.store.jumpClock(Duration.ofMinutes(-5));
    world.runFor(Duration.ofSeconds(30));

    sendCredits(1);
    world.runFor(Duration.ofSeconds(10));
    scenario.store.jumpClock(Duration.ofMinutes(5));
    world.runFor(Duration.ofMinutes(2));

    assertThat(readBalance()).as(BALANCE).isEqualTo(1);
  }

  private Command<Long, Long> createCredit(String name) {
    return Command.of(
        name,
        1,
        Codec.LONG,
        Codec.LONG,
        (transaction, amount) -> {
          creditCheck.accept(transaction);
          return transaction.add("balance", amount);
        });
  }

  private SimulatedReplica startReplica(Command<Long, Long> messageCommand) {
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(runAction)
            .addQuery(GET_BALANCE)
            .addMessage(
                messageCommand,
                (transaction, receiverKey, amount, code) -> {
                  if (amount == failingAmount) {
                    throw new IllegalStateException("the completion fails: amount=" + amount);
                  }
                })
            .build());
    return scenario.startReplica("a");
  }

  private void sendCredits(int count) {
    saveAction(
        SENDER,
        transaction ->
            IntStream.range(0, count).forEach(index -> transaction.send(RECEIVER, credit, 1L)));
  }

  private void saveAction(String key, Consumer<Transaction> action) {
    assertSaved(submitAction(key, action));
  }

  private void assertSaved(Call call) {
    assertThat(scenario.waitForResponse(call).getResponse().getStatus())
        .isEqualTo(Response.Status.STATUS_SAVED);
  }

  private Call submitAction(String key, Consumer<Transaction> action) {
    long id = actionsById.size();
    actionsById.put(id, action);
    return submitRequest(
        Messages.encodeWrite(Write.of(key, RequestId.of("action-" + id), runAction, id)));
  }

  private long readBalance() {
    Call call = submitRequest(Messages.encodeQuery(RECEIVER, GET_BALANCE, Empty.INSTANCE));
    return Messages.decodeQueryResult(scenario.waitForResponse(call).getResponse(), Codec.LONG)
        .requireValue();
  }

  private Call submitRequest(Request request) {
    return scenario.cluster.submitRequest(
        holder, request.getOperation(), request, Scenario.TIMEOUT, response -> {});
  }
}
