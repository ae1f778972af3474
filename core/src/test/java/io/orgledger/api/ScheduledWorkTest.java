package io.orgledger.api;

import static io.orgledger.api.Counters.APPLICATION;
import static io.orgledger.api.Counters.KEYS;
import static io.orgledger.api.Counters.SCHEDULE;
import static io.orgledger.api.Counters.readStoredSum;
import static io.orgledger.api.Counters.save;
import static io.orgledger.api.Counters.saveToAllKeys;
import static io.orgledger.api.Counters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Outbox.Delivery;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Timers and the outbox through the whole protocol. */
@Tag("slow")
class ScheduledWorkTest {
  private static final Outbox<Long, Long> PAYMENTS =
      Outbox.of(
          "payments",
          Codec.LONG,
          Codec.LONG,
          (transaction, id, message, cents) -> transaction.add("sum", cents));
  private static final Command<Long, Long> COLLECT =
      Command.of(
          "collect",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, cents) -> {
            transaction.enqueue(PAYMENTS, "invoice-1", cents);
            return cents;
          });

  @Test
  void advanceClockFirstCallsHandlersOfDueAttempts() {
    var decodeStart = new CompletableFuture<Empty>();
    Codec<Long> slowCodec =
        Codec.of(
            Codec.LONG::encode,
            bytes -> {
              decodeStart.complete(Empty.INSTANCE);
              LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
              return Codec.LONG.decode(bytes);
            });
    Application application =
        Application.newBuilder()
            .addCommand(COLLECT)
            .addOutbox(
                Outbox.of(PAYMENTS.name(), slowCodec, Codec.LONG, PAYMENTS.completion()),
                delivery -> CompletableFuture.completedFuture(delivery.message()))
            .build();
    try (var cluster = InMemoryCluster.start(application, 1)) {
      save(cluster.getReplica(0), "acme", COLLECT, 500L);
      waitUntil("the attempt is saved", decodeStart::isDone);

      cluster.advanceClock(Duration.ofDays(30));

      waitUntil("the answer is saved", () -> readStoredSum(cluster, "acme") == 500);
    }
  }

  @Test
  void firesTimersOfIdleKeysOnceAfterWholeFleetIsReplaced() {
    try (var cluster = InMemoryCluster.start(APPLICATION, 2)) {
      saveToAllKeys(
          cluster.getReplica(0), SCHEDULE, Instant.now().plusSeconds(3600).toEpochMilli());
      cluster.getReplicas().forEach(cluster::kill);
      cluster.addReplica(builder -> builder.addApplication(APPLICATION));
      assertThat(KEYS).allMatch(key -> readStoredSum(cluster, key) == 0);

      cluster.advanceClock(Duration.ofHours(1));
      waitUntil("all fire", () -> KEYS.stream().allMatch(key -> readStoredSum(cluster, key) > 0));

      assertThat(KEYS).allMatch(key -> readStoredSum(cluster, key) == 1);
    }
  }

  @Test
  void advanceClockReturnsAfterDueTimersHaveFired() {
    try (var cluster = InMemoryCluster.start(APPLICATION, 2)) {
      saveToAllKeys(
          cluster.getReplica(0), SCHEDULE, Instant.now().plusSeconds(3600).toEpochMilli());
      cluster.kill(cluster.getReplica(1));

      cluster.advanceClock(Duration.ofHours(1));

      assertThat(KEYS).allMatch(key -> readStoredSum(cluster, key) == 1);
    }
  }

  @Test
  void advanceClockRepeatsAttemptOfKilledReplicaBeforeParking() {
    List<Delivery<Long>> deliveries = new CopyOnWriteArrayList<>();
    Application application =
        Application.newBuilder()
            .addCommand(COLLECT)
            .addOutbox(
                PAYMENTS,
                delivery -> {
                  deliveries.add(delivery);
                  return new CompletableFuture<>();
                })
            .build();
    try (var cluster = InMemoryCluster.start(application, 1)) {
      save(cluster.getReplica(0), "acme", COLLECT, 500L);
      waitUntil("the first attempt starts", () -> !deliveries.isEmpty());
      cluster.kill(cluster.getReplica(0));
      cluster.addReplica(builder -> builder.addApplication(application));

      cluster.advanceClock(Duration.ofDays(30));

      assertThat(deliveries).as("attempts after the step").hasSizeGreaterThan(1);
    }
  }

  @Test
  void advanceClockExpiresIdAfterItsWindow() {
    try (var cluster = InMemoryCluster.start(APPLICATION, 1)) {
      Write<Long> write = Write.of("acme", RequestId.of("order"), Counters.ADD, 1L);
      Replica replica = cluster.getReplica(0);
      replica.submit(write, Counters.TIMEOUT).join().requireValue();

      cluster.advanceClock(Duration.ofHours(24));
      assertThat(replica.submit(write, Counters.TIMEOUT).join().requireValue()).isEqualTo(1);
      cluster.advanceClock(Duration.ofHours(1));
      assertThat(replica.submit(write, Counters.TIMEOUT).join().requireValue()).isEqualTo(2);
    }
  }

  @Test
  void redeliversWithSameIdAndHigherRoundAfterHolderCrashes() {
    List<Delivery<Long>> deliveries = new CopyOnWriteArrayList<>();
    Application application =
        Application.newBuilder()
            .addCommand(COLLECT)
            .addOutbox(
                PAYMENTS,
                delivery -> {
                  deliveries.add(delivery);
                  return delivery.attempt() == 1
                      ? new CompletableFuture<>()
                      : CompletableFuture.completedFuture(delivery.message());
                })
            .build();
    try (var cluster = InMemoryCluster.start(application, 1)) {
      save(cluster.getReplica(0), "acme", COLLECT, 500L);
      waitUntil("the first attempt starts", () -> !deliveries.isEmpty());

      cluster.kill(cluster.getReplica(0));
      cluster.addReplica(builder -> builder.addApplication(application));
      cluster.advanceClock(Duration.ofMinutes(1));
      waitUntil("the answer is saved", () -> readStoredSum(cluster, "acme") == 500);

      assertThat(deliveries)
          .containsExactly(
              new Delivery<>("acme", "invoice-1", 1, 1, 500L),
              new Delivery<>("acme", "invoice-1", 2, 2, 500L));
    }
  }
}
