package io.orgledger.internal.embedded;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.engine.LogEngine;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.membership.GossipMembership;
import io.orgledger.internal.membership.MembershipSettings;

/** Assembles the engine of an embedded replica. */
final class EngineFactory {
  private EngineFactory() {}

  static LogEngine createEngine(
      ReplicaSettings settings,
      Environment.Adapters adapters,
      OperationRunner runner,
      Metrics metrics) {
    Scheduler scheduler = adapters.scheduler();
    MembershipSettings membership =
        MembershipSettings.of(settings.name(), adapters.address())
            .withMaxViewDelayNanos(settings.maxViewDelay().toNanos());
    return new LogEngine(
        scheduler,
        adapters.store(),
        new GossipMembership(scheduler, adapters.network(), adapters.store(), metrics, membership),
        runner,
        metrics,
        settings.engine());
  }
}
