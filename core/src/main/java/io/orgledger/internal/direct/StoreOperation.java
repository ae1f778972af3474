package io.orgledger.internal.direct;

import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Throwables;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.history.ArchiveMemory;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ShardProbe;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One running read, listing or import, confined to the event loop of its worker. */
final class StoreOperation<T> {
  /** A request and two retries may each wait in the queue, in addition to the timeout. */
  private static final int QUEUE_WAIT_COUNT = 3;

  /** A dependent action of a result may itself wait for a read of large records. */
  private static final long MAX_RETENTION_NANOS = Duration.ofSeconds(2).toNanos();

  final Scheduler scheduler;
  final StoreSession session;
  final Duration timeout;
  final ReadReservation readMemory;
  final Executor callbackExecutor;

  /** Returns the time that queries see, in epoch milliseconds. */
  LongSupplier clock;

  /** Runs when the operation finishes. */
  Runnable cleanupAction = () -> {};

  /** The key whose objects this operation reads; null while it lists or writes. */
  @Nullable String readKey;

  private final MemoryBudget.Account account;
  private final Supplier<ArchiveMemory> workerArchiveMemory;
  private final MemoryBudget.Reservation resultReservation;
  private final Consumer<Runnable> onFinished;
  private final String description;
  private final CompletableFuture<T> future;
  private Scheduler.Cancellable timeoutTimer;
  private long progressNanos;
  private long preloadBytes;
  private MemoryBudget.Reservation reservation;
  private @Nullable ArchiveMemory archiveMemory;
  private boolean finished;
  private boolean probeSucceeded;
  private @Nullable String writtenName;
  private @Nullable ShardProbe writeProbe;

  /** {@code onFinished} gets the task that completes {@code future}. */
  StoreOperation(
      Scheduler scheduler,
      StoreSession session,
      Duration timeout,
      Executor callbackExecutor,
      MemoryBudget.Account account,
      Supplier<ArchiveMemory> workerArchiveMemory,
      String description,
      CompletableFuture<T> future,
      Consumer<Runnable> onFinished) {
    this.scheduler = scheduler;
    clock = scheduler::getWallMillis;
    this.session = session;
    this.timeout = timeout;
    this.callbackExecutor = callbackExecutor;
    this.account = account;
    this.description = description;
    this.future = future;
    this.onFinished = onFinished;
    this.workerArchiveMemory = workerArchiveMemory;
    reservation = account.createReservation();
    resultReservation = account.createReservation();
    readMemory = new ReadReservation(account, scheduler);
    session.operationCount++;
    timeoutTimer = scheduleTimeout();
  }

  /** Runs {@code read} unless the future is cancelled. A later cancellation ends it. */
  void runCancellable(Runnable read) {
    if (future.isCancelled()) {
      complete(null);
      return;
    }
    future.whenComplete(
        (value, failure) -> {
          if (future.isCancelled()) {
            scheduler.execute(this::abandonRead);
          }
        });
    read.run();
  }

  private void abandonRead() {
    if (!finished) {
      session.retired = true;
      complete(null);
    }
  }

  /** Restarts the timeout for puts of the object or prefix {@code name}, which is of one key. */
  void startWriting(String name) {
    readKey = null;
    writtenName = name;
    reportProgress();
  }

  /** Returns a client that ends with this operation. Each page of its listings is progress. */
  StoreClient createClient() {
    return session.client.createObservedClient(this::isActive, this::reportProgress);
  }

  /** Returns the memory for reads of the history, which is closed with this operation. */
  ArchiveMemory getArchiveMemory() {
    if (archiveMemory == null) {
      archiveMemory = workerArchiveMemory.get().createChild();
      if (finished) {
        archiveMemory.close();
      }
    }
    return archiveMemory;
  }

  /** Counts the heap of the result, until the dependent actions of the future have run. */
  void setResultBytes(long byteCount) {
    if (!finished) {
      resultReservation.resize(byteCount);
    }
  }

  /** Restarts the timeout. */
  void reportProgress() {
    timeoutTimer.cancel();
    if (!finished) {
      timeoutTimer = scheduleTimeout();
    }
  }

  /** Restarts the timeout if any page has been transferred since it was last restarted. */
  void reportWaitForOtherLoads() {
    if (session.store.hasTransferredSince(progressNanos)) {
      reportProgress();
    }
  }

  /** Replaces this operation's reservation with at most {@code maxBytes}, and returns its size. */
  long reservePreloadBytes(long maxBytes) {
    session.freePreloadBytes += preloadBytes;
    preloadBytes = Math.min(maxBytes, session.freePreloadBytes);
    session.freePreloadBytes -= preloadBytes;
    return preloadBytes;
  }

