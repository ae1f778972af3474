package io.orgledger.internal.embedded;

import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.engine.LogEngine;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.PendingFutures;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.quarantine.InvocationGuard;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The thread of one engine, with what watches it and what carries requests to it. */
final class RunningEngine implements Watchdog.Listener {
  private final ReplicaSettings settings;
  private final EventLoop loop;
  private final Metrics metrics;
  private final LogEngine engine;
  private final SubmissionQueue submissions;
  private final QuarantineRecorder quarantine;
  private final Watchdog watchdog;
  private final PendingFutures inspections;
  private final Listener listener;

  /** Called on the watchdog's thread. */
  interface Listener {
    /** Called repeatedly once the engine's thread has been stalled for a second. */
    void onStall(OrgledgerException timeout);

    void onHang(String reason);
  }

  RunningEngine(
      ReplicaSettings settings,
      EventLoop loop,
      Metrics metrics,
      MemoryBudget memory,
      LogEngine engine,
      InvocationGuard guard,
      QuarantineRecorder quarantine,
      Executor callbackExecutor,
      ResultCallbacks resultCallbacks,
      Listener listener) {
    this.settings = settings;
    this.loop = loop;
    this.engine = engine;
    this.quarantine = quarantine;
    this.listener = listener;
    this.metrics = metrics;
    inspections = new PendingFutures(callbackExecutor);
    long commandTimeoutNanos = settings.commandTimeout().toNanos();
    var runs = new InvocationSupervisor(guard, quarantine, commandTimeoutNanos);
    watchdog = new Watchdog(loop, runs, commandTimeoutNanos, metrics, this);
    submissions = new SubmissionQueue(loop, engine::submit, resultCallbacks, memory);
  }

  /** Starts the watchdog. The result completes once the engine may run application code. */
  CompletableFuture<Void> start() {
    CompletableFuture<Void> loaded = new CompletableFuture<>();
    loop.execute(watchdog::start);
    loop.execute(() -> quarantine.loadTable(() -> loaded.complete(null)));
    return loaded;
  }

  SubmissionQueue getSubmissions() {
    return submissions;
  }

  QuarantineRecorder getQuarantine() {
    return quarantine;
  }

  @Nullable String findStallReason() {
    return watchdog.findStallReason();
  }

  /** Reads protocol state on the engine's thread. The future fails if the replica has stopped. */
  <T> CompletableFuture<T> inspect(Function<LogEngine, T> reader) {
    CompletableFuture<T> future = inspections.createFuture();
    loop.execute(
        () -> {
          T value = reader.apply(engine);
          inspections.finish(future, () -> future.complete(value));
        });
    return future;
  }

  CompletableFuture<SortedMap<String, Long>> readMetrics() {
    return inspect(unused -> metrics.getValues());
  }

  /** Answers all pending and later requests. Any thread. */
  void stop(OrgledgerException cause) {
    if (loop.isProtocolThread()) {
      submissions.stop();
    } else {
      submissions.abandonRequests();
    }
    inspections.stop(cause);
  }

  /**
   * Like {@link #stop}, on the engine's thread, which knows the requests that it has not started.
   */
  CompletableFuture<Void> stopOnOwnThread(OrgledgerException cause) {
    return loop.isStopped()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(() -> stop(cause), loop);
  }

  @Override
  public void onStall() {
    submissions.expireRequests();
    String reason = watchdog.findStallReason();
    if (reason != null) {
      var timeout =
          new OrgledgerException(
              Reason.TIMEOUT, "replica " + settings.name() + ": " + reason, null);
      inspections.failPending(timeout);
      listener.onStall(timeout);
    }
  }

  @Override
  public void onHang(String reason) {
    listener.onHang(reason);
  }
}
