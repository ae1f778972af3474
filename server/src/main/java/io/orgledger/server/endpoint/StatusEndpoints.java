package io.orgledger.server.endpoint;

import io.orgledger.api.Replica;
import io.orgledger.json.JsonWriter;
import io.orgledger.server.http.Access;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.json.ClusterJson;
import io.orgledger.server.metrics.MetricsPage;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The status page and its data. The page is public because it is static; the data is not. */
record StatusEndpoints(Replica replica) {
  private static final int MAX_BUSIEST_COUNT = 10;
  private static final int MAX_HANDOFF_COUNT = 20;
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline';"
          + " img-src data:; form-action 'none'; frame-ancestors 'none'";

  void addRoutes(HttpRouter router) {
    router.addRoute("GET", "/v1/status", this::sendStatus);
    router.addRoute(
        "GET",
        "/",
        Access.PUBLIC,
        exchange -> {
          exchange.putHeader("content-security-policy", CONTENT_SECURITY_POLICY);
          OperationsEndpoints.sendResource(exchange, "status.html", "text/html; charset=utf-8");
        });
    router.addRoute(
        "GET",
        "/status.js",
        Access.PUBLIC,
        exchange ->
            OperationsEndpoints.sendResource(
                exchange, "status.js", "text/javascript; charset=utf-8"));
  }

  private void sendStatus(Exchange exchange) {
    var members = replica.getMembers();
    var metrics = replica.getMetrics();
    var busiestKeys = replica.getBusiestKeys();
    var handoffs = replica.getRecentHandoffs();
    exchange.awaitResult(
        CompletableFuture.allOf(members, metrics, busiestKeys, handoffs)
            .thenApply(unused -> replica.isReady()),
        ready -> {
          JsonWriter json =
              ClusterJson.beginView(replica.getName(), members.join())
                  .putText("cluster_id", replica.getClusterId())
                  .putNumber("feature_level", sumSeries(metrics.join(), "feature_level"))
                  .putBoolean("ready", ready);
          putLoad(json, metrics.join());
          json.putObjects(
              "busiest_orgs",
              busiestKeys.join().entrySet().stream().limit(MAX_BUSIEST_COUNT).toList(),
              (element, key) ->
                  element.putText("org", key.getKey()).putNumber("request_count", key.getValue()));
          ClusterJson.putHandoffs(json, handoffs.join().stream().limit(MAX_HANDOFF_COUNT).toList());
          exchange.sendJson(200, json.endObject());
        });
  }

  private static void putLoad(JsonWriter json, Map<String, Long> metrics) {
    BigDecimal dollars = BigDecimal.valueOf(MetricsPage.computeStoreCost(metrics));
    json.beginObject("load")
        .putNumber("held_orgs", sumSeries(metrics, "held_keys"))
        .putNumber("pending_requests", sumSeries(metrics, "pending_requests"))
        .putNumber("saved_writes", sumSeries(metrics, "saved_writes_total"))
        .putNumber("takeovers", sumSeries(metrics, "takeovers_total"))
        .putNumber("seals", sumSeries(metrics, "seals_total"))
        .putNumber("store_failures", sumSeries(metrics, "store_failures_total"))
        .putJson("store_cost_dollars", dollars.setScale(6, RoundingMode.HALF_EVEN).toPlainString())
        .endObject();
  }

  private static long sumSeries(Map<String, Long> metrics, String name) {
    return metrics.entrySet().stream()
        .filter(series -> series.getKey().equals(name) || series.getKey().startsWith(name + "{"))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
