package io.orgledger.internal.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.ScheduledFuture;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.internal.ContextInternal;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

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

  static final long MAX_UNSENT_BYTES = 2L * PROGRESS_BYTES;

  private static final int MAX_INITIAL_BUFFER_BYTES = 256 << 20;

  /** These bound the connections that stay open after a timeout, each with about 8 KB of heap. */
  private static final int MAX_EXPIRED_WRITE_COUNT =
      (int) Math.min(4096, Runtime.getRuntime().maxMemory() / (56 << 10));

  private static final long EXPIRED_WRITE_TIMEOUT_MILLIS = 60_000;

  enum Urgency {
    ORDINARY,
    /** Does not wait for a connection behind ordinary requests. */
    URGENT,
    /** Also has permits that no other request can take. */
    COMMIT
  }

  private final ContextInternal context;
  private final ConnectionPool connections;
  private final StoreDialect dialect;
  private final HostAddresses addresses;
  private final RequestLimiter limiter;
  private final StallGate gate;
  private final Urgency urgency;
  private final Promise<HttpReply> promise = Promise.promise();
  private final Promise<StoreConnection> lease = Promise.promise();
  private HostAddresses.@Nullable Attempt attempt;

  /** Null before the request is written, and once its response has ended. */
  private @Nullable StoreConnection connection;

  private boolean isWrite;
  private @Nullable ScheduledFuture<?> timer;
  private long receivedProgressBytes;

  /** Progress does not extend a hedge's deadline, which bounds its cost on a slow link. */
  private boolean isHedge;

  /** Null unless this is a GET that may still be hedged. */
  private @Nullable Runnable hedgeSender;

  HttpExchange(
      ContextInternal context,
      ConnectionPool connections,
      StoreDialect dialect,
      HostAddresses addresses,
      RequestLimiter limiter,
      StallGate gate,
      Urgency urgency) {
    this.context = context;
    this.connections = connections;
    this.dialect = dialect;
    this.addresses = addresses;
    this.limiter = limiter;
    this.gate = gate;
    this.urgency = urgency;
  }

  /**
   * Sends the request; one with an {@code Expect} header ends after its headers. Once the result is
   * complete, the caller must call {@link #finishAttempt}.
   */
  Future<HttpReply> sendRequest(
      OutgoingRequest signed, Object requestKey, ByteString body, long baseTimeoutMillis) {
    boolean isGet = signed.getMethod().equals(HttpMethod.GET);
    isWrite = !isGet && !signed.getHeaders().containsKey("Expect");
    if (isWrite) {
      signed.getHeaders().put("Content-Length", Integer.toString(body.size()));
    }
    setDeadline(baseTimeoutMillis, body.size());
    if (!isHedge && isGet) {
      hedgeSender = () -> sendHedge(signed, requestKey, baseTimeoutMillis);
    }
    gate.admitRequest(requestKey, isWrite, urgency == Urgency.COMMIT, promise.future())
        .compose(unused -> addresses.startAttempt(requestKey))
        .compose(this::acquirePermit)
        .onComplete(
            address -> acquireConnection(address, signed, body, baseTimeoutMillis),
            promise::tryFail);
    return promise.future().andThen(result -> endExchange());
  }

  private void endExchange() {
    cancelDeadline();
    if (!lease.future().isComplete()) {
      lease.fail("the request has ended without a connection");
    }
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
  private void sendHedge(OutgoingRequest signed, Object requestKey, long baseTimeoutMillis) {
    hedgeSender = null;
    HttpExchange hedge =
        new HttpExchange(context, connections, dialect, addresses, limiter, gate, urgency);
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

  private Future<InetAddress> acquirePermit(HostAddresses.Attempt started) {
    if (promise.future().isComplete()) {
      started.cancel();
      return Future.failedFuture("the deadline passed during the DNS lookup");
    }
    attempt = started;
    InetAddress address = started.getAddress();
    return limiter.acquirePermit(address, urgency == Urgency.COMMIT, promise.future()).map(address);
  }

  private void acquireConnection(
      InetAddress address, OutgoingRequest signed, ByteString body, long baseTimeoutMillis) {
    String head;
    try {
      head = signed.encodeHead();
    } catch (IllegalArgumentException e) {
      promise.tryFail(e);
      return;
    }
    boolean expectsContinue = signed.getHeaders().containsKey("Expect");
    lease
        .future()
        .onComplete(
            acquired -> writeRequest(acquired, head, body, expectsContinue, baseTimeoutMillis),
            promise::tryFail);
    connections.acquireConnection(address, urgency != Urgency.ORDINARY, lease);
  }

  private void writeRequest(
      StoreConnection acquired,
      String head,
      ByteString body,
      boolean expectsContinue,
      long baseTimeoutMillis) {
    connection = acquired;
    if (expectsContinue) {
      // This exchange ends with the first response, and closes its connection.
      acquired.getChannel().pipeline().remove(InterimResponseFilter.class);
      acquired.preventReuse();
    }
    acquired.writeHead(head, new ResponseReader(baseTimeoutMillis));
    int offset = 0;
    for (; body.size() - offset > MAX_UNSENT_BYTES; offset += PROGRESS_BYTES) {
      var unused =
          acquired
              .writeContent(getBuffers(body.substring(offset, offset + PROGRESS_BYTES)))
              .addListener(written -> setDeadline(baseTimeoutMillis, body.size()));
    }
    acquired.endRequest(getBuffers(body.substring(offset)));
  }

  private static ByteBuffer[] getBuffers(ByteString bytes) {
    // A run has several buffers, which asReadOnlyByteBuffer would copy into one.
    return bytes.asReadOnlyByteBufferList().toArray(ByteBuffer[]::new);
  }

  private final class ResponseReader implements StoreConnection.Receiver {
    private final long baseTimeoutMillis;
    private @Nullable HttpResponse head;
    private ByteBuf body = Unpooled.EMPTY_BUFFER;
    private long length;
    private long hedgeNanos;

    ResponseReader(long baseTimeoutMillis) {
      this.baseTimeoutMillis = baseTimeoutMillis;
    }

    @Override
    public void onResponse(HttpResponse response) {
      head = response;
      length = HttpUtil.getContentLength(response, 0L);
      if (length >= MIN_BYTES_PER_MILLISECOND) {
        setDeadline(baseTimeoutMillis, length);
      }
      if (dialect.closesConnection(response.status().code(), response.headers())) {
        requireNonNull(connection).preventReuse();
      }
      body = Unpooled.buffer((int) Math.min(length, MAX_INITIAL_BUFFER_BYTES));
      hedgeNanos =
          System.nanoTime() + MILLISECONDS.toNanos(computeTimeoutMillis(baseTimeoutMillis, length));
    }

    @Override
    public void onContent(ByteBuf content) {
      body.writeBytes(content);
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
    }

    @Override
    public void onEnd() {
      connection = null;
      if (isWrite && promise.future().failed()) {
        gate.recordLateResponse();
      }
      HttpResponse response = requireNonNull(head);
      promise.tryComplete(
          new HttpReply(
              response.status().code(),
              response.headers(),
              UnsafeByteOperations.unsafeWrap(body.array(), 0, body.writerIndex())));
    }

    @Override
    public void onFailure(Throwable error) {
      connection = null;
      promise.tryFail(error);
    }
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
    if (connection != null && isWrite && connection.hasSentRequest() && permits.tryAcquire()) {
      // At a close, MinIO unlocks the object but may still commit the write, over later ones. The
      // connection therefore takes no further request, and closes after the response.
      connection.preventReuse();
      var abortTimer =
          context
              .nettyEventLoop()
              .schedule(connection::abort, EXPIRED_WRITE_TIMEOUT_MILLIS, MILLISECONDS);
      var unused =
          connection
              .getChannel()
              .closeFuture()
              .addListener(
                  closed -> {
                    abortTimer.cancel(false);
                    permits.release();
                  });
    } else {
      // Every retry would otherwise add a connection that holds its unsent body.
      abortConnection();
    }
  }

  private void abortConnection() {
    if (connection != null) {
      connection.abort();
    }
  }
}
