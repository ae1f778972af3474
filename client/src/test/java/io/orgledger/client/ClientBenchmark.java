package io.orgledger.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.tcp.ClientAccess;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Measures the client and its server side alone: three replicas in this process answer at once. The
 * default test run skips it; select it with {@code -Dtest=ClientBenchmark}.
 */
class ClientBenchmark {
  private static final Command<Long, Long> ADD =
      Command.of("add", 1, Codec.LONG, Codec.LONG, (transaction, input) -> input);
  private static final int MAX_IN_FLIGHT_COUNT = 30_000;
  private static final int KEY_COUNT = 80_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Test
  void measureThroughput() throws Exception {
    ClientAccess access = new ClientAccess(null, null, request -> ClientAccess.Level.API);
    List<ScriptedReplica> replicas =
        LongStream.rangeClosed(1, 3)
            .mapToObj(logId -> new ScriptedReplica(logId, "127.0.0.1", "secret", access))
            .toList();
    View view = new View(replicas.stream().map(replica -> replica.member).toList());
    replicas.forEach(replica -> replica.view = view);
    try (OrgledgerClient client =
        OrgledgerClient.newBuilder().addSeed(replicas.get(0).member.address()).build()) {
      // The first two runs are the warm-up.
      for (int batchSize : List.of(100, 1, 100, 1, 100, 1, 100, 1)) {
        measureRun(client, replicas, batchSize);
      }
    } finally {
      replicas.forEach(replica -> replica.loop.close());
    }
  }

  private static void measureRun(
      OrgledgerClient client, List<ScriptedReplica> replicas, int batchSize) throws Exception {
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    LongAdder savedCount = new LongAdder();
    long writeCount = 0;
    long startProtocolNanos = sumProtocolCpuNanos(replicas);
    Duration startProcessCpu = getProcessCpu();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < SECONDS.toNanos(3)) {
      permits.acquire(batchSize);
      List<Write<Long>> writes = new ArrayList<>(batchSize);
      while (writes.size() < batchSize) {
        String key = "org-" + ThreadLocalRandom.current().nextInt(KEY_COUNT);
        writes.add(Write.of(key, RequestId.of("event-" + writeCount++), ADD, 1L));
      }
      if (batchSize == 1) {
        client
            .submit(writes.get(0), TIMEOUT)
            .thenAccept(result -> recordResult(result.isSaved(), savedCount, permits));
      } else {
        client.submitAll(
            writes,
            TIMEOUT,
            Runnable::run,
            (index, result) -> recordResult(result.isSaved(), savedCount, permits));
      }
    }
    permits.acquire(MAX_IN_FLIGHT_COUNT);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    assertThat(savedCount.sum()).isEqualTo(writeCount);
    System.out.printf(
        "batch size %3d: %,9.0f writes/s, CPU per write: protocol threads %.2f us, process %.2f us%n",
        batchSize,
        (double) writeCount / seconds,
        (double) (sumProtocolCpuNanos(replicas) - startProtocolNanos) / 1e3 / (double) writeCount,
        (double) getProcessCpu().minus(startProcessCpu).toNanos() / 1e3 / (double) writeCount);
  }

  private static void recordResult(boolean isSaved, LongAdder savedCount, Semaphore permits) {
    savedCount.add(isSaved ? 1 : 0);
    permits.release();
  }

  private static Duration getProcessCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long sumProtocolCpuNanos(List<ScriptedReplica> replicas) {
    return replicas.stream()
        .map(
            replica ->
                CompletableFuture.supplyAsync(
                    ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, replica.loop))
        .mapToLong(CompletableFuture::join)
        .sum();
  }
}
