package io.orgledger.internal.embedded;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.api.OwnershipListener;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.StoreWorker;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.engine.ReplicaNode;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.execution.InvocationInterceptor;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.PendingFutures;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.transfer.DueIndexClient;
import io.orgledger.internal.upgrade.FeatureLevelMonitor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An engine with its thread and adapters. It goes from starting to ready to draining, and from any
 * of those to stopped: by {@link #close}, by the engine's fatal error, or by an exception on the
 * protocol thread.
 */
final class RunningReplica implements ReplicaProtocol.Listener, Watchdog.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(RunningReplica.class);

  /** How long the protocol thread may take to stop. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  /** How long past its own timeout a drain on the protocol thread is waited for. */
  private static final Duration DRAIN_MARGIN = Duration.ofMillis(100);

  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(50);
  private static final StoreAccessSettings READER_SETTINGS =
      StoreAccessSettings.DEFAULT.withConcurrency(16);

  final Metrics metrics = new Metrics();
  final Environment.Adapters adapters;
  final ReplicaNode engine;
  final FeatureLevelMonitor featureLevels;
  final SubmissionQueue submissions;
  private final PausedImportMonitor pausedImports;
  final StoreReader storeReader;

  private final ReplicaSettings settings;
  private final Executor callbackExecutor;
  private final EventLoop loop;
  private final StoreWorker storeWorker;
  private final QuarantineRecorder quarantine;
  private final Watchdog watchdog;
  final TimeSource timeSource;
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final PendingFutures inspections;
  private volatile @Nullable String engineUnreadyReason = "it is starting";
  private volatile boolean draining;

  // Confined to the protocol thread.

  private CompletableFuture<?> lastNotification = CompletableFuture.completedFuture(null);

  /** Opens the adapters, which blocks. */
  RunningReplica(
      ReplicaSettings settings,
      Environment environment,
      Executor callbackExecutor,
      ResultCallbacks resultCallbacks,
      MemoryBudget memory,
      CompletableFuture<Void> closeRequest) {
    this.settings = settings;
    this.callbackExecutor = callbackExecutor;
    inspections = new PendingFutures(callbackExecutor);
    loop = environment.createLoop(error -> fail("internal error: " + error, error));
    InvocationInterceptor interceptor;
    try {
      adapters =
          new AdapterOpener(() -> environment.openAdapters(loop, metrics, memory))
              .waitForAdapters(settings, closeRequest);
      var factory =
          new EngineFactory(
              adapters.scheduler(),
              adapters.store(),
              adapters.network(),
              metrics,
              settings.maxClockSkew());
      MembershipSettings membership =
          MembershipSettings.of(settings.name(), adapters.address())
              .withDelays(settings.standbyDuration().toNanos(), settings.maxViewDelay().toNanos())
              .withWeight(settings.weight())
              .withStallTolerance(settings.stallTolerance().toNanos())
              .withFeatureLevelHeld(settings.holdsFeatureLevel());
      LongSupplier firstRound = () -> adapters.clusterRecord().get().getFirstRound();
      engine =
          factory.createNode(
              factory.createMembership(membership),
              settings.application(),
              () -> settings.callbackExecutor() == null ? Callbacks.createPool() : callbackExecutor,
              settings.execution().withClusterRecord(adapters.clusterRecord()),
              settings.engine(),
              memory);
      engine.setFirstRound(firstRound);
      featureLevels =
          factory.createFeatureLevelMonitor(engine::getView, settings.featureLevelRiseDelay());
      interceptor = factory.getInterceptor();
      timeSource = factory.getTimeSource();
      quarantine =
          new QuarantineRecorder(
              settings.name(), loop, interceptor.quarantine(), adapters.openSeparateStore());
      long commandTimeoutNanos = settings.commandTimeout().toNanos();
      var runs = new InvocationSupervisor(interceptor.guard(), quarantine, commandTimeoutNanos);
      watchdog = new Watchdog(loop, runs, commandTimeoutNanos, metrics, this);
      pausedImports = new PausedImportMonitor(metrics);
    } catch (RuntimeException e) {
      loop.close();
      throw e;
    }
    submissions = new SubmissionQueue(loop, engine, resultCallbacks, memory);
    storeWorker =
        new StoreWorker(
            adapters.scheduler(),
            adapters.store(),
            callbackExecutor,
            READER_SETTINGS,
            memory.getAccount("store_scans", MemoryBudget.Priority.BACKGROUND));
    storeReader =
        new DirectStoreReader(
            new StoreWorkers(List.of(storeWorker), () -> {}),
            interceptor,
            () -> timeSource.readTime().earliestMillis());
  }

  /** Blocks until the engine serves. */
  void start(Duration timeout) {
    loop.execute(watchdog::start);

    loop.execute(() -> quarantine.loadTable(this::startEngine));
    if (!waitUntilDone(started, timeout)) {
      throw new OrgledgerException(
          Reason.TIMEOUT,
          "replica "
              + settings.name()
              + " did not join within "
              + settings.startTimeout()
              + ": "
              + engineUnreadyReason,
          null);
    }
    adapters.serveClients().accept(engine);
  }

  /** Starts the work for imported keys, which sends its queries through {@code replica}. */
  void monitorImports(Replica replica) {
    loop.execute(
        () -> {
          // The engine's monitor would count these failures against the replica's health.
          var store = new StoreHealth(adapters.store(), adapters.scheduler());
          metrics.getProblems().setSource("import markers", store::listProblems);
          var markers =
              new ImportMarkers(
                  adapters.scheduler(),
                  new StoreClient(store, adapters.scheduler(), () -> true),
                  replica,
                  engine::getView);
          pausedImports.pollMarkers(markers);
          new DueImportMonitor(markers, new DueIndexClient(adapters.scheduler(), engine::submit))
              .pollMarkers();
          new MarkerBackfillRunner(markers, new StoreWorkers(List.of(storeWorker), () -> {}))
              .waitForFeatureLevel();
          if (!adapters.hasImportMarkers()) {
            new UnmarkedImportScan(markers).continueScan();
          }
        });
  }

  /** Returns null if the replica is ready. Callable from any thread. */
  @Nullable String findUnreadyReason() {
    if (stopped.isDone()) {
      return "it has stopped";
    }
    String stallReason = watchdog.findStallReason();
    if (stallReason != null) {
      return stallReason;
    }
    return draining ? Replica.DRAINING_REASON : engineUnreadyReason;
  }

  boolean isStalled() {
    return watchdog.findStallReason() != null;
  }

  void handOffKeys(Duration timeout) {
    checkNotOnProtocolThread();
    draining = true;
    CompletableFuture<Void> handedOff = new CompletableFuture<>();
    drained.whenComplete((unused, error) -> handedOff.complete(null));
    loop.execute(() -> engine.handOffKeys(timeout.toNanos(), () -> handedOff.complete(null)));
    waitForDrainStep(handedOff, timeout);
  }

  void drain(Duration timeout) {
    checkNotOnProtocolThread();
    draining = true;
    loop.execute(() -> engine.drain(timeout.toNanos(), () -> drained.complete(null)));
    if (!waitForDrainStep(drained, timeout)) {
      LOG.warn("replica {} did not drain within {}", settings.name(), timeout);
    }
    quarantine.passAllTrials();
  }

  /** Stops without a drain, which the other replicas see as a crash. */
  void close() {
    checkNotOnProtocolThread();
    try {
      if (!loop.isStopped() && !stopped.isDone()) {
        loop.execute(() -> stop(createStoppedException()));
        // Not interruptible, since closing the loop first would leave requests unanswered.
        stopped.copy().completeOnTimeout(null, GRACE_PERIOD.toNanos(), NANOSECONDS).join();
        if (stopped.isDone()) {
          adapters.closeNetwork().run();
        } else {
          stop(createStoppedException());
        }
      }
    } finally {
      loop.close();
    }
  }

  /** Reads protocol state on the protocol thread. The future fails if the replica has stopped. */
  <T> CompletableFuture<T> inspect(Supplier<T> reader) {
    CompletableFuture<T> future = inspections.createFuture();
    loop.execute(
        () -> {
          T value = reader.get();
          inspections.finish(future, () -> future.complete(value));
        });
    return future;
  }

  @Override
  public void onReady() {
    engineUnreadyReason = null;
    started.complete(null);
  }

  @Override
  public void onFatalError(String reason) {
    fail(reason, null);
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
      storeWorker.failPending(timeout);
    }
  }

  @Override
  public void onHang(String reason) {
    // Without a handler nothing restarts the replica, whereas the thread may still return.
    if (settings.fatalErrorHandler() != null) {
      fail(reason, null);
    }
  }

  @Override
  public void onKeyAcquired(String key, long round) {
    notifyListeners(listener -> listener.onKeyAcquired(key, round));
  }

  @Override
  public void onKeyLost(String key, long round) {
    quarantine.passTrials(key);
    notifyListeners(listener -> listener.onKeyLost(key, round));
  }

  /** The engine is not ready while it is fenced or cut off, and has no event for that. */
  private void startEngine() {
    engine.start(this);
    featureLevels.start();
    pollReadiness();
  }

  private void pollReadiness() {
    engineUnreadyReason = engine.findUnreadyReason();
    loop.schedule(READINESS_POLL_INTERVAL.toNanos(), this::pollReadiness);
  }

  private void notifyListeners(Consumer<OwnershipListener> notification) {
    for (OwnershipListener listener : settings.ownershipListeners()) {
      lastNotification =
          lastNotification.thenRunAsync(
              () -> Callbacks.run(() -> notification.accept(listener)), callbackExecutor);
    }
  }

  private void fail(String reason, @Nullable Throwable cause) {
    if (stopped.isDone()) {
      return;
    }
    var exception =
        new OrgledgerException(
            Reason.STOPPED, "replica " + settings.name() + " stopped: " + reason, cause);
    boolean wasStarted = started.isDone();
    stop(exception);
    // Closing the port lets the peers seal this replica's log without waiting for a timeout.
    if (loop.isProtocolThread()) {
      loop.close();
    } else {
      // The handler must not wait for the blocked protocol thread.
      Callbacks.createPool().execute(loop::close);
    }
    if (wasStarted) {
      LOG.error("replica {} stopped: {}", settings.name(), reason, cause);
      Consumer<OrgledgerException> handler = settings.fatalErrorHandler();
      if (handler != null) {
        callbackExecutor.execute(() -> handler.accept(exception));
      }
    }
  }

  private void stop(OrgledgerException cause) {
    if (loop.isProtocolThread()) {
      submissions.stop();
    } else {
      submissions.abandonRequests();
    }
    storeWorker.stop(cause);
    inspections.stop(cause);
    stopped.complete(null);
    started.completeExceptionally(cause);
    drained.complete(null);
  }

  private OrgledgerException createStoppedException() {
    return new OrgledgerException(
        Reason.STOPPED, "replica " + settings.name() + " has stopped", null);
  }

  private void checkNotOnProtocolThread() {
    if (loop.isProtocolThread()) {
      throw new IllegalStateException(
          "drain and close block, and cannot run on the protocol thread");
    }
  }

  /** Not interruptible, since applications often interrupt a thread to shut it down. */
  private static boolean waitForDrainStep(CompletableFuture<Void> step, Duration timeout) {
    return step.thenApply(unused -> true)
        .completeOnTimeout(false, timeout.plus(DRAIN_MARGIN).toNanos(), NANOSECONDS)
        .join();
  }

  private static boolean waitUntilDone(CompletableFuture<Void> future, Duration timeout) {
    try {
      future.get(timeout.toNanos(), NANOSECONDS);
      return true;
    } catch (ExecutionException e) {
      throw (OrgledgerException) requireNonNull(e.getCause());
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
