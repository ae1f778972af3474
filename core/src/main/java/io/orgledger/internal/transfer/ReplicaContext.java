package io.orgledger.internal.transfer;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.routing.Router;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.StoreScheduler;
import java.util.function.LongSupplier;

/** The parts of a replica that outlive its logs. */
public record ReplicaContext(
    Scheduler scheduler,
    StoreScheduler stores,
    Membership membership,
    Router router,
    StateStore stateStore,
    OwnershipSettings settings,
    LongSupplier firstRound,
    Metrics metrics) {}
