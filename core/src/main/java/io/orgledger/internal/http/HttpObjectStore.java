package io.orgledger.internal.http;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.http.HttpExchange.Urgency;
import io.orgledger.internal.http.StoreDialect.Call;
import io.orgledger.internal.http.StoreDialect.FailureException;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.loop.WarningLog;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ShortListing;
import io.orgledger.internal.store.StoreCapabilities;
import io.orgledger.internal.store.StoreRequest;
import io.orgledger.internal.store.StoreRequest.Method;
import io.vertx.core.Future;
import io.vertx.core.Timer;
import io.vertx.core.internal.ContextInternal;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * One shard behind the HTTP API of a {@link StoreDialect}: its connections, timeouts, clock and
 * counters. Any thread may call it; signing, I/O and parsing run on the store thread, unless they
 * take long.
 */
public final class HttpObjectStore implements ObjectStore {
  private static final long OBJECT_TIMEOUT_MILLIS = 3_000;
  private static final long BATCH_TIMEOUT_MILLIS = 10_000;

  /** About 150 names. A full page takes milliseconds to parse, which commits would wait for. */
  private static final int MAX_INLINE_LIST_BYTES = 32 << 10;

  /** Without the optimizing compiler, SHA-256 takes 4 ms for this many bytes. */
  private static final int MAX_INLINE_HASH_BYTES = 256 << 10;

  private final EventLoop loop;
  private final ContextInternal context;
  private final StoreDialect dialect;
  private final ConnectionPool connections;
  private final HostAddresses addresses;
  private final RequestLimiter limiter;
  private final StallGate gate;
  private final ServerClock clock = new ServerClock();
  private final LargePutSender largePutSender = new LargePutSender(this);
  private final WarningLog warningLog = new WarningLog(HttpObjectStore.class);
  private final Map<Method, Metrics.Counter> requestCounters = new EnumMap<>(Method.class);
  private final Metrics.Counter failureCounter;
  private final Metrics.Counter sentByteCounter;
  private final Metrics.Counter receivedByteCounter;

  private record PutKey(String name, PutCondition condition) {}

  /** {@code trustedCertificates} is a PEM file, or null for the JVM's trust store. */
  public HttpObjectStore(
      EventLoop loop, StoreDialect dialect, @Nullable Path trustedCertificates, Metrics metrics) {
    this(loop, dialect, trustedCertificates, metrics, /* metricPrefix= */ "");
  }

  /** {@code metricPrefix} precedes the names of the counters. */
  public HttpObjectStore(
      EventLoop loop,
      StoreDialect dialect,
      @Nullable Path trustedCertificates,
      Metrics metrics,
      String metricPrefix) {
    this.loop = loop;
    this.dialect = dialect;
    context = loop.getStoreContext();
    connections =
        new ConnectionPool(
            context.nettyEventLoop(),
            new StoreConnector(context, dialect.getEndpoint(), trustedCertificates));
    addresses =
        new HostAddresses(
            () -> HostAddresses.resolveHost(context.owner(), dialect.getEndpoint().host()),
            loop::getNanos);
    limiter = new RequestLimiter(task -> context.runOnContext(unused -> task.run()));
    gate = new StallGate(context.nettyEventLoop());
    for (Method method : Method.values()) {
      requestCounters.put(
          method,
          metrics.getCounter(metricPrefix + "store_requests_total{method=\"" + method + "\"}"));
    }
    failureCounter = metrics.getCounter(metricPrefix + "store_failures_total");
    sentByteCounter = metrics.getCounter(metricPrefix + "store_bytes_total{direction=\"sent\"}");
    receivedByteCounter =
        metrics.getCounter(metricPrefix + "store_bytes_total{direction=\"received\"}");
    context.runOnContext(unused -> dialect.start(new DialectTransport()));
  }

  @Override
  public StoreCapabilities getCapabilities() {
    return dialect.getCapabilities();
  }

  @Override
  public long getClockMillis() {
    return clock.getMillis(loop.getNanos(), loop.getWallMillis());
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    this.<GetResult>sendRequest(
        StoreRequest.of(Method.GET, request.name()),
        request,
        () -> dialect.buildGet(request),
        failure -> failure,
        (result, isFramed) -> {
          if (!isFramed && result instanceof Found found && !isVerifiablyComplete(request, found)) {
            confirmEndOfObject(request, found, callback);
          } else {
            callback.accept(result);
          }
        });
  }

  /** Returns whether the body fills the requested range, or has its ETag as its MD5 hash. */
  private static boolean isVerifiablyComplete(GetRequest request, Found found) {
    return (request.length() > 0 && found.body().size() == request.length())
        || found
            .etag()
            .contains(
                HexFormat.of().formatHex(Md5Utils.computeMD5Hash(found.body().toByteArray())));
  }

