package io.orgledger.server.endpoint;

import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.server.endpoint.FleetScan.OrgRead;
import io.orgledger.server.endpoint.Paging.Listing;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.http.Problem;
import io.orgledger.server.json.UsageJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;

/**
 * Listings over all organizations. They move no key, and read the store where an owner does not
 * answer, so they still show its overdue jobs.
 */
final class FleetEndpoints {
  private static final int MAX_ITEMS_PER_ORG = 100;
  private static final int MAX_CONCURRENT_SCANS = 8;
  private static final int MAX_SCAN_LIMIT = 20_000;
  private static final int PENDING_READS_PER_MEMBER = 128;
  private static final int MAX_PENDING_READS = 2_048;

  private final Replica replica;
  private final Semaphore scanPermits = new Semaphore(MAX_CONCURRENT_SCANS);

  FleetEndpoints(Replica replica) {
    this.replica = replica;
  }

  void addRoutes(HttpRouter router) {
    router
        .addRoute("GET", "/v1/orgs", this::listOrgs)
        .allowParameters("limit", "scan_limit", "cursor");
    router
        .addRoute("GET", "/v1/jobs", exchange -> listItems(exchange, JobEndpoints.JOB_LISTING))
        .allowParameters("limit", "scan_limit", "cursor", "status");
    router
        .addRoute(
            "GET", "/v1/deliveries", exchange -> listItems(exchange, JobEndpoints.DELIVERY_LISTING))
        .allowParameters("limit", "scan_limit", "cursor", "status");
  }

  private void listOrgs(Exchange exchange) {

    scanOrgs(exchange, Organizations.IS_PAUSED, Empty.INSTANCE, FleetEndpoints::putOrgs);
  }

  private static void putOrgs(JsonWriter json, List<OrgRead<Boolean>> reads) {
    json.beginArray("orgs");
    for (OrgRead<Boolean> read : reads) {
      QueryResult<Boolean> result = read.result();
      if (result == null) {
        // Leaving it out would make a month-end run skip it silently.
        json.beginObject().putText("org", read.org()).endObject();
      } else if (result.version() > 0) {
        UsageJson.putPosition(json.beginObject(), read.org(), result.round(), result.version());
        OrganizationEndpoints.putPaused(json, result.requireValue());
        json.endObject();
      }
    }
    json.endArray();
  }

  private <T> void listItems(Exchange exchange, Listing<T> listing) {

    PageRequest request =
        PageRequest.newBuilder()
            .setLimit(MAX_ITEMS_PER_ORG)
            .addAllStatuses(Paging.getStatuses(exchange))
            .build();
    scanOrgs(exchange, listing.query(), request, (json, reads) -> putItems(json, listing, reads));
  }

  private static <T> void putItems(JsonWriter json, Listing<T> listing, List<OrgRead<Page>> reads) {
    json.beginArray(listing.name());
    for (OrgRead<Page> read : reads) {
      QueryResult<Page> result = read.result();
      if (result != null) {
        for (T item : listing.getItems().apply(result.requireValue())) {
          UsageJson.putPosition(json.beginObject(), read.org(), result.round(), result.version());
          listing.putItem().accept(json, item);
          json.endObject();
        }
      }
    }
    json.endArray().beginArray("incomplete_orgs");
    for (OrgRead<Page> read : reads) {
      if (read.result() == null || !read.result().requireValue().getNextCursor().isEmpty()) {
        json.addText(read.org());
      }
    }
    json.endArray();
  }

  /** Runs {@code query} on one page of organizations, and answers with {@code putMembers}. */
  private <I, R> void scanOrgs(
      Exchange exchange,
      Query<I, R> query,
      I input,
      BiConsumer<JsonWriter, List<OrgRead<R>>> putMembers) {
    OperationsEndpoints.requireReady(replica);
    String cursor = Paging.getCursor(exchange);
    int limit =
        exchange.getPositiveParameter("scan_limit", Paging.getLimit(exchange), MAX_SCAN_LIMIT);
    if (!scanPermits.tryAcquire()) {
      throw new Problem(
          429,
          ErrorCodes.UNAVAILABLE,
          "a replica runs at most " + MAX_CONCURRENT_SCANS + " fleet listings at once");
    }
    Executor eventLoop = exchange.getEventLoop();
    CompletableFuture<JsonWriter> answer =
        replica
            .getMembers()
            .thenComposeAsync(
                members -> {
                  int memberCount =
                      (int)
                          members.stream()
                              .filter(member -> member.state() == MemberInfo.State.JOINED)
                              .count();
                  return new FleetScan<>(
                          replica, query, input, eventLoop, () -> computePendingLimit(memberCount))
                      .start(cursor, limit);
                },
                eventLoop)
            .thenApply(
                page -> {
                  JsonWriter json = new JsonWriter().beginObject();
                  putMembers.accept(json, page.reads());
                  Paging.putNextCursor(json, page.nextCursor());
                  return json.endObject();
                });
    exchange.awaitResult(
        answer.whenComplete((json, failure) -> scanPermits.release()),
        json -> exchange.sendJson(200, json));
  }

  /** Returns one scan's share of the reads that this replica may have pending. */
  private int computePendingLimit(int memberCount) {
    int scanCount = Math.max(1, MAX_CONCURRENT_SCANS - scanPermits.availablePermits());
    return Math.min(MAX_PENDING_READS, PENDING_READS_PER_MEMBER * Math.max(1, memberCount))
        / scanCount;
  }
}
