package io.orgledger.internal.direct;

import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectStore;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The event loops of a reader or writer, which take operations in turn. */
public final class StoreWorkers {
  /** Shared by all the readers and writers that do not belong to a replica. */
  private static final MemoryBudget.Account PROCESS_ACCOUNT =
      new MemoryBudget(MemoryBudget.getLimitForHeap(Runtime.getRuntime().maxMemory()))
          .getAccount("store_access", MemoryBudget.Priority.REQUEST);

  private final List<StoreWorker> workers;
  private final Runnable closeAction;
  private final AtomicInteger nextIndex = new AtomicInteger();

  public StoreWorkers(List<StoreWorker> workers, Runnable closeAction) {
    this.workers = workers;
    this.closeAction = closeAction;
  }

  /** Connects to a bucket; a writer also probes it and creates the cluster if it is new. */
  public static StoreWorkers open(
      StoreLocation location, StoreAccessSettings settings, boolean writable) {
    return open(location, settings, writable ? bucket -> {} : null);
  }

  /** With {@code writerSetup}, opens a writer and passes its bucket to that function. */
  static StoreWorkers open(
      StoreLocation location,
      StoreAccessSettings settings,
      @Nullable Consumer<Bucket> writerSetup) {
    try {
      return open(
          settings,
          (loop, index) -> {
            if (writerSetup == null || index > 0) {
              return Bucket.openReadOnly(loop, location, new Metrics()).checkCurrent().getStore();
            }
            Bucket bucket = Bucket.openOrCreate(loop, location, new Metrics());
            writerSetup.accept(bucket);
            return bucket.getStore();
          });
    } catch (UncheckedIOException e) {
      throw new OrgledgerException(Reason.STOPPED, String.valueOf(e.getMessage()), e);
    }
  }

  /** Starts the threads, each with the store that {@code opener} returns for its loop and index. */
  public static StoreWorkers open(
      StoreAccessSettings settings, BiFunction<EventLoop, Integer, ObjectStore> opener) {
    return open(settings, PROCESS_ACCOUNT, opener);
  }

  /** Like the above, for operations that reserve in {@code account} and in its budget. */
  public static StoreWorkers open(
      StoreAccessSettings settings,
      MemoryBudget.Account account,
      BiFunction<EventLoop, Integer, ObjectStore> opener) {
    List<EventLoop> loops = new ArrayList<>();
    List<StoreWorker> workers = new CopyOnWriteArrayList<>();
    Consumer<OrgledgerException> stopAll = cause -> workers.forEach(worker -> worker.stop(cause));
    var result =
        new StoreWorkers(
            workers,
            () -> {
              stopAll.accept(
                  new OrgledgerException(Reason.STOPPED, "store access is closed", null));
              loops.forEach(EventLoop::close);
              workers.forEach(StoreWorker::waitUntilComplete);
              workers.forEach(StoreWorker::releaseArchiveMemory);
            });
    Executor callbackExecutor = Callbacks.createPool();
    StoreAccessSettings workerSettings =
        settings.withConcurrency(Math.max(1, settings.concurrency() / settings.threadCount()));
    try {
      for (int index = 0; index < settings.threadCount(); index++) {
        var loop =
            new EventLoop(
                error ->
                    stopAll.accept(
                        new OrgledgerException(Reason.STOPPED, "internal error: " + error, error)),
                false);
        loops.add(loop);
        workers.add(
            new StoreWorker(
                loop, opener.apply(loop, index), callbackExecutor, workerSettings, account));
      }
    } catch (RuntimeException e) {
      result.close();
      throw e;
    }
    return result;
  }

  /** Returns a handle on the same threads whose {@link #close} does nothing. */
  public StoreWorkers share() {
    return new StoreWorkers(workers, () -> {});
  }

  public void close() {
    closeAction.run();
  }

  <T> CompletableFuture<T> submit(String description, Consumer<StoreOperation<T>> body) {
    int index = Math.floorMod(nextIndex.getAndIncrement(), workers.size());
    return workers.get(index).submit(description, body);
  }
}
