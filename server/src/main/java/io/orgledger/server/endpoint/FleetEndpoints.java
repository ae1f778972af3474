package io.orgledger.server.endpoint;

import io.orgledger.api.Empty;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.MemoryBudget.Account;
import io.orgledger.internal.base.MemoryBudget.Priority;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.server.endpoint.FleetScan.OrgItems;
import io.orgledger.server.endpoint.Paging.PageQuery;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpMemory;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.http.Problem;
import io.orgledger.server.json.UsageJson;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Listings over all organizations. They move no key, and read the store where an owner does not
 * answer, so they still show its overdue jobs.
 */
final class FleetEndpoints {
  private static final int MAX_ITEMS_PER_ORG = 100;
  private static final int MAX_SCAN_LIMIT = 20_000;
  private static final int PENDING_READS_PER_MEMBER = 128;
  private static final int MAX_PENDING_READS = 2_048;
  private static final int BYTES_PER_LISTED_ORG = 256;

  private final Replica replica;
  private final Account scanMemory;

  /** The function that fails each running scan. */
  private final Set<Consumer<Problem>> scanAborters = ConcurrentHashMap.newKeySet();

  /** The scans that still run at {@code drainEnd} are refused, before their connections close. */
  FleetEndpoints(Replica replica, MemoryBudget budget, CompletionStage<Void> drainEnd) {
    this.replica = replica;
    scanMemory = budget.getAccount("fleet_listings", Priority.BACKGROUND);
    drainEnd.thenRun(
        () -> {
          var refusal = new Problem(503, "unavailable", "the replica is stopping");
          scanAborters.forEach(aborter -> aborter.accept(refusal));
        });
  }

  void addListing(
      HttpRouter router, String name, Function<PageRequest, PageQuery<?, ?, ?>> queries) {
    router
        .addRoute(
            "GET",
            "/v1/" + name,
            exchange ->
                listItems(
                    exchange,
                    queries.apply(
                        PageRequest.newBuilder()
                            .setLimit(MAX_ITEMS_PER_ORG)
                            .addAllStatuses(Paging.getStatuses(exchange))
                            .build())))
        .allowParameters("limit", "scan_limit", "cursor", "partition", "status");
  }

  void addRoutes(HttpRouter router, Query<Empty, Boolean> pausedQuery) {
    router
        .addRoute("GET", "/v1/orgs", exchange -> listOrgs(exchange, pausedQuery))
        .allowParameters("limit", "scan_limit", "cursor", "partition");
    router.addRoute("GET", "/v1/lost-heads", this::listLostHeads).allowParameters("partition");
  }

  /** The other listings do not name the cause, and omit those that have no creation marker. */
  private void listLostHeads(Exchange exchange) {
    refuseIfUnready();
    KeyPartition partition = Paging.getPartition(exchange);
    Reservation reservation = reserveScanMemory(MAX_SCAN_LIMIT);
    CompletableFuture<List<String>> search =
        replica.getStoreReader().listKeysWithoutHead(partition);
    CompletableFuture<List<String>> result = search.copy();
    Consumer<Problem> aborter = result::completeExceptionally;
    scanAborters.add(aborter);
    exchange.awaitResult(
        exchange
            .limitRead(result)
            .whenComplete(
                (orgs, failure) -> {
                  search.cancel(false);
                  scanAborters.remove(aborter);
                  reservation.release();
                }),
        orgs ->
            exchange.renderJson(
                200,
                json -> {
                  json.beginArray("orgs");
                  orgs.forEach(json::addText);
                  json.endArray();
                }));
  }

  private void refuseIfUnready() {
    OperationsEndpoints.refuseIfPresent(
        replica
            .getUnreadyReason()
            .filter(reason -> !reason.equals(Replica.DRAINING_REASON))
            .filter(reason -> !reason.equals(Replica.WITHDRAWN_REASON)));
  }

  private Reservation reserveScanMemory(int orgCount) {
    Reservation reservation =
        scanMemory.tryReserve(FleetScan.MAX_PAGE_BYTES + (long) orgCount * BYTES_PER_LISTED_ORG);
    if (reservation == null) {
      throw HttpMemory.newRefusal();
    }
    return reservation;
  }

  private void listOrgs(Exchange exchange, Query<Empty, Boolean> pausedQuery) {
    scanOrgs(
        exchange,
        org -> replica.queryWithoutTakeover(org, pausedQuery, Empty.INSTANCE),
        FleetEndpoints::renderOrg,
        (json, orgs) -> putItems(json, "orgs", orgs));
  }

  private static OrgItems renderOrg(String org, @Nullable QueryResult<Boolean> result) {
    JsonWriter json = new JsonWriter();
    if (result == null || result.value() == null) {
      // Leaving it out would make a month-end run skip it silently.
      json.beginObject().putText("org", org).endObject();
    } else if (result.version() > 0) {
      UsageJson.putPosition(json.beginObject(), org, result.round(), result.version());
      OrganizationEndpoints.putPaused(json, result.requireValue());
      json.endObject();
    }
    return new OrgItems(org, json.toByteArray(), /* isComplete= */ true);
  }

