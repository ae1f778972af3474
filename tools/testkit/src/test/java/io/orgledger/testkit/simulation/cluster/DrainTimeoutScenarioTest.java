package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A drain ends within its timeout, whatever it waits for. */
class DrainTimeoutScenarioTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Outbox<Empty, Empty> PAYMENTS =
      Outbox.of("payments", Codec.EMPTY, Codec.EMPTY, (transaction, id, message, answer) -> {})
          .withRetryPolicy(new Outbox.RetryPolicy(HOUR, HOUR, HOUR, Duration.ofDays(1)));
  private static final Command<Empty, Empty> COLLECT =
      Command.of(
          "collect",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, input) -> {
            transaction.enqueue(PAYMENTS, "invoice-1", input);
            return input;
          });

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);
  private final List<Outbox.Delivery<Empty>> deliveries = new ArrayList<>();
  private SimulatedReplica holder;
  private SimulatedReplica successor;

  @BeforeEach
  void startUnansweredAttempt() {
    scenario.cluster.setOtherApplication(
        Application.newBuilder()
            .addCommand(COLLECT)
            .addOutbox(
                PAYMENTS,
                delivery -> {
                  deliveries.add(delivery);
                  return new CompletableFuture<>();
                })
            .build());
    holder = scenario.startReplica("a");
    successor = scenario.startReplica("b");
    scenario.cluster.submitRequest(
        holder,
        "collect",
        Messages.encodeWrite(Write.of(Scenario.KEY, RequestId.of("id"), COLLECT, Empty.INSTANCE)),
        Scenario.TIMEOUT,
        response -> {});
    scenario.waitUntil(() -> deliveries.size() == 1);
  }

  @Test
  void endsWhileAnAttemptIsUnanswered() {
    assertThat(measureDrain(Duration.ofSeconds(3)))
        .isBetween(Duration.ofMillis(1500), Duration.ofSeconds(3));

    scenario.waitUntil(() -> deliveries.size() == 2);
  }

  @Test
  void endsWhileTheSuccessorIsPaused() {
    successor.getProcess().pause();

    assertThat(measureDrain(Duration.ofSeconds(1)))
        .isBetween(Duration.ofMillis(500), Duration.ofSeconds(1));
  }

  private Duration measureDrain(Duration timeout) {
    long startNanos = scenario.world.getNanos();
    holder.drain(timeout);
    scenario.waitUntil(() -> !holder.getProcess().isAlive());
    return Duration.ofNanos(scenario.world.getNanos() - startNanos);
  }
}
