package io.orgledger.api;

import static io.orgledger.api.Counters.ADD;
import static io.orgledger.api.Counters.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What callers get from a replica that is saturated, closing or closed. */
@Timeout(60)
class ReplicaRefusalTest {
  @Test
  void answersOverloadedForAFullQueueAndTimeoutForAnExpiredRequest() throws Exception {
    CountDownLatch blocked = new CountDownLatch(1);
    Semaphore resumed = new Semaphore(0);
    Command<Empty, Empty> block =
        Command.of(
            "block",
            1,
            Codec.EMPTY,
            Codec.EMPTY,
            (transaction, input) -> {
              blocked.countDown();
              resumed.acquireUninterruptibly();
              return input;
            });
    Application application = Application.newBuilder().addCommand(ADD).addCommand(block).build();
    try (InMemoryCluster cluster = new InMemoryCluster()) {
      Replica replica =
          cluster.addReplica(
              builder -> builder.addApplication(application).setMemoryBudgetBytes(1 << 20));
      Object unused = replica.submit("acme", RequestId.random(), block, Empty.INSTANCE);
      blocked.await();
      Duration shortTimeout = Duration.ofNanos(1);
      CompletableFuture<WriteResult<Long>> expired = replica.submit(createWrite(), shortTimeout);
      // The watchdog removes expired requests, so the ones that fill the queue must not expire.
      for (int count = 0; count < 4000; count++) {
        unused = replica.submit(createWrite(), TIMEOUT);
      }

      WriteResult<Long> refused = replica.submit(createWrite(), TIMEOUT).join();
      resumed.release();

      assertThat(refused.status()).isEqualTo(WriteResult.Status.UNAVAILABLE);
      assertThat(refused.errorCode()).isEqualTo(ErrorCodes.OVERLOADED);
      assertThat(expired.join().errorCode()).isEqualTo(ErrorCodes.TIMEOUT);
    }
  }

  @Test
  void servesOtherKeysBeforeTheBacklogOfAnExpensiveKey() {
    AtomicInteger runCount = new AtomicInteger();
    Command<Empty, Empty> expensive =
        Command.of(
            "expensive",
            1,
            Codec.EMPTY,
            Codec.EMPTY,
            (transaction, input) -> {
              if (runCount.getAndIncrement() >= 0) {
                LockSupport.parkNanos(Duration.ofMillis(3).toNanos());
              }
              return input;
            });
    Application application =
        Application.newBuilder().addCommand(ADD).addCommand(expensive).build();
    try (InMemoryCluster cluster = InMemoryCluster.start(application, 1)) {
      Replica replica = cluster.getReplica(0);
      replica.submit("flood", RequestId.random(), ADD, 1L).join();
      replica.submit(createWrite(), TIMEOUT).join();
      List<CompletableFuture<WriteResult<Empty>>> backlog =
          IntStream.range(0, 2000)
              .mapToObj(
                  index -> replica.submit("flood", RequestId.random(), expensive, Empty.INSTANCE))
              .toList();

      assertThat(replica.submit(createWrite(), TIMEOUT).join().isSaved()).isTrue();

      // A negative count makes the remaining commands quick.
      assertThat(runCount.getAndSet(Integer.MIN_VALUE)).isLessThan(500);
      assertThat(backlog).allMatch(future -> future.join().isSaved());
    }
  }

  @Test
  void deliversEveryResultBeforeCloseReturnsAndThenAnswersStopped() {
    ExecutorService singleThread = Executors.newSingleThreadExecutor();
    try (InMemoryCluster cluster = InMemoryCluster.start(Counters.APPLICATION, 1)) {
      Replica replica = cluster.getReplica(0);
      AtomicInteger deliveredCount = new AtomicInteger();
      Runnable handleResultSlowly =
          () -> {
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
            deliveredCount.incrementAndGet();
          };
      List<Write<Long>> writes = IntStream.range(0, 1_000).mapToObj(id -> createWrite()).toList();
      replica.submitAll(
          writes.subList(0, 400),
          TIMEOUT,
          singleThread,
          (index, result) -> handleResultSlowly.run());
      for (Write<Long> write : writes.subList(400, 1_000)) {
        Object unused = replica.submit(write, TIMEOUT).thenRun(handleResultSlowly);
      }

      cluster.stop(replica);

      assertThat(deliveredCount).hasValue(1_000);
      assertThat(replica.submit(createWrite(), TIMEOUT).join().errorCode())
          .isEqualTo(ErrorCodes.STOPPED);
    } finally {
      singleThread.shutdown();
    }
  }

  private static Write<Long> createWrite() {
    return Write.of("acme", RequestId.random(), ADD, 1L);
  }
}
