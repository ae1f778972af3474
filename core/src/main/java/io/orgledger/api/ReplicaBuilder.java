package io.orgledger.api;

import io.opentelemetry.api.OpenTelemetry;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.embedded.NetworkedEnvironment;
import io.orgledger.internal.embedded.ReplicaSettings;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.execution.ExecutionSettings;
import io.orgledger.internal.execution.Format1Claim;
import io.orgledger.internal.execution.PendingWork;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogSettings;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.WeightSettings;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.stream.StreamSettings;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.tracing.OpenTelemetryTracer;
import io.orgledger.internal.upgrade.FeatureLevelMonitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Configures a {@link Replica}. Only the store is required. An invalid value throws {@link
 * IllegalArgumentException}. Not thread-safe.
 */
public final class ReplicaBuilder {
  private static final Duration MAX_HISTORY_RETENTION = Duration.ofDays(36_500);

  private static final int MAX_REPLICA_NAME_BYTES = 255;

  /** With 512 MB, the request-id filters of 5,000 keys at 375 writes/s need more than a quarter. */
  private static final int PAGE_CACHE_HEAP_DIVISOR = 3;

  private final Application.Builder application =
      Application.newBuilder()
          .addCommand(Pauses.RESUME)
          .addCommand(Pauses.RESUME_MESSAGES)
          .addCommand(Format1Claim.COMMAND)
          .addQuery(Pauses.IS_PAUSED)
          .addQuery(PendingWork.QUERY)
          .addQuery(ScheduleStatus.QUERY)
          .addQuery(ScheduleStatus.ERASED_RESULTS_QUERY);
  private final List<OwnershipListener> ownershipListeners = new ArrayList<>();
  private @Nullable StoreLocation store;
  private @Nullable String name;
  private String listenAddress = "127.0.0.1:0";
  private @Nullable String advertisedAddress;
  private boolean singleHost;
  private @Nullable TlsSettings tls;
  private @Nullable String apiToken;
  private @Nullable String adminToken;
  private @Nullable Executor callbackExecutor;
  private @Nullable Consumer<OrgledgerException> fatalErrorHandler;
  private @Nullable OpenTelemetry openTelemetry;
  private Duration startTimeout = Duration.ofSeconds(60);
  private Duration requestTimeout = Duration.ofSeconds(10);
  private Duration standbyDuration = Duration.ofNanos(MembershipSettings.DEFAULT_STANDBY_NANOS);
  private int engineCount = 1;
  private boolean weightFixed;
  private boolean missingCommandsAllowed;
  private double weight = Advertisement.DEFAULT_WEIGHT;
  private Duration stallTolerance =
      Duration.ofNanos(MembershipSettings.DEFAULT_STALL_TOLERANCE_NANOS);
  private Duration maxViewDelay = Duration.ZERO;
  private boolean featureLevelHeld;
  private Duration featureLevelRiseDelay = FeatureLevelMonitor.DEFAULT_RISE_DELAY;
  private Duration commandTimeout = Duration.ofSeconds(1);
  private Duration maxClockSkew = TimeSource.DEFAULT_MAX_SKEW;
  private long slowCommandNanos = ExecutionSettings.DEFAULT.slowCommandNanos();
  private int maxConcurrentDeliveries = ExecutionSettings.DEFAULT.maxConcurrentDeliveries();
  private int maxOverflowDeliveries = ExecutionSettings.DEFAULT.maxOverflowDeliveries();

  private String zone = "";
  private LogSettings logSettings = LogSettings.DEFAULT;
  private HistorySettings historySettings = HistorySettings.DEFAULT;
  private OwnershipSettings ownershipSettings =
      OwnershipSettings.forHeap(Runtime.getRuntime().maxMemory());
  private long pageCacheBytes = Runtime.getRuntime().maxMemory() / PAGE_CACHE_HEAP_DIVISOR;
  private long memoryBudgetBytes =
      MemoryBudget.getReplicaLimitForHeap(Runtime.getRuntime().maxMemory());

  ReplicaBuilder() {}

  /** Sets the bucket, with its credentials. Replicas with the same location form a cluster. */
  public ReplicaBuilder setStore(StoreLocation store) {
    this.store = store;
    return this;
  }

