package io.orgledger.server.endpoint;

import io.orgledger.api.Empty;
import io.orgledger.api.Replica;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.server.http.Access;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.json.UsageJson;

/** Saving and reading usage. */
final class UsageEndpoints {
  private UsageEndpoints() {}

  static void addRoutes(
      HttpRouter router, Replica replica, OwnerCalls owner, EventMetrics metrics) {
    router
        .addRoute(
            "POST",
            "/v1/events",
            Access.INGEST,
            exchange -> EventBatch.submitEvents(exchange, replica, metrics))
        .allowBody()
        .markOrgsInBody()
        .markAsBatch();
    router
        .addRoute(
            "GET",
            "/v1/orgs/{org}/usage",
            exchange -> {
              if (HistoryEndpoints.WINDOW_PARAMETERS.stream()
                  .anyMatch(name -> PastReads.findParameter(exchange, name) != null)) {
                new HistoryEndpoints(replica).sendWindows(exchange);
              } else {
                owner.runQuery(exchange, Usage.READ, Empty.INSTANCE, UsageJson::putMeters);
              }
            })
        .allowParameters(PastReads.TIME_PARAMETER, PastReads.VERSION_PARAMETER)
        .allowParameters(HistoryEndpoints.WINDOW_PARAMETERS.toArray(String[]::new));
  }
}