  private <I, P, T> void listItems(Exchange exchange, PageQuery<I, P, T> listing) {
    scanOrgs(
        exchange,
        org -> replica.queryWithoutTakeover(org, listing.query(), listing.input()),
        (org, result) -> renderItems(org, listing, result),
        (json, orgs) -> {
          putItems(json, listing.name(), orgs);
          json.beginArray("incomplete_orgs");
          orgs.stream().filter(org -> !org.isComplete()).forEach(org -> json.addText(org.name()));
          json.endArray();
        });
  }

  private static <P, T> OrgItems renderItems(
      String org, PageQuery<?, P, T> listing, @Nullable QueryResult<P> result) {
    JsonWriter json = new JsonWriter();
    if (result == null || result.value() == null) {
      return new OrgItems(org, json.toByteArray(), /* isComplete= */ false);
    }
    for (T item : listing.getItems().apply(result.requireValue())) {
      int previousLength = json.getLength();
      UsageJson.putPosition(json.beginObject(), org, result.round(), result.version());
      listing.putItem().accept(json, item);
      if (json.endObject().getLength() > FleetScan.MAX_PAGE_BYTES) {
        return new OrgItems(
            org, Arrays.copyOf(json.toByteArray(), previousLength), /* isComplete= */ false);
      }
    }
    return new OrgItems(
        org, json.toByteArray(), listing.getNextCursor().apply(result.requireValue()).isEmpty());
  }

  private static void putItems(JsonWriter json, String name, List<OrgItems> orgs) {
    json.beginArray(name);
    orgs.forEach(org -> json.addElements(org.json()));
    json.endArray();
  }

  /** Runs {@code reader} on one page of organizations, and answers with {@code putMembers}. */
  private <T> void scanOrgs(
      Exchange exchange,
      Function<String, CompletableFuture<T>> reader,
      BiFunction<String, @Nullable T, OrgItems> renderer,
      BiConsumer<JsonWriter, List<OrgItems>> putMembers) {
    refuseIfUnready();
    KeyPartition partition = Paging.getPartition(exchange);
    String cursor = Paging.getCursor(exchange);
    int limit =
        exchange.getPositiveParameter("scan_limit", Paging.getLimit(exchange), MAX_SCAN_LIMIT);
    Reservation reservation = reserveScanMemory(limit);
    ScheduledExecutorService eventLoop = exchange.getEventLoop();
    long timeoutNanos = exchange.getTimeout().toNanos();
    CompletableFuture<FleetScan.Result> result = new CompletableFuture<>();
    CompletableFuture<FleetScan.Result> answer = exchange.limitRead(result);
    Consumer<Problem> aborter = result::completeExceptionally;
    scanAborters.add(aborter);
    replica
        .getMembers()
        .thenComposeAsync(
            members -> {
              var scan =
                  new FleetScan<T>(
                      replica.getStoreReader(),
                      partition,
                      reader,
                      renderer,
                      eventLoop,
                      sharePendingLimit(members));
              answer.whenCompleteAsync((page, failure) -> scan.cancelScan(), eventLoop);
              CompletableFuture<FleetScan.Result> page = scan.start(cursor, limit);
              scheduleStallCheck(scan, answer, eventLoop, timeoutNanos);
              return page;
            },
            eventLoop)
        .whenComplete(
            (page, failure) -> {
              if (failure == null) {
                result.complete(page);
              } else {
                result.completeExceptionally(failure);
              }
            });
    exchange.awaitResult(
        answer.whenComplete(
            (page, failure) -> {
              scanAborters.remove(aborter);
              reservation.release();
            }),
        page ->
            exchange.renderJson(
                200,
                json -> {
                  putMembers.accept(json, page.orgs());
                  Paging.putNextCursor(json, page.nextCursor());
                }));
  }

  /** The duration of a healthy scan grows with its limit, so only a stall has a default timeout. */
  private static void scheduleStallCheck(
      FleetScan<?> scan,
      CompletableFuture<?> answer,
      ScheduledExecutorService eventLoop,
      long timeoutNanos) {
    Runnable check =
        () -> {
          if (scan.getStallNanos() >= timeoutNanos) {
            scan.endStalledPage();
          }
          scheduleStallCheck(scan, answer, eventLoop, timeoutNanos);
        };
    var timer =
        eventLoop.schedule(check, timeoutNanos - scan.getStallNanos(), TimeUnit.NANOSECONDS);
    answer.whenComplete((page, failure) -> timer.cancel(false));
  }

  /** Returns one scan's share of the reads that this replica may have pending. */
  private IntSupplier sharePendingLimit(List<MemberInfo> members) {
    long memberCount =
        members.stream().filter(member -> member.state() == MemberInfo.State.JOINED).count();
    int limit =
        (int) Math.min(MAX_PENDING_READS, PENDING_READS_PER_MEMBER * Math.max(1, memberCount));
    return () -> Math.max(1, limit / Math.max(1, scanAborters.size()));
  }
}
