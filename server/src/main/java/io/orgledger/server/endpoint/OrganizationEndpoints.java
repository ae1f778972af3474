package io.orgledger.server.endpoint;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Pauses;
import io.orgledger.api.Replica;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.server.http.Access;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.json.OrganizationJson;

/** The operations on an organization as a whole. */
record OrganizationEndpoints(Replica replica, OwnerCalls owner) {
  private static final String ORG = "/v1/orgs/{org}";

  void addRoutes(HttpRouter router) {
    router.addRoute(
        "GET",
        ORG,
        exchange ->
            owner.runQuery(
                exchange,
                Organizations.IS_PAUSED,
                Empty.INSTANCE,
                OrganizationEndpoints::putPaused));
    router.addRoute("DELETE", ORG, Access.ADMIN, this::eraseOrganization);
    router.addRoute(
        "GET",
        ORG + "/erasure",
        exchange ->
            owner.runQuery(
                exchange, Organizations.GET_ERASURE, Empty.INSTANCE, OrganizationJson::putErasure));
    router.addRoute(
        "GET",
        ORG + "/id-collisions",
        exchange ->
            owner.runQuery(
                exchange,
                Organizations.GET_ID_COLLISIONS,
                Empty.INSTANCE,
                OrganizationJson::putCollisions));
    router.addRoute("POST", ORG + "/pause", exchange -> runCommand(exchange, Organizations.PAUSE));
    router.addRoute("POST", ORG + "/resume", this::resumeOrganization).allowParameters("only");
  }

  private void resumeOrganization(Exchange exchange) {
    String only = exchange.getQueryParameter("only");
    if (only == null) {
      runCommand(exchange, Organizations.RESUME);
    } else if (only.equals("messages")) {
      owner.runCommand(
          exchange, Pauses.RESUME_MESSAGES, Empty.INSTANCE, 200, OrganizationEndpoints::putPaused);
    } else {
      throw new InvalidInputException("only", "be messages", only);
    }
  }

  private void eraseOrganization(Exchange exchange) {
    // A retry would otherwise also erase what was written since the first attempt.
    OwnerCalls.requireIdempotencyKey(exchange);
    String org = exchange.getPathParameter("org");
    var call =
        new ErasureCall(
            replica,
            OwnerCalls.createWrite(
                exchange, org, Organizations.ERASE_AND_GET_PAUSED, Empty.INSTANCE),
            exchange.getTimeout());
    owner
        .getDotSegments()
        .checkOrg(
            exchange,
            () ->
                OwnerCalls.sendWriteResult(
                    exchange, org, call.submitErasure(), 200, OrganizationEndpoints::putPaused));
  }

  private void runCommand(Exchange exchange, Command<Empty, Empty> command) {
    owner.runCommand(
        exchange,
        command,
        Empty.INSTANCE,
        200,
        (json, none) -> putPaused(json, command == Organizations.PAUSE));
  }

  static void putPaused(JsonWriter json, boolean paused) {
    json.putBoolean("paused", paused);
  }
}
