package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An outbox entry that a lossy promotion has parked before its first attempt. */
class ParkedDeliveryScenarioTest {
  private static final String DELIVERED_IDS = "ids that were delivered after the retry";
  private static final Duration MAX_AGE = Duration.ofMinutes(1);
  private static final Outbox<Empty, Empty> OUTBOX =
      Outbox.of("webhooks", Codec.EMPTY, Codec.EMPTY, (transaction, id, message, answer) -> {})
          .withRetryPolicy(
              new Outbox.RetryPolicy(
                  /* attemptTimeout= */ Duration.ofSeconds(5),
                  /* initialBackoff= */ Duration.ofSeconds(1),
                  /* maxBackoff= */ Duration.ofSeconds(10),
                  MAX_AGE));

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final List<String> deliveredIds = new ArrayList<>();
  private Consumer<Transaction> nextAction = transaction -> {};
  private final Command<Empty, Empty> runAction =
      Command.of(
          "run",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            nextAction.accept(transaction);
            return Empty.INSTANCE;
          });

  @Test
  void deliversEntryAfterRetry() {
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(runAction)
            .addOutbox(
                OUTBOX,
                delivery -> {
                  deliveredIds.add(delivery.id());
                  return CompletableFuture.completedStage(Empty.INSTANCE);
                })
            .build());
    SimulatedReplica holder = scenario.startReplica("a");
    saveAction(holder, "pause", transaction -> transaction.setPaused(true));
    saveAction(holder, "enqueue", transaction -> transaction.enqueue(OUTBOX, "id", Empty.INSTANCE));
    scenario.world.runFor(MAX_AGE.multipliedBy(2));
    holder.setClusterRecord(
        ClusterRecord.newBuilder().setLostAttemptsMillis(scenario.world.getWallMillis()).build());
    saveAction(holder, "resume", transaction -> transaction.setPaused(false));
    scenario.world.runFor(Scenario.TIMEOUT);
    assertThat(holder.getMetric("outbox_parked_total")).isEqualTo(1);

    saveAction(holder, "retry", transaction -> transaction.retryOutboxEntry(OUTBOX, "id"));
    scenario.world.runFor(Scenario.TIMEOUT);

    assertThat(deliveredIds).as(DELIVERED_IDS).containsExactly("id");
  }

  private void saveAction(SimulatedReplica holder, String id, Consumer<Transaction> action) {
    nextAction = action;
    Request request =
        Messages.encodeWrite(Write.of("acme", RequestId.of(id), runAction, Empty.INSTANCE));
    Call call =
        scenario.cluster.submitRequest(
            holder, request.getOperation(), request, Scenario.TIMEOUT, response -> {});
    assertThat(scenario.waitForResponse(call).getResponse().getStatus())
        .isEqualTo(Response.Status.STATUS_SAVED);
  }
}
