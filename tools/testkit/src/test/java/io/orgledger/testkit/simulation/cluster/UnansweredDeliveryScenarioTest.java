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
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The receivers of more keys than an outbox has permits stay silent. */
class UnansweredDeliveryScenarioTest {
  private static final int SILENT_KEY_COUNT = 400;

  private final Outbox<Empty, Empty> outbox =
      Outbox.of("outbox", Codec.EMPTY, Codec.EMPTY, (transaction, id, message, answer) -> {});
  private final Command<Empty, Empty> enqueue =
      Command.of(
          "enqueue",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, input) -> {
            transaction.enqueue(outbox, "entry", input);
            return input;
          });
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final Set<String> deliveredKeys = new HashSet<>();
  private boolean isSilent = true;

  /**
   * The webhook sender has a timeout of its own, and so fails an attempt before the outbox does.
   */
  @ParameterizedTest
  @ValueSource(ints = {20, 3600})
  void deliversOtherKeysAtOnceAfterFirstAttemptsHaveFailed(int handlerTimeoutSeconds) {
    Outbox.Handler<Empty, Empty> handler =
        delivery -> {
          var answer = new CompletableFuture<Empty>();
          if (isSilent && delivery.key().startsWith("silent")) {
            world.schedule(
                Duration.ofSeconds(handlerTimeoutSeconds).toNanos(),
                () -> answer.completeExceptionally(new IllegalStateException("timeout")));
          } else {
            deliveredKeys.add(delivery.key());
            answer.complete(Empty.INSTANCE);
          }
          return answer;
        };
    Application application =
        Application.newBuilder().addCommand(enqueue).addOutbox(outbox, handler).build();
    var replica =
        new SimulatedReplica(
            world, "a", world.startProcess("a"), ClusterSettings.DEFAULT, application);
    world.waitUntil(replica::isReady, Scenario.TIMEOUT);
    for (int index = 0; index < SILENT_KEY_COUNT; index++) {
      enqueueEntry(replica, "silent-" + index);
    }
    world.runFor(Duration.ofSeconds(35));

    for (int index = 0; index < 30; index++) {
      enqueueEntry(replica, "other-" + index);
      world.runFor(Duration.ofSeconds(2));
      assertThat(deliveredKeys).contains("other-" + index);
    }

    isSilent = false;
    world.runFor(Duration.ofSeconds(60));
    assertThat(deliveredKeys).hasSize(SILENT_KEY_COUNT + 30);
  }

  private void enqueueEntry(SimulatedReplica replica, String key) {
    var request = Messages.encodeWrite(Write.of(key, RequestId.of("id"), enqueue, Empty.INSTANCE));
    replica
        .getProcess()
        .execute(
            () -> replica.getEngine().submit(request, Scenario.TIMEOUT.toNanos(), response -> {}));
  }
}
