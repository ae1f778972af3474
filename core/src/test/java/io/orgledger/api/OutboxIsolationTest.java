package io.orgledger.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No attempt times out in these tests, so whatever waits for the stuck outbox waits forever. */
@Timeout(60)
@Tag("slow")
class OutboxIsolationTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Outbox<Empty, Empty> STUCK = createOutbox("stuck");
  private static final Outbox<Empty, Empty> HEALTHY = createOutbox("healthy");
  private static final Command<String, Empty> ENQUEUE =
      Command.of(
          "enqueue",
          1,
          Codec.STRING,
          Codec.EMPTY,
          (transaction, id) -> {
            transaction.enqueue(id.equals("healthy") ? HEALTHY : STUCK, id, Empty.INSTANCE);
            return Empty.INSTANCE;
          });

  private final CompletableFuture<Empty> healthyDelivery = new CompletableFuture<>();
  private final Semaphore startedAttempts = new Semaphore(0);

  @ParameterizedTest
  @CsvSource({"1, 128", "1000, 256"})
  void deliversAnotherOutboxWhileAReceiverIsSilent(int keyCount, int expectedSlotCount)
      throws Exception {
    var answer = new CompletableFuture<Empty>();
    Set<String> attemptedIds = ConcurrentHashMap.newKeySet();
    Outbox.Handler<Empty, Empty> handler =
        delivery -> {
          attemptedIds.add(delivery.id());
          startedAttempts.release();
          return answer;
        };
    try (InMemoryCluster cluster =
        startCluster(handler, builder -> builder.setMaxConcurrentDeliveries(256))) {
      enqueueStuckEntries(cluster.getReplica(0), 1000, keyCount);
      assertThat(startedAttempts.tryAcquire(expectedSlotCount, 20, SECONDS)).isTrue();

      deliverHealthyEntry(cluster.getReplica(0));

      assertThat(attemptedIds).hasSize(expectedSlotCount);
      answer.complete(Empty.INSTANCE);
      assertThat(startedAttempts.tryAcquire(1000 - expectedSlotCount, 20, SECONDS)).isTrue();
      assertThat(attemptedIds).hasSize(1000);
    }
  }

  @Test
  void deliversAnotherKeyWhileOneKeyGetsNoAnswers() throws Exception {
    checkDeliveryOfAnotherKey(1, 20);
  }

  @Test
  void deliversAnotherKeyWhileManyKeysGetNoAnswers() throws Exception {
    checkDeliveryOfAnotherKey(300, 20);
  }

  private void checkDeliveryOfAnotherKey(int stuckKeyCount, int timeoutSeconds) throws Exception {
    var otherKeyDelivery = new CompletableFuture<Empty>();
    Outbox.Handler<Empty, Empty> handler =
        delivery -> {
          startedAttempts.release();
          if (delivery.key().equals("other")) {
            otherKeyDelivery.complete(Empty.INSTANCE);
          }
          return new CompletableFuture<>();
        };
    try (InMemoryCluster cluster = startCluster(handler)) {
      enqueueStuckEntries(cluster.getReplica(0), 1000, stuckKeyCount);
      assertThat(startedAttempts.tryAcquire(stuckKeyCount == 1 ? 128 : 256, 20, SECONDS)).isTrue();
      // This entry is due last, so the key has taken all the slots that it can get.
      deliverHealthyEntry(cluster.getReplica(0));

      cluster.getReplica(0).submit("other", RequestId.random(), ENQUEUE, "e").join().requireValue();

      assertThat(otherKeyDelivery)
          .as("delivery of the other key")
          .succeedsWithin(timeoutSeconds, SECONDS);
    }
  }

  @Test
  void answersWritesAndDeliversAnotherOutboxWhileHandlersBlock() throws Exception {
    var unblock = new Semaphore(0);
    Outbox.Handler<Empty, Empty> handler =
        delivery -> {
          startedAttempts.release();
          unblock.acquireUninterruptibly();
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        };
    int entryCount = 256;
    try (InMemoryCluster cluster = startCluster(handler)) {
      try {
        enqueueStuckEntries(cluster.getReplica(0), entryCount, 1);
        int threadCount = Math.max(4, Runtime.getRuntime().availableProcessors());
        assertThat(startedAttempts.tryAcquire(Math.min(entryCount, threadCount), 20, SECONDS))
            .isTrue();

        deliverHealthyEntry(cluster.getReplica(0));
      } finally {
        unblock.release(entryCount);
      }
    }
  }

  private void deliverHealthyEntry(Replica replica) throws Exception {
    replica.submit("key-0", RequestId.random(), ENQUEUE, "healthy").get(20, SECONDS).requireValue();
    assertThat(healthyDelivery).succeedsWithin(20, SECONDS);
  }

  private static void enqueueStuckEntries(Replica replica, int entryCount, int keyCount) {
    IntStream.range(0, entryCount)
        .mapToObj(
            index ->
                replica.submit("key-" + index % keyCount, RequestId.random(), ENQUEUE, "e" + index))
        .toList()
        .forEach(write -> write.orTimeout(20, SECONDS).join().requireValue());
  }

  private InMemoryCluster startCluster(Outbox.Handler<Empty, Empty> stuckHandler) {
    return startCluster(stuckHandler, builder -> {});
  }

  private InMemoryCluster startCluster(
      Outbox.Handler<Empty, Empty> stuckHandler, Consumer<ReplicaBuilder> configurer) {
    Outbox.Handler<Empty, Empty> healthyHandler =
        delivery -> {
          healthyDelivery.complete(Empty.INSTANCE);
          return healthyDelivery;
        };
    Application application =
        Application.newBuilder()
            .addCommand(ENQUEUE)
            .addOutbox(STUCK, stuckHandler)
            .addOutbox(HEALTHY, healthyHandler)
            .build();
    var cluster = new InMemoryCluster();
    cluster.addReplica(builder -> configurer.accept(builder.addApplication(application)));
    return cluster;
  }

  private static Outbox<Empty, Empty> createOutbox(String name) {
    return Outbox.of(name, Codec.EMPTY, Codec.EMPTY, (transaction, id, message, answer) -> {})
        .withRetryPolicy(new Outbox.RetryPolicy(HOUR, HOUR, HOUR, HOUR));
  }
}