  /**
   * Sets the name from which key placement derives. A replica that restarts under its name gets its
   * keys back. Starting a second process with a name stops the first. Default: a random name.
   */
  public ReplicaBuilder setName(String name) {
    this.name = Text.checkIdentifier("name", name, MAX_REPLICA_NAME_BYTES);
    return this;
  }

  /** Sets the host:port for peers and Java clients. Default: a free port on 127.0.0.1. */
  public ReplicaBuilder setListenAddress(String listenAddress) {
    this.listenAddress = listenAddress;
    return this;
  }

  /**
   * Sets the host:port that peers connect to; port 0 stands for the port listened on. Default: the
   * listen address.
   */
  public ReplicaBuilder setAdvertisedAddress(String advertisedAddress) {
    this.advertisedAddress = advertisedAddress;
    return this;
  }

  /**
   * States that all replicas run on this host, which permits a loopback address in a bucket that is
   * not on loopback. Off by default, because a peer on another host cannot reach that address; turn
   * it on for a fleet on one machine with a remote bucket
   * (journal/decisions/operations/default-off-switches.md).
   */
  public ReplicaBuilder setSingleHost(boolean singleHost) {
    this.singleHost = singleHost;
    return this;
  }

  /**
   * Puts the peer port behind a certificate, which encrypts the traffic of Java clients. Replicas
   * authenticate each other and encrypt their traffic either way. Default: none.
   */
  public ReplicaBuilder setTls(TlsSettings tls) {
    this.tls = tls;
    return this;
  }

  /** Sets the token of Java clients. Default: none, so clients are served only on loopback. */
  public ReplicaBuilder setApiToken(String apiToken) {
    this.apiToken = apiToken;
    return this;
  }

  /** Sets the token with which Java clients may submit admin-only commands. Default: none. */
  public ReplicaBuilder setAdminToken(String adminToken) {
    this.adminToken = adminToken;
    return this;
  }

  /** Registers a command. See {@link Application.Builder#addCommand}. */
  public ReplicaBuilder addCommand(Command<?, ?> command) {
    application.addCommand(command);
    return this;
  }

  /** Registers a query. See {@link Application.Builder#addQuery}. */
  public ReplicaBuilder addQuery(Query<?, ?> query) {
    application.addQuery(query);
    return this;
  }

  /** Registers an outbox. See {@link Application.Builder#addOutbox}. */
  public <M, A> ReplicaBuilder addOutbox(Outbox<M, A> outbox, Outbox.Handler<M, A> handler) {
    application.addOutbox(outbox, handler);
    return this;
  }

  /** See {@link Application.Builder#addMessage}. */
  public <I> ReplicaBuilder addMessage(Command<I, ?> command, MessageCompletion<I> completion) {
    application.addMessage(command, completion);
    return this;
  }

  /** Registers all commands, queries and outboxes of {@code definitions}. */
  public ReplicaBuilder addApplication(Application definitions) {
    application.addAll(definitions);
    return this;
  }

  /** Adds a listener for the keys that this replica acquires and loses. */
  public ReplicaBuilder addOwnershipListener(OwnershipListener listener) {
    ownershipListeners.add(listener);
    return this;
  }

  /**
   * Sets the executor that completes futures and calls listeners and outbox handlers. One
   * dispatcher thread calls its {@code execute}, so if that blocks, only later callbacks wait. What
   * it refuses runs on a pool of daemon threads. The caller shuts it down. Default: a pool of
   * daemon threads, one for each processor and at least 4, and another such pool for the handler of
   * each outbox.
   */
  public ReplicaBuilder setCallbackExecutor(Executor callbackExecutor) {
    this.callbackExecutor = callbackExecutor;
    return this;
  }

  /**
   * Sets what runs, once and on the callback executor, when a started replica stops by itself:
   * another process has taken its name, or an internal check has failed. The replica stays
   * unavailable, so the usual reaction is to exit. The error is logged in any case.
   */
  public ReplicaBuilder setFatalErrorHandler(Consumer<OrgledgerException> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    return this;
  }

  /**
   * Traces the writes that are submitted within a sampled span: their stages, their commands and
   * the deliveries that they enqueue. Spans end on the protocol thread, so the span processor must
   * not block. Default: no tracing, since the application owns the exporter.
   */
  public ReplicaBuilder setOpenTelemetry(OpenTelemetry openTelemetry) {
    this.openTelemetry = openTelemetry;
    return this;
  }

