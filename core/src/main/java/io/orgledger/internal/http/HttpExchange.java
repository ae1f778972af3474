package io.orgledger.internal.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.concurrent.ScheduledFuture;
import io.orgledger.internal.loop.Channels;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.http.impl.HttpClientConnection;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * One signed HTTP request and its response, with no retry. Its deadline starts again whenever a
 * body advances, since a retry would repeat the transfer on the same link. A download that outlasts
 * its first deadline is hedged once, since only its connection may be slow. Store thread only.
 */
final class HttpExchange {
  /** A body extends the deadline by its transfer time at 2 MB/s, a fortieth of S3's usual rate. */
  private static final long MIN_BYTES_PER_MILLISECOND = 2_000;

  /** A transfer advances by this much within each timeout, or else it has stalled. */
  private static final int PROGRESS_BYTES = 32 << 10;

  private static final int MAX_INITIAL_BUFFER_BYTES = 256 << 20;

  /** These bound the connections that stay open after a timeout, each with about 8 KB of heap. */
  static final int MAX_EXPIRED_WRITE_COUNT =
      (int) Math.min(4096, Runtime.getRuntime().maxMemory() / (56 << 10));

  private static final long EXPIRED_WRITE_TIMEOUT_MILLIS = 60_000;

  private final ContextInternal context;
  private final HttpClient client;
  private final StoreDialect dialect;
  private final HostAddresses addresses;
  private final RequestLimiter limiter;
  private final boolean isUrgent;
  private final Promise<HttpReply> promise = Promise.promise();
  private HostAddresses.@Nullable Attempt attempt;
  private @Nullable HttpClientRequest request;
  private @Nullable ScheduledFuture<?> timer;
  private long receivedProgressBytes;
  private boolean hasSentBody;

  /** Progress does not extend a hedge's deadline, which bounds its cost on a slow link. */
  private boolean isHedge;

  /** Null unless this is a GET that may still be hedged. */
  private @Nullable Runnable hedgeSender;

  HttpExchange(
      ContextInternal context,
      HttpClient client,
      StoreDialect dialect,
      HostAddresses addresses,
      RequestLimiter limiter,
      boolean isUrgent) {
    this.context = context;
    this.client = client;
    this.dialect = dialect;
    this.addresses = addresses;
    this.limiter = limiter;
    this.isUrgent = isUrgent;
  }

