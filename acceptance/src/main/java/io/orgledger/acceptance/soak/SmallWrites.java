package io.orgledger.acceptance.soak;

import static io.orgledger.acceptance.workload.Session.printProgress;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** An open loop of single events to organizations that no burst touches. */
record SmallWrites(SoakClient client, Totals totals) {
  private static final int ORG_COUNT = 300;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int WRITES_PER_PROGRESS_LINE = 200;
  private static final long SLOW_MILLIS = 300;

  void createOrgs() {
    totals.saveEvents(client, IntStream.range(0, ORG_COUNT).mapToObj(this::createEvent).toList());
  }

  /** Returns each write's latency from its scheduled time, retries included. */
  long[] measureLatenciesMillis(Duration duration) {
    long[] latenciesMillis = new long[(int) (duration.toNanos() / INTERVAL_NANOS)];
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    ExecutorService executor = Executors.newCachedThreadPool();
    AtomicInteger slowCount = new AtomicInteger();
    long startNanos = System.nanoTime();
    IntStream.range(0, latenciesMillis.length)
        .forEach(
            index -> {
              long scheduledNanos = startNanos + index * INTERVAL_NANOS;
              while (System.nanoTime() - scheduledNanos < 0) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
              }
              writes.add(
                  CompletableFuture.runAsync(
                      () -> {
                        totals.saveEvents(client, List.of(createEvent(index)));
                        latenciesMillis[index] =
                            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - scheduledNanos);
                        slowCount.addAndGet(latenciesMillis[index] > SLOW_MILLIS ? 1 : 0);
                      },
                      executor));
              if (index % WRITES_PER_PROGRESS_LINE == 0 && slowCount.get() > 0) {
                printProgress(
                    "%d small writes took over %d ms"
                        .formatted(slowCount.getAndSet(0), SLOW_MILLIS));
              }
            });
    writes.forEach(CompletableFuture::join);
    executor.shutdown();
    return latenciesMillis;
  }

  private ObjectNode createEvent(int index) {
    return totals.createEvent("small-" + index % ORG_COUNT, 0, 1, Instant.now());
  }
}
