package io.orgledger.acceptance.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Threads and waiting. */
public final class Tasks {
  private static final int THREAD_COUNT = 32;

  private Tasks() {}

  /** Runs {@code task} on a new daemon thread. */
  public static CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Tasks::startThread);
  }

  static <T> CompletableFuture<T> startCall(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, Tasks::startThread);
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }

  public static <T> void runInParallel(Collection<T> items, Consumer<T> action) {
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      List<CompletableFuture<Void>> futures = new ArrayList<>();
      for (T item : items) {
        futures.add(CompletableFuture.runAsync(() -> action.accept(item), executor));
      }
      futures.forEach(CompletableFuture::join);
    } finally {
      executor.shutdownNow();
    }
  }

  /** Returns whether {@code condition} held before {@code timeout} expired. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      sleepMillis(200);
    }
    return true;
  }

  public static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while sleeping for " + millis + " ms", e);
    }
  }
}
