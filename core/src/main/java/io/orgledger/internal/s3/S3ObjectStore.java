package io.orgledger.internal.s3;

import com.google.protobuf.ByteString;
import io.netty.util.NetUtil;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreLocation.Shard;
import io.orgledger.internal.base.HttpOrigin;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.http.HostAddresses;
import io.orgledger.internal.http.LargePutSender;
import io.orgledger.internal.http.RequestLimiter;
import io.orgledger.internal.http.ServerClock;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.loop.WarningLog;
import io.orgledger.internal.s3.S3Exchange.Reply;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * One shard behind the S3 API. Any thread may call it; signing, I/O and parsing run on the store
 * thread. A response that is not exactly a documented outcome is {@link Failed}.
 */
public final class S3ObjectStore implements ObjectStore {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final long OBJECT_TIMEOUT_MILLIS = 3_000;
  private static final long BATCH_TIMEOUT_MILLIS = 10_000;

  /** Shorter than S3's idle timeout of 5 s, so that a request does not race the close. */
  private static final int KEEP_ALIVE_SECONDS = 4;

  private final EventLoop loop;
  private final Shard shard;
  private final S3Signer signer;
  private final HttpClient client;
  private final HostAddresses addresses;
  private final RequestLimiter limiter;
  private final SdkHttpRequest bucketRequest;
  private final String objectPathPrefix;
  private final ServerClock clock = new ServerClock();
  private final LargePutSender largePutSender = new LargePutSender(this);
  private final WarningLog warningLog = new WarningLog(S3ObjectStore.class);
  private final Metrics.Counter getCounter;
  private final Metrics.Counter putCounter;
  private final Metrics.Counter listCounter;
  private final Metrics.Counter deleteCounter;
  private final Metrics.Counter failureCounter;
  private final Metrics.Counter sentByteCounter;
  private final Metrics.Counter receivedByteCounter;
  private volatile boolean versioned;

  public S3ObjectStore(
      EventLoop loop, StoreLocation location, Shard shard, S3Signer signer, Metrics metrics) {
    this.loop = loop;
    this.shard = shard;
    this.signer = signer;
    bucketRequest = createBucketRequest(shard, signer.getRegion(), location.isPathStyle());
    String bucketPath = bucketRequest.encodedPath();
    objectPathPrefix =
        (bucketPath.endsWith("/") ? bucketPath : bucketPath + "/")
            + SdkHttpUtils.urlEncodeIgnoreSlashes(shard.prefix());
    HttpClientOptions options =
        new HttpClientOptions()
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
            .setKeepAliveTimeout(KEEP_ALIVE_SECONDS)
            .setMaxChunkSize(1 << 16);
    // The JDK's TLS needs 3 times the CPU for new connections, and without C2 15 times for data.
    if (bucketRequest.protocol().equals("https") && OpenSSLEngineOptions.isAvailable()) {
      options.setSslEngineOptions(new OpenSSLEngineOptions());
    }
    Path trustedCertificates = location.getTrustedCertificates();
    if (trustedCertificates != null) {
      options.setTrustOptions(new PemTrustOptions().addCertPath(trustedCertificates.toString()));
    }
    client =
        loop.getStoreContext()
            .owner()
            .httpClientBuilder()
            .with(options)
            // The connection of an expired write counts until it is closed.
            .with(
                new PoolOptions()
                    .setHttp1MaxSize(
                        RequestLimiter.MAX_REQUEST_COUNT + S3Exchange.MAX_EXPIRED_WRITE_COUNT))
            .withConnectHandler(S3Exchange::configureConnection)
            .build();
    addresses = new HostAddresses(this::resolveHost, loop::getNanos);
    limiter = new RequestLimiter(task -> loop.getStoreContext().runOnContext(unused -> task.run()));
    getCounter = metrics.getCounter("store_requests_total{method=\"GET\"}");
    putCounter = metrics.getCounter("store_requests_total{method=\"PUT\"}");
    listCounter = metrics.getCounter("store_requests_total{method=\"LIST\"}");
    deleteCounter = metrics.getCounter("store_requests_total{method=\"DELETE\"}");
    failureCounter = metrics.getCounter("store_failures_total");
    sentByteCounter = metrics.getCounter("store_bytes_total{direction=\"sent\"}");
    receivedByteCounter = metrics.getCounter("store_bytes_total{direction=\"received\"}");
  }

  /** Returns a request for the bucket itself, from which all other requests are derived. */
  static SdkHttpRequest createBucketRequest(Shard shard, String region, boolean pathStyle) {
    URI endpoint = shard.endpoint();
    if (endpoint == null) {
      String domain = PartitionMetadata.of(Region.of(region)).dnsSuffix();
      endpoint = URI.create("https://s3." + region + "." + domain);
    }
    HttpOrigin server = HttpOrigin.parseUrl(endpoint.toString());
    boolean isIpAddress =
        NetUtil.isValidIpV4Address(server.host()) || NetUtil.isValidIpV6Address(server.host());
    // A wildcard certificate does not match a bucket name that contains a dot.
    boolean bucketInPath = pathStyle || isIpAddress || shard.bucket().contains(".");
    return SdkHttpRequest.builder()
        .method(SdkHttpMethod.GET)
        .protocol(endpoint.getScheme())
        .host(bucketInPath ? server.host() : shard.bucket() + "." + server.host())
        .port(server.port())
        .encodedPath(bucketInPath ? "/" + shard.bucket() : "/")
        .build();
  }

