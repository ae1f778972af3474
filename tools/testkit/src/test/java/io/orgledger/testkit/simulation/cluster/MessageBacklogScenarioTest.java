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
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  @ParameterizedTest
  @EnumSource(names = {"LEVEL_3", "LEVEL_4"})
  void deliversBacklogAfterReceiverHasRefusedCredits(FeatureLevel level) {
    world.getFeatureLevels().setLevel(level);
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
  void deliversLaterMessagesWhileOneCompletionFails() {
    failingAmount = 0;
    saveAction(SENDER, transaction -> transaction.send(RECEIVER, credit, 0L));
    world.runFor(Duration.ofSeconds(1));

    sendCredits(1050);
    world.runFor(Duration.ofMinutes(2));

    assertThat(readBalance()).as(BALANCE).isEqualTo(1050);
  }

  @Test
  void deliversLaterMessagesWhileHundredsOfCompletionsFail() {
    failingAmount = 0;
    sendMessages(RECEIVER, 0, 500);
    world.runFor(Duration.ofMinutes(1));

    sendCredits(3000);
    world.runFor(Duration.ofSeconds(10));

    assertThat(readBalance()).as(BALANCE).isEqualTo(3000);
  }

  @Test
  void deliversLaterMessagesWhileOneCommandIsUnregistered() {
    saveAction(SENDER, transaction -> transaction.send(RECEIVER, createCredit("other"), 5000L));
    sendCredits(3000);
    world.runFor(Duration.ofSeconds(10));
    assertThat(readBalance()).as(BALANCE).isEqualTo(3000);

    holder.getProcess().crash();
    holder = startReplica(credit.withAlias("other"));
    world.runFor(Duration.ofMinutes(1));

    assertThat(readBalance()).as(BALANCE).isEqualTo(8000);
  }

  @Test
  void deliversMessagesBeyondWindowOnceItsCompletionsSucceed() {
    failingAmount = 0;
    sendMessages(RECEIVER, 0, 1024);
    sendCredits(2000);
    world.runFor(Duration.ofMinutes(1));
    assertThat(readBalance()).as("the balance while the window is full").isZero();

    failingAmount = -1;
    world.runFor(Duration.ofSeconds(75));

    assertThat(readBalance()).as(BALANCE).isEqualTo(2000);
  }

  @Test
  @ExpectedFailure(message = BALANCE)
  void deliversLaterMessageWhileAllCompletionsOfWindowFail() {
    failingAmount = 0;
    sendMessages(RECEIVER, 0, 1024);

    sendCredits(1);
    world.runFor(Duration.ofSeconds(40));

    assertThat(readBalance()).as(BALANCE).isEqualTo(1);
  }

  @Test
  void deliversBacklogOfFeatureLevel3AfterRise() {
    world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_3);
    failingAmount = 0;
    sendMessages(RECEIVER, 0, 1);
    sendCredits(3000);
    world.runFor(Duration.ofMinutes(1));
    assertThat(readBalance()).as("the balance without gaps").isEqualTo(1023);

    world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_4);
    world.runFor(Duration.ofSeconds(75));

    assertThat(readBalance()).as(BALANCE).isEqualTo(3000);
  }

  @Test
  void deliversBacklogSoonAfterCrash() {
    sendCredits(4000);
    world.runFor(Duration.ofMillis(500));

    holder.getProcess().crash();
    holder = startReplica(credit);
    world.runFor(Duration.ofSeconds(15));

    assertThat(readBalance()).as(BALANCE).isEqualTo(4000);
  }

  @Test
  void deliversMessageBehindItsSendersBacklogForStalledReceivers() {
    List<String> stalledKeys = List.of("stalled-0", "stalled-1", "stalled-2");
    Set<String> failingNames = new HashSet<>();
    stalledKeys.forEach(key -> failingNames.add(ObjectNames.getHeadName(key)));
    scenario.store.addRule(
        request -> failingNames.contains(request.name()), StoreFault.TIME_OUT, Duration.ZERO);
    stalledKeys.forEach(key -> sendMessages(key, 1, 600));
    world.runFor(Duration.ofSeconds(15));

    for (int count = 1; count <= 20; count++) {
      sendCredits(1);
      world.runFor(Duration.ofSeconds(3));
      assertThat(readBalance()).as(BALANCE).isEqualTo(count);
    }

    failingNames.clear();
    world.runFor(Duration.ofSeconds(50));
    assertThat(stalledKeys).map(this::readBalance).containsOnly(600L);
  }

  @Test
  void deliversGroupsOfMessagesToManyReceiversConcurrently() {
    List<String> receiverKeys = IntStream.range(0, 100).mapToObj(index -> "key-" + index).toList();
    saveAction(
        SENDER,
        transaction ->
            receiverKeys.forEach(
                key -> IntStream.range(0, 20).forEach(index -> transaction.send(key, credit, 1L))));
    world.runFor(Duration.ofSeconds(5));

    saveAction(SENDER, transaction -> transaction.setPaused(true));
    assertThat(receiverKeys).map(this::readBalance).containsOnly(20L);
  }

  @Test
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
    sendMessages(RECEIVER, 1, count);
  }

  private void sendMessages(String receiverKey, long amount, int count) {
    saveAction(
        SENDER,
        transaction ->
            IntStream.range(0, count)
                .forEach(index -> transaction.send(receiverKey, credit, amount)));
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
    return readBalance(RECEIVER);
  }

  private long readBalance(String key) {
    Call call = submitRequest(Messages.encodeQuery(key, GET_BALANCE, Empty.INSTANCE));
    return Messages.decodeQueryResult(scenario.waitForResponse(call).getResponse(), Codec.LONG)
        .requireValue();
  }

  private Call submitRequest(Request request) {
    return scenario.cluster.submitRequest(
        holder, request.getOperation(), request, Scenario.TIMEOUT, response -> {});
  }
}
