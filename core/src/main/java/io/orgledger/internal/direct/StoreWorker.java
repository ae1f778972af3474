package io.orgledger.internal.direct;

import io.orgledger.api.OrgledgerException;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.runtime.Callbacks;
import io.orgledger.internal.runtime.PendingFutures;
import io.orgledger.internal.store.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of operations at once on one event loop, and queues the others. */
public final class StoreWorker {
  final Scheduler scheduler;
  final ObjectStore store;
  final Executor callbackExecutor;
  final StoreAccessSettings settings;

  private final PendingFutures futures;

  // Confined to the event loop.
  private final ConcurrencyLimiter<Runnable> limiter;
  private @Nullable StoreSession session;

  /** Creates a worker; {@link Scheduler#execute} must be callable from any thread. */
  public StoreWorker(
      Scheduler scheduler,
      ObjectStore store,
      Executor callbackExecutor,
      StoreAccessSettings settings) {
    this.scheduler = scheduler;
    this.store = store;
    this.callbackExecutor = callback -> Callbacks.execute(callbackExecutor, callback);
    this.settings = settings;
    futures = new PendingFutures(callbackExecutor);
    limiter = new ConcurrencyLimiter<>(scheduler, settings.concurrency(), this::startOperation);
  }

  /** Fails all pending and later operations, from any thread. */
  public void stop(OrgledgerException cause) {
    futures.stop(cause);
  }

  /** Fails the pending operations, from any thread. */
  public void failPending(OrgledgerException cause) {
    futures.failPending(cause);
  }

  /** After {@link #stop}, blocks until the futures of all operations are complete. */
  void waitUntilComplete() {
    futures.waitUntilComplete();
  }

  <T> CompletableFuture<T> submit(String description, Consumer<StoreOperation<T>> body) {
    CompletableFuture<T> future = futures.createFuture();
    scheduler.execute(
        () ->
            limiter.submitTask(() -> body.accept(new StoreOperation<>(this, description, future))));
    return future;
  }

  StoreSession getSession() {
    if (session == null || session.retired) {
      session = new StoreSession(this);
    }
    return session;
  }

  boolean isStopped() {
    return futures.isStopped();
  }

  /** Completes {@code future} through {@code completion}, and starts the next operation. */
  void finish(CompletableFuture<?> future, Runnable completion) {
    futures.finish(future, completion);
    limiter.finishTask();
  }

  private void startOperation(Runnable operation) {
    if (!isStopped()) {
      operation.run();
    }
  }
}
