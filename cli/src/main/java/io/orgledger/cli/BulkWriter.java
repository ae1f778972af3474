package io.orgledger.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Posts many commands with bounded concurrency. A failure is printed, and the others continue. */
final class BulkWriter implements AutoCloseable {
  private static final int CONCURRENCY = 128;
  private static final int PROGRESS_INTERVAL = 10_000;

  private final ReplicaApi api;
  private final PrintWriter err;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Semaphore permits = new Semaphore(CONCURRENCY);
  private final AtomicLong successCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();

  record Outcome(long successCount, long failureCount) {}

  BulkWriter(ReplicaApi api, PrintWriter err) {
    this.api = api;
    this.err = err;
  }

  void submitCommand(String path) throws InterruptedException {
    permits.acquire();
    executor.execute(
        () -> {
          try {
            api.postCommand(path);
            long count = successCount.incrementAndGet();
            if (count % PROGRESS_INTERVAL == 0) {
              err.println(count + " requests saved");
            }
          } catch (IOException | InterruptedException | RuntimeException e) {
            failureCount.incrementAndGet();
            err.println("POST " + path + ": " + e.getMessage());
          } finally {
            permits.release();
          }
        });
  }

  /** Waits for all submitted commands. */
  Outcome awaitOutcome() throws InterruptedException {
    permits.acquire(CONCURRENCY);
    permits.release(CONCURRENCY);
    return new Outcome(successCount.get(), failureCount.get());
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