  /**
   * Sets how long {@link Replica#start} waits to open the store and to join. Default: 60 seconds.
   */
  public ReplicaBuilder setStartTimeout(Duration startTimeout) {
    this.startTimeout = Arguments.checkPositive("startTimeout", startTimeout);
    return this;
  }

  /** Sets the timeout of the requests that do not state one. Default: 10 seconds. */
  public ReplicaBuilder setRequestTimeout(Duration requestTimeout) {
    this.requestTimeout = Arguments.checkPositive("requestTimeout", requestTimeout);
    return this;
  }

  /**
   * Sets for how long a command, query or outbox completion may block the protocol thread on one
   * key. It is then interrupted, has no effect, and enters the {@link Quarantine}. Garbage
   * collections and pauses of the process do not count. Default: 1 s, which is shorter than the
   * time to a takeover. With a longer timeout, one command can block more than two holders.
   */
  public ReplicaBuilder setCommandTimeout(Duration commandTimeout) {
    this.commandTimeout = Arguments.checkPositive("commandTimeout", commandTimeout);
    return this;
  }

  /**
   * Sets the largest difference between the host's clock and the store's at which the time is
   * usable. Above it, timers and outbox attempts wait, and a write that depends on the time is
   * {@code unavailable}. So while one of the two clocks is right, no stored time has a larger
   * error. Default: 15 minutes.
   *
   * @throws IllegalArgumentException if {@code maxClockSkew} is below 5 seconds, the skew of clocks
   *     that agree
   */
  public ReplicaBuilder setMaxClockSkew(Duration maxClockSkew) {
    Duration minSkew = Duration.ofMillis(TimeSource.TOLERANCE_MILLIS);
    if (maxClockSkew.compareTo(minSkew) < 0) {
      throw new IllegalArgumentException(
          "maxClockSkew must be at least " + minSkew + ", got " + maxClockSkew);
    }
    this.maxClockSkew = Arguments.checkPositive("maxClockSkew", maxClockSkew);
    return this;
  }

  /**
   * Sets the length of one run from which a command or query is counted in {@code
   * slow_commands_total} and named in the log. Default: 50 ms.
   */
  public ReplicaBuilder setSlowCommandThreshold(Duration threshold) {
    slowCommandNanos = Arguments.checkPositive("slowCommandThreshold", threshold).toNanos();
    return this;
  }

  /**
   * Sets how many attempts of each outbox this replica has in flight at most. By default it has
   * 256, and up to 1,024 while the attempts of some keys get no response and those of others do.
   */
  public ReplicaBuilder setMaxConcurrentDeliveries(int maxConcurrentDeliveries) {
    Arguments.checkPositive("maxConcurrentDeliveries", maxConcurrentDeliveries);
    this.maxConcurrentDeliveries = maxConcurrentDeliveries;
    maxOverflowDeliveries = 0;
    return this;
  }

  /**
   * Sets the least time between two commits at moderate load. A longer interval costs fewer store
   * requests and adds half its length to the median latency. Default: 50 ms.
   */
  public ReplicaBuilder setCommitInterval(Duration commitInterval) {
    logSettings =
        logSettings.withCommitIntervalNanos(
            Arguments.checkNotNegative("commitInterval", commitInterval).toNanos());
    return this;
  }

  /**
   * Has no effect.
   *
   * @deprecated every replica uses the commit stream whenever its load and its peers allow it
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester") // Callers should delete the call.
  public ReplicaBuilder setCommitStreamEnabled(boolean commitStreamEnabled) {
    return this;
  }

  /** Sets the availability zone. Only replicas of one zone share a commit stream. Default: none. */
  public ReplicaBuilder setZone(String zone) {
    this.zone = Objects.requireNonNull(zone, "zone");
    return this;
  }

  /**
   * Sets the mean time after which a key's logged writes are folded into its head. A shorter period
   * gives a smaller log and costs more store requests. A key with over 16 KB of writes that are not
   * in pages waits at most 30 minutes. Default: 6 hours.
   */
  public ReplicaBuilder setCheckpointPeriod(Duration checkpointPeriod) {
    ownershipSettings =
        ownershipSettings.withCheckpointPeriodNanos(
            Arguments.checkPositive("checkpointPeriod", checkpointPeriod).toNanos());
    return this;
  }