  /** Prepares a new connection for exchanges. */
  static void configureConnection(HttpConnection connection) {
    ChannelHandlerContext handler = ((HttpClientConnection) connection).channelHandlerContext();
    InterimResponseFilter.addToConnection(connection);
    // The request reports the failure. Without a handler, Vert.x logs an error for each connection.
    connection.exceptionHandler(error -> {});
    // Otherwise the kernel accepts megabytes at once, and an upload shows no progress after that.
    handler.channel().config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, 2L * PROGRESS_BYTES);
  }

  /**
   * Sends the request; one with an {@code Expect} header ends after its headers. Once the result is
   * complete, the caller must call {@link #finishAttempt}.
   */
  Future<HttpReply> sendRequest(
      SdkHttpRequest signed, Object requestKey, ByteString body, long baseTimeoutMillis) {
    String query = signed.encodedQueryParameters().map(text -> "?" + text).orElse("");
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.valueOf(signed.method().name()))
            .setSsl(signed.protocol().equals("https"))
            .setHost(signed.host())
            .setPort(signed.port())
            .setURI(signed.encodedPath() + query)
            .setConnectTimeout(baseTimeoutMillis);
    signed.forEachHeader((name, values) -> options.putHeader(name, values.get(0)));
    setDeadline(baseTimeoutMillis, body.size());
    if (!isHedge && options.getMethod().equals(HttpMethod.GET)) {
      hedgeSender = () -> sendHedge(signed, requestKey, baseTimeoutMillis);
    }
    addresses
        .startAttempt(requestKey)
        .compose(started -> openRequest(options, started))
        .onSuccess(opened -> writeRequest(opened, body, baseTimeoutMillis))
        .onFailure(promise::tryFail);
    return promise.future().andThen(result -> cancelDeadline());
  }

  /** Reports the outcome to the address that the request went to, if it had one. */
  void finishAttempt(boolean failed) {
    if (attempt != null) {
      attempt.finish(failed);
    }
  }

  /** All shards share one permit, since a hedge takes bandwidth and an unreserved buffer. */
  private Semaphore getHedgePermit() {
    return getPermits("hedges", 1);
  }

  private Semaphore getPermits(String name, int permitCount) {
    return (Semaphore)
        context.contextData().computeIfAbsent(name, unused -> new Semaphore(permitCount));
  }

  /** Repeats the GET, and then releases the hedge permit. A failure of the hedge is ignored. */
  private void sendHedge(SdkHttpRequest signed, Object requestKey, long baseTimeoutMillis) {
    hedgeSender = null;
    HttpExchange hedge = new HttpExchange(context, client, dialect, addresses, limiter, isUrgent);
    hedge.isHedge = true;
    hedge
        .sendRequest(signed, requestKey, ByteString.EMPTY, baseTimeoutMillis)
        .onComplete(
            result -> {
              getHedgePermit().release();
              if (hedge.attempt != null) {
                hedge.attempt.cancel();
              }
              if (result.succeeded()
                  && result.result().status() / 100 == 2
                  && promise.tryComplete(result.result())) {
                abortConnection();
              }
            });
    promise
        .future()
        .onComplete(
            unused -> {
              if (hedge.promise.tryFail("the hedged request has ended")) {
                hedge.abortConnection();
              }
            });
  }

  private Future<HttpClientRequest> openRequest(
      RequestOptions options, HostAddresses.Attempt started) {
    if (promise.future().isComplete()) {
      started.cancel();
      return Future.failedFuture("the deadline passed during the DNS lookup");
    }
    attempt = started;
    return limiter
        .acquirePermit(started.getAddress(), isUrgent, promise.future())
        .compose(unused -> client.request(started.setServer(options)));
  }

  private void writeRequest(HttpClientRequest opened, ByteString body, long baseTimeoutMillis) {
    request = opened;
    opened.exceptionHandler(promise::tryFail);
    if (promise.future().isComplete()) {
      opened.reset();
      return;
    }
    opened
        .response()
        .onSuccess(response -> readResponse(response, baseTimeoutMillis))
        .onFailure(promise::tryFail);
    if (opened.getMethod().equals(HttpMethod.GET)) {
      opened.end();
    } else if (opened.headers().contains(HttpHeaders.EXPECT)) {
      // This exchange ends with the first response, and closes its connection.
      ((HttpClientConnection) opened.connection())
          .channelHandlerContext()
          .pipeline()
          .remove(InterimResponseFilter.class);
      opened.continueHandler(
          unused ->
              promise.tryComplete(new HttpReply(100, HttpHeaders.headers(), ByteString.EMPTY)));
      promise.future().onComplete(unused -> abortConnection());
      opened.writeHead();
    } else {
      writeBody(opened, body, baseTimeoutMillis);
    }
  }

  private void writeBody(HttpClientRequest opened, ByteString body, long baseTimeoutMillis) {
    opened.putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(body.size()));
    int offset = 0;
    for (; body.size() - offset > 2 * PROGRESS_BYTES; offset += PROGRESS_BYTES) {
      opened
          .write(wrapBytes(body.substring(offset, offset + PROGRESS_BYTES)))
          .onSuccess(unused -> setDeadline(baseTimeoutMillis, body.size()));
    }
    opened.end(wrapBytes(body.substring(offset))).onSuccess(unused -> hasSentBody = true);
  }

  private static Buffer wrapBytes(ByteString bytes) {
    // A run has several buffers, which asReadOnlyByteBuffer would copy into one.
    ByteBuffer[] buffers = bytes.asReadOnlyByteBufferList().toArray(ByteBuffer[]::new);
    return BufferInternal.buffer(Unpooled.wrappedBuffer(buffers));
  }

  private void readResponse(HttpClientResponse response, long baseTimeoutMillis) {
    String lengthHeader = response.getHeader(HttpHeaders.CONTENT_LENGTH);
    long length = lengthHeader == null ? 0 : Long.parseLong(lengthHeader);
    if (length >= MIN_BYTES_PER_MILLISECOND) {
      setDeadline(baseTimeoutMillis, length);
    }
    if (dialect.closesConnection(response.statusCode(), response.headers())) {
      // A graceful shutdown removes the connection from the pool before it fails another request.
      response.request().connection().shutdown();
    }
    ByteBuf body = Unpooled.buffer((int) Math.min(length, MAX_INITIAL_BUFFER_BYTES));
    long hedgeNanos =
        System.nanoTime() + MILLISECONDS.toNanos(computeTimeoutMillis(baseTimeoutMillis, length));
    response
        .exceptionHandler(promise::tryFail)
        .handler(
            chunk -> {
              body.writeBytes(((BufferInternal) chunk).getByteBuf());
              if (!isHedge && body.writerIndex() - receivedProgressBytes >= PROGRESS_BYTES) {
                receivedProgressBytes = body.writerIndex();
                setDeadline(baseTimeoutMillis, length);
              }
              if (hedgeSender != null
                  && body.writerIndex() != length
                  && System.nanoTime() - hedgeNanos >= 0
                  && getHedgePermit().tryAcquire()) {
                hedgeSender.run();
              }
            })
        .endHandler(
            unused ->
                promise.tryComplete(
                    new HttpReply(
                        response.statusCode(),
                        response.headers(),
                        UnsafeByteOperations.unsafeWrap(body.array(), 0, body.writerIndex()))));
  }

  private void setDeadline(long baseTimeoutMillis, long bodyBytes) {
    if (promise.future().isComplete()) {
      // The connection may belong to another request by now.
      return;
    }
    cancelDeadline();
    long timeoutMillis = computeTimeoutMillis(baseTimeoutMillis, bodyBytes);
    timer =
        context
            .nettyEventLoop()
            .schedule(() -> expireRequest(timeoutMillis), timeoutMillis, MILLISECONDS);
  }

  private static long computeTimeoutMillis(long baseTimeoutMillis, long bodyBytes) {
    return baseTimeoutMillis + bodyBytes / MIN_BYTES_PER_MILLISECOND;
  }

  private void cancelDeadline() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void expireRequest(long timeoutMillis) {
    promise.tryFail(new TimeoutException("no response within " + timeoutMillis + " ms"));
    Semaphore permits = getPermits("expired writes", MAX_EXPIRED_WRITE_COUNT);
    if (request != null && hasSentBody && permits.tryAcquire()) {
      // At a close, MinIO unlocks the object but may still commit the write, over later ones. A
      // graceful shutdown takes no further request, and closes after the response.
      request
          .connection()
          .shutdown(EXPIRED_WRITE_TIMEOUT_MILLIS, MILLISECONDS)
          .onComplete(unused -> permits.release());
    } else {
      // Every retry would otherwise add a connection that holds its unsent body.
      abortConnection();
    }
  }

  private void abortConnection() {
    if (request != null) {
      Channels.abortChannel(((HttpClientConnection) request.connection()).channelHandlerContext());
    }
  }
}