  /** Passes on {@code found} only if that version of the object has no byte after its body. */
  private void confirmEndOfObject(GetRequest request, Found found, Consumer<GetResult> callback) {
    GetRequest nextByte =
        GetRequest.ofRange(request.name(), request.offset() + found.body().size(), 1);
    Failed truncated =
        new Failed(FailureKind.TRANSIENT, "a response without Content-Length may be truncated");
    this.<GetResult>sendRequest(
        StoreRequest.of(Method.GET, request.name()),
        request,
        () ->
            new Call<>(
                dialect.buildGet(nextByte).request().setHeader("If-Match", found.etag()),
                ByteString.EMPTY,
                reply -> reply.status() == 416 ? found : truncated),
        failure -> failure,
        (result, isFramed) -> callback.accept(result));
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    StoreRequest request = StoreRequest.of(Method.PUT, name);
    if (body.size() < LargePutSender.MIN_BODY_BYTES || request.isCommit()) {
      sendPut(request, body, condition, callback);
    } else {
      largePutSender.sendPut(
          name, condition, done -> sendPut(request, body, condition, done), callback);
    }
  }

  private void sendPut(
      StoreRequest request, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    this.<PutResult>sendRequest(
        request,
        new PutKey(request.name(), condition),
        () -> dialect.buildPut(request.name(), body, condition),
        failure -> failure,
        (result, isFramed) -> callback.accept(result));
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    this.<ListResult>sendRequest(
        StoreRequest.of(Method.LIST, prefix),
        prefix,
        () -> buildList(prefix, continuationToken),
        failure -> failure,
        (result, isFramed) -> callback.accept(result));
  }

  private Call<ListResult> buildList(String prefix, @Nullable String continuationToken) {
    if (!ShortListing.START_TOKEN.equals(continuationToken)) {
      return dialect.buildList(prefix, continuationToken);
    }
    Call<ListResult> call = dialect.buildList(prefix, null);
    call.request()
        .setParameter(dialect.getPageSizeParameter(), Integer.toString(ShortListing.NAME_COUNT));
    return call;
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    if (names.isEmpty()) {
      loop.execute(() -> callback.accept(new Deleted()));
      return;
    }
    List<String> batch = List.copyOf(names);
    this.<DeleteResult>sendRequest(
        StoreRequest.of(Method.DELETE, batch.get(0)),
        batch.get(0),
        () -> dialect.buildDelete(batch),
        failure -> failure,
        (result, isFramed) -> callback.accept(result));
  }

  /**
   * Announces a put of {@code sizeBytes} without sending its body. The future completes only if the
   * store, or a proxy in front of it, refuses that size.
   */
  public CompletableFuture<Failed> announcePut(String name, long sizeBytes) {
    CompletableFuture<Failed> refusal = new CompletableFuture<>();
    HttpExchange exchange = createExchange(Urgency.ORDINARY);
    context.runOnContext(
        unused -> {
          Call<PutResult> call = dialect.buildPut(name, ByteString.EMPTY, PutCondition.NONE);
          dialect
              .signRequest(call.request(), /* bodyBytes= */ 0)
              .map(signed -> announceBody(signed, sizeBytes))
              .compose(
                  signed -> exchange.sendRequest(signed, name, call.body(), OBJECT_TIMEOUT_MILLIS))
              .andThen(result -> exchange.finishAttempt(/* failed= */ false))
              .map(call.parser())
              .onSuccess(
                  result -> {
                    if (result instanceof Failed failure
                        && failure.kind() == FailureKind.TOO_LARGE) {
                      refusal.complete(failure);
                    }
                  });
        });
    return refusal;
  }

  private static OutgoingRequest announceBody(OutgoingRequest request, long sizeBytes) {
    return request
        .setHeader("Content-Length", Long.toString(sizeBytes))
        .setHeader("Expect", "100-continue");
  }

  private HttpExchange createExchange(Urgency urgency) {
    return new HttpExchange(context, connections, dialect, addresses, limiter, gate, urgency);
  }

  /**
   * Sends one request. {@code hedgeKey} is equal for a request and its hedges. {@code callback}
   * also gets {@link HttpReply#isFramed}.
   */
  private <T> void sendRequest(
      StoreRequest request,
      Object hedgeKey,
      Supplier<Call<T>> callFactory,
      Function<Failed, T> failureMapper,
      BiConsumer<T, Boolean> callback) {
    Attempt<T> attempt = new Attempt<>(request, hedgeKey, callback);
    // Inside compose and map, an exception becomes a failure, so the callback always runs.
    context.runOnContext(
        unused ->
            Future.succeededFuture(callFactory)
                .compose(factory -> attempt.sendCall(factory.get()))
                .otherwise(e -> failureMapper.apply(describeFailure(e)))
                .onSuccess(attempt::reportResult));
  }

