package io.orgledger.internal.embedded;

import io.orgledger.api.Application;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.engine.EngineAssembler;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.execution.ApplicationRunner;
import io.orgledger.internal.execution.ExecutionSettings;
import io.orgledger.internal.execution.InvocationInterceptor;
import io.orgledger.internal.membership.GossipMembership;
import io.orgledger.internal.membership.MembershipLifecycle;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.time.PeerClocks;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.upgrade.FeatureLevelMonitor;
import io.orgledger.internal.upgrade.FeatureLevelNetwork;
import io.orgledger.internal.upgrade.MemberReleases;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Assembles one engine on its adapters, and a replica's membership on those of its primary engine,
 * in production and in simulations alike.
 */
public final class EngineFactory {
  private final Scheduler scheduler;
  private final StoreHealth store;
  private final ObjectStore unmonitoredStore;

  private final MemberReleases releases = new MemberReleases();
  private final Metrics metrics;
  private final InvocationInterceptor interceptor;
  private final TimeSource timeSource;

  public EngineFactory(
      Scheduler scheduler, ObjectStore store, Metrics metrics, Duration maxClockSkew) {
    this(scheduler, store, metrics, maxClockSkew, new PeerClocks());
  }

  /** All engines of a replica must share {@code peerClocks}. */
  public EngineFactory(
      Scheduler scheduler,
      ObjectStore store,
      Metrics metrics,
      Duration maxClockSkew,
      PeerClocks peerClocks) {
    this.scheduler = scheduler;
    this.store = new StoreHealth(store, scheduler);
    unmonitoredStore = store;

    this.metrics = metrics;
    metrics.getProblems().setSource("store", this.store::listProblems);
    interceptor = InvocationInterceptor.create(scheduler, store, metrics);
    timeSource = new TimeSource(scheduler, store::getClockMillis, maxClockSkew, peerClocks);
    metrics.setGauge("clock_skew_millis", timeSource::getSkewMillis);
    scheduler.execute(
        () ->
            timeSource.startPolling(
                () -> store.get(GetRequest.of(ObjectNames.CLOCK), unused -> {})));
  }

  Metrics getMetrics() {
    return metrics;
  }

  TimeSource getTimeSource() {
    return timeSource;
  }

  /** Returns that of the engine. The caller starts its quarantine. */
  public InvocationInterceptor getInterceptor() {
    return interceptor;
  }

  public MembershipLifecycle createMembership(Network network, MembershipSettings settings) {
    releases.setOwnSettings(settings);
    return new GossipMembership(
        scheduler,
        new FeatureLevelNetwork(network, unmonitoredStore, releases),
        store,
        timeSource,
        metrics,
        settings);
  }

  /** Returns the monitor of the members of {@code view}, which the caller starts. */
  public FeatureLevelMonitor createFeatureLevelMonitor(Supplier<View> view, Duration riseDelay) {
    var client = new StoreClient(unmonitoredStore, scheduler, () -> true);
    return new FeatureLevelMonitor(scheduler, client, releases, view, riseDelay, metrics);
  }

  /**
   * Returns the assembler of an engine that runs {@code application}. Each outbox gets one of
   * {@code handlerExecutors}. See {@link EngineAssembler} for the other executors.
   */
  public EngineAssembler createAssembler(
      Executor executor,
      Executor urgentExecutor,
      Application application,
      Supplier<Executor> handlerExecutors,
      ExecutionSettings execution,
      EngineSettings settings,
      MemoryBudget memory) {
    var runner =
        new ApplicationRunner(
            application,
            scheduler,
            interceptor,
            metrics,
            handlerExecutors,
            timeSource,
            memory,
            execution.withFeatureLevel(store::getFeatureLevel));
    return new EngineAssembler(
        scheduler, executor, urgentExecutor, store, timeSource, runner, metrics, settings, memory);
  }
}
