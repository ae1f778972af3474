package io.orgledger.cli;

import io.orgledger.ledger.value.Rejections;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Posts many commands with bounded concurrency. A failure is printed, and the others continue. */
final class BulkWriter implements AutoCloseable {
  /** A command on a cold organization waits for a takeover, so the rate follows the concurrency. */
  private static final int CONCURRENCY_PER_MEMBER = 64;

  private static final int MIN_CONCURRENCY = 128;
  private static final int MAX_CONCURRENCY = 512;
  private static final int PROGRESS_INTERVAL = 10_000;

  private final ReplicaApi api;
  private final PrintWriter err;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final int concurrency;
  private final Semaphore permits;
  private final AtomicLong successCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong unconfirmedCount = new AtomicLong();

  record Outcome(long successCount, long failureCount) {}

  BulkWriter(ReplicaApi api, PrintWriter err) throws IOException, InterruptedException {
    this.api = api;
    this.err = err;
    int memberCount =
        Collections.frequency(api.getJson("/v1/members").findValuesAsText("state"), "joined");
    concurrency =
        Math.max(MIN_CONCURRENCY, Math.min(MAX_CONCURRENCY, CONCURRENCY_PER_MEMBER * memberCount));
    permits = new Semaphore(concurrency);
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
            if (e instanceof ReplicaApi.ProblemException problem
                && problem.code.equals(Rejections.CONFIRMATION_REQUIRED)) {
              unconfirmedCount.incrementAndGet();
            } else {
              reportFailure("POST " + path, e);
            }
          } finally {
            permits.release();
          }
        });
  }

  void reportFailure(String request, Exception cause) {
    failureCount.incrementAndGet();
    err.println(request + ": " + cause.getMessage());
  }

  /** Waits for all submitted commands. */
  Outcome awaitOutcome() throws InterruptedException {
    permits.acquire(concurrency);
    permits.release(concurrency);
    return new Outcome(successCount.get(), failureCount.get());
  }

  /** Returns how many collections their holders refused to resend. They are not failures. */
  long getUnconfirmedCount() {
    return unconfirmedCount.get();
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
