package io.orgledger.internal.execution;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the CPU per write of one in-memory replica, through futures and through batches. Run its
 * main method with the test class path.
 */
final class ExecutionBenchmark {
  private static final int WRITE_COUNT = 1_000_000;
  private static final int KEY_COUNT = 1_000;
  private static final int BATCH_SIZE = 100;
  private static final int MAX_IN_FLIGHT_COUNT = 30_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Command<Long, Empty> RECORD =
      Command.of(
          "record",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, quantity) -> {
            transaction.add("total/api_calls", quantity);
            transaction.add("unbilled/api_calls", quantity);
            return Empty.INSTANCE;
          });

  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
  private final AtomicLong savedCount = new AtomicLong();

  public static void main(String[] arguments) {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    for (int run = 0; run < 8; run++) {
      try (var cluster =
          InMemoryCluster.start(Application.newBuilder().addCommand(RECORD).build(), 1)) {
        new ExecutionBenchmark().measure(cluster.getReplica(0), executor, run % 2 == 0);
      }
    }
    executor.shutdown();
  }

  private void measure(Replica replica, ExecutorService executor, boolean batched) {
    long startNanos = System.nanoTime();
    long startCpuNanos = getCpuNanos();
    for (int start = 0; start < WRITE_COUNT; start += BATCH_SIZE) {
      List<Write<Empty>> writes = new ArrayList<>();
      for (int index = start; index < start + BATCH_SIZE; index++) {
        writes.add(Write.of("key-" + index % KEY_COUNT, RequestId.of("id-" + index), RECORD, 1L));
      }
      permits.acquireUninterruptibly(BATCH_SIZE);
      if (batched) {
        replica.submitAll(writes, TIMEOUT, executor, (index, result) -> recordResult(result));
      } else {
        writes.forEach(write -> replica.submit(write, TIMEOUT).thenAccept(this::recordResult));
      }
    }
    permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
    System.out.printf(
        "%s: %d saved, %.0f writes/s, %.2f us of process CPU per write%n",
        batched ? "submitAll" : "submit",
        savedCount.get(),
        WRITE_COUNT * 1e9 / (System.nanoTime() - startNanos),
        (getCpuNanos() - startCpuNanos) / 1e3 / WRITE_COUNT);
  }

  private void recordResult(WriteResult<Empty> result) {
    savedCount.addAndGet(result.isSaved() ? 1 : 0);
    permits.release();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
        .getProcessCpuTime();
  }
}
