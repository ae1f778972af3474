package io.orgledger.server.endpoint;

import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.KeyPage;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.StoreReader;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.server.endpoint.Paging.Filter;
import io.orgledger.server.endpoint.Paging.Listing;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.JsonWriter;
import io.orgledger.server.http.Problem;
import io.orgledger.server.http.Router;
import io.orgledger.server.json.UsageJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Listings over all organizations. They read the store, not the owners, so they move no key and
 * still show an overdue job whose owner does not answer.
 */
final class FleetEndpoints {
  private static final int MAX_ITEMS_PER_ORG = 100;
  private static final int MAX_CONCURRENT_SCANS = 8;

  private final Replica replica;
  private final Semaphore scanPermits = new Semaphore(MAX_CONCURRENT_SCANS);

  /** The answer of one organization; null if it could not be read. */
  private record OrgRead<R>(String org, @Nullable QueryResult<R> result) {}

  FleetEndpoints(Replica replica) {
    this.replica = replica;
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/v1/orgs", this::listOrgs);
    router.addRoute("GET", "/v1/jobs", exchange -> listItems(exchange, JobEndpoints.JOB_LISTING));
    router.addRoute(
        "GET", "/v1/deliveries", exchange -> listItems(exchange, JobEndpoints.DELIVERY_LISTING));
  }

  private void listOrgs(Exchange exchange) {
    Filter.NONE.checkParameters(exchange);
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
    listing.filter().checkParameters(exchange);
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
    StoreReader reader = replica.getStoreReader();
    String cursor = Paging.getCursor(exchange);
    int limit = Paging.getLimit(exchange);
    if (!scanPermits.tryAcquire()) {
      throw new Problem(
          429,
          ErrorCodes.UNAVAILABLE,
          "a replica runs at most " + MAX_CONCURRENT_SCANS + " fleet listings at once");
    }
    CompletableFuture<KeyPage> listed;
    try {
      listed = reader.listKeys(cursor, limit);
    } catch (IllegalArgumentException malformedCursor) {
      listed = CompletableFuture.failedFuture(Paging.newCursorError());
    }
    CompletableFuture<JsonWriter> answer =
        listed.thenCompose(
            page ->
                readOrgs(reader, page.keys(), query, input)
                    .thenApplyAsync(
                        reads -> {
                          JsonWriter json = new JsonWriter().beginObject();
                          putMembers.accept(json, reads);
                          Paging.putNextCursor(json, page.nextCursor());
                          return json.endObject();
                        },
                        exchange.getEventLoop()));
    exchange.awaitResult(
        answer.whenComplete((json, failure) -> scanPermits.release()),
        json -> exchange.sendJson(200, json));
  }

  private static <I, R> CompletableFuture<List<OrgRead<R>>> readOrgs(
      StoreReader reader, List<String> orgs, Query<I, R> query, I input) {
    List<CompletableFuture<OrgRead<R>>> reads =
        orgs.stream()
            .map(
                org ->
                    reader
                        .query(org, query, input)
                        .handle(
                            (result, failure) ->
                                new OrgRead<>(
                                    org,
                                    failure == null && result.value() != null ? result : null)))
            .toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> reads.stream().map(CompletableFuture::join).toList());
  }
}
