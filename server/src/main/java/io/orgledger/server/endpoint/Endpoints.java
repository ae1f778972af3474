package io.orgledger.server.endpoint;

import io.orgledger.api.Replica;
import io.orgledger.server.http.RequestBudget;
import io.orgledger.server.http.Router;

/** Assembles all routes. */
public final class Endpoints {
  private Endpoints() {}

  public static Router newRouter(Replica replica, RequestBudget budget) {
    Router router = new Router();
    OwnerCalls owner = new OwnerCalls(replica);
    UsageEndpoints.addRoutes(router, replica, owner);
    OperationsEndpoints.addRoutes(router, replica);
    return router;
  }
}