  /**
   * Sets the time without a request after which this replica releases a key, from feature level 3
   * on. An idle key has no holder, costs no memory and never moves. Its timers still fire. The
   * release and the next takeover cost two puts and a get. Default: 15 minutes.
   */
  public ReplicaBuilder setIdleTimeout(Duration idleTimeout) {
    ownershipSettings =
        ownershipSettings.withIdleTimeoutNanos(
            Arguments.checkPositive("idleTimeout", idleTimeout).toNanos());
    return this;
  }

  /**
   * Sets the heap for all that grows with input or state: requests, results, connections' queues,
   * key states and cached pages. Requests that do not fit are refused as overloaded. Lower it if
   * the application needs much of the heap. Default: five eighths of the maximum heap, and less
   * below 128 MB.
   */
  public ReplicaBuilder setMemoryBudgetBytes(long memoryBudgetBytes) {
    this.memoryBudgetBytes = Arguments.checkPositive("memoryBudgetBytes", memoryBudgetBytes);
    return this;
  }

  /**
   * Sets the most heap for cached pages, which use what is left of the memory budget. Default: a
   * third of the maximum heap.
   */
  public ReplicaBuilder setPageCacheBytes(long pageCacheBytes) {
    this.pageCacheBytes = Arguments.checkPositive("pageCacheBytes", pageCacheBytes);
    return this;
  }

  /**
   * Sets for how long a replica that joins a running fleet only forwards requests, while it
   * compiles and connects. It is ready meanwhile. With zero it gets its keys' requests at once.
   * Default: 4 seconds.
   */
  public ReplicaBuilder setStandbyDuration(Duration standbyDuration) {
    this.standbyDuration = Arguments.checkNotNegative("standbyDuration", standbyDuration);
    return this;
  }

  /**
   * Sets the number of engines, from 1 to 16. Each has a thread that runs commands, and an equal
   * share of the replica's keys, memory limits and concurrent deliveries. More than one takes
   * effect only if the cluster has feature level 3 at the start. Default: 1, because the commands
   * of different keys otherwise run concurrently, and the cores may be the application's. With
   * thread-safe commands, give the replica one engine for every two cores that it may use
   * (journal/decisions/structure/several-engines.md).
   */
  public ReplicaBuilder setEngineCount(int engineCount) {
    if (engineCount < 1 || engineCount > LogIds.MAX_ENGINE_COUNT) {
      throw new IllegalArgumentException(
          "engineCount must be from 1 to " + LogIds.MAX_ENGINE_COUNT + ", got " + engineCount);
    }
    this.engineCount = engineCount;
    return this;
  }

  /**
   * Sets this replica's share of the keys relative to its peers, from 0.001 to 1,000: twice the
   * weight gives twice the keys. It takes effect from feature level 3 on. Default: 1.
   */
  public ReplicaBuilder setWeight(double weight) {
    if (!(weight >= Advertisement.MIN_WEIGHT && weight <= Advertisement.MAX_WEIGHT)) {
      throw new IllegalArgumentException("weight must be from 0.001 to 1000, got " + weight);
    }
    this.weight = weight;
    return this;
  }

  /**
   * Keeps the weight from falling while this replica is much slower or busier than its peers, so
   * that no key leaves it. Off by default, because a slow replica then delays its keys for as long
   * as it runs; turn it on where a move of a key is costly for the application, or a test depends
   * on placement (journal/decisions/ownership/weights.md).
   */
  public ReplicaBuilder setWeightFixed(boolean fixed) {
    weightFixed = fixed;
    return this;
  }

  /**
   * Sets how long the change record of each write is kept; zero records nothing. Default: 35 days.
   * Give all replicas the same value: records expire by the longest retention of any member. See
   * docs/history.md.
   */
  public ReplicaBuilder setHistoryRetention(Duration retention) {
    if (retention.isNegative() || retention.compareTo(MAX_HISTORY_RETENTION) > 0) {
      throw new IllegalArgumentException(
          "retention must be from 0 to %d days, got %s"
              .formatted(MAX_HISTORY_RETENTION.toDays(), retention));
    }
    historySettings = HistorySettings.DEFAULT.withRetentionMillis(retention.toMillis());
    return this;
  }

