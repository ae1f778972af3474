package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.SimulatedZones;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.model.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * An accepted loss drops the writes that only zonal buckets have, so no other log may depend on
 * them. Replica a holds the sender, on a zonal stream; b holds the receiver, without a stream.
 */
class ZonalTransferLossScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String SENDER =
      Scenario.findKeys("a", "b").skip(50).findFirst().orElseThrow();
  private static final String RECEIVER = Scenario.findKeys("b", "a").findFirst().orElseThrow();
  private static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> transaction.add("balance", amount));
  private static final Command<Long, String> TRANSFER =
      Command.of(
          "transfer",
          1,
          Codec.LONG,
          Codec.STRING,
          (transaction, amount) -> {
            transaction.add("balance", -amount);
            return transaction.send(RECEIVER, ADD, amount);
          });
  private static final Command<Long, String> TRANSFER_BACK =
      Command.of(
          "transfer-back",
          1,
          Codec.LONG,
          Codec.STRING,
          (transaction, amount) -> transaction.send(SENDER, ADD, amount));
  private static final Outbox<Long, Empty> CHARGES =
      Outbox.of("charges", Codec.LONG, Codec.EMPTY, (transaction, id, amount, answer) -> {});
  private static final Command<Long, Boolean> CHARGE =
      Command.of(
          "charge",
          1,
          Codec.LONG,
          Codec.of(unused -> new byte[0], unused -> true),
          (transaction, amount) -> transaction.enqueue(CHARGES, "charge", amount));
  private static final Query<Empty, Long> BALANCE =
      Query.of("balance", 1, Codec.EMPTY, Codec.LONG, (view, none) -> view.getLong("balance"));

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withStream(StreamSettings.forZone("zone")));
  private final SimulatedWorld world = scenario.world;
  private final SimulatedReplica senderHolder;
  private final SimulatedReplica receiverHolder;
  private final List<Boolean> wasOnlyZonalAtDelivery = new ArrayList<>();
  private boolean isCompleted;

  ZonalTransferLossScenarioTest() {
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(ADD)
            .addCommand(TRANSFER)
            .addCommand(TRANSFER_BACK)
            .addCommand(CHARGE)
            .addOutbox(
                CHARGES,
                delivery -> {
                  wasOnlyZonalAtDelivery.add(
                      scenario.audit.isOnlyZonal(SENDER, scenario.audit.getSavedVersion(SENDER)));
                  return CompletableFuture.completedStage(Empty.INSTANCE);
                })
            .addQuery(BALANCE)
            .addMessage(
                ADD,
                (transaction, key, amount, code) -> {
                  assertThat(code).isNull();
                  isCompleted = true;
                })
            .build());
    world.getZones().setSelector(address -> SimulatedZones.FIRST_SET);
    senderHolder = scenario.startReplica("a");
    scenario.cluster.setReplicaSettings(ClusterSettings::withoutAttachments);
    receiverHolder = scenario.startReplica("b");
    saveWrite(senderHolder, SENDER, ADD, 100);
    saveWrite(receiverHolder, RECEIVER, ADD, 0);
    long logId = senderHolder.getLogId();
    writeUntil(
        senderHolder, () -> scenario.audit.getRoot(logId).getAttachment().getZonalSetId() != 0);
    long sequence = scenario.audit.getRoot(logId).getSequence();
    writeUntil(senderHolder, () -> scenario.audit.getRoot(logId).getSequence() > sequence + 1);
  }

  @Test
  void completesTransferOnlyOnceRootHasCredit() {
    saveWrite(receiverHolder, RECEIVER, TRANSFER_BACK, 5);
    writeUntil(senderHolder, () -> isCompleted);

    assertThat(scenario.audit.isOnlyZonal(SENDER, scenario.audit.getSavedVersion(SENDER)))
        .as("an accepted loss would drop the credit of a completed transfer")
        .isFalse();
  }

  @Test
  void putsNoHeadBeforeRootHasItsChangeRecords() {
    List<String> headNames = new ArrayList<>();
    scenario.store.addObserver(
        (request, previous, current) -> {
          if (request.name().equals(ObjectNames.getHeadName(Scenario.KEY))
              && scenario.audit.isOnlyZonal(
                  Scenario.KEY, scenario.getHead().getSnapshot().getBuffer().getLastVersion())) {
            headNames.add(request.name());
          }
        });
    scenario.saveWrites(senderHolder, 1);

    senderHolder.drain(TIMEOUT);
    writeUntilHandoff();

    assertThat(headNames)
        .as("heads with a write whose change record an accepted loss would drop")
        .isEmpty();
  }

  @Test
  void startsNextRoundOnlyOnceRootHasLastWrites() {
    String rootName = ObjectNames.getRootName(senderHolder.getLogId());
    scenario.store.addRule(
        request -> request.name().equals(rootName), StoreFault.NONE, Duration.ofMillis(400));
    senderHolder.drain(TIMEOUT);

    writeUntil(receiverHolder, () -> receiverHolder.holdsKey(Scenario.KEY));

    assertThat(LongStream.rangeClosed(1, scenario.audit.getSavedVersion(Scenario.KEY)))
        .as("rule 64: the versions that only zonal buckets have")
        .noneMatch(version -> scenario.audit.isOnlyZonal(Scenario.KEY, version));
  }

  private void writeUntilHandoff() {
    writeUntil(
        receiverHolder,
        () ->
            scenario.getHead().getLogId() == receiverHolder.getLogId()
                && !senderHolder.getProcess().isAlive());
  }

  @Test
  void checkpointsErasureOnlyOnceRootHasIt() {
    eraseWithSlowRoots(/* drainsHolder= */ false);
  }

  @Test
  void handsOffErasureOnlyOnceRootHasIt() {
    eraseWithSlowRoots(/* drainsHolder= */ true);
  }

  /** The erasure check reads each head. Slow roots let its put overtake the erasure's root. */
  private void eraseWithSlowRoots(boolean drainsHolder) {
    String rootName = ObjectNames.getRootName(senderHolder.getLogId());
    scenario.store.addRule(
        request -> request.name().equals(rootName), StoreFault.NONE, Duration.ofMillis(400));
    if (drainsHolder) {
      // The drain then moves the key together with the others.
      senderHolder.drain(TIMEOUT);
    }

    for (int count = 0; count < 20 && senderHolder.getProcess().isAlive(); count++) {
      scenario.saveWrite(
          receiverHolder,
          scenario.cluster.createWrite(
              Scenario.KEY, Action.Kind.ERASE, 0, 0, /* timestamped= */ true));
    }

    world.waitUntil(
        () -> scenario.cluster.getErasures().findPendingErasure(List.of(Scenario.KEY)) == null,
        Duration.ofMinutes(2));
    assertThat(scenario.getHead().getSnapshot().getCompletedErasure().getVersion()).isPositive();
  }

  @Test
  void deliversOutboxEntryOnlyOnceRootHasIt() {
    saveWrite(senderHolder, SENDER, CHARGE, 100);
    writeUntil(senderHolder, () -> !wasOnlyZonalAtDelivery.isEmpty());

    assertThat(wasOnlyZonalAtDelivery)
        .as("an accepted loss would drop a delivered entry")
        .containsExactly(false);
  }

  @Test
  void savesCreditOnlyOnceRootHasDebit() {
    long debitVersion = saveWrite(senderHolder, SENDER, TRANSFER, 5);
    writeUntil(senderHolder, () -> readBalance(receiverHolder, RECEIVER) == 5);

    assertThat(scenario.audit.getRoot(receiverHolder.getLogId()).hasAttachment()).isFalse();
    assertThat(scenario.audit.isOnlyZonal(SENDER, debitVersion))
        .as("an accepted loss would drop the debit of a saved credit")
        .isFalse();
  }

  private void writeUntil(SimulatedReplica replica, BooleanSupplier condition) {
    long deadlineNanos = world.getNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(world.getNanos()).as("the time of the wait").isLessThan(deadlineNanos);
      scenario.saveWrites(replica, 1);
    }
  }

  /** Returns the version of the write. */
  private long saveWrite(
      SimulatedReplica replica, String key, Command<Long, ?> command, long amount) {
    Request request =
        Messages.encodeWrite(Write.of(key, RequestId.of(command.getName()), command, amount));
    Response response = submitRequest(replica, request);
    assertThat(response.getStatus()).isEqualTo(Response.Status.STATUS_SAVED);
    return response.getVersion();
  }

  private long readBalance(SimulatedReplica replica, String key) {
    Response response = submitRequest(replica, Messages.encodeQuery(key, BALANCE, Empty.INSTANCE));
    return Messages.decodeQueryResult(response, Codec.LONG).requireValue();
  }

  private Response submitRequest(SimulatedReplica replica, Request request) {
    Call call =
        scenario.cluster.submitRequest(
            replica, request.getOperation(), request, Scenario.TIMEOUT, response -> {});
    return scenario.waitForResponse(call).getResponse();
  }
}
