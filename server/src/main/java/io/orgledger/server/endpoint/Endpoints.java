package io.orgledger.server.endpoint;

import io.orgledger.api.Replica;
import io.orgledger.server.http.Access;
import io.orgledger.server.http.HttpMemory;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.metrics.MetricsPage;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;

/** Assembles all routes. */
public final class Endpoints {
  private Endpoints() {}

  public static HttpRouter newRouter(
      Replica replica,
      HttpMemory memory,
      BooleanSupplier isOverloaded,
      BooleanSupplier isWarmingUp,
      int eventLoopCount,
      CompletionStage<Void> drainEnd) {
    HttpRouter router = new HttpRouter();
    OwnerCalls owner = new OwnerCalls(replica);
    var events = new EventMetrics(eventLoopCount);
    UsageEndpoints.addRoutes(router, replica, owner, events, isOverloaded);
    new InvoiceEndpoints(owner).addRoutes(router);
    new JobEndpoints(owner).addRoutes(router);
    new EntryEndpoints(owner).addRoutes(router);
    new HistoryEndpoints(replica).addRoutes(router);
    new OrganizationEndpoints(owner).addRoutes(router);
    new FleetEndpoints(replica, memory.getBudget(), drainEnd).addRoutes(router);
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
