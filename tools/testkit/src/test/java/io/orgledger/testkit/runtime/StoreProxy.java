package io.orgledger.testkit.runtime;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An HTTP proxy in front of an emulator, which refuses requests and rewrites response headers. */
final class StoreProxy implements AutoCloseable {
  private final Vertx vertx = Vertx.vertx();
  private final HttpClient client = vertx.createHttpClient();
  private final URI target;
  private final UnaryOperator<String> etagMapper;
  private final int port;
  private final AtomicInteger transientFailureCount = new AtomicInteger();
  private volatile long maxBodyBytes;
  private volatile @Nullable String versionId;
  private volatile @Nullable String serverName;
  private volatile boolean forbidsDeletes;

  StoreProxy(URI target, long maxBodyBytes, UnaryOperator<String> etagMapper) {
    this.target = target;
    this.maxBodyBytes = maxBodyBytes;
    this.etagMapper = etagMapper;
    port =
        vertx
            .createHttpServer()
            .requestHandler(this::handleRequest)
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
  }

  void setMaxBodyBytes(long maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
  }

  /** Answers the next {@code count} requests above the limit with 503 instead of 413. */
  void failOversizedRequests(int count) {
    transientFailureCount.set(count);
  }

  void setVersionId(String versionId) {
    this.versionId = versionId;
  }

  void setServerName(String serverName) {
    this.serverName = serverName;
  }

  void forbidDeletes() {
    forbidsDeletes = true;
  }

  URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + port);
  }

  @Override
  public void close() {
    vertx.close().await();
  }

  private void handleRequest(HttpServerRequest request) {
    String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (length != null && Long.parseLong(length) > maxBodyBytes) {
      request
          .response()
          .setStatusCode(transientFailureCount.getAndDecrement() > 0 ? 503 : 413)
          .end();
      return;
    }
    if (forbidsDeletes && request.method().equals(HttpMethod.POST)) {
      request.response().setStatusCode(403).end("<Error><Code>AccessDenied</Code></Error>");
      return;
    }
    RequestOptions options =
        new RequestOptions()
            .setMethod(request.method())
            .setAbsoluteURI(target + request.uri())
            .setHeaders(request.headers());
    request.bodyHandler(
        body ->
            client
                .request(options)
                .compose(forwarded -> forwarded.send(body))
                .onSuccess(reply -> reply.bodyHandler(bytes -> sendReply(request, reply, bytes))));
  }

  private void sendReply(HttpServerRequest request, HttpClientResponse reply, Buffer body) {
    HttpServerResponse response = request.response().setStatusCode(reply.statusCode());
    String etag = reply.getHeader(HttpHeaders.ETAG);
    if (etag != null) {
      boolean isGet = request.method().equals(HttpMethod.GET);
      response.putHeader(HttpHeaders.ETAG, isGet ? etagMapper.apply(etag) : etag);
    }
    if (versionId != null) {
      response.putHeader("x-amz-version-id", versionId);
    }
    if (serverName != null) {
      response.putHeader(HttpHeaders.SERVER, serverName);
    }
    response.end(body);
  }
}
