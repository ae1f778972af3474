package io.orgledger.internal.embedded;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.baseline.BaselineEngine;
import io.orgledger.internal.engine.Engine;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.membership.MembershipSettings;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.StoreClient;

/** Assembles the engine of an embedded replica. */
final class EngineFactory {
  private EngineFactory() {}

  static Engine createEngine(
      ReplicaSettings settings,
      Environment.Adapters adapters,
      OperationRunner runner,
      Metrics metrics) {
    Scheduler scheduler = adapters.scheduler();
    MembershipSettings membership =
        MembershipSettings.of(settings.name(), adapters.address())
            .withMaxViewDelayNanos(settings.maxViewDelay().toNanos());
    StoreClient client = new StoreClient(adapters.store(), scheduler, () -> true);
    var states = new PagedStateStore(scheduler, client, client, metrics, settings.state());
    return new BaselineEngine(
        scheduler, adapters.network(), adapters.store(), states, runner, membership);
  }
}
