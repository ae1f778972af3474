package io.orgledger.api;

import static io.orgledger.api.Counters.ADD;
import static io.orgledger.api.Counters.APPLICATION;
import static io.orgledger.api.Counters.KEYS;
import static io.orgledger.api.Counters.SUM;
import static io.orgledger.api.Counters.TIMEOUT;
import static io.orgledger.api.Counters.readStoredSum;
import static io.orgledger.api.Counters.save;
import static io.orgledger.api.Counters.saveToAllKeys;
import static io.orgledger.api.Counters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.orgledger.api.WriteResult.Status;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReplicaTest {
  private final InMemoryCluster cluster = new InMemoryCluster();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void recognizesRetryThroughAnotherReplicaAfterCrash() {
    Replica first = addReplica();
    WriteResult<Long> saved = first.submit("acme", RequestId.of("order-1"), ADD, 5L).join();
    cluster.kill(first);
    Replica second = addReplica();

    WriteResult<Long> retried =
        second.submit(Write.of("acme", RequestId.of("order-1"), ADD, 5L), TIMEOUT).join();

    assertThat(saved).isEqualTo(new WriteResult<>(Status.SAVED, 1, 1, 5L, "", ""));
    assertThat(retried).isEqualTo(new WriteResult<>(Status.DUPLICATE, 1, 1, 5L, "", ""));
    assertThat(second.query("acme", SUM, Empty.INSTANCE).join())
        .isEqualTo(new QueryResult<>(QueryResult.Status.OK, 2, 1, 5L, "", ""));
  }

  @Test
  void deliversEachResultOfBatchOnceInFewTasks() {
    Replica replica = addReplica();
    addReplica();
    List<Write<Long>> writes = createWrites(4000);
    AtomicInteger taskCount = new AtomicInteger();
    Executor executor =
        task -> {
          taskCount.incrementAndGet();
          task.run();
        };
    Queue<Integer> savedIndexes = new ConcurrentLinkedQueue<>();

    replica.submitAll(
        writes,
        TIMEOUT,
        executor,
        (index, result) -> {
          savedIndexes.add(result.status() == Status.SAVED ? index : -1);
          if (index == 0) {
            throw new IllegalStateException("a failing listener must not affect other results");
          }
        });
    waitUntil("all results arrive", () -> savedIndexes.size() == writes.size());

    assertThat(savedIndexes.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, writes.size()).boxed().toList());
    assertThat(taskCount).hasValueLessThan(writes.size() / 10);
    assertThat(KEYS).allMatch(key -> readStoredSum(cluster, key) == writes.size() / KEYS.size());
  }

  @Test
  void neverReportsAppliedWriteAsUnavailableWhenKilled() {
    Replica victim = addReplica();
    saveToAllKeys(victim, ADD, 0L);
    List<Write<Long>> writes = createWrites(4000);
    var futures = writes.stream().map(write -> victim.submit(write, TIMEOUT)).toList();
    cluster.kill(victim);
    Replica successor = addReplica();

    var retries = writes.stream().map(write -> successor.submit(write, TIMEOUT)).toList();

    for (int index = 0; index < writes.size(); index++) {
      Status retried = retries.get(index).join().status();
      switch (futures.get(index).join().status()) {
        case SAVED -> assertThat(retried).isEqualTo(Status.DUPLICATE);
        case UNAVAILABLE -> assertThat(retried).isEqualTo(Status.SAVED);
        default -> assertThat(retried).isIn(Status.SAVED, Status.DUPLICATE);
      }
    }
    assertThat(KEYS).allMatch(key -> readStoredSum(cluster, key) == writes.size() / KEYS.size());
  }

  @Test
  void letsCallbackWaitForAnotherRequest() {
    Replica replica = addReplica();

    CompletableFuture<Long> sum =
        replica
            .submit("acme", RequestId.random(), ADD, 1L)
            .thenApply(result -> save(replica, "acme", ADD, 1L));

    assertThat(sum).succeedsWithin(TIMEOUT).isEqualTo(2L);
  }

  @Test
  void rejectsOversizedInputBeforeSendingIt() {
    var write =
        new Write<>("acme", RequestId.random(), ADD, new byte[Limits.MAX_INPUT_BYTES + 1], 1);

    assertThat(addReplica().submit(write, TIMEOUT).join().errorCode())
        .isEqualTo(ErrorCodes.LIMIT_EXCEEDED);
  }

  @Test
  void notifiesListenersOfRoundsAcrossHandoff() {
    Queue<String> firstEvents = new ConcurrentLinkedQueue<>();
    Queue<String> secondEvents = new ConcurrentLinkedQueue<>();
    Replica first = addListeningReplica(firstEvents);
    save(first, "acme", ADD, 1L);
    Replica second = addListeningReplica(secondEvents);

    cluster.stop(first);
    save(second, "acme", ADD, 1L);
    waitUntil("all events arrive", () -> firstEvents.size() + secondEvents.size() == 3);

    assertThat(firstEvents).containsExactly("acquired acme 1", "lost acme 1");
    assertThat(secondEvents).containsExactly("acquired acme 2");
    assertThat(second.getRecentHandoffs().join()).extracting(Handoff::round).containsExactly(2L);
  }

  @Test
  void explainsKeyAndReportsMembers() {
    Replica replica = addReplica();
    save(replica, "acme", ADD, 1L);

    QueryResult<KeyExplanation> explanation = replica.explain("acme").join();

    assertThat(explanation.version()).isEqualTo(1);
    assertThat(explanation.requireValue().holder()).isEqualTo(replica.getName());
    assertThat(replica.getMembers().join())
        .extracting(MemberInfo::address)
        .containsExactly(replica.getAddress());
    assertThat(replica.getMetrics().join()).containsKey("slow_commands_total{command=\"add\"}");
  }

  @Test
  void reportsFatalErrorWhenAnotherProcessTakesName() {
    CompletableFuture<OrgledgerException> fatalError = new CompletableFuture<>();
    Replica superseded =
        cluster.addReplica(
            builder -> builder.setName("a").setFatalErrorHandler(fatalError::complete));

    cluster.addReplica(builder -> builder.setName("a"));

    assertThat(fatalError).succeedsWithin(TIMEOUT);
    assertStopped(superseded);
  }

  @Test
  void refusesRequestsAfterClose() {
    Replica replica = addReplica();
    assertThat(replica.isReady()).isTrue();

    replica.drain(TIMEOUT);
    assertThat(replica.isReady()).isFalse();
    replica.close();
    replica.close();

    assertStopped(replica);
    assertThatIllegalStateException().isThrownBy(replica::start);
  }

  private static void assertStopped(Replica replica) {
    assertThat(replica.isReady()).isFalse();
    assertThat(replica.submit("acme", RequestId.random(), ADD, 1L).join().status())
        .isEqualTo(Status.UNAVAILABLE);
    assertThat(replica.getMetrics())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(OrgledgerException.class);
    assertThat(replica.getStoreReader().listKeys(null, 1)).isCompletedExceptionally();
  }

  private Replica addReplica() {
    return cluster.addReplica(builder -> builder.addApplication(APPLICATION));
  }

  private Replica addListeningReplica(Queue<String> events) {
    OwnershipListener listener =
        new OwnershipListener() {
          @Override
          public void onKeyAcquired(String key, long round) {
            events.add("acquired " + key + " " + round);
          }

          @Override
          public void onKeyLost(String key, long round) {
            events.add("lost " + key + " " + round);
          }
        };
    return cluster.addReplica(
        builder -> builder.addApplication(APPLICATION).addOwnershipListener(listener));
  }

  private static List<Write<Long>> createWrites(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index -> Write.of(KEYS.get(index % KEYS.size()), RequestId.of("id-" + index), ADD, 1L))
        .toList();
  }
}
