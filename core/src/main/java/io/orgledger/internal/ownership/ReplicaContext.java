package io.orgledger.internal.ownership;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.StoreScheduler;
import java.util.function.DoubleSupplier;

/** The parts of a replica that outlive its logs. */
public record ReplicaContext(
    Scheduler scheduler,
    StoreScheduler stores,
    Membership membership,
    Router router,
    StateStore stateStore,
    OperationRunner runner,
    RoundHistory history,
    OwnershipSettings settings,
    DoubleSupplier memoryScale,
    Metrics metrics) {}
