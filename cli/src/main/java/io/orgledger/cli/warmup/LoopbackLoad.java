package io.orgledger.cli.warmup;

import static java.util.stream.Collectors.joining;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sends writes and a few reads to a temporary replica, in a closed loop. It uses the same HTTP
 * client as the store adapter, whose compiled code the replica then keeps.
 */
final class LoopbackLoad {
  static final String API_TOKEN = "warm-up";

  private static final int READ_PERIOD = 50;
  private static final int LARGE_BATCH_SIZE = 120;
  private static final String LONG_METER_PREFIX = "m".repeat(240);

  private final Vertx vertx;
  private final HttpClient client;
  private final WarmUp.Size size;
  private final String timestamp = Instant.now().toString();

  private int largeWriteCount;

  // Confined to the event loop.
  private int sentCount;
  private int remainingCount;
  private long deadlineNanos;

  LoopbackLoad(Vertx vertx, URI url, WarmUp.Size size) {
    this.vertx = vertx;
    this.size = size;
    client =
        vertx.createHttpClient(
            new HttpClientOptions().setDefaultHost(url.getHost()).setDefaultPort(url.getPort()),
            new PoolOptions().setHttp1MaxSize(size.connectionCount));
  }

  /** Sends {@code requestCount} requests, or fewer if the deadline passes. */
  Future<?> sendRequests(int requestCount, long deadlineNanos) {
    Promise<Void> done = Promise.promise();
    vertx.runOnContext(
        unused -> {
          remainingCount = requestCount;
          this.deadlineNanos = deadlineNanos;
          List<Future<Void>> loops = new ArrayList<>();
          for (int index = 0; index < size.connectionCount; index++) {
            Promise<Void> loop = Promise.promise();
            loops.add(loop.future());
            sendNextRequest(loop);
          }
          Future.join(loops).<Void>mapEmpty().onComplete(done);
        });
    return done.future();
  }

  /** Sends one request that adds much to the log for little CPU, with new meters of all keys. */
  Future<?> sendLargeWrites() {
    String events =
        IntStream.range(largeWriteCount, largeWriteCount + LARGE_BATCH_SIZE)
            .mapToObj(
                index -> encodeEvent("large-" + index, getKey(index), LONG_METER_PREFIX + index))
            .collect(joining(","));
    largeWriteCount += LARGE_BATCH_SIZE;
    return sendRequest(HttpMethod.POST, "/v1/events", encodeBatch(events));
  }

  private String getKey(int index) {
    return "org-" + index % size.keyCount;
  }

  private void sendNextRequest(Promise<Void> loop) {
    // The first request links the write path, which is most of the gain.
    if (remainingCount == 0 || (sentCount > 0 && System.nanoTime() - deadlineNanos >= 0)) {
      loop.complete();
      return;
    }
    remainingCount--;
    int index = ++sentCount;
    String key = getKey(index);
    Future<Buffer> response =
        index > size.keyCount && index % READ_PERIOD == 0
            ? sendRequest(HttpMethod.GET, "/v1/orgs/" + key + "/usage", "")
            : sendRequest(
                HttpMethod.POST,
                "/v1/events",
                encodeBatch(encodeEvent("event-" + index, key, "calls")));
    response.onSuccess(unused -> sendNextRequest(loop)).onFailure(loop::fail);
  }

  private static String encodeBatch(String events) {
    return "{\"events\":[" + events + "]}";
  }

  private String encodeEvent(String id, String key, String meter) {
    return "{\"id\":\""
        + id
        + "\",\"org\":\""
        + key
        + "\",\"meter\":\""
        + meter
        + "\",\"quantity\":7,\"timestamp\":\""
        + timestamp
        + "\"}";
  }

  private Future<Buffer> sendRequest(HttpMethod method, String path, String body) {
    return client.request(method, path).compose(request -> sendBody(request, body));
  }

  private static Future<Buffer> sendBody(HttpClientRequest request, String body) {
    return request
        .putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + API_TOKEN)
        .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
        .send(body)
        .expecting(HttpResponseExpectation.SC_OK)
        .compose(HttpClientResponse::body);
  }
}
