package io.orgledger.internal.loop;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The futures that wait for an event loop. A stopped loop drops its tasks, so these futures must be
 * failed from outside it. Thread-safe.
 */
public final class PendingFutures {
  private final Executor callbackExecutor;
  private final IdentityHashMap<CompletableFuture<?>, Boolean> futures = new IdentityHashMap<>();
  private final ResultCallbacks completions = new ResultCallbacks();
  private volatile @Nullable Throwable stopCause;

  public PendingFutures(Executor callbackExecutor) {
    this.callbackExecutor = callbackExecutor;
  }

  /** Returns a new future, which has already failed after {@link #stop}. */
  public synchronized <T> CompletableFuture<T> createFuture() {
    Throwable cause = stopCause;
    if (cause != null) {
      return CompletableFuture.failedFuture(cause);
    }
    CompletableFuture<T> future = new CompletableFuture<>();
    futures.put(future, true);
    return future;
  }

  /** Runs {@code completion}, which completes {@code future}, on the callback executor. */
  public void finish(CompletableFuture<?> future, Runnable completion) {
    completions.execute(callbackExecutor, completion);
    // Afterwards, so that a concurrent stop finds the future or its completion.
    synchronized (this) {
      futures.remove(future);
    }
  }

  /** Fails all pending and later futures. */
  public void stop(Throwable cause) {
    stopCause = cause;
    failPending(cause);
  }

  public void failPending(Throwable cause) {
    List<CompletableFuture<?>> pending;
    synchronized (this) {
      pending = List.copyOf(futures.keySet());
    }
    pending.forEach(future -> finish(future, () -> future.completeExceptionally(cause)));
  }

  /** After {@link #stop}, blocks until all futures are complete and their actions have run. */
  public void waitUntilComplete() {
    completions.close();
  }

  public boolean isStopped() {
    return stopCause != null;
  }
}
