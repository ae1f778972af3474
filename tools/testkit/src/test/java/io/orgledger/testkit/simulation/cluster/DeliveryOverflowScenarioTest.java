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
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The first attempts of many keys get no answer. */
@Tag("slow")
class DeliveryOverflowScenarioTest {
  private static final String ANSWERED_KEYS = "the answered keys";

  private final Outbox<byte[], Empty> outbox =
      Outbox.of("outbox", Codec.BYTES, Codec.EMPTY, (transaction, id, message, answer) -> {});
  private final Command<Long, Empty> enqueue =
      Command.of(
          "enqueue",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, messageBytes) -> {
            transaction.enqueue(outbox, "entry", new byte[Math.toIntExact(messageBytes)]);
            return Empty.INSTANCE;
          });
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedReplica replica =
      new SimulatedReplica(
          world,
          "a",
          world.startProcess("a"),
          ClusterSettings.DEFAULT,
          Application.newBuilder().addCommand(enqueue).addOutbox(outbox, this::deliver).build());
  private final Set<String> answeredKeys = new HashSet<>();
  private Duration answerDelay = Duration.ofMillis(100);
  private int inFlightCount;
  private int maxInFlightCount;

  DeliveryOverflowScenarioTest() {
    world.waitUntil(replica::isReady, Scenario.TIMEOUT);
  }

  @Test
  void deliversKeyAfterSilentKeysHaveTakenAllPermits() {
    assertDeliversAfterSilentKeys(600, /* messageBytes= */ 100);
  }

  @Test
  void deliversSmallMessageAfterSilentKeysHaveTakenAllMemory() {
    assertDeliversAfterSilentKeys(200, /* messageBytes= */ 256 << 10);
  }

  @Test
  void deliversKeysAmongSilentKeys() {
    assertDeliversAmongSilentKeys(600);
  }

  @Test
  @ExpectedFailure(message = ANSWERED_KEYS)
  void deliversKeysAmongMoreSilentKeysThanOverflowLimit() {
    assertDeliversAmongSilentKeys(1200);
  }

  @Test
  void addsOneAttemptEachSecondWhileReceiverIsSlow() {
    answerDelay = Duration.ofSeconds(5);

    for (int index = 0; index < 2000; index++) {
      enqueueEntry("key-" + index, 100);
    }
    world.runFor(Duration.ofSeconds(60));

    assertThat(answeredKeys).hasSize(2000);
    assertThat(maxInFlightCount).isBetween(256, 256 + 5);
  }

  private void assertDeliversAfterSilentKeys(int silentKeyCount, int messageBytes) {
    for (int index = 0; index < silentKeyCount; index++) {
      enqueueEntry("silent-" + index, messageBytes);
      world.runFor(Duration.ofMillis(10));
    }
    world.runFor(Duration.ofSeconds(3));

    enqueueEntry("other", 100);
    world.runFor(Duration.ofSeconds(2));

    assertThat(answeredKeys).as(ANSWERED_KEYS).containsExactly("other");
  }

  private void assertDeliversAmongSilentKeys(int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      enqueueEntry("silent-" + index, 100);
      enqueueEntry("other-" + index, 100);
      world.runFor(Duration.ofMillis(2));
    }
    world.runFor(Duration.ofSeconds(10));

    assertThat(answeredKeys.size()).as(ANSWERED_KEYS).isEqualTo(keyCount);
  }

  private CompletionStage<Empty> deliver(Outbox.Delivery<byte[]> delivery) {
    maxInFlightCount = Math.max(maxInFlightCount, ++inFlightCount);
    var answer = new CompletableFuture<Empty>();
    if (!delivery.key().startsWith("silent")) {
      world.schedule(
          answerDelay.toNanos(),
          () -> {
            inFlightCount--;
            answeredKeys.add(delivery.key());
            answer.complete(Empty.INSTANCE);
          });
    }
    return answer;
  }

  private void enqueueEntry(String key, long messageBytes) {
    var request = Messages.encodeWrite(Write.of(key, RequestId.of("id"), enqueue, messageBytes));
    replica
        .getProcess()
        .execute(
            () -> replica.getEngine().submit(request, Scenario.TIMEOUT.toNanos(), response -> {}));
  }
}
