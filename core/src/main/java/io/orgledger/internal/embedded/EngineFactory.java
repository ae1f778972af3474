package io.orgledger.internal.embedded;

import io.orgledger.api.Application;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.engine.ReplicaNode;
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
import io.orgledger.internal.time.TimeSource;
import io.orgledger.internal.upgrade.FeatureLevelMonitor;
import io.orgledger.internal.upgrade.FeatureLevelNetwork;
import io.orgledger.internal.upgrade.MemberReleases;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Assembles a replica's protocol on its adapters, in production and in simulations alike. */
public final class EngineFactory {
  private final Scheduler scheduler;
  private final StoreHealth store;
  private final ObjectStore unmonitoredStore;
  private final Network network;
  private final MemberReleases releases = new MemberReleases();
  private final Metrics metrics;
  private final InvocationInterceptor interceptor;
  private final TimeSource timeSource;

  public EngineFactory(
      Scheduler scheduler,
      ObjectStore store,
      Network network,
      Metrics metrics,
      Duration maxClockSkew) {
    this.scheduler = scheduler;
    this.store = new StoreHealth(store, scheduler);
    unmonitoredStore = store;
    this.network = new FeatureLevelNetwork(network, store, releases);
    this.metrics = metrics;
    metrics.getProblems().setSource("store", this.store::listProblems);
    interceptor = InvocationInterceptor.create(scheduler, store, metrics);
    timeSource = new TimeSource(scheduler, store::getClockMillis, maxClockSkew);
    metrics.setGauge("clock_skew_millis", timeSource::getSkewMillis);
    scheduler.execute(
        () ->
            timeSource.startPolling(
                () -> store.get(GetRequest.of(ObjectNames.CLOCK), unused -> {})));
  }

  TimeSource getTimeSource() {
    return timeSource;
  }

  /** Returns that of the engine. The caller starts its quarantine. */
  public InvocationInterceptor getInterceptor() {
    return interceptor;
  }

  public MembershipLifecycle createMembership(MembershipSettings settings) {
    releases.setOwnSettings(settings);
    return new GossipMembership(scheduler, network, store, timeSource, metrics, settings);
  }

  /** Returns the monitor of the members of {@code view}, which the caller starts. */
  public FeatureLevelMonitor createFeatureLevelMonitor(Supplier<View> view, Duration riseDelay) {
    var client = new StoreClient(unmonitoredStore, scheduler, () -> true);
    return new FeatureLevelMonitor(scheduler, client, releases, view, riseDelay, metrics);
  }

  /**
   * Returns a node that runs {@code application}. Each outbox gets one of {@code handlerExecutors}.
   */
  public ReplicaNode createNode(
      MembershipLifecycle membership,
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
    return new ReplicaNode(
        scheduler, store, timeSource, membership, runner, metrics, settings, memory);
  }
}
