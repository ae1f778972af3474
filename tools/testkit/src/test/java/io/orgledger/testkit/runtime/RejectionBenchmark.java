package io.orgledger.testkit.runtime;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult.Status;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.RequestType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Compares saved and rejected writes in a closed loop, on three replicas and an emulator with the
 * latency of S3 Standard, all in this process. The argument is an empty directory.
 *
 * <pre>
 * java -Xmx4g -cp 'target/launcher/latest/lib/*' \
 *   testkit/src/test/java/io/orgledger/testkit/runtime/RejectionBenchmark.java "$(mktemp -d)"
 * </pre>
 */
public final class RejectionBenchmark {
  private static final int REPLICA_COUNT = 3;
  private static final int KEY_COUNT = 1_000;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(4);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, cents) -> {
            long balance = transaction.add("balance", cents);
            if (balance < 0) {
              throw new RejectedException("credit_limit", "the balance would be " + balance);
            }
            return balance;
          });

  private RejectionBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    EmulatorOptions options =
        new EmulatorOptions(Path.of(arguments[0]), "ledger")
            .setLatencyModel(LatencyModel.S3_STANDARD);
    List<Replica> replicas = new ArrayList<>();
    try (Emulator emulator = Emulator.start(options)) {
      StoreLocation store =
          StoreLocation.newBuilder()
              .addUrl("s3://ledger/rejections")
              .addEndpoint(emulator.getEndpoint().toString())
              .build();
      for (int index = 0; index < REPLICA_COUNT; index++) {
        replicas.add(
            Replica.newBuilder().setName("r" + index).setStore(store).addCommand(ADD).build());
        replicas.get(index).start();
      }
      runPhase(replicas, Status.SAVED, 4_096);
      runPhase(replicas, Status.REJECTED, 4_096);
      AdminClient admin = new AdminClient(emulator.getEndpoint());
      for (int concurrency : new int[] {1, 64, 4_096}) {
        for (Status status : List.of(Status.SAVED, Status.REJECTED)) {
          var before = admin.getStats().requests();
          long startNanos = System.nanoTime();
          Histogram latencyMicros = runPhase(replicas, status, concurrency);
          double seconds = (System.nanoTime() - startNanos) / 1e9;
          var after = admin.getStats().requests();
          System.out.printf(
              "%-8s concurrency=%d per_second=%.0f p50_ms=%.0f p99_ms=%.0f puts/s=%.0f gets/s=%.0f%n",
              status,
              concurrency,
              latencyMicros.getTotalCount() / seconds,
              latencyMicros.getValueAtPercentile(50) / 1e3,
              latencyMicros.getValueAtPercentile(99) / 1e3,
              (after.get(RequestType.PUT) - before.get(RequestType.PUT)) / seconds,
              (after.get(RequestType.GET) - before.get(RequestType.GET)) / seconds);
        }
      }
    }
    // The replicas have nothing to hand off to.
    System.exit(0);
  }

  private static Histogram runPhase(List<Replica> replicas, Status expected, int concurrency)
      throws InterruptedException {
    Histogram latencyMicros = new ConcurrentHistogram(3);
    BlockingQueue<Status> results = new ArrayBlockingQueue<>(concurrency);
    long endNanos = System.nanoTime() + PHASE_DURATION.toNanos();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int pendingCount = 0;
    do {
      for (; pendingCount < concurrency && System.nanoTime() < endNanos; pendingCount++) {
        Write<Long> write =
            Write.of(
                "org-" + random.nextInt(KEY_COUNT),
                new RequestId(random.nextLong(), random.nextInt(), null),
                ADD,
                expected == Status.SAVED ? 1L : -1_000_000_000L);
        long startNanos = System.nanoTime();
        replicas
            .get(random.nextInt(REPLICA_COUNT))
            .submitAll(
                List.of(write),
                TIMEOUT,
                Runnable::run,
                (index, result) -> {
                  latencyMicros.recordValue((System.nanoTime() - startNanos) / 1_000);
                  results.add(result.status());
                });
      }
      Status status = results.take();
      if (status != expected) {
        System.err.println("expected " + expected + ", got " + status);
        System.exit(1);
      }
    } while (--pendingCount > 0 || System.nanoTime() < endNanos);
    return latencyMicros;
  }
}
