package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyRegistration;
import io.orgledger.testkit.audit.ArchiveAudit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The causal times of a transfer through an application's outbox, in a cluster with a standby. */
class OutboxCausalityScenarioTest {
  private static final String CAUSAL_TIMES = "times of the debit, the credit and the completion";
  private static final String SENDER = Scenario.findKeys("a", "b").findFirst().orElseThrow();
  private static final String RECEIVER = Scenario.findKeys("b", "a").findFirst().orElseThrow();
  private static final Outbox<Long, Empty> TRANSFERS =
      Outbox.of(
          "transfers",
          Codec.LONG,
          Codec.EMPTY,
          (transaction, id, amount, none) -> transaction.add("completed", 1));
  private static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> {
            if (amount < 0) {
              transaction.enqueue(TRANSFERS, "transfer", -amount);
            }
            return transaction.add("balance", amount);
          });

  private final Scenario scenario =
      new Scenario(ClusterSettings.DEFAULT.withHistory(HistorySettings.DEFAULT));
  private SimulatedReplica senderHolder;
  private SimulatedReplica receiverHolder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ordersDebitCreditAndCompletionWhileOneClockIsBehind(boolean isSenderBehind) {
    assertTransferOrdered(isSenderBehind, /* usesOtherProcess= */ false);
  }

  @Test
  @ExpectedFailure(message = CAUSAL_TIMES)
  void ordersCreditThatHandlerWritesThroughOtherProcess() {
    assertTransferOrdered(/* isSenderBehind= */ false, /* usesOtherProcess= */ true);
  }

  private void assertTransferOrdered(boolean isSenderBehind, boolean usesOtherProcess) {
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(ADD)
            .addOutbox(
                TRANSFERS,
                delivery ->
                    submitAdd(
                        usesOtherProcess ? receiverHolder : senderHolder,
                        RECEIVER,
                        delivery.message()))
            .build());
    senderHolder = scenario.startReplica("a");
    receiverHolder = scenario.startReplica("b");
    senderHolder.setClusterRecord(
        ClusterRecord.newBuilder().addStandbys(StandbyRegistration.getDefaultInstance()).build());
    scenario.waitUntil(submitAdd(senderHolder, SENDER, 0)::isDone);
    scenario.waitUntil(submitAdd(senderHolder, RECEIVER, 0)::isDone);
    (isSenderBehind ? senderHolder : receiverHolder).getProcess().jumpClock(Duration.ofSeconds(-3));
    scenario.world.runFor(Duration.ofMillis(500));

    scenario.waitUntil(submitAdd(senderHolder, SENDER, -5)::isDone);

    // The sender's version 3 is the start of the attempt.
    ArchiveAudit archive = scenario.audit.getArchive();
    scenario.world.runFor(Duration.ofSeconds(15));
    assertThat(
            List.of(
                archive.getTime(SENDER, 2),
                archive.getTime(RECEIVER, 2),
                archive.getTime(SENDER, 4)))
        .allMatch(time -> time > 0)
        .as(CAUSAL_TIMES)
        .isSorted();
  }

  private CompletableFuture<Empty> submitAdd(SimulatedReplica replica, String key, long amount) {
    var saved = new CompletableFuture<Empty>();
    String id = "add-" + amount;
    scenario.cluster.submitRequest(
        replica,
        id,
        Messages.encodeWrite(Write.of(key, RequestId.of(id), ADD, amount)),
        Scenario.TIMEOUT,
        response -> saved.complete(Empty.INSTANCE));
    return saved;
  }
}