  private static Failed describeFailure(Throwable error) {
    return new Failed(
        error instanceof FailureException known ? known.getKind() : FailureKind.TRANSIENT,
        Futures.describeError(error));
  }

  private final class DialectTransport implements StoreDialect.Transport {
    @Override
    public Future<HttpReply> sendGet(OutgoingRequest signed) {
      HttpExchange exchange = createExchange(Urgency.COMMIT);
      return exchange
          .sendRequest(signed, this, ByteString.EMPTY, OBJECT_TIMEOUT_MILLIS)
          .andThen(result -> exchange.finishAttempt(result.failed()));
    }

    @Override
    public Timer startTimer(long delayNanos, Runnable task) {
      Timer timer = context.timer(delayNanos, TimeUnit.NANOSECONDS);
      timer.onSuccess(unused -> task.run());
      return timer;
    }
  }

  /** One request, from its signature to its callback. */
  private final class Attempt<T> {
    private final StoreRequest request;
    private final Object hedgeKey;
    private final BiConsumer<T, Boolean> callback;
    private final HttpExchange exchange;
    private final long startNanos = loop.getNanos();
    private int sentBytes;
    private int receivedBytes;
    private boolean isFramed;

    Attempt(StoreRequest request, Object hedgeKey, BiConsumer<T, Boolean> callback) {
      this.request = request;
      this.hedgeKey = hedgeKey;
      this.callback = callback;
      Urgency urgency = request.hasUrgentCallback() ? Urgency.URGENT : Urgency.ORDINARY;
      exchange = createExchange(request.isCommit() ? Urgency.COMMIT : urgency);
    }

    Future<T> sendCall(Call<T> call) {
      sentBytes = call.body().size();
      long timeoutMillis =
          switch (request.method()) {
            case GET, PUT -> OBJECT_TIMEOUT_MILLIS;
            case LIST, DELETE -> BATCH_TIMEOUT_MILLIS;
          };
      return hashPayload(call)
          .compose(unused -> dialect.signRequest(call.request(), sentBytes))
          .compose(signed -> exchange.sendRequest(signed, hedgeKey, call.body(), timeoutMillis))
          .compose(
              reply -> {
                clock.recordDate(
                    reply.headers().get(HttpHeaderNames.DATE), startNanos, loop.getNanos());
                receivedBytes = reply.body().size();
                isFramed = reply.isFramed();
                dialect.checkReply(reply);
                return request.method() == Method.LIST && receivedBytes > MAX_INLINE_LIST_BYTES
                    ? context.executeBlocking(
                        () -> call.parser().apply(reply), /* ordered= */ false)
                    : Future.succeededFuture(call.parser().apply(reply));
              });
    }

    /**
     * Hashes a large body on a worker thread, so that it delays no commit. Except for roots, one
     * body is hashed at a time, or the workers would take most of a single core.
     */
    private Future<Call<T>> hashPayload(Call<T> call) {
      if (call.body().isEmpty() || dialect.getEndpoint().usesTls()) {
        return Future.succeededFuture(call);
      }
      Supplier<Call<T>> task =
          () -> {
            dialect.addPayloadHash(call.request(), call.body());
            return call;
          };
      return sentBytes <= MAX_INLINE_HASH_BYTES
          ? Future.succeededFuture(task.get())
          : context.executeBlocking(task::get, /* ordered= */ request.kind() != ObjectKind.ROOT);
    }

    void reportResult(T result) {
      Failed failure = result instanceof Failed failed ? failed : null;
      boolean isStoreFailure = failure != null && failure.kind() != FailureKind.CONFLICT;
      if (failure != null && isStoreFailure && !loop.isStopped()) {
        warningLog.logWarning("request to {} failed: {}", dialect, failure.reason());
      }
      exchange.finishAttempt(isStoreFailure);
      Runnable task =
          () -> {
            requireNonNull(requestCounters.get(request.method())).increment();
            failureCounter.add(isStoreFailure ? 1 : 0);
            sentByteCounter.add(sentBytes);
            receivedByteCounter.add(failure == null ? receivedBytes : 0);
            callback.accept(result, isFramed);
          };
      if (request.hasUrgentCallback()) {
        loop.executeUrgently(task);
      } else if (request.isFailoverStep()) {
        loop.executeFirst(task);
      } else {
        loop.execute(task);
      }
    }
  }
}