  /** Releases the reservation, and runs {@code next} with a new one. The wait has no timeout. */
  void reserveBytes(long byteCount, Runnable next) {
    timeoutTimer.cancel();
    reservation.release();
    account.reserveAsync(
        byteCount,
        scheduler::execute,
        granted -> {
          reservation = granted;
          resume(next);
        });
  }

  /** Counts memory that exists already, even beyond the budget. */
  void resizeReservation(long byteCount) {
    reservation.resize(byteCount);
  }

  /** Runs {@code callback} on the callback executor with no timeout, then {@code next} here. */
  void runCallback(Runnable callback, Runnable next) {
    runCallback(
        () -> {
          callback.run();
          return next;
        },
        Runnable::run);
  }

  <R> void runCallback(Supplier<R> callback, Consumer<R> next) {
    timeoutTimer.cancel();
    callbackExecutor.execute(
        () -> {
          try {
            R result = callback.get();
            scheduler.execute(() -> resume(() -> next.accept(result)));
          } catch (Throwable error) {
            Throwable printable = Throwables.toPrintable(error);
            scheduler.execute(() -> fail(printable));
          }
        });
  }

  void complete(@Nullable T value) {
    finish(() -> future.complete(value));
  }

  void fail(Throwable error) {
    finish(() -> future.completeExceptionally(error));
  }

  void failAsTimeout(String problem, boolean limitedToKey) {
    fail(
        new OrgledgerException(
            Reason.TIMEOUT, "cannot " + description + ": " + problem, null, limitedToKey));
  }

  void failAsCorrupt(@Nullable String problem) {
    fail(new OrgledgerException(Reason.CORRUPT, "cannot " + description + ": " + problem, null));
  }

  private void resume(Runnable next) {
    if (isActive()) {
      reportProgress();
      next.run();
    } else {
      reservation.release();
    }
  }

  boolean isActive() {
    return !finished && !session.isStopped();
  }

  private Scheduler.Cancellable scheduleTimeout() {
    progressNanos = scheduler.getNanos();
    probeSucceeded = false;
    writeProbe = null;
    return scheduler.schedule(timeout.toNanos() / 2, this::probeStore);
  }

  /** Distinguishes an outage from a failure of one key's objects, before the timeout expires. */
  private void probeStore() {
    timeoutTimer = scheduler.schedule(timeout.toNanos() / 2, this::expire);
    if (readKey != null) {
      session.client.get(
          GetRequest.of(ObjectNames.getAbsentName(ObjectNames.getHeadName(readKey))),
          absent -> probeSucceeded = true);
    } else if (writtenName != null) {
      String absentName = ObjectNames.getAbsentName(writtenName);
      writeProbe =
          new ShardProbe(
              session.store,
              session.store.getShardIndex(absentName),
              absentName,
              scheduler.getRandom(),
              () -> {});
      writeProbe.sendAttempt();
    }
  }

  private void expire() {
    if (readMemory.pollWaiting() || (archiveMemory != null && archiveMemory.pollWaiting())) {
      reportProgress();
      return;
    }
    long sinceNanos = scheduler.getNanos() - timeout.toNanos();
    long remainingNanos =
        progressNanos
            - sinceNanos
            + QUEUE_WAIT_COUNT * session.store.getQueueDelayNanos(sinceNanos);
    if (remainingNanos > 0) {
      timeoutTimer =
          scheduler.schedule(Math.min(remainingNanos, timeout.toNanos() / 2), this::expire);
      return;
    }
    session.retired = true;
    long timeoutMillis = timeout.toMillis();
    failAsTimeout(
        "the store gave no usable answer for " + timeoutMillis + " ms",
        probeSucceeded || (writeProbe != null && writeProbe.hasSucceeded()));
  }

  private void finish(Runnable completion) {
    if (!finished) {
      finished = true;
      session.operationCount--;
      session.freePreloadBytes += preloadBytes;
      timeoutTimer.cancel();
      reservation.release();
      readMemory.release();
      Runnable releaseResult = retainResult();
      if (archiveMemory != null) {
        archiveMemory.close();
      }
      cleanupAction.run();
      onFinished.accept(
          () -> {
            completion.run();
            releaseResult.run();
          });
    }
  }

  /**
   * Makes the next read of large records wait for the dependent actions of a large result, which
   * would otherwise find no memory to render it. Returns the action that ends that, on any thread.
   */
  private Runnable retainResult() {
    if (archiveMemory == null) {
      return resultReservation::release;
    }
    ArchiveMemory retained = workerArchiveMemory.get().createChild();
    if (!retained.retainLargeResult(resultReservation.getByteCount())) {
      retained.close();
      return resultReservation::release;
    }
    Scheduler.Cancellable timer = scheduler.schedule(MAX_RETENTION_NANOS, retained::close);
    return () -> {
      resultReservation.release();
      scheduler.execute(
          () -> {
            timer.cancel();
            retained.close();
          });
    };
  }
}
