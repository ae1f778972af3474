package io.orgledger.internal.direct;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of asynchronous operations at a time, in order. Thread-safe. */
final class OperationQueue<T> {
  private final Queue<Entry<T>> waitingEntries = new ArrayDeque<>();
  private int freePermitCount;

  private record Entry<T>(Supplier<CompletableFuture<T>> starter, CompletableFuture<T> result) {}

  OperationQueue(int permitCount) {
    freePermitCount = permitCount;
  }

  /** Cancelling the result cancels the operation, or keeps it from starting. */
  CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> starter) {
    CompletableFuture<T> result = new CompletableFuture<>();
    synchronized (this) {
      waitingEntries.add(new Entry<>(starter, result));
    }
    startOperations();
    return result;
  }

  private void startOperations() {
    for (Entry<T> entry = acquireEntry(); entry != null; entry = acquireEntry()) {
      CompletableFuture<T> result = entry.result();
      CompletableFuture<T> operation = result.isDone() ? result : entry.starter().get();
      // An operation that has ended already continues this loop, which keeps the stack flat.
      boolean isPending = !operation.isDone();
      result.whenComplete((value, failure) -> operation.cancel(false));
      operation.whenComplete(
          (value, failure) -> {
            releasePermit();
            if (isPending) {
              startOperations();
            }
            if (failure == null) {
              result.complete(value);
            } else {
              result.completeExceptionally(failure);
            }
          });
    }
  }

  private synchronized @Nullable Entry<T> acquireEntry() {
    if (freePermitCount == 0 || waitingEntries.isEmpty()) {
      return null;
    }
    freePermitCount--;
    return waitingEntries.remove();
  }

  private synchronized void releasePermit() {
    freePermitCount++;
  }
}