  @Override
  public long getClockMillis() {
    return clock.getMillis(loop.getNanos(), loop.getWallMillis());
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    sendRequest(
        getCounter,
        request,
        OBJECT_TIMEOUT_MILLIS,
        // A handshake waits for this, and so does the first ping of a connection.
        request.name().startsWith(ObjectNames.PEER_KEY_PREFIX) ? loop::executeUrgently : loop,
        () -> {
          SdkHttpRequest.Builder builder = newObjectRequest(request.name());
          if (request.length() > 0) {
            long lastOffset = request.offset() + request.length() - 1;
            builder.putHeader("Range", "bytes=" + request.offset() + "-" + lastOffset);
          }
          if (request.ifNoneMatch() != null) {
            builder.putHeader("If-None-Match", request.ifNoneMatch());
          }
          return builder;
        },
        ByteString.EMPTY,
        reply -> {
          GetResult result = S3Replies.parseGetReply(request, reply);
          return result == null ? null : new GetOutcome(result, reply.framed());
        },
        failure -> new GetOutcome(failure, true),
        outcome -> {
          if (outcome.result() instanceof Found found
              && !outcome.framed()
              && !S3Replies.isVerifiablyComplete(request, found)) {
            confirmEndOfObject(request, found, callback);
          } else {
            callback.accept(outcome.result());
          }
        });
  }

  /** Passes on {@code found} only if that version of the object has no byte after its body. */
  private void confirmEndOfObject(GetRequest request, Found found, Consumer<GetResult> callback) {
    long endOffset = request.offset() + found.body().size();
    sendRequest(
        getCounter,
        request,
        OBJECT_TIMEOUT_MILLIS,
        loop,
        () ->
            newObjectRequest(request.name())
                .putHeader("Range", "bytes=" + endOffset + "-" + endOffset)
                .putHeader("If-Match", found.etag()),
        ByteString.EMPTY,
        reply ->
            reply.status() == 416
                ? found
                : new Failed(
                    FailureKind.TRANSIENT, "a response without Content-Length may be truncated"),
        failure -> failure,
        callback);
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    if (body.size() < LargePutSender.MIN_BODY_BYTES || isCommitName(name)) {
      sendPut(name, body, condition, callback);
    } else {
      largePutSender.sendPut(
          name, condition, done -> sendPut(name, body, condition, done), callback);
    }
  }

  private void sendPut(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    sendRequest(
        putCounter,
        new PutKey(name, condition),
        OBJECT_TIMEOUT_MILLIS,
        isCommitName(name) ? loop::executeUrgently : loop,
        () -> {
          SdkHttpRequest.Builder builder = newObjectRequest(name).method(SdkHttpMethod.PUT);
          if (condition.ifMatch() != null) {
            builder.putHeader("If-Match", condition.ifMatch());
          } else if (condition.ifAbsent()) {
            builder.putHeader("If-None-Match", "*");
          }
          return builder;
        },
        body,
        reply -> {
          if (reply.versionId() != null && !reply.versionId().equals("null")) {
            versioned = true;
          }
          return S3Replies.parsePutReply(condition, reply);
        },
        failure -> failure,
        callback);
  }

  /**
   * Returns whether a put has created a version. While versioning is suspended, its id is "null".
   */
  public boolean isVersioned() {
    return versioned;
  }

  @Override
  public void list(
      String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
    sendRequest(
        listCounter,
        prefix,
        BATCH_TIMEOUT_MILLIS,
        loop,
        () -> {
          SdkHttpRequest.Builder builder =
              bucketRequest.toBuilder()
                  .putRawQueryParameter("list-type", "2")
                  .putRawQueryParameter("prefix", shard.prefix() + prefix);
          return continuationToken == null
              ? builder
              : builder.putRawQueryParameter("continuation-token", continuationToken);
        },
        ByteString.EMPTY,
        reply -> S3Replies.parseListReply(shard.prefix(), reply),
        failure -> failure,
        callback);
  }

  @Override
  public void delete(List<String> names, Consumer<DeleteResult> callback) {
    if (names.isEmpty()) {
      loop.execute(() -> callback.accept(new Deleted()));
      return;
    }
    ByteString body =
        S3Xml.encodeDeleteRequest(names.stream().map(name -> shard.prefix() + name).toList());
    sendRequest(
        deleteCounter,
        names.get(0),
        BATCH_TIMEOUT_MILLIS,
        loop,
        () ->
            bucketRequest.toBuilder()
                .method(SdkHttpMethod.POST)
                .putRawQueryParameter("delete", "")
                .putHeader("Content-MD5", Md5Utils.md5AsBase64(body.toByteArray())),
        body,
        S3Replies::parseDeleteReply,
        failure -> failure,
        callback);
  }

