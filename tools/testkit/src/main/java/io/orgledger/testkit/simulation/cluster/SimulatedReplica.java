package io.orgledger.testkit.simulation.cluster;

import io.orgledger.api.Application;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.embedded.EngineFactory;
import io.orgledger.internal.engine.EngineAssembler;
import io.orgledger.internal.engine.ReplicaNode;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.execution.ExecutionSettings;
import io.orgledger.internal.execution.InvocationInterceptor;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.ClientSession;
import io.orgledger.internal.time.PeerClocks;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedThread;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** One process that runs the production engine, membership, state and application runner. */
public final class SimulatedReplica {
  private static final ClientAccess CLIENT_ACCESS =
      new ClientAccess(null, null, request -> ClientAccess.Level.API);

  private final SimulatedWorld world;
  private final String name;
  private final SimulatedRelease release;
  private final SimulatedProcess process;
  private final PeerClocks peerClocks = new PeerClocks();
  private final List<EngineAssembler> assemblers = new ArrayList<>();
  private final List<Metrics> metrics = new ArrayList<>();
  private final List<MemoryBudget> budgets = new ArrayList<>();
  private final List<SimulatedThread> secondaryThreads = new ArrayList<>();
  private final FalsifiedMembership membership;
  private final ReplicaNode engine;

  private final Map<String, Long> heldRounds = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private Consumer<String> acquisitionListener = key -> {};
  private ClusterRecord clusterRecord = ClusterRecord.getDefaultInstance();
  private int peakKeyCount;
  private boolean draining;
  private boolean fatalErrorAllowed;

  public SimulatedReplica(
      SimulatedWorld world,
      String name,
      SimulatedProcess process,
      ClusterSettings settings,
      Application application) {
    this(world, name, process, settings, /* engineCount= */ 1, application);
  }

  public SimulatedReplica(
      SimulatedWorld world,
      String name,
      SimulatedProcess process,
      ClusterSettings settings,
      int engineCount,
      Application application) {
    this(
        world,
        name,
        process,
        settings,
        SimulatedRelease.HOLDING,
        engineCount,
        interceptor -> application);
  }

