package io.orgledger.api;

import static io.orgledger.api.Counters.readStoredSum;
import static io.orgledger.api.Counters.save;
import static io.orgledger.api.Counters.saveToAllKeys;
import static io.orgledger.api.Counters.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Outbox.Delivery;
import io.orgledger.api.Outbox.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The testkit's {@code DrainTimeoutScenarioTest} also measures drains, in virtual time. */
@Timeout(60)
@Tag("slow")
class GracefulStopTest {
  private static final int BELOW_DEFAULT_DRAIN_SECONDS = 15;
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Outbox<Long, Long> PAYMENTS =
      Outbox.of(
              "payments",
              Codec.LONG,
              Codec.LONG,
              (transaction, id, message, cents) -> transaction.add("sum", cents))
          .withRetryPolicy(new RetryPolicy(HOUR, HOUR, HOUR, Duration.ofDays(1)));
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

  private final List<Delivery<Long>> deliveries = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Long> firstAnswer = new CompletableFuture<>();
  private final Application application =
      Application.newBuilder()
          .addCommand(COLLECT)
          .addOutbox(
              PAYMENTS,
              delivery -> {
                deliveries.add(delivery);
                return delivery.attempt() == 1
                    ? firstAnswer
                    : CompletableFuture.completedFuture(delivery.message());
              })
          .build();

  @AutoClose private final InMemoryCluster cluster = InMemoryCluster.start(application, 1);
  private final Replica replica = cluster.getReplica(0);

  @Test
  void savesTheAnswerOfAnAttemptThatOutlastsTheHandoffOfItsKey() {
    startAttempt();
    addSuccessor();
    replica.handOffKeys(Duration.ofSeconds(20));
    firstAnswer.completeOnTimeout(700L, 2, SECONDS);

    replica.close();

    assertThat(readStoredSum(cluster, "acme")).isEqualTo(700);
    assertThat(deliveries).hasSize(1);
  }

  @Test
  @Timeout(BELOW_DEFAULT_DRAIN_SECONDS)
  void makesAnAttemptThatOutlastsTheDrainDueAtOnce() {
    startAttempt();
    addSuccessor();

    assertThat(measureDrain(Duration.ofSeconds(3))).isLessThan(Duration.ofMillis(3200));

    waitUntil("the second attempt is saved", () -> readStoredSum(cluster, "acme") == 700);
    assertThat(deliveries).extracting(Delivery::attempt).containsExactly(1, 2);
  }

  @Test
  void makesAnAttemptOfTheLastReplicaDueForTheNextStart() {
    startAttempt();
    replica.drain(Duration.ofSeconds(2));
    assertThat(deliveries).hasSize(1);

    addSuccessor();

    waitUntil("the second attempt is saved", () -> readStoredSum(cluster, "acme") == 700);
  }

  @Test
  void keepsTheDeadlineOfAnAbandonedAttemptWhoseReceiverMayStillAct() {
    Query<Empty, Long> countAttempts =
        Query.of(
            "attempts",
            1,
            Codec.EMPTY,
            Codec.LONG,
            (view, input) -> view.findAttemptDeadline(PAYMENTS, "invoice-1") == null ? 0L : 1L);
    startAttempt();
    replica.drain(Duration.ofSeconds(2));

    Replica withoutOutbox = cluster.addReplica(builder -> builder.addQuery(countAttempts));

    assertThat(withoutOutbox.query("acme", countAttempts, Empty.INSTANCE).join().requireValue())
        .isEqualTo(1);
  }

  @Test
  void drainsWhenAnInterruptedThreadCloses() {
    startAttempt();
    firstAnswer.completeOnTimeout(700L, 1, SECONDS);

    Thread.currentThread().interrupt();
    replica.close();

    assertThat(Thread.interrupted()).isTrue();
    assertThat(readStoredSum(cluster, "acme")).isEqualTo(700);
  }

  @Test
  @Timeout(BELOW_DEFAULT_DRAIN_SECONDS)
  void endsTheDrainAtItsTimeoutWhileTheSuccessorIsBlocked() throws InterruptedException {
    saveToAllKeys(replica, COLLECT, 1L);
    var blocked = new CountDownLatch(1);
    var release = new CompletableFuture<Void>();
    Query<Empty, Empty> blockingQuery =
        Query.of(
            "block",
            1,
            Codec.EMPTY,
            Codec.EMPTY,
            (view, none) -> {
              blocked.countDown();
              release.join();
              return none;
            });
    Replica successor = addSuccessor();
    save(successor, "acme", COLLECT, 1L);
    // A store query runs on the protocol thread of the reader's replica.
    var unused = successor.getStoreReader().query("absent", blockingQuery, Empty.INSTANCE);
    blocked.await();
    try {
      assertThat(measureDrain(Duration.ofSeconds(1))).isLessThan(Duration.ofMillis(1300));
    } finally {
      release.complete(null);
    }
  }

  private void startAttempt() {
    save(replica, "acme", COLLECT, 700L);
    waitUntil("the first attempt starts", () -> deliveries.size() == 1);
  }

  private Duration measureDrain(Duration timeout) {
    return StallFreeStopwatch.measureDuration(() -> replica.drain(timeout));
  }

  private Replica addSuccessor() {
    return cluster.addReplica(builder -> builder.addApplication(application));
  }
}