  /**
   * Sets the longest stall of a peer that this replica never takes for a failure, from 600 ms to
   * the default of 1 second. Give all replicas the same value. A lower one shortens the failover
   * after a pause, a partition or a power loss by the difference, but a longer stall then moves all
   * of that peer's keys. Lower it only where replicas have dedicated cores and short garbage
   * collections (journal/decisions/membership/fast-failover.md).
   */
  public ReplicaBuilder setStallTolerance(Duration stallTolerance) {
    Duration minimum = Duration.ofNanos(MembershipSettings.MIN_STALL_TOLERANCE_NANOS);
    Duration maximum = Duration.ofNanos(MembershipSettings.DEFAULT_STALL_TOLERANCE_NANOS);
    if (stallTolerance.compareTo(minimum) < 0 || stallTolerance.compareTo(maximum) > 0) {
      throw new IllegalArgumentException(
          "stallTolerance must be from %d to %d ms, got %s"
              .formatted(minimum.toMillis(), maximum.toMillis(), stallTolerance));
    }
    this.stallTolerance = stallTolerance;
    return this;
  }

  /**
   * Sets for how long all live members must have run this release before this replica raises the
   * cluster's feature level, which ends the possibility of a rollback. Default: 24 hours.
   */
  public ReplicaBuilder setFeatureLevelRiseDelay(Duration delay) {
    featureLevelRiseDelay = Arguments.checkNotNegative("delay", delay);
    return this;
  }

  /**
   * Keeps the cluster at its feature level while this replica runs, so that a rollback stays
   * possible. Off by default, because the fixes of the next level wait meanwhile; turn it on while
   * a release is on trial for longer than the rise delay
   * (journal/decisions/operations/feature-level.md).
   */
  public ReplicaBuilder setFeatureLevelHeld(boolean held) {
    featureLevelHeld = held;
    return this;
  }

  /**
   * Lets this replica start although it has no command of the application, or of a library such as
   * the ledger, that earlier replicas have registered. The cluster then no longer requires those.
   * Off by default, because the replica takes keys and refuses those commands; turn it on for the
   * deploy or rollback that removes them (journal/decisions/library/embedded-operations.md).
   */
  public ReplicaBuilder setMissingCommandsAllowed(boolean allowed) {
    missingCommandsAllowed = allowed;
    return this;
  }

  /**
   * Delays membership news by a random time up to {@code maxViewDelay}, to test an application or a
   * deploy under differing views. Default: zero.
   */
  public ReplicaBuilder setMaxViewDelay(Duration maxViewDelay) {
    this.maxViewDelay = Arguments.checkNotNegative("maxViewDelay", maxViewDelay);
    return this;
  }

  /**
   * Returns a replica that has not started, and so holds no thread or socket yet.
   *
   * @throws IllegalArgumentException if there is no store, an address is malformed, or other hosts
   *     could not reach the advertised address
   */
  public Replica build() {
    if (store == null) {
      throw new IllegalArgumentException("store must be set");
    }
    ReplicaSettings settings = createSettings();
    return new EmbeddedReplica(
        settings,
        new NetworkedEnvironment(
            store,
            listenAddress,
            advertisedAddress,
            singleHost,
            tls,
            settings.application(),
            missingCommandsAllowed,
            NetworkedEnvironment.createClientAccess(settings.application(), apiToken, adminToken),
            settings.startTimeout()));
  }

  ReplicaSettings createSettings() {
    String replicaName = name != null ? name : "replica-" + UUID.randomUUID();
    return new ReplicaSettings(
        replicaName,
        application.build(),
        callbackExecutor,
        List.copyOf(ownershipListeners),
        fatalErrorHandler,
        openTelemetry == null ? null : new OpenTelemetryTracer(openTelemetry, replicaName),
        startTimeout,
        requestTimeout,
        commandTimeout,
        standbyDuration,
        stallTolerance,
        new WeightSettings(weight, !weightFixed),
        maxViewDelay,
        maxClockSkew,
        featureLevelHeld,
        featureLevelRiseDelay,
        // Each engine needs a delivery permit.
        Math.min(engineCount, maxConcurrentDeliveries),
        new ExecutionSettings(slowCommandNanos, maxConcurrentDeliveries, maxOverflowDeliveries),
        new EngineSettings(
            logSettings.withStream(StreamSettings.forZone(zone)),
            ownershipSettings,
            StateSettings.DEFAULT.withCacheBytes(pageCacheBytes),
            memoryBudgetBytes,
            historySettings));
  }
}
