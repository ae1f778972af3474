package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.orgledger.internal.base.MemoryBudget.Account;
import io.orgledger.internal.base.MemoryBudget.Priority;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs the handlers of requests with large bodies, whose parsing would block an event loop for up
 * to a second. Two size classes have their own threads, so that a batch of events does not wait
 * behind values of megabytes. Thread-safe.
 */
public final class BodyWorkers implements AutoCloseable {

  /**
   * Smaller bodies in the queue may hold the memory, so a wait without a timeout could deadlock.
   */
  private static final long MEMORY_TIMEOUT_MILLIS = 1000;

  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(250);

  private final HttpMemory memory;
  private final SizeClass medium;
  private final SizeClass large;

  private record SizeClass(Account account, ExecutorService executor) {}

  public BodyWorkers(HttpMemory memory, int threadCount) {
    this.memory = memory;
    medium = createSizeClass("medium", threadCount);
    large = createSizeClass("large", 1);
  }

  /** Runs {@code handler} on a worker thread, or {@code refusal} if there is no memory for it. */
  void runHandler(int bodyBytes, Runnable handler, Runnable refusal) {
    SizeClass sizeClass = bodyBytes <= HttpMemory.MAX_MEDIUM_BYTES ? medium : large;
    long parsingBytes = (long) bodyBytes * HttpMemory.PARSING_BYTES_PER_BODY_BYTE;
    sizeClass
        .executor()
        .execute(
            () -> {
              long startNanos = System.nanoTime();
              runWithMemory(sizeClass.account(), parsingBytes, handler, refusal);
              if (bodyBytes > HttpMemory.MAX_MEDIUM_BYTES) {
                // Saving a value costs more CPU than parsing it, so values would pile up in the
                // core.
                LockSupport.parkNanos(Math.min(MAX_PAUSE_NANOS, System.nanoTime() - startNanos));
              }
            });
  }

  @Override
  public void close() {
    medium.executor().shutdownNow();
    large.executor().shutdownNow();
  }

  private void runWithMemory(Account account, long byteCount, Runnable handler, Runnable refusal) {
    Reservation reservation = waitForMemory(account, byteCount);
    if (reservation == null) {
      memory.recordRefusal();
      refusal.run();
      return;
    }
    try {
      handler.run();
    } finally {
      reservation.release();
    }
  }

  private static @Nullable Reservation waitForMemory(Account account, long byteCount) {
    CompletableFuture<@Nullable Reservation> granted = new CompletableFuture<>();
    Runnable cancelWait =
        account.reserveAsync(
            byteCount,
            Runnable::run,
            reservation -> {
              if (!granted.complete(reservation)) {
                reservation.release();
              }
            });
    Reservation reservation =
        granted.completeOnTimeout(null, MEMORY_TIMEOUT_MILLIS, MILLISECONDS).join();
    if (reservation == null) {
      cancelWait.run();
    }
    return reservation;
  }

  private SizeClass createSizeClass(String name, int threadCount) {
    return new SizeClass(
        memory.getBudget().getAccount("http_parsing_" + name, Priority.REQUEST),
        Executors.newFixedThreadPool(
            threadCount,
            new DefaultThreadFactory("orgledger-" + name + "-bodies", /* daemon= */ true)));
  }
}
