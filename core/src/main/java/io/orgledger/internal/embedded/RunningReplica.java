package io.orgledger.internal.embedded;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.HistoryReader;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.OrgledgerException.Reason;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.direct.DirectHistoryReader;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.StoreWorker;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.engine.EngineAssembler;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.engine.ReplicaNode;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.execution.ExecutionSettings;
import io.orgledger.internal.execution.InvocationInterceptor;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.membership.MembershipLifecycle;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.time.PeerClocks;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.transfer.DueIndexClient;
import io.orgledger.internal.upgrade.FeatureLevelMonitor;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node with the threads and adapters of its engines. It goes from starting to ready to draining,
 * and from any of those to stopped: by {@link #close}, by the node's fatal error, or by an
 * exception on an engine's thread.
 */
final class RunningReplica implements ReplicaProtocol.Listener, RunningEngine.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(RunningReplica.class);

  /** How long the protocol thread may take to stop. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  /** How long past its own timeout a drain on the protocol thread is waited for. */
  private static final Duration DRAIN_MARGIN = Duration.ofMillis(100);

  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(50);
  private static final StoreAccessSettings READER_SETTINGS =
      StoreAccessSettings.DEFAULT.withConcurrency(16);

  final Metrics metrics;
  final Environment.Adapters adapters;
  final ReplicaNode engine;
  final FeatureLevelMonitor featureLevels;

  /** The first is the primary engine, whose thread is the protocol thread of the node. */
  final List<RunningEngine> engines = new ArrayList<>();

  private final PausedImportMonitor pausedImports;
  final StoreReader storeReader;
  final HistoryReader historyReader;

  private final ReplicaSettings settings;
  private final Executor callbackExecutor;
  private final OwnershipNotifier ownership;
  private final EventLoop loop;
  private final StoreWorker storeWorker;
  private final List<EventLoop> loops = new CopyOnWriteArrayList<>();
  final TimeSource timeSource;
  private final PeerClocks peerClocks = new PeerClocks();
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  private volatile @Nullable String engineUnreadyReason = "it is starting";
  private volatile boolean draining;
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  /** Opens the adapters, which blocks. */
  RunningReplica(
      ReplicaSettings settings,
      Environment environment,
      Executor callbackExecutor,
      ResultCallbacks resultCallbacks,
      MemoryBudget memory,
      CompletableFuture<Void> closeRequest) {
    this.settings = settings;
    metrics = new Metrics(settings.tracer());
    this.callbackExecutor = callbackExecutor;
    ownership = new OwnershipNotifier(settings.ownershipListeners(), callbackExecutor);
    loop = environment.createLoop(this::failOnException);
    loops.add(loop);
    InvocationInterceptor interceptor;
    try {
      adapters =
          new AdapterOpener(() -> environment.openAdapters(loop, metrics, memory))
              .waitForAdapters(settings, closeRequest);
      String refusal = findRetentionRefusal();
      if (refusal != null) {
        throw new IllegalArgumentException(refusal);
      }
      metrics.setGauge(
          "standby_lag_millis",
          () -> Standbys.getLagMillis(adapters.clusterRecord().get(), loop.getWallMillis()));
      var factory =
          new EngineFactory(
              adapters.scheduler(), adapters.store(), metrics, settings.maxClockSkew(), peerClocks);
      MembershipSettings membership =
          MembershipSettings.of(settings.name(), adapters.address())
              .withDelays(settings.standbyDuration().toNanos(), settings.maxViewDelay().toNanos())
              .withWeight(settings.weight())
              .withStallTolerance(settings.stallTolerance().toNanos())
              .withFeatureLevelHeld(settings.holdsFeatureLevel());
      List<EngineFactory> factories = new ArrayList<>(List.of(factory));
      int engineCount =
          adapters.store().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)
              ? settings.engineCount()
              : 1;
      while (factories.size() < engineCount) {
        factories.add(createSecondaryFactory());
      }
      engine =
          createNode(
              factory.createMembership(adapters.network(), membership),
              factories,
              memory,
              resultCallbacks);
      engine.setFirstRound(() -> Standbys.getFirstRound(adapters.clusterRecord().get()));

      metrics.setGauge("engines", () -> engineCount);
      featureLevels =
          factory.createFeatureLevelMonitor(engine::getView, settings.featureLevelRiseDelay());
      interceptor = factory.getInterceptor();
      timeSource = factory.getTimeSource();
      pausedImports = new PausedImportMonitor(metrics);
    } catch (RuntimeException e) {
      closeLoops();
      throw e;
    }

    storeWorker =
        new StoreWorker(
            adapters.scheduler(),
            adapters.store(),
            callbackExecutor,
            READER_SETTINGS,
            memory.getAccount("store_scans", MemoryBudget.Priority.BACKGROUND));
    historyReader =
        new DirectHistoryReader(
            () ->
                StoreWorkers.open(
                    DirectHistoryReader.SETTINGS,
                    memory.getAccount("history_results", MemoryBudget.Priority.HISTORY_READ),
                    (historyLoop, index) ->
                        adapters
                            .openSecondaryAdapters()
                            .apply(historyLoop, new Metrics())
                            .store()));
    storeReader =
        new DirectStoreReader(
            new StoreWorkers(List.of(storeWorker), () -> {}),
            interceptor,
            () -> timeSource.readTime().earliestMillis());
  }

  /** The engine gets a store thread too, which takes a third of its work under load. */
  private EngineFactory createSecondaryFactory() {
    var engineLoop = new EventLoop(this::failOnException, /* separateIoThreads= */ true);
    loops.add(engineLoop);
    var engineMetrics = new Metrics(settings.tracer());
    Environment.EngineAdapters opened =
        adapters.openSecondaryAdapters().apply(engineLoop, engineMetrics);
    return new EngineFactory(
        opened.scheduler(), opened.store(), engineMetrics, settings.maxClockSkew(), peerClocks);
  }

  /** The primary engine shares {@code primaryMemory} with the peer port and the HTTP server. */
  private ReplicaNode createNode(
      MembershipLifecycle membership,
      List<EngineFactory> factories,
      MemoryBudget primaryMemory,
      ResultCallbacks resultCallbacks) {
    EngineSettings limits = settings.engine().divideLimits(factories.size());
    ExecutionSettings execution =
        settings
            .execution()
            .divideLimits(factories.size())
            .withClusterRecord(adapters.clusterRecord(), adapters.isLossEpochCurrent());
    primaryMemory.raiseLimit(limits.memoryBytes());
    List<MemoryBudget> budgets = new ArrayList<>();
    List<EngineAssembler> assemblers = new ArrayList<>();
    for (int index = 0; index < factories.size(); index++) {
      budgets.add(index == 0 ? primaryMemory : new MemoryBudget(limits.memoryBytes()));
      assemblers.add(
          factories
              .get(index)
              .createAssembler(
                  loops.get(index),
                  loops.get(index)::executeUrgently,
                  settings.application(),
                  () ->
                      settings.callbackExecutor() == null
                          ? Callbacks.createPool()
                          : callbackExecutor,
                  execution,
                  limits,
                  budgets.get(index)));
    }
    var node = new ReplicaNode(membership, assemblers);
    addEngines(node, factories, budgets, resultCallbacks);
    return node;
  }

  private void addEngines(
      ReplicaNode node,
      List<EngineFactory> factories,
      List<MemoryBudget> budgets,
      ResultCallbacks resultCallbacks) {
    long processId = new SecureRandom().nextLong() | 1;
    for (int index = 0; index < factories.size(); index++) {
      InvocationInterceptor interceptor = factories.get(index).getInterceptor();
      EventLoop engineLoop = loops.get(index);
      var quarantine =
          new QuarantineRecorder(
              settings.name(),
              processId,
              engineLoop,
              interceptor.quarantine(),
              adapters.openSeparateStore());
      engines.add(
          new RunningEngine(
              settings,
              engineLoop,
              factories.get(index).getMetrics(),
              budgets.get(index),
              node.getEngine(index),
              interceptor.guard(),
              quarantine,
              callbackExecutor,
              resultCallbacks,
              this));
    }
  }

  /** Blocks until the engines serve. */
  void start(Duration timeout) {
    var unused =
        CompletableFuture.allOf(
                engines.stream().map(RunningEngine::start).toArray(CompletableFuture[]::new))
            .thenRun(() -> loop.execute(this::startEngine));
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

  /** Makes {@link #start} throw, unless the engines already serve. Any thread. */
  void cancelStart() {
    started.completeExceptionally(AdapterOpener.createCancellation(settings));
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
          var dueIndex = new DueIndexClient(adapters.scheduler(), engine::submit);
          new DueImportMonitor(markers, dueIndex).pollMarkers();
          var indexMonitor = new DueIndexMonitor(markers, dueIndex);
          metrics.getProblems().setSource("due index", indexMonitor::listProblems);
          indexMonitor.schedulePoll();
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
    String stallReason = findStallReason();
    if (stallReason != null) {
      return stallReason;
    }
    return draining ? Replica.DRAINING_REASON : engineUnreadyReason;
  }

  boolean isStalled() {
    return engines.get(0).findStallReason() != null;
  }

  private @Nullable String findStallReason() {
    String reason = null;
    for (int index = 0; reason == null && index < engines.size(); index++) {
      reason = engines.get(index).findStallReason();
    }
    return reason;
  }

  /** Returns whether some engine would let a new request wait too long. Any thread. */
  boolean isOverloaded() {
    for (int index = 0; index < engines.size(); index++) {
      if (engines.get(index).getSubmissions().isOverloaded()) {
        return true;
      }
    }
    return engine.arePeersOverloaded();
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
    engines.forEach(running -> running.getQuarantine().passAllTrials());
  }

  /** Stops without a drain, which the other replicas see as a crash. */
  void close() {
    checkNotOnProtocolThread();
    try {
      if (!loop.isStopped() && !stopped.isDone()) {
        OrgledgerException cause = createStoppedException();
        var unused =
            CompletableFuture.allOf(
                    engines.stream()
                        .skip(1)
                        .map(running -> running.stopOnOwnThread(cause))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> loop.execute(() -> stop(cause)));
        // Not interruptible, since closing the loop first would leave requests unanswered.
        stopped.copy().completeOnTimeout(null, GRACE_PERIOD.toNanos(), NANOSECONDS).join();
        if (stopped.isDone()) {
          adapters.closeNetwork().run();
        } else {
          stop(cause);
        }
      }
    } finally {
      historyReader.close();
      closeLoops();
    }
  }

  private void closeLoops() {
    loops.forEach(EventLoop::close);
  }

  /** Reads protocol state on the protocol thread. The future fails if the replica has stopped. */
  <T> CompletableFuture<T> inspect(Supplier<T> reader) {
    return engines.get(0).inspect(unused -> reader.get());
  }

  /** Returns the result of {@code reader} for each engine. */
  <T> CompletableFuture<List<T>> inspectEngines(
      Function<RunningEngine, CompletableFuture<T>> reader) {
    List<CompletableFuture<T>> results = engines.stream().map(reader).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .thenApply(unused -> results.stream().map(CompletableFuture::join).toList());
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
  public void onStall(OrgledgerException timeout) {
    if (isStalled()) {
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
    ownership.reportAcquired(key, round);
  }

  @Override
  public void onKeyLost(String key, long round) {
    engines.forEach(running -> running.getQuarantine().passTrials(key));
    ownership.reportLost(key, round);
  }

  /** The engine is not ready while it is fenced or cut off, and has no event for that. */
  private void startEngine() {
    engine.start(this);
    featureLevels.start();
    pollReadiness();
  }

  private @Nullable String findRetentionRefusal() {
    return Standbys.findRetentionRefusal(
        adapters.clusterRecord().get(), settings.engine().history().retentionMillis());
  }

  private void pollReadiness() {
    String refusal = Standbys.findWriteRefusal(adapters.clusterRecord().get());
    if (refusal == null) {
      refusal = findRetentionRefusal();
    }
    if (refusal != null) {
      fail(refusal, null);
      return;
    }
    engineUnreadyReason = engine.findUnreadyReason();
    loop.schedule(READINESS_POLL_INTERVAL.toNanos(), this::pollReadiness);
  }

  private void failOnException(Throwable error) {
    fail("internal error: " + error, error);
  }

  private void fail(String reason, @Nullable Throwable cause) {
    if (stopped.isDone() || hasFailed.getAndSet(true)) {
      return;
    }
    var exception =
        new OrgledgerException(
            Reason.STOPPED, "replica " + settings.name() + " stopped: " + reason, cause);
    boolean wasStarted = started.isDone();
    stop(exception);
    // Closing the port lets the peers seal this replica's log without waiting for a timeout.
    if (isOnEngineThread()) {
      closeLoops();
    } else {
      // The handler must not wait for the blocked protocol thread.
      Callbacks.createPool().execute(this::closeLoops);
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
    engines.forEach(running -> running.stop(cause));
    storeWorker.stop(cause);
    ownership.stop();

    stopped.complete(null);
    started.completeExceptionally(cause);
    drained.complete(null);
  }

  private OrgledgerException createStoppedException() {
    return new OrgledgerException(
        Reason.STOPPED, "replica " + settings.name() + " has stopped", null);
  }

  private boolean isOnEngineThread() {
    return loops.stream().anyMatch(EventLoop::isProtocolThread);
  }

  private void checkNotOnProtocolThread() {
    if (isOnEngineThread()) {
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
