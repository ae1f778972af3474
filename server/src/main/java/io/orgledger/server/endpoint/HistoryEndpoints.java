package io.orgledger.server.endpoint;

import static java.util.Objects.requireNonNullElse;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.FeedPage;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.PastPoint;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.json.ChangeJson;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.UsageWindows;
import io.orgledger.ledger.history.WindowSize;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.HttpRouter;
import io.orgledger.server.json.UsageJson;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The routes that read the change history. */
record HistoryEndpoints(Replica replica) {
  /** The parameters that turn a read of the usage into one over time. */
  static final List<String> WINDOW_PARAMETERS =
      List.of("from", "to", "window", "timezone", "meter");

  private static final int MAX_FEED_LIMIT = 10_000;
  private static final int DEFAULT_FEED_LIMIT = 1_000;

  /** Bounds the inputs and values that a page of one organization's changes keeps in memory. */
  private static final int MAX_PAGE_BYTES = 2 << 20;

  void addRoutes(HttpRouter router) {
    router
        .addRoute("GET", "/v1/orgs/{org}/events", this::listEvents)
        .allowParameters("meter", "from", "to", "invoice", "limit", "cursor");
    router
        .addRoute("GET", "/v1/orgs/{org}/changes", this::listChanges)
        .allowParameters("after_version", "limit", "cursor");
    router
        .addRoute("GET", "/v1/changes", this::readFeed)
        .allowParameters("limit", "cursor", "partition");
  }

  private void listEvents(Exchange exchange) {
    sendResult(
        exchange,
        EventListing.readPage(
            RequestHistoryReader.openReader(replica, exchange),
            exchange.getPathParameter("org"),
            parseFilter(exchange),
            PastReads.findParameter(exchange, "invoice"),
            Paging.getCursor(exchange),
            Paging.getLimit(exchange)),
        (json, page) ->
            Paging.putNextCursor(
                json.putObjects("events", page.events(), ChangeJson.NESTED::putEvent),
                page.nextCursor()));
  }

  private static EventFilter parseFilter(Exchange exchange) {
    return new EventFilter(
        PastReads.findParameter(exchange, "meter"),
        PastReads.findTime(exchange, "from"),
        PastReads.findTime(exchange, "to"));
  }

  void sendWindows(Exchange exchange) {
    String sizeName = requireNonNullElse(PastReads.findParameter(exchange, "window"), "day");
    WindowSize size =
        switch (sizeName) {
          case "hour" -> WindowSize.HOUR;
          case "day" -> WindowSize.DAY;
          case "month" -> WindowSize.MONTH;
          default -> throw new InvalidInputException("window", "be hour, day or month", sizeName);
        };
    ZoneId zone =
        parseZone(requireNonNullElse(PastReads.findParameter(exchange, "timezone"), "UTC"));
    sendResult(
        exchange,
        UsageWindows.readWindows(
            RequestHistoryReader.openReader(replica, exchange),
            exchange.getPathParameter("org"),
            requireNonNullElse(PastReads.findPoint(exchange), PastPoint.LATEST),
            new UsageWindows.Request(parseFilter(exchange), size, zone)),
        (json, windows) ->
            UsageJson.putWindows(
                json.putText("window", sizeName).putText("timezone", zone.getId()), windows));
  }

  private static ZoneId parseZone(String name) {
    try {
      // An unescaped plus sign arrives as a space.
      return ZoneId.of(name.replace(' ', '+'));
    } catch (DateTimeException e) {
      throw new InvalidInputException("timezone", "be an IANA name such as Europe/Berlin", name);
    }
  }

  private void listChanges(Exchange exchange) {
    String cursor = Paging.getCursor(exchange);
    if (cursor != null && !cursor.matches("[0-9]{1,18}")) {
      throw Paging.newCursorError();
    }
    Long afterVersion =
        cursor != null ? Long.valueOf(cursor) : PastReads.findVersion(exchange, "after_version");
    int limit = Paging.getLimit(exchange);
    List<Change> changes = new ArrayList<>();
    long[] byteCount = {0};
    sendResult(
        exchange,
        RequestHistoryReader.openReader(replica, exchange)
            .scanChanges(
                exchange.getPathParameter("org"),
                afterVersion == null
                    ? ChangeRange.RETAINED
                    : ChangeRange.ofVersionsAfter(afterVersion),
                change -> {
                  changes.add(change);
                  byteCount[0] += change.getSizeBytes();
                  return changes.size() < limit && byteCount[0] < MAX_PAGE_BYTES;
                })
            .thenApply(
                position ->
                    new QueryResult<>(
                        QueryResult.Status.OK,
                        position.round(),
                        position.version(),
                        position,
                        "",
                        "")),
        (json, position) -> {
          long lastVersion =
              changes.isEmpty() ? position.version() : changes.get(changes.size() - 1).getVersion();
          Paging.putNextCursor(
              json.putObjects("changes", changes, ChangeJson.NESTED::putChange),
              lastVersion < position.version() ? Long.toString(lastVersion) : null);
        });
  }

  private void readFeed(Exchange exchange) {
    CompletableFuture<FeedPage> read;
    try {
      read =
          RequestHistoryReader.openReader(replica, exchange)
              .readFeed(
                  new FeedRequest(
                      PastReads.findParameter(exchange, "cursor"),
                      exchange.getPositiveParameter("limit", DEFAULT_FEED_LIMIT, MAX_FEED_LIMIT),
                      null,
                      Paging.getPartition(exchange)));
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(String.valueOf(e.getMessage()));
    }
    exchange.awaitResult(
        PastReads.convertFailure(exchange, read),
        page ->
            exchange.renderJson(
                200,
                json ->
                    json.putObjects("changes", page.changes(), ChangeJson.NESTED::putChange)
                        .putText("next_cursor", page.nextCursor())
                        .putBoolean("has_more", page.hasMore())
                        .putText("complete_until", page.completeTime().toString())));
  }

  private static <R> void sendResult(
      Exchange exchange,
      CompletableFuture<QueryResult<R>> read,
      BiConsumer<JsonWriter, R> putMembers) {
    OwnerCalls.sendQueryResult(exchange, PastReads.convertFailure(exchange, read), putMembers);
  }
}
