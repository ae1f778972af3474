package io.orgledger.internal.direct;

import io.orgledger.api.OrgledgerException;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.history.ArchiveMemory;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.PendingFutures;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.PacedStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of operations at once on one event loop, and queues the others. */
public final class StoreWorker {
  private final Scheduler scheduler;
  private final PacedStore store;
  private final Executor callbackExecutor;
  private final StoreAccessSettings settings;
  private final MemoryBudget.Account account;
  private final PendingFutures futures;

  // Confined to the event loop.
  private final ConcurrencyLimiter<Runnable> limiter;
  private @Nullable StoreSession session;
  private @Nullable ArchiveMemory archiveMemory;

  /**
   * Creates a worker whose scans and imports reserve in {@code account}. {@link Scheduler#execute}
   * must be callable from any thread.
   */
  public StoreWorker(
      Scheduler scheduler,
      ObjectStore store,
      Executor callbackExecutor,
      StoreAccessSettings settings,
      MemoryBudget.Account account) {
    this.account = account;
    this.scheduler = scheduler;
    this.store = new PacedStore(store, scheduler);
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
    Runnable start =
        () ->
            body.accept(
                new StoreOperation<>(
                    scheduler,
                    getSession(),
                    settings.timeout(),
                    callbackExecutor,
                    account,
                    this::getArchiveMemory,
                    description,
                    future,
                    completion -> finish(future, completion)));
    scheduler.execute(() -> limiter.submitTask(start));
    return future;
  }

  /** Releases what the reads of the history have reserved. The event loop must have ended. */
  void releaseArchiveMemory() {
    if (archiveMemory != null) {
      archiveMemory.close();
    }
  }

  private ArchiveMemory getArchiveMemory() {
    if (archiveMemory == null) {
      archiveMemory =
          new ArchiveMemory(
              account.getBudget().getAccount("history_reads", MemoryBudget.Priority.HISTORY_READ),
              scheduler);
    }
    return archiveMemory;
  }

  private StoreSession getSession() {
    if (session == null || session.retired) {
      session = new StoreSession(scheduler, store, futures::isStopped);
    }
    return session;
  }

  /** Completes {@code future} through {@code completion}, and starts the next operation. */
  private void finish(CompletableFuture<?> future, Runnable completion) {
    futures.finish(future, completion);
    limiter.finishTask();
  }

  private void startOperation(Runnable operation) {
    if (!futures.isStopped()) {
      operation.run();
    }
  }
}
