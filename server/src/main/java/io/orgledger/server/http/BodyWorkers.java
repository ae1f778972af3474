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
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the handlers of requests with large bodies, whose parsing would block an event loop for up
 * to a second. Three classes have their own threads, so that a batch of events does not wait behind
 * values, nor those behind values of megabytes. Thread-safe.
 *
 * <p>Saving a value costs several times the CPU of parsing it, so a burst of values would saturate
 * the replica and delay every other organization. While there are small requests, their threads
 * therefore pause for a multiple of each handler's duration, which grows by itself once the cores
 * are contended (journal/decisions/http/bulk-pacing.md).
 */
public final class BodyWorkers implements AutoCloseable {

  /**
   * Smaller bodies in the queue may hold the memory, so a wait without a timeout could deadlock.
   */
  private static final long MEMORY_TIMEOUT_MILLIS = 1000;

  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(250);

  /**
   * With the work that follows in the core, such a thread then causes about half a core of load.
   */
  private static final int SHARED_PAUSE_FACTOR = 7;

  private static final long SHARED_PERIOD_NANOS = MILLISECONDS.toNanos(1000);

  private final HttpMemory memory;
  private final LongSupplier clock;
  private final LongConsumer sleeper;
  private final SizeClass batches;
  private final SizeClass medium;
  private final SizeClass large;
  private volatile long smallRequestNanos;

  private record SizeClass(Account account, ExecutorService executor) {}

  public BodyWorkers(HttpMemory memory, int threadCount) {
    this(memory, threadCount, System::nanoTime, LockSupport::parkNanos);
  }

  /** {@code clock} returns monotonic nanoseconds, and {@code sleeper} blocks for nanoseconds. */
  BodyWorkers(HttpMemory memory, int threadCount, LongSupplier clock, LongConsumer sleeper) {
    this.memory = memory;
    this.clock = clock;
    this.sleeper = sleeper;
    smallRequestNanos = clock.getAsLong() - SHARED_PERIOD_NANOS;
    batches = createSizeClass("batch", threadCount);
    medium = createSizeClass("medium", threadCount);
    large = createSizeClass("large", /* threadCount= */ 1);
  }

  /** Runs {@code handler} on a worker thread, or {@code refusal} if there is no memory for it. */
  void runHandler(int bodyBytes, boolean isBatch, Runnable handler, Runnable refusal) {
    SizeClass sizeClass =
        bodyBytes > HttpMemory.MAX_MEDIUM_BYTES ? large : isBatch ? batches : medium;
    long parsingBytes = (long) bodyBytes * HttpMemory.PARSING_BYTES_PER_BODY_BYTE;
    sizeClass
        .executor()
        .execute(
            () -> {
              long startNanos = clock.getAsLong();
              runWithMemory(sizeClass.account(), parsingBytes, handler, refusal);
              sleeper.accept(
                  Math.min(
                      MAX_PAUSE_NANOS,
                      getPauseFactor(sizeClass) * (clock.getAsLong() - startNanos)));
            });
  }

  /** Notes a request that a burst of values would delay. Rarely writes, so event loops share it. */
  void recordSmallRequest() {
    long nowNanos = clock.getAsLong();
    if (nowNanos - smallRequestNanos > SHARED_PERIOD_NANOS / 10) {
      smallRequestNanos = nowNanos;
    }
  }

  private int getPauseFactor(SizeClass sizeClass) {
    if (!sizeClass.equals(batches) && clock.getAsLong() - smallRequestNanos < SHARED_PERIOD_NANOS) {
      return SHARED_PAUSE_FACTOR;
    }
    // Even without other requests, large bodies would pile up in the core.
    return sizeClass.equals(large) ? 1 : 0;
  }

  @Override
  public void close() {
    batches.executor().shutdownNow();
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
