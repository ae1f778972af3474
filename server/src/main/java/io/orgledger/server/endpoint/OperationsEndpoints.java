package io.orgledger.server.endpoint;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.KeyExplanation;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.json.JsonWriter;
import io.orgledger.server.http.Access;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.http.Problem;
import io.orgledger.server.json.ClusterJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Probes, membership, ownership and the API's description. */
final class OperationsEndpoints {
  private OperationsEndpoints() {}

  static void addRoutes(HttpRouter router, Replica replica, BooleanSupplier isWarmingUp) {
    router.addRoute("GET", "/healthz", Access.PUBLIC, exchange -> sendStatus(exchange, "ok"));
    router
        .addRoute(
            "GET",
            "/readyz",
            Access.PUBLIC,
            exchange -> {
              requireReady(replica);
              refuseIfPresent(
                  isWarmingUp.getAsBoolean() ? Optional.of("it is warming up") : Optional.empty());
              sendStatus(exchange, "ready");
            })
        .markAsProbe();
    router.addRoute(
        "GET",
        "/v1/members",
        exchange ->
            exchange.awaitResult(
                replica.getMembers(),
                members ->
                    exchange.sendJson(
                        200, ClusterJson.beginView(replica.getName(), members).endObject())));
    router.addRoute(
        "GET",
        "/v1/orgs/{org}/owner",
        exchange ->
            OwnerCalls.sendQueryResult(
                exchange,
                exchange.limitRead(replica.getHolder(exchange.getPathParameter("org"))),
                (json, holder) -> json.putText("replica", holder)));
    router.addRoute(
        "GET",
        "/v1/orgs/{org}/explain",
        exchange ->
            exchange.awaitResult(
                exchange.limitRead(replica.explain(exchange.getPathParameter("org"))),
                result -> sendExplanation(exchange, result)));
  }

  static void addDescriptionRoute(HttpRouter router) {
    router.addRoute(
        "GET",
        "/openapi.json",
        Access.PUBLIC,
        exchange -> sendResource(exchange, "openapi.json", Exchange.JSON));
  }

  /** A stuck request has not reached a holder, so its answer has no round and version. */
  private static void sendExplanation(Exchange exchange, QueryResult<KeyExplanation> result) {
    KeyExplanation explanation = result.value();
    if (explanation != null && explanation.holder().isEmpty() && result.round() == 0) {
      exchange.renderJson(
          200,
          json ->
              ClusterJson.putExplanation(
                  json.putText("org", exchange.getPathParameter("org")), explanation));
    } else {
      OwnerCalls.sendQueryResult(
          exchange, CompletableFuture.completedFuture(result), ClusterJson::putExplanation);
    }
  }

  static void requireReady(Replica replica) {
    refuseIfPresent(replica.getUnreadyReason());
  }

  static void refuseIfPresent(Optional<String> reason) {
    if (reason.isPresent()) {
      throw new Problem(503, ErrorCodes.UNAVAILABLE, "the replica is not ready: " + reason.get());
    }
  }

  static void sendResource(Exchange exchange, String name, CharSequence contentType) {
    try (InputStream document = OperationsEndpoints.class.getResourceAsStream(name)) {
      exchange.sendResponse(200, contentType, document.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void sendStatus(Exchange exchange, String status) {
    exchange.sendJson(200, new JsonWriter().beginObject().putText("status", status).endObject());
  }
}