  /**
   * Announces a put of {@code sizeBytes} without sending its body. The future completes only if the
   * store, or a proxy in front of it, refuses that size.
   */
  public CompletableFuture<Failed> announcePut(String name, long sizeBytes) {
    CompletableFuture<Failed> refusal = new CompletableFuture<>();
    ContextInternal context = loop.getStoreContext();
    S3Exchange exchange =
        new S3Exchange(context, client, addresses, limiter, /* isUrgent= */ false);
    context.runOnContext(
        unused ->
            Future.succeededFuture(newObjectRequest(name).method(SdkHttpMethod.PUT).build())
                .map(
                    request ->
                        signer.signRequest(request, null).toBuilder()
                            .putHeader("Content-Length", Long.toString(sizeBytes))
                            .putHeader("Expect", "100-continue")
                            .build())
                .compose(
                    signed ->
                        exchange.sendRequest(signed, name, ByteString.EMPTY, OBJECT_TIMEOUT_MILLIS))
                .andThen(result -> exchange.finishAttempt(/* failed= */ false))
                .map(S3Replies::describeReply)
                .onSuccess(
                    failure -> {
                      if (failure.kind() == FailureKind.TOO_LARGE) {
                        refusal.complete(failure);
                      }
                    }));
    return refusal;
  }

  /** A root that stops advancing gets its replica sealed, and a group waits for each segment. */
  private static boolean isCommitName(String name) {
    return ObjectNames.isRootName(name) || ObjectNames.isSlotName(name);
  }

  private Future<List<InetAddress>> resolveHost() {
    return HostAddresses.resolveHost(loop.getStoreContext().owner(), bucketRequest.host());
  }

  private SdkHttpRequest.Builder newObjectRequest(String name) {
    return bucketRequest.toBuilder()
        .encodedPath(objectPathPrefix + SdkHttpUtils.urlEncodeIgnoreSlashes(name));
  }

  /**
   * Sends one request. {@code requestKey} is equal for a request and its hedges. {@code
   * replyParser} returns null for a reply that is a failure.
   */
  private <T> void sendRequest(
      Metrics.Counter requestCounter,
      Object requestKey,
      long timeoutMillis,
      Executor callbackExecutor,
      Supplier<SdkHttpRequest.Builder> requestFactory,
      ByteString body,
      Function<Reply, @Nullable T> replyParser,
      Function<Failed, T> failureMapper,
      Consumer<T> callback) {

    ContextInternal context = loop.getStoreContext();
    boolean isUrgent = requestKey instanceof PutKey put && isCommitName(put.name());
    S3Exchange exchange = new S3Exchange(context, client, addresses, limiter, isUrgent);
    boolean isRootPut = requestKey instanceof PutKey put && ObjectNames.isRootName(put.name());
    long sentNanos = loop.getNanos();
    // Inside compose and map, an exception becomes a failure, so the callback always runs.
    context.runOnContext(
        unused ->
            Future.succeededFuture(requestFactory)
                .compose(factory -> signer.signRequestAsync(factory.get().build(), body, isRootPut))
                .compose(signed -> exchange.sendRequest(signed, requestKey, body, timeoutMillis))
                .map(
                    reply -> {
                      clock.recordDate(reply.date(), sentNanos, loop.getNanos());
                      return parseOutcome(reply, replyParser, failureMapper);
                    })
                .otherwise(
                    e ->
                        reportFailure(
                            new Failed(FailureKind.TRANSIENT, Futures.describeError(e)),
                            failureMapper))
                .andThen(
                    outcome ->
                        exchange.finishAttempt(outcome.failed() || outcome.result().failed()))
                .onSuccess(
                    outcome ->
                        callbackExecutor.execute(
                            () -> {
                              requestCounter.increment();
                              failureCounter.add(outcome.failed() ? 1 : 0);
                              sentByteCounter.add(body.size());
                              receivedByteCounter.add(outcome.receivedBytes());
                              callback.accept(outcome.result());
                            })));
  }

  private <T> Outcome<T> parseOutcome(
      Reply reply, Function<Reply, @Nullable T> replyParser, Function<Failed, T> failureMapper) {
    T result = replyParser.apply(reply);
    if (result == null) {
      return reportFailure(S3Replies.describeReply(reply), failureMapper);
    }
    return result instanceof Failed failure
        ? reportFailure(failure, failureMapper)
        : new Outcome<>(result, reply.body().size(), false);
  }

  private <T> Outcome<T> reportFailure(Failed failure, Function<Failed, T> failureMapper) {
    boolean isStoreFailure = failure.kind() != FailureKind.CONFLICT;
    if (isStoreFailure && !loop.isStopped()) {
      warningLog.logWarning("request to {} failed: {}", shard, failure.reason());
    }
    return new Outcome<>(failureMapper.apply(failure), 0, isStoreFailure);
  }

  private record GetOutcome(GetResult result, boolean framed) {}

  private record PutKey(String name, PutCondition condition) {}

  private record Outcome<T>(T result, int receivedBytes, boolean failed) {}
}