  SimulatedReplica(
      SimulatedWorld world,
      String name,
      SimulatedProcess process,
      ClusterSettings settings,
      SimulatedRelease release,
      int engineCount,
      Function<InvocationInterceptor, Application> applicationFactory) {
    this.world = world;
    this.name = name;
    this.process = process;

    this.release = release;
    boolean isPrevious = release == SimulatedRelease.PREVIOUS;
    // It exits when it finds its root or its generation object in a frame of a higher version.
    FeatureLevel initialLevel = world.getFeatureLevels().getInitialLevel();
    fatalErrorAllowed = isPrevious;
    EngineFactory factory =
        addEngine(
            process,
            isPrevious
                ? new PreviousReleaseStore(process.getStore(), initialLevel)
                : process.getStore(),
            settings,
            applicationFactory);
    boolean allowsSecondaries =
        !isPrevious && process.getStore().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3);
    while (allowsSecondaries && assemblers.size() < engineCount) {
      var thread = new SimulatedThread(process);
      secondaryThreads.add(thread);
      addEngine(thread, thread.openStore(), settings, applicationFactory);
    }
    membership =
        new FalsifiedMembership(
            factory.createMembership(
                isPrevious
                    ? new PreviousReleaseNetwork(process.getNetwork(), initialLevel)
                    : process.getNetwork(),
                settings
                    .createMembershipSettings(name, process.getAddress())
                    .withFeatureLevelHeld(release == SimulatedRelease.HOLDING)));
    engine = new ReplicaNode(membership, assemblers);
    process.execute(() -> engine.start(new Listener()));
    if (!isPrevious) {
      factory.createFeatureLevelMonitor(membership::getView, Duration.ZERO).start();
    }
  }

  /** Each engine gets the whole limits of {@code settings}, which are often tiny. */
  private EngineFactory addEngine(
      Scheduler thread,
      ObjectStore store,
      ClusterSettings settings,
      Function<InvocationInterceptor, Application> applicationFactory) {
    var engineMetrics = new Metrics();
    var memory = new MemoryBudget(settings.engine().memoryBytes());
    metrics.add(engineMetrics);
    budgets.add(memory);
    var factory =
        new EngineFactory(thread, store, engineMetrics, TimeSource.DEFAULT_MAX_SKEW, peerClocks);
    assemblers.add(
        factory.createAssembler(
            thread::execute,
            task -> thread.scheduleUrgently(0, task),
            applicationFactory.apply(factory.getInterceptor()),
            () -> process::execute,
            ExecutionSettings.DEFAULT.withClusterRecord(() -> clusterRecord),
            settings.engine(),
            memory));
    thread.execute(() -> factory.getInterceptor().quarantine().start(/* processId= */ 1, () -> {}));
    return factory;
  }

  public SimulatedRelease getRelease() {
    return release;
  }

  public String getName() {
    return name;
  }

  public String getAddress() {
    return process.getAddress();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the budget of the primary engine. */
  public MemoryBudget getMemoryBudget() {
    return budgets.get(0);
  }

  public List<MemoryBudget> getMemoryBudgets() {
    return budgets;
  }

  public List<SimulatedThread> getSecondaryThreads() {
    return secondaryThreads;
  }

  public ReplicaNode getEngine() {
    return engine;
  }

  /** Returns the replica's latest primary log, or 0 before the first. */
  public long getLogId() {
    return membership.getLogId();
  }

  /** Returns the latest log of each engine. */
  public List<Long> getLogIds() {
    return Stream.concat(Stream.of(getLogId()), LogIds.listSecondaryIds(getLogId()).stream())
        .toList();
  }

  /** Returns the sum of the metric series whose names start with {@code prefix}. */
  public long getMetric(String prefix) {
    return metrics.stream()
        .flatMap(
            own -> own.getValues().subMap(prefix, prefix + Character.MAX_VALUE).values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  public boolean isReady() {
    return process.isAlive() && engine.isReady();
  }

  public boolean isDraining() {
    return draining;
  }

  /** Returns whether the replica's ownership listener believes that it holds {@code key}. */
  public boolean holdsKey(String key) {
    return process.isAlive() && heldRounds.containsKey(key);
  }

  public int getHeldKeyCount() {
    return heldRounds.size();
  }

  /** Returns the most keys that the replica has held at once. */
  public int getPeakKeyCount() {
    return peakKeyCount;
  }

  /** Passes each key that the replica acquires from now on to {@code listener}. */
  public void setAcquisitionListener(Consumer<String> listener) {
    acquisitionListener = listener;
  }

  /** Stands for a poll of the {@code cluster} object that has read {@code record}. */
  public void setClusterRecord(ClusterRecord record) {
    process.execute(() -> clusterRecord = record);
  }

  public void setViewFilter(ViewFilter filter) {
    process.execute(() -> membership.setFilter(filter));
  }

  /** Makes the replica seal its own log and rejoin, as an unhealthy one does. */
  public void abandonLog() {
    process.execute(() -> membership.abandonLog("the simulation asks for it"));
  }

  /** Like SIGTERM: the replica drains for up to {@code timeout}, and its process exits. */
  public void drain(Duration timeout) {
    world.traceEvent(() -> getAddress() + " drains");
    draining = true;
    // The exit follows the tasks that send the last responses to Java clients.
    process.execute(
        () ->
            engine.drain(
                timeout.toNanos(),
                () -> process.execute(() -> world.schedule(0, this::exitProcess))));
  }

  /** Makes a fatal error end the process, where it would otherwise fail the run. */
  public void allowFatalError() {
    fatalErrorAllowed = true;
  }

  public boolean isFatalErrorAllowed() {
    return fatalErrorAllowed;
  }

  /** Checks that no request that this replica has received is still without a response. */
  public void checkCallsAnswered() {
    for (Call call : calls) {
      Violation.check(call.isDone(), "%s never answered %s", getAddress(), call);
    }
  }

  void submit(Request request, Duration timeout, Call call) {
    process.execute(
        () -> {
          calls.add(call);
          process.chargeCpu(process.getCosts().requestNanos());
          engine.submit(request, timeout.toNanos(), call::complete);
        });
  }

  /** Submits {@code request} at the cost of one HTTP exchange. A crash drops the callback. */
  public void submitOverHttp(Request request, long timeoutNanos, Consumer<Response> callback) {
    // A task and not an input: HTTP has its own thread, which does not delay pings.
    process.execute(
        () -> {
          process.chargeCpu(process.getCosts().packetNanos() + process.getCosts().requestNanos());
          engine.submit(
              request,
              timeoutNanos,
              response -> process.sendPacket(() -> callback.accept(response)));
        });
  }

  private void acceptClients() {
    if (process.isAlive()) {
      world
          .getClientPorts()
          .openPort(
              process,
              channel ->
                  new ClientSession(
                      process, engine, CLIENT_ACCESS, ClientAccess.Level.API, channel));
    }
  }

  private void exitProcess() {
    checkCallsAnswered();
    process.crash();
  }

  private final class Listener implements ReplicaProtocol.Listener {
    @Override
    public void onReady() {
      world.traceEvent(() -> "%s is ready with log %016x".formatted(getAddress(), getLogId()));
      world.schedule(0, SimulatedReplica.this::acceptClients);
    }

    @Override
    public void onFatalError(String reason) {
      Violation.check(fatalErrorAllowed, "%s stopped: %s", getAddress(), reason);
      exitProcess();
    }

    @Override
    public void onKeyAcquired(String key, long round) {
      world.traceEvent(() -> getAddress() + " acquired " + key + " at round " + round);
      acquisitionListener.accept(key);
      Long previous = heldRounds.put(key, round);
      peakKeyCount = Math.max(peakKeyCount, heldRounds.size());
      Violation.check(
          previous == null,
          "%s acquired key=%s at round %d without losing round %s",
          getAddress(),
          key,
          round,
          previous);
    }

    @Override
    public void onKeyLost(String key, long round) {
      world.traceEvent(() -> getAddress() + " lost " + key + " at round " + round);
      Violation.check(
          heldRounds.remove(key, round),
          "%s lost key=%s at round %d, which it had not acquired",
          getAddress(),
          key,
          round);
    }
  }
}
