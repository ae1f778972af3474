package io.orgledger.internal.direct;

import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.internal.base.Scheduler;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One running read, listing or import, confined to the event loop of its worker. */
final class StoreOperation<T> {

  final Scheduler scheduler;
  final StoreSession session;

  private final StoreWorker worker;
  private final String description;
  private final CompletableFuture<T> future;
  private Scheduler.Cancellable timeoutTimer;
  private long preloadBytes;
  private boolean finished;

  StoreOperation(StoreWorker worker, String description, CompletableFuture<T> future) {
    this.worker = worker;
    this.description = description;
    this.future = future;
    scheduler = worker.scheduler;
    session = worker.getSession();
    session.operationCount++;
    timeoutTimer = scheduleTimeout();
  }

  /** Restarts the timeout. */
  void reportProgress() {
    timeoutTimer.cancel();
    if (!finished) {
      timeoutTimer = scheduleTimeout();
    }
  }

  /** Replaces this operation's reservation with at most {@code maxBytes}, and returns its size. */
  long reservePreloadBytes(long maxBytes) {
    session.freePreloadBytes += preloadBytes;
    preloadBytes = Math.min(maxBytes, session.freePreloadBytes);
    session.freePreloadBytes -= preloadBytes;
    return preloadBytes;
  }

  /** Runs {@code callback} on the callback executor with no timeout, then {@code next} here. */
  void runCallback(Runnable callback, Runnable next) {
    timeoutTimer.cancel();
    CompletableFuture.runAsync(callback, worker.callbackExecutor)
        .whenComplete((unused, error) -> scheduler.execute(() -> resume(error, next)));
  }

  void complete(@Nullable T value) {
    finish(() -> future.complete(value));
  }

  void fail(Throwable error) {
    finish(() -> future.completeExceptionally(error));
  }

  void failAsTimeout(String problem) {
    fail(new OrgledgerException(Reason.TIMEOUT, "cannot " + description + ": " + problem, null));
  }

  void failAsCorrupt(@Nullable String problem) {
    fail(new OrgledgerException(Reason.CORRUPT, "cannot " + description + ": " + problem, null));
  }

  private void resume(@Nullable Throwable error, Runnable next) {
    if (error != null) {
      fail(error);
    } else if (isActive()) {
      reportProgress();
      next.run();
    }
  }

  boolean isActive() {
    return !finished && !worker.isStopped();
  }

  private Scheduler.Cancellable scheduleTimeout() {
    return scheduler.schedule(worker.settings.timeout().toNanos(), this::expire);
  }

  private void expire() {
    session.retired = true;
    long timeoutMillis = worker.settings.timeout().toMillis();
    failAsTimeout("the store gave no usable answer for " + timeoutMillis + " ms");
  }

  private void finish(Runnable completion) {
    if (!finished) {
      finished = true;
      session.operationCount--;
      session.freePreloadBytes += preloadBytes;
      timeoutTimer.cancel();
      worker.finish(future, completion);
    }
  }
}
