package io.orgledger.api;

import static io.orgledger.api.Counters.ADD;
import static io.orgledger.api.Counters.APPLICATION;
import static io.orgledger.api.Counters.KEYS;
import static io.orgledger.api.Counters.SCHEDULE;
import static io.orgledger.api.Counters.TIMEOUT;
import static io.orgledger.api.Counters.readStoredSum;
import static io.orgledger.api.Counters.saveToAllKeys;
import static io.orgledger.api.Counters.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SeveralEnginesTest {
  private final InMemoryCluster cluster = new InMemoryCluster();
  private final Set<Thread> commandThreads = ConcurrentHashMap.newKeySet();
  private final Command<Long, Long> echo =
      Command.of(
          "echo",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, input) -> {
            commandThreads.add(Thread.currentThread());
            return input;
          });

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void runsBatchOnAllEnginesAndReportsEachResultAtItsIndex() {
    Replica replica = addReplica(3);
    List<Write<Long>> writes =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    Write.of(KEYS.get(index % KEYS.size()), RequestId.random(), echo, (long) index))
            .toList();
    Map<Integer, WriteResult<Long>> results = new ConcurrentHashMap<>();

    replica.submitAll(writes, TIMEOUT, Runnable::run, results::put);
    waitUntil("all results arrive", () -> results.size() == writes.size());

    results.forEach((index, result) -> assertThat(result.requireValue()).isEqualTo((long) index));
    assertThat(commandThreads).hasSize(3);
  }

  @Test
  void reportsOneMemberAndKeysOfAllEngines() {
    Replica replica = addReplica(3);

    saveToAllKeys(replica, ADD, 1L);

    assertThat(replica.getMembers().join()).hasSize(1);
    assertThat(replica.getMetrics().join())
        .containsEntry("engines", 3L)
        .containsEntry("held_keys", (long) KEYS.size());
    assertThat(replica.getRecentHandoffs().join()).extracting(Handoff::key).containsAll(KEYS);
  }

  @Test
  void keepsWritesAndTimersAcrossKillAndDrain() {
    Replica killed = addReplica(3);
    saveToAllKeys(killed, ADD, 1L);
    saveToAllKeys(killed, SCHEDULE, System.currentTimeMillis() + Duration.ofHours(1).toMillis());
    cluster.kill(killed);
    Replica drained = addReplica(2);
    saveToAllKeys(drained, ADD, 1L);
    addReplica(4);
    cluster.stop(drained);

    cluster.advanceClock(Duration.ofHours(2));

    assertThat(KEYS).allMatch(key -> readStoredSum(cluster, key) == 3);
  }

  @Test
  void answersEveryRequestWhenKilled() {
    Replica replica = addReplica(3);
    var futures =
        IntStream.range(0, 3000)
            .mapToObj(
                index ->
                    replica.submit(
                        Write.of(KEYS.get(index % KEYS.size()), RequestId.random(), ADD, 1L),
                        Duration.ofHours(1)))
            .toList();

    cluster.kill(replica);

    futures.forEach(future -> assertThat(future).succeedsWithin(TIMEOUT));
  }

  @Test
  void givesWholeBudgetToOneEngineBelowFeatureLevel3() {
    cluster.setFeatureLevel(2);
    Map<String, Long> expected = addReplica(1).getMetrics().join();

    assertThat(addReplica(4).getMetrics().join())
        .containsEntry("engines", 1L)
        .containsEntry("memory_limit_bytes", expected.get("memory_limit_bytes"));
  }

  @Test
  void dividesLimitsAmongEngines() {
    Map<String, Long> single = addReplica(1).getMetrics().join();

    Map<String, Long> divided = addReplica(4).getMetrics().join();

    for (String series : List.of("memory_limit_bytes", "max_held_keys")) {
      assertThat(divided.get(series)).isBetween(single.get(series) - 3, single.get(series));
    }
  }

  @Test
  void rejectsEngineCountOutsideRange() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Replica.newBuilder().setEngineCount(17))
        .withMessage("engineCount must be from 1 to 16, got 17");
  }

  private Replica addReplica(int engineCount) {
    return cluster.addReplica(
        builder ->
            builder.addApplication(APPLICATION).addCommand(echo).setEngineCount(engineCount));
  }
}
