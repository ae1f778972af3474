package io.orgledger.server.endpoint;

import io.orgledger.api.Empty;
import io.orgledger.api.Replica;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.server.http.EventBudget;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.http.LabelCounts;
import io.orgledger.server.json.UsageJson;

/** Saving and reading usage. */
final class UsageEndpoints {
  private UsageEndpoints() {}

  static void addRoutes(
      HttpRouter router,
      Replica replica,
      OwnerCalls owner,
      LabelCounts<WriteResult.Status> eventCounts,
      int eventLoopCount) {
    ThreadLocal<EventBudget> budgets =
        ThreadLocal.withInitial(() -> EventBudget.createForLoop(eventLoopCount));
    router
        .addRoute(
            "POST",
            "/v1/events",
            exchange -> EventBatch.submitEvents(exchange, replica, eventCounts, budgets::get))
        .allowBody();
    router.addRoute(
        "GET",
        "/v1/orgs/{org}/usage",
        exchange -> owner.runQuery(exchange, Usage.READ, Empty.INSTANCE, UsageJson::putMeters));
  }
}
