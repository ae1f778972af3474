package io.orgledger.server.endpoint;

import io.orgledger.api.Pauses;
import io.orgledger.api.Replica;
import io.orgledger.ledger.Organizations;
import io.orgledger.server.http.Access;
import io.orgledger.server.http.HttpMemory;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.metrics.MetricsPage;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;

/** Assembles all routes. */
public final class Endpoints {
  /** The routes that a server has besides its status, probes and metrics. */
  public enum Kind {
    LEDGER,
    ADMIN
  }

  private Endpoints() {}

  public static HttpRouter newRouter(
      Kind kind,
      Replica replica,
      HttpMemory memory,
      BooleanSupplier isOverloaded,
      BooleanSupplier isWarmingUp,
      int eventLoopCount,
      CompletionStage<Void> drainEnd) {
    HttpRouter router = new HttpRouter();
    router.setWithdrawalCheck(
        () -> Replica.WITHDRAWN_REASON.equals(replica.getUnreadyReason().orElse(null)));
    router.setOverloadCheck(isOverloaded);
    OwnerCalls owner = new OwnerCalls(replica);
    var events = new EventMetrics(eventLoopCount);
    var fleet = new FleetEndpoints(replica, memory.getBudget(), drainEnd);
    if (kind == Kind.ADMIN) {
      fleet.addRoutes(router, Pauses.IS_PAUSED);
      ApplicationWorkEndpoints.addRoutes(router, owner, fleet);
    } else {
      UsageEndpoints.addRoutes(router, replica, owner, events);
      new InvoiceEndpoints(owner).addRoutes(router);
      new JobEndpoints(owner).addRoutes(router);
      new EntryEndpoints(owner).addRoutes(router);
      new TransferEndpoints(replica, owner).addRoutes(router);
      new HistoryEndpoints(replica).addRoutes(router);
      // Before parsing, since a refusal by the key's owner costs half as much as a write. Reads
      // that were exempt would take the capacity of the refused events.
      router.markAsQueued("POST /v1/events");
      router.markAsQueued("GET /v1/orgs/{org}/");
      new OrganizationEndpoints(replica, owner).addRoutes(router);
      // Replicas of 0.2.0 have only the ledger's query.
      fleet.addRoutes(router, Organizations.IS_PAUSED);
      fleet.addListing(router, "jobs", JobEndpoints.JOB_LISTING::createQuery);
      fleet.addListing(router, "deliveries", JobEndpoints.DELIVERY_LISTING::createQuery);
      OperationsEndpoints.addDescriptionRoute(router);
    }
    new StatusEndpoints(replica).addRoutes(router);
    OperationsEndpoints.addRoutes(router, replica, isWarmingUp);
    router.addRoute(
        "GET",
        "/metrics",
        Access.METRICS,
        new MetricsPage(replica, router, memory, events.getResultCounts())::sendMetrics);
    return router;
  }
}
