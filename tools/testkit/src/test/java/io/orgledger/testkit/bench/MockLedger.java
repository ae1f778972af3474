package io.orgledger.testkit.bench;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.math.BigDecimal;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The usage endpoints of the HTTP API in memory, with defects that a benchmark must detect. */
final class MockLedger implements AutoCloseable {
  /** Each defect except {@code STALE_READS} affects every {@link #DEFECT_PERIOD}th request. */
  enum Defect {
    NONE,
    /** Correct behavior: applies the events, and closes the connection. */
    DROPPED_RESPONSES,
    LOST_WRITES,
    /** Like {@code DROPPED_RESPONSES}, and applies the retries again. */
    DOUBLE_WRITES,
    STALE_READS
  }

  private static final int DEFECT_PERIOD = 7;

  private final Vertx vertx = Vertx.vertx();
  private final Defect defect;
  private final Map<String, Long> versionsByEventId = new HashMap<>();
  private final Map<String, Long> versions = new HashMap<>();
  private final Map<String, Long> totals = new HashMap<>();
  private int requestCount;

  MockLedger(Defect defect) {
    this.defect = defect;
  }

  URI startReplica() {
    var server =
        vertx
            .createHttpServer()
            .requestHandler(request -> request.body().onSuccess(body -> respond(request, body)));
    return URI.create("http://127.0.0.1:" + server.listen(0, "127.0.0.1").await().actualPort());
  }

  /** Starts a replica that accepts connections and never responds, as a paused process does. */
  URI startSilentReplica() {
    var server = vertx.createNetServer().connectHandler(socket -> socket.handler(data -> {}));
    return URI.create("http://127.0.0.1:" + server.listen(0, "127.0.0.1").await().actualPort());
  }

  synchronized CompletableFuture<BigDecimal> readTotal(String org, String meter) {
    return CompletableFuture.completedFuture(
        BigDecimal.valueOf(totals.getOrDefault(org + "/" + meter, 0L)));
  }

  @Override
  public void close() {
    vertx.close().await();
  }

  private synchronized void respond(HttpServerRequest request, Buffer body) {
    if (request.path().equals("/readyz")) {
      request.response().end();
    } else if (request.path().endsWith("/usage")) {
      long version = versions.getOrDefault(request.path().split("/")[3], 0L);
      long reportedVersion = defect == Defect.STALE_READS ? version / 2 : version;
      request
          .response()
          .end(JsonObject.of("round", 1, "version", reportedVersion, "meters", Map.of()).encode());
    } else {
      respondToEvents(request, body.toJsonObject().getJsonArray("events"));
    }
  }

  private void respondToEvents(HttpServerRequest request, JsonArray events) {
    boolean isAffected = ++requestCount % DEFECT_PERIOD == 0;
    JsonArray results = new JsonArray();
    for (int index = 0; index < events.size(); index++) {
      results.add(applyEvent(events.getJsonObject(index), isAffected).put("index", index));
    }
    if (isAffected && (defect == Defect.DROPPED_RESPONSES || defect == Defect.DOUBLE_WRITES)) {
      request.connection().close();
    } else if ("application/x-ndjson".equals(request.getHeader("Accept"))) {
      // Out of order, and with each line split over two chunks.
      request.response().setChunked(true);
      for (int index = results.size() - 1; index >= 0; index--) {
        String line = results.getJsonObject(index).encode() + "\n";
        request.response().write(line.substring(0, 10));
        request.response().write(line.substring(10));
      }
      request.response().end();
    } else {
      request.response().end(JsonObject.of("results", results).encode());
    }
  }

  private JsonObject applyEvent(JsonObject event, boolean isAffected) {
    String org = event.getString("org");
    Long savedVersion = versionsByEventId.get(event.getString("id"));
    if (savedVersion != null) {
      return JsonObject.of("status", "duplicate", "round", 1, "version", savedVersion);
    }
    long version = versions.merge(org, 1L, Long::sum);
    if (!isAffected || defect != Defect.DOUBLE_WRITES) {
      versionsByEventId.put(event.getString("id"), version);
    }
    if (!isAffected || defect != Defect.LOST_WRITES) {
      totals.merge(org + "/" + event.getString("meter"), event.getLong("quantity"), Long::sum);
    }
    return JsonObject.of("status", "saved", "round", 1, "version", version);
  }
}
