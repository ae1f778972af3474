package io.orgledger.internal.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.Epoll;
import io.netty.util.NetUtil;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.http.HttpObjectStore;
import io.orgledger.internal.http.RequestLimiter;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.ListResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.tcp.TestCertificate;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.parsetools.RecordParser;
import java.io.BufferedReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** Tests the S3 adapter against scripted responses that the emulator does not produce. */
@Timeout(60)
@Tag("slow")
class S3ResponseTest {
  private static final String SESSION =
      "<CreateSessionResult><Credentials><SessionToken>t</SessionToken><AccessKeyId>i</AccessKeyId>"
          + "<SecretAccessKey>s</SecretAccessKey><Expiration>2027-01-09T10:05:00Z</Expiration>"
          + "</Credentials></CreateSessionResult>";
  private static final String NO_SUCH_KEY = "<Error><Code>NoSuchKey</Code></Error>";

  private final EventLoop loop = new EventLoop(Throwable::printStackTrace, false);
  private final Metrics metrics = new Metrics();
  private volatile Handler<HttpServerRequest> handler;
  private volatile HttpServerRequest lastRequest;

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void reportsOnlyNoSuchKeyAsAbsentOrRejected() throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    for (String body : List.of("<Error><Code>NoSuchBucket</Code></Error>", "", "<html>Not Found")) {
      setResponse(404, body);
      assertThat(getObject(store)).isInstanceOf(Failed.class);
      assertThat(replaceObject(store)).isInstanceOf(Failed.class);
    }
    setResponse(403, "<Error><Code>AccessDenied</Code><Message>Denied</Message></Error>");
    assertThat(getObject(store))
        .isEqualTo(new Failed(FailureKind.PERMANENT, "status 403 AccessDenied Denied"));
    setResponse(404, NO_SUCH_KEY);
    assertThat(getObject(store)).isEqualTo(new Absent());
    assertThat(replaceObject(store)).isEqualTo(new ObjectStore.Rejected());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "bo", "body"})
  void acceptsBodyWithoutContentLengthOnlyIfItIsComplete(String sentBody) throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    handler =
        request -> {
          String range = request.getHeader("Range");
          if (range != null) {
            request.response().setStatusCode(range.equals("bytes=4-4") ? 416 : 206).end("x");
            return;
          }
          String response = "HTTP/1.0 200 OK\r\nETag: 1\r\n\r\n" + sentBody;
          ((ConnectionBase) request.connection())
              .channel()
              .pipeline()
              .firstContext()
              .writeAndFlush(Unpooled.copiedBuffer(response, UTF_8))
              .addListener(ChannelFutureListener.CLOSE);
        };

    assertThat(getObject(store))
        .isInstanceOf(sentBody.equals("body") ? ObjectStore.Found.class : Failed.class);
  }

  @Test
  void followsTheLatestValidDateHeader() throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    setResponse(404, NO_SUCH_KEY);
    getObject(store);
    assertThat(store.getClockMillis()).isZero();

    long expectedMillis = Instant.parse("2027-01-07T10:00:00Z").toEpochMilli();
    for (String date : List.of("Thu, 07 Jan 2027 10:00:00 GMT", "not a date")) {
      handler = request -> request.response().setStatusCode(404).putHeader("Date", date).end();
      getObject(store);
      assertThat(store.getClockMillis()).isBetween(expectedMillis, expectedMillis + 60_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-20, 20, 57_600})
  void signsWithTimeOfStoreThatHasRefusedTimeOfHost(int skewMinutes) throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));

    for (int offsetMinutes : new int[] {skewMinutes, 0}) {
      handler = request -> checkSignatureTime(request, Duration.ofMinutes(offsetMinutes));

      assertThat(((Failed) getObject(store)).kind()).isEqualTo(FailureKind.TRANSIENT);
      assertThat(getObject(store)).isInstanceOf(Absent.class);
    }
  }

  private static void checkSignatureTime(HttpServerRequest request, Duration storeOffset) {
    ZonedDateTime storeTime = ZonedDateTime.now(ZoneOffset.UTC).plus(storeOffset);
    ZonedDateTime signatureTime =
        ZonedDateTime.parse(
            request.getHeader("x-amz-date"), DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX"));
    boolean isSkewed = Duration.between(signatureTime, storeTime).abs().toMinutes() >= 15;
    request
        .response()
        .setStatusCode(isSkewed ? 403 : 404)
        .putHeader("Date", DateTimeFormatter.RFC_1123_DATE_TIME.format(storeTime))
        .end(isSkewed ? "<Error><Code>RequestTimeTooSkewed</Code></Error>" : NO_SUCH_KEY);
  }

  @Test
  void reusesConnectionAfterRejectedPutUnlessServerIsMinio() throws Exception {
    ObjectStore store =
        createStore(
            newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions()))
                .setDirectMinioAllowed(true));
    for (String serverName : List.of("AmazonS3", "MinIO")) {
      handler =
          request -> request.response().setStatusCode(412).putHeader("Server", serverName).end();
      assertThat(replaceObject(store)).isEqualTo(new ObjectStore.Rejected());
      var firstConnection = lastRequest.connection();

      assertThat(replaceObject(store)).isEqualTo(new ObjectStore.Rejected());

      assertThat(lastRequest.connection() == firstConnection)
          .as("connection to %s is reused", serverName)
          .isEqualTo(!serverName.equals("MinIO"));
    }
  }

  /** An empty {@code expectedEtag} requires an absent object. A stored object has the ETag 2. */
  @ParameterizedTest
  @CsvSource({
    "1, 206, true",
    ", 206, true",
    "1, 404, true",
    "2, 206, false",
    ", 404, false",
    "1, 416, false",
    "1, 500, false"
  })
  void checksConditionBeforeItRepeatsLargePut(
      String expectedEtag, int getStatus, boolean isRejected) throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    var putCount = new AtomicInteger();
    handler =
        request -> {
          if (request.getHeader("Range") == null) {
            putCount.incrementAndGet();
            request.response().setStatusCode(502).end();
          } else {
            request
                .response()
                .setStatusCode(getStatus)
                .putHeader("ETag", "2")
                .end(getStatus == 404 ? NO_SUCH_KEY : "x");
          }
        };
    var body = ByteString.copyFrom(new byte[300_000]);
    Consumer<Consumer<PutResult>> put =
        done -> store.put("a", body, PutCondition.replacing(expectedEtag), done);

    assertThat(awaitCallback(put)).isInstanceOf(Failed.class);
    assertThat(awaitCallback(put))
        .isInstanceOf(isRejected ? ObjectStore.Rejected.class : Failed.class);
    assertThat(putCount).hasValue(isRejected ? 1 : 2);
  }

  @ParameterizedTest
  @CsvSource({
    "503, <Error><Code>SlowDown</Code></Error>, true",
    "409, <Error><Code>ConditionalRequestConflict</Code></Error>, true",
    "503, <html>Service Temporarily Unavailable</html>, false",
    "500, <Error><Code>InternalError</Code></Error>, false"
  })
  void reportsOnlyRefusalByStoreItselfAsFinal(int status, String body, boolean expectedIsFinal)
      throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    setResponse(status, body);

    assertThat(replaceObject(store))
        .isInstanceOfSatisfying(
            Failed.class, failure -> assertThat(failure.isFinal()).isEqualTo(expectedIsFinal));
  }

  @Test
  void failsConflictingPutWithoutCountingStoreFailure() throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));

    setResponse(409, "<Error><Code>ConditionalRequestConflict</Code></Error>");
    assertThat(replaceObject(store)).isInstanceOf(Failed.class);
    assertThat(metrics.getValues()).containsEntry("store_failures_total", 0L);

    setResponse(409, "<Error><Code>InvalidBucketState</Code></Error>");
    assertThat(replaceObject(store)).isInstanceOf(Failed.class);
    assertThat(metrics.getValues()).containsEntry("store_failures_total", 1L);
  }

  @ParameterizedTest
  @CsvSource({
    "400, RequestTimeout, TRANSIENT",
    "500, InternalError, TRANSIENT",
    "409, ConditionalRequestConflict, CONFLICT",
    "503, SlowDown, THROTTLED",
    "301, PermanentRedirect, PERMANENT",
    "400, ExpiredToken, PERMANENT",
    "400, EntityTooLarge, TOO_LARGE",
    "413, '', TOO_LARGE",
    "403, '', PERMANENT",
    "404, NoSuchBucket, PERMANENT"
  })
  void classifiesErrorByStatusAndCode(int status, String code, FailureKind expectedKind) {
    assertThat(S3Replies.classifyError(status, code)).isEqualTo(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({
    "AccessDenied, PERMANENT",
    "NoSuchKey AccessDenied, PERMANENT",
    "SlowDown, THROTTLED",
    "InternalError, TRANSIENT",
    "AccessDenied InternalError, TRANSIENT",
    "InternalError SlowDown AccessDenied, THROTTLED"
  })
  void classifiesKeyErrorsOfDeleteResponseByCode(String codes, FailureKind expectedKind)
      throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    String errors = codes.replaceAll("\\w+", "<Error><Key>a</Key><Code>$0</Code></Error>");
    setResponse(200, "<DeleteResult>" + errors + "</DeleteResult>");

    assertThat(S3ResponseTest.<DeleteResult>awaitCallback(done -> store.delete(List.of("a"), done)))
        .isInstanceOfSatisfying(
            Failed.class, failure -> assertThat(failure.kind()).isEqualTo(expectedKind));
    assertThat(metrics.getValues()).containsEntry("store_failures_total", 1L);
  }

  @Test
  void rereadsCredentialsFileThatIsReplaced(@TempDir Path directory) throws Exception {
    int port = startServer(new HttpServerOptions());
    Path file = Files.writeString(directory.resolve("credentials"), formatProfile("old-id"));
    // The child retries these errors until it signs with the new credentials.
    handler =
        request -> {
          boolean isRenewed = request.getHeader("Authorization").contains("new-id/");
          request.response().setStatusCode(isRenewed ? 404 : 500).end(NO_SUCH_KEY);
        };
    Process process =
        startChildProcess(directory, port, Map.of("AWS_SHARED_CREDENTIALS_FILE", file.toString()));
    while (lastRequest == null && process.isAlive()) {
      Thread.sleep(20);
    }

    Files.move(
        Files.writeString(directory.resolve("next"), formatProfile("new-id")),
        file,
        StandardCopyOption.ATOMIC_MOVE);
    // The SDK compares the modification time with that of its last read.
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(1)));

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("no cluster exists");
  }

  private static String formatProfile(String accessKeyId) {
    return "[default]\naws_access_key_id=" + accessKeyId + "\naws_secret_access_key=secret\n";
  }

  @Test
  void failsOnAResponseThatIsIncomplete() throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    setResponse(
        200, "<DeleteResult><Error><Key>a</Key><Code>AccessDenied</Code></Error></DeleteResult>");
    assertThat(
            S3ResponseTest.<DeleteResult>awaitCallback(
                done -> store.delete(List.of("a", "b"), done)))
        .isInstanceOf(Failed.class);
    assertThat(replaceObject(store)).as("no ETag").isInstanceOf(Failed.class);

    for (String body :
        List.of(
            "<html/>", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")) {
      setResponse(200, body);
      assertThat(S3ResponseTest.<ListResult>awaitCallback(done -> store.list("", null, done)))
          .isInstanceOf(Failed.class);
    }

    handler = request -> request.response().putHeader("ETag", "1").end("the whole object");
    assertThat(
            S3ResponseTest.<GetResult>awaitCallback(
                done -> store.get(GetRequest.ofRange("a", 4, 5), done)))
        .isInstanceOf(Failed.class);

    handler =
        request ->
            request
                .response()
                .putHeader("ETag", "1")
                .putHeader("Content-Length", "100")
                .write("short")
                .onComplete(written -> request.connection().close());
    assertThat(getObject(store)).isInstanceOf(Failed.class);
  }

  @Test
  void keepsConnectionOfSentPutOpenUntilItsLateResponse() throws Exception {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      ObjectStore store = createStore(newLocation("http://127.0.0.1:" + server.getLocalPort()));
      assertThat(replaceObject(store)).isInstanceOf(Failed.class);

      try (Socket socket = server.accept()) {
        socket.setSoTimeout(500);
        assertThatThrownBy(socket.getInputStream()::readAllBytes)
            .isInstanceOf(SocketTimeoutException.class);

        socket.getOutputStream().write(formatResponseHead(0).getBytes(UTF_8));
        socket.setSoTimeout(30_000);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void servesRequestWhileManyExpiredPutsKeepTheirConnections() throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    AtomicInteger putCount = new AtomicInteger();
    handler = handleOtherRequests(request -> putCount.incrementAndGet());
    while (putCount.get() < RequestLimiter.MAX_REQUEST_COUNT) {
      sendAnsweredPut(store);
      sendPutsAndWait(store, 256);
    }

    handler =
        request -> {
          if (request.method().name().equals("GET")) {
            request.response().setStatusCode(404).end(NO_SUCH_KEY);
          }
        };

    assertThat(getObject(store)).isEqualTo(new Absent());
  }

  @Test
  void opensFewConnectionsToStalledShardAndResumesAfterItsLateResponses() throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    var resumption = new CompletableFuture<Void>();
    AtomicInteger putCount = new AtomicInteger();
    handler =
        request -> {
          putCount.incrementAndGet();
          var unused = resumption.thenRun(() -> request.response().putHeader("ETag", "1").end());
        };
    sendPutsAndWait(store, 20);
    putCount.set(0);
    sendPutsAndWait(store, 20);
    assertThat(putCount.get()).as("trial count").isBetween(1, 2);

    var results = new LinkedBlockingQueue<PutResult>();
    for (int index = 0; index < 20; index++) {
      store.put("a" + index, ByteString.EMPTY, PutCondition.NONE, results::add);
    }
    resumption.complete(null);

    for (int index = 0; index < 20; index++) {
      assertThat(results.take()).isInstanceOf(ObjectStore.Accepted.class);
    }
  }

  @Test
  void boundsConnectionsOfExpiredPutsByHeap(@TempDir Path directory) throws Exception {
    int maxConnectionCount = (32 << 20) / (56 << 10);
    AtomicInteger putCount = new AtomicInteger();
    Semaphore closedConnections = new Semaphore(0);
    handler =
        handleOtherRequests(
            request -> {
              request.connection().closeHandler(unused -> closedConnections.release());
              putCount.incrementAndGet();
            });
    Process process =
        startChildProcess(
            directory,
            ExpiringPutProcess.class,
            "http://127.0.0.1:" + startServer(new HttpServerOptions()),
            Map.of("JAVA_TOOL_OPTIONS", "-Xmx32m"));
    try (BufferedReader output = process.inputReader(UTF_8)) {
      while (putCount.get() <= maxConnectionCount) {
        process.getOutputStream().write(0);
        process.getOutputStream().flush();
        assertThat(output.lines().anyMatch("expired"::equals)).as("the child is alive").isTrue();
      }

      assertThat(closedConnections.tryAcquire(putCount.get() - maxConnectionCount, 10, SECONDS))
          .as("at most %d of %s connections stay open", maxConnectionCount, putCount)
          .isTrue();
      assertThat(process.isAlive()).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void opensAtMost512ConnectionsForUnexpiredRequests() throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    setResponse(404, NO_SUCH_KEY);
    getObject(store);
    AtomicInteger requestCount = new AtomicInteger();
    handler = request -> requestCount.incrementAndGet();
    var countAtFirstTimeout = new CompletableFuture<Integer>();

    for (int index = 0; index < 600; index++) {
      store.get(
          GetRequest.of("a" + index), result -> countAtFirstTimeout.complete(requestCount.get()));
    }

    int connectionCount = countAtFirstTimeout.get();
    assertThat(connectionCount).as("connection count").isEqualTo(512);
  }

  @Test
  void sendsRootPutAheadOfQueuedRequestsAndThenEachOfThem() throws Exception {
    ObjectStore store =
        createStore(newLocation("http://127.0.0.1:" + startServer(new HttpServerOptions())));
    var rootPutReceived = new CompletableFuture<Void>();
    handler =
        request -> {
          if (request.method().name().equals("PUT")) {
            rootPutReceived.complete(null);
          }
          var unused =
              rootPutReceived.thenRun(() -> request.response().setStatusCode(404).end(NO_SUCH_KEY));
        };
    var results = new LinkedBlockingQueue<GetResult>();

    for (int index = 0; index < 600; index++) {
      store.get(GetRequest.of("a" + index), results::add);
    }
    store.put(ObjectNames.getRootName(1), ByteString.EMPTY, PutCondition.NONE, result -> {});

    for (int index = 0; index < 600; index++) {
      assertThat(results.take()).isEqualTo(new Absent());
    }
  }

  @Test
  void discardsTheUnsentBodyOfAPutThatTimesOut() throws Exception {
    ByteString body = ByteString.copyFrom(new byte[6 << 20]);
    try (ServerSocket stalled = new ServerSocket()) {
      stalled.setReceiveBufferSize(4096);
      stalled.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      ObjectStore store = createStore(newLocation("http://127.0.0.1:" + stalled.getLocalPort()));

      assertThat(
              S3ResponseTest.<PutResult>awaitCallback(
                  done -> store.put("a", body, PutCondition.NONE, done)))
          .isInstanceOf(Failed.class);

      try (Socket socket = stalled.accept()) {
        socket.setReceiveBufferSize(1 << 20);
        assertThat(socket.getInputStream().readAllBytes().length).isLessThan(body.size());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 102, 103, 199})
  void givesEachRequestItsFinalResponseAfterAnInterimOne(int status) throws Exception {
    ObjectStore store =
        startRawServer(
            (socket, requestLine) -> {
              String name = requestLine.split(" ", -1)[1];
              socket.write("HTTP/1.1 " + status + " Interim\r\n\r\n");
              loop.getStoreContext()
                  .setTimer(20, unused -> socket.write(formatResponseHead(name.length()) + name));
            });

    for (String name : List.of("a", "b", "c")) {
      assertThat(
              S3ResponseTest.<GetResult>awaitCallback(done -> store.get(GetRequest.of(name), done)))
          .isEqualTo(new ObjectStore.Found(ByteString.copyFromUtf8("/ledger/" + name), "1"));
    }
  }

  /** Each transfer takes 5 s, and the timeout for its size is 3.5 s. */
  @Test
  void completesTransfersThatAdvanceForLongerThanTheTimeout() throws Exception {
    int chunkCount = 50;
    byte[] chunk = new byte[20_000];
    ObjectStore source =
        startRawServer(
            (socket, requestLine) -> {
              socket.write(formatResponseHead(chunkCount * chunk.length));
              for (int index = 1; index <= chunkCount; index++) {
                loop.getStoreContext()
                    .setTimer(100L * index, unused -> socket.write(Buffer.buffer(chunk)));
              }
            });
    CompletableFuture<GetResult> download = new CompletableFuture<>();
    source.get(GetRequest.of("a"), download::complete);
    CompletableFuture<PutResult> upload = new CompletableFuture<>();

    try (ServerSocket server = new ServerSocket()) {
      server.setReceiveBufferSize(32 << 10);
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      createStore(newLocation("http://127.0.0.1:" + server.getLocalPort()))
          .put(
              "a",
              ByteString.copyFrom(new byte[chunkCount * chunk.length]),
              PutCondition.NONE,
              upload::complete);
      try (Socket socket = server.accept()) {
        for (int index = 0; index < chunkCount; index++) {
          Thread.sleep(100);
          socket.getInputStream().readNBytes(chunk.length);
        }
        socket.getOutputStream().write(formatResponseHead(0).getBytes(UTF_8));

        assertThat(download.get()).isInstanceOf(ObjectStore.Found.class);
        assumeThat(Epoll.isAvailable()).as("the transport supports TCP_NOTSENT_LOWAT").isTrue();
        assertThat(upload.get()).isInstanceOf(ObjectStore.Accepted.class);
      }
    }
  }

  /** The first response advances for 30 s and never ends; the second is immediate. */
  @Test
  void hedgesDownloadThatOutlastsItsFirstDeadline() throws Exception {
    byte[] content = new byte[1_000_000];
    AtomicInteger requestCount = new AtomicInteger();
    CompletableFuture<Void> slowConnectionClose = new CompletableFuture<>();
    ObjectStore store =
        startRawServer(
            (socket, requestLine) -> {
              socket.write(formatResponseHead(content.length));
              if (requestCount.incrementAndGet() > 1) {
                socket.write(Buffer.buffer(content));
                return;
              }
              socket.closeHandler(slowConnectionClose::complete);
              for (int index = 1; index <= 300; index++) {
                loop.getStoreContext()
                    .setTimer(100L * index, unused -> socket.write(Buffer.buffer(new byte[3300])));
              }
            });

    assertThat(getObject(store))
        .isEqualTo(new ObjectStore.Found(ByteString.copyFrom(content), "1"));
    slowConnectionClose.get();
    assertThat(requestCount).hasValue(2);
  }

  private static String formatResponseHead(int contentLength) {
    return "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: " + contentLength + "\r\n\r\n";
  }

  /** Returns a store whose requests, which must have no body, go to {@code responder}. */
  private ObjectStore startRawServer(BiConsumer<NetSocket, String> responder) {
    int port =
        loop.getStoreContext()
            .owner()
            .createNetServer()
            .connectHandler(
                socket ->
                    socket.handler(
                        RecordParser.newDelimited(
                            "\r\n\r\n", head -> responder.accept(socket, head.toString()))))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    return createStore(newLocation("http://127.0.0.1:" + port));
  }

  @Test
  void reachesAnIpv6Endpoint() throws Exception {
    assumeThat(NetworkInterface.getByInetAddress(NetUtil.LOCALHOST6))
        .as("IPv6 loopback")
        .isNotNull();
    ObjectStore store =
        createStore(newLocation("http://[::1]:" + startServer(new HttpServerOptions(), "::1")));
    setResponse(404, NO_SUCH_KEY);

    assertThat(getObject(store)).isEqualTo(new Absent());
  }

  @Test
  void usesTheNextAddressOfAHostWhenTheFirstDoesNotAnswer(@TempDir Path directory)
      throws Exception {
    int port = startServer(new HttpServerOptions());
    setResponse(404, NO_SUCH_KEY);
    loop.getStoreContext()
        .owner()
        .createNetServer()
        .connectHandler(NetSocket::close)
        .listen(port, "127.0.0.2")
        .await();
    Files.writeString(directory.resolve("hosts"), "127.0.0.2 ledger.s3.test\n");

    Process process =
        startChildProcess(
            directory, port, Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret"));

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("no cluster exists");
  }

  /** Status 0 is an address that never answers. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 503})
  void sendsHedgeOrRetryToAnotherAddress(int firstStatus, @TempDir Path directory)
      throws Exception {
    int port = startServer(new HttpServerOptions());
    handler = request -> request.response().putHeader("ETag", "1").end();
    AtomicInteger firstAddressRequestCount = new AtomicInteger();
    loop.getStoreContext()
        .owner()
        .createHttpServer()
        .requestHandler(
            request -> {
              firstAddressRequestCount.incrementAndGet();
              if (firstStatus != 0) {
                request.response().setStatusCode(firstStatus).end();
              }
            })
        .listen(port, "127.0.0.2")
        .await();
    Files.writeString(directory.resolve("hosts"), "127.0.0.2 ledger.s3.test\n");

    Process process =
        startChildProcess(
            directory,
            HedgedPutProcess.class,
            "http://s3.test:" + port,
            Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret"));

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("Swapped");
    assertThat(firstAddressRequestCount).hasValue(1);
  }

  @Test
  void usesTlsAndRenewedCredentials(@TempDir Path directory) throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory, "localhost");
    String endpoint = "https://localhost:" + startServer(newTlsOptions(files));
    AtomicInteger resolveCount = new AtomicInteger();
    ObjectStore store =
        createStore(
            newLocation(endpoint)
                .setTrustedCertificates(files.certificate())
                .setCredentialsProvider(
                    () ->
                        AwsSessionCredentials.create(
                            "id", "secret", "token-" + resolveCount.incrementAndGet())));
    setResponse(404, NO_SUCH_KEY);

    assertThat(getObject(createStore(newLocation(endpoint))))
        .as("untrusted")
        .isInstanceOfSatisfying(
            Failed.class, failure -> assertThat(failure.reason()).contains("certification path"));
    assertThat(
            getObject(
                createStore(
                    newLocation(endpoint.replace("localhost", "127.0.0.1"))
                        .setTrustedCertificates(files.certificate()))))
        .as("another name")
        .isInstanceOfSatisfying(
            Failed.class,
            failure -> assertThat(failure.reason()).contains("subject alternative names"));
    do {
      assertThat(getObject(store)).isEqualTo(new Absent());
      Thread.sleep(20);
    } while (lastRequest.getHeader("x-amz-security-token").equals("token-1"));
    assertThat(lastRequest.getHeader("x-amz-security-token")).startsWith("token-");
  }

  /**
   * Runs in a child JVM, whose environment has no static credentials and resolves only loopback.
   */
  @Test
  void usesWebIdentityAndVirtualHostedAddressing(@TempDir Path directory) throws Exception {
    int port = startServer(new HttpServerOptions());
    String stsResponse =
        "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>"
            + "<AccessKeyId>role-id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>"
            + "<SessionToken>role-token</SessionToken><Expiration>"
            + Instant.now().plusSeconds(3_600)
            + "</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>";
    handler =
        request -> {
          boolean isSts = request.path().equals("/");
          request
              .response()
              .setStatusCode(isSts ? 200 : 404)
              .end(isSts ? stsResponse : NO_SUCH_KEY);
        };
    Process process =
        startChildProcess(
            directory,
            port,
            Map.of(
                "AWS_ENDPOINT_URL_STS",
                "http://127.0.0.1:" + port,
                "AWS_ROLE_ARN",
                "arn:aws:iam::123456789012:role/ledger",
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                Files.writeString(directory.resolve("token"), "jwt").toString()));

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("no cluster exists");
    assertThat(lastRequest.getHeader("Host")).isEqualTo("ledger.s3.test:" + port);
    assertThat(lastRequest.path()).isEqualTo("/data/cluster");
    assertThat(lastRequest.getHeader("x-amz-security-token")).isEqualTo("role-token");
    assertThat(lastRequest.getHeader("Authorization")).contains("role-id/", "/eu-west-1/s3/");
  }

  @Test
  void addressesAmazonS3ByRegionAndBucketName() {
    assertThat(getBucketUri("s3://ledger/a", "eu-west-1"))
        .isEqualTo("https://ledger.s3.eu-west-1.amazonaws.com/");
    assertThat(getBucketUri("s3://my.ledger", "cn-north-1"))
        .isEqualTo("https://s3.cn-north-1.amazonaws.com.cn/my.ledger");
    assertThat(getBucketUri("s3://ledger", "eusc-de-east-1"))
        .isEqualTo("https://ledger.s3.eusc-de-east-1.amazonaws.eu/");
    assertThat(getBucketUri("s3://ledger", "xx-future-1"))
        .isEqualTo("https://ledger.s3.xx-future-1.amazonaws.com/");
  }

  @Test
  void putsBucketInPathIfEndpointIsIpAddress() {
    for (String endpoint : List.of("http://127.0.0.1:9000", "http://[::1]:9000")) {
      StoreLocation.Shard shard = newLocation(endpoint).build().getShards().get(0);
      assertThat(
              S3Dialect.createEndpoint(shard, "us-east-1", null, /* pathStyle= */ false).getUri())
          .hasToString(endpoint + "/ledger");
    }
  }

  @Test
  void derivesZonalHostFromNameOfDirectoryBucket() {
    assertThat(getBucketUri("s3://a--b--usw2-lax1-az1--x-s3", "us-west-2"))
        .isEqualTo(
            "https://a--b--usw2-lax1-az1--x-s3.s3express-usw2-lax1-az1.us-west-2.amazonaws.com/");
    var shard = StoreLocation.of("s3://a--use1-az4--x-s3").getShards().get(0);
    assertThat(
            S3Dialect.createEndpoint(shard, "us-east-1", "use1-az4", /* pathStyle= */ true).host())
        .startsWith("a--use1-az4--x-s3.");
  }

  @Test
  void reportsExpiredSessionAsTransient() throws Exception {
    handler =
        request ->
            request
                .response()
                .putHeader("Date", "Sat, 09 Jan 2027 10:00:00 GMT")
                .setStatusCode(request.params().contains("session") ? 200 : 400)
                .end(
                    request.params().contains("session")
                        ? SESSION
                        : "<Error><Code>ExpiredToken</Code></Error>");
    ObjectStore store =
        createStore(
            StoreLocation.newBuilder()
                .addUrl("s3://a--use1-az4--x-s3")
                .addEndpoint("http://127.0.0.1:" + startServer(new HttpServerOptions()))
                .setRegion("us-east-1")
                .setCredentialsProvider(() -> AwsBasicCredentials.create("id", "secret")));

    assertThat(((Failed) getObject(store)).kind()).isEqualTo(FailureKind.TRANSIENT);
  }

  /** Vert.x configures TLS differently for a client without trust options, as for Amazon S3. */
  @Test
  void verifiesHostNameAndSendsSniWithTrustStoreOfJvm(@TempDir Path directory) throws Exception {
    assertThat(getObjectOverTls(directory, "other.test"))
        .contains("No subject alternative DNS name matching ledger.s3.test");
    assertThat(lastRequest).isNull();

    assertThat(getObjectOverTls(directory, "ledger.s3.test")).contains("Absent");
    assertThat(lastRequest.connection().indicatedServerName()).isEqualTo("ledger.s3.test");
  }

  @Test
  void sendsSniWithoutTheTrailingDotOfTheHost(@TempDir Path directory) throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory, "ledger.s3.test");
    setResponse(404, NO_SUCH_KEY);
    Files.writeString(directory.resolve("hosts"), "127.0.0.1 ledger.s3.test.\n");

    Process process =
        startChildProcess(
            directory,
            SingleGetProcess.class,
            "https://s3.test.:" + startServer(newTlsOptions(files).setSni(true)),
            Map.of("JAVA_TOOL_OPTIONS", files.getTrustStoreOptions()));

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("Absent");
    assertThat(lastRequest.connection().indicatedServerName()).isEqualTo("ledger.s3.test");
  }

  @Test
  void trustsAnIndentedCertificate(@TempDir Path directory) throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory, "localhost");
    Path indented =
        Files.writeString(
            directory.resolve("indented.pem"), Files.readString(files.certificate()).indent(4));
    String endpoint = "https://localhost:" + startServer(newTlsOptions(files));
    setResponse(404, NO_SUCH_KEY);

    assertThat(getObject(createStore(newLocation(endpoint).setTrustedCertificates(indented))))
        .isEqualTo(new Absent());
  }

  @Test
  void reachesAServerWithOnlyChaCha20(@TempDir Path directory) throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory, "localhost");
    HttpServerOptions options =
        newTlsOptions(files)
            .setEnabledSecureTransportProtocols(Set.of("TLSv1.2"))
            .addEnabledCipherSuite("TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256")
            .addEnabledCipherSuite("TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256");
    StoreLocation.Builder location = newLocation("https://localhost:" + startServer(options));
    setResponse(404, NO_SUCH_KEY);

    assertThat(getObject(createStore(location.setTrustedCertificates(files.certificate()))))
        .isEqualTo(new Absent());
  }

  @Test
  void opensFurtherConnectionsWhileHandshakesAreUnanswered(@TempDir Path directory)
      throws Exception {
    TestCertificate files = TestCertificate.createCertificate(directory, "localhost");
    int port = startServer(newTlsOptions(files));
    setResponse(404, NO_SUCH_KEY);
    int stalledCount = 40;
    AtomicInteger connectionCount = new AtomicInteger();
    NetClient backend = loop.getStoreContext().owner().createNetClient();
    int proxyPort =
        loop.getStoreContext()
            .owner()
            .createNetServer()
            .connectHandler(
                socket -> {
                  socket.pause();
                  if (connectionCount.incrementAndGet() > stalledCount) {
                    backend
                        .connect(port, "127.0.0.1")
                        .onSuccess(socket::pipeTo)
                        .onSuccess(server -> server.pipeTo(socket));
                  }
                })
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    ObjectStore store =
        createStore(
            newLocation("https://localhost:" + proxyPort)
                .setTrustedCertificates(files.certificate()));
    for (int index = 0; index < stalledCount; index++) {
      store.get(GetRequest.of("a" + index), result -> {});
    }

    // A slow machine may need a second attempt, which still precedes the handshakes' timeout.
    GetResult first = getObject(store);

    assertThat(first instanceof Failed ? getObject(store) : first).isEqualTo(new Absent());
  }

  /** Returns the output of a child JVM that trusts a certificate for {@code dnsName}. */
  private String getObjectOverTls(Path parentDirectory, String dnsName) throws Exception {
    Path directory = Files.createDirectory(parentDirectory.resolve(dnsName));
    TestCertificate files = TestCertificate.createCertificate(directory, dnsName);
    setResponse(404, NO_SUCH_KEY);
    Process process =
        startChildProcess(
            directory,
            SingleGetProcess.class,
            "https://s3.test:" + startServer(newTlsOptions(files).setSni(true)),
            Map.of(
                "AWS_ACCESS_KEY_ID",
                "id",
                "AWS_SECRET_ACCESS_KEY",
                "secret",
                "JAVA_TOOL_OPTIONS",
                files.getTrustStoreOptions()));
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  private static HttpServerOptions newTlsOptions(TestCertificate files) {
    return new HttpServerOptions()
        .setSsl(true)
        .setKeyCertOptions(
            new PemKeyCertOptions()
                .setCertPath(files.certificate().toString())
                .setKeyPath(files.privateKey().toString()));
  }

  private static Process startChildProcess(
      Path directory, int port, Map<String, String> environment) throws Exception {
    return startChildProcess(directory, ChildProcess.class, "http://s3.test:" + port, environment);
  }

  private static Process startChildProcess(
      Path directory, Class<?> mainClass, String endpoint, Map<String, String> environment)
      throws Exception {
    ProcessBuilder child =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Dvertx.disableDnsResolver=true",
            "-Djdk.net.hosts.file="
                + Files.writeString(
                    directory.resolve("hosts"),
                    "127.0.0.1 localhost ledger.s3.test\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND),
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            endpoint);
    child.environment().clear();
    child.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    child.environment().put("AWS_REGION", "eu-west-1");
    child.environment().putAll(environment);
    return child.redirectErrorStream(true).start();
  }

  static final class ChildProcess {
    public static void main(String[] arguments) {
      StoreLocation location =
          StoreLocation.newBuilder()
              .addUrl("s3://ledger/data")
              .addEndpoint(arguments[0])
              .setPathStyle(false)
              .build();
      try (EventLoop loop = new EventLoop(Throwable::printStackTrace, false)) {
        Bucket.openReadOnly(loop, location, new Metrics());
      }
    }
  }

  /** Prints the result of one request, which opening a bucket would retry for 20 s. */
  static final class SingleGetProcess {
    public static void main(String[] arguments) throws Exception {
      var test = new S3ResponseTest();
      try {
        System.out.println(
            getObject(test.createStore(newLocation(arguments[0]).setPathStyle(false))));
      } finally {
        test.closeLoop();
      }
    }
  }

  /** For each byte of its input, sends 400 puts and prints a line when all have ended. */
  static final class ExpiringPutProcess {
    public static void main(String[] arguments) throws Exception {
      var test = new S3ResponseTest();
      try {
        ObjectStore store = test.createStore(newLocation(arguments[0]));
        while (System.in.read() >= 0) {
          sendAnsweredPut(store);
          sendPutsAndWait(store, 400);
          System.out.println("expired");
        }
      } finally {
        test.closeLoop();
      }
    }
  }

  private static void sendPutsAndWait(ObjectStore store, int putCount) throws InterruptedException {
    var ended = new CountDownLatch(putCount);
    for (int index = 0; index < putCount; index++) {
      store.put("a" + index, ByteString.EMPTY, PutCondition.NONE, result -> ended.countDown());
    }
    ended.await();
  }

  /** After this put the shard no longer counts as stalled. */
  private static void sendAnsweredPut(ObjectStore store) throws Exception {
    S3ResponseTest.<PutResult>awaitCallback(
        done -> store.put("answered", ByteString.EMPTY, PutCondition.NONE, done));
  }

  private static Handler<HttpServerRequest> handleOtherRequests(
      Handler<HttpServerRequest> otherHandler) {
    return request -> {
      if (request.path().endsWith("/answered")) {
        request.response().putHeader("Connection", "close").putHeader("ETag", "\"1\"").end();
      } else {
        otherHandler.handle(request);
      }
    };
  }

  /** Prints the outcome of one compare-and-swap that is hedged before its first timeout. */
  static final class HedgedPutProcess {
    public static void main(String[] arguments) throws Exception {
      var test = new S3ResponseTest();
      try {
        ObjectStore store = test.createStore(newLocation(arguments[0]).setPathStyle(false));
        var client = new StoreClient(store, test.loop, () -> true);
        var result = new CompletableFuture<StoreClient.SwapResult>();
        test.loop.execute(
            () ->
                client.compareAndSwap(
                    "a",
                    ByteString.copyFromUtf8("body"),
                    "0",
                    SECONDS.toNanos(1),
                    result::complete));
        System.out.println(result.get(10, SECONDS));
      } finally {
        test.closeLoop();
      }
    }
  }

  private static String getBucketUri(String url, String region) {
    StoreLocation.Shard shard = StoreLocation.of(url).getShards().get(0);
    return S3Dialect.createEndpoint(shard, region, S3Dialects.findZoneId(shard), false)
        .getUri()
        .toString();
  }

  private int startServer(HttpServerOptions options) {
    return startServer(options, "127.0.0.1");
  }

  private int startServer(HttpServerOptions options, String host) {
    return loop.getStoreContext()
        .owner()
        .createHttpServer(options)
        .exceptionHandler(handshakeError -> {})
        .requestHandler(
            request -> {
              lastRequest = request;
              request.body().onSuccess(body -> handler.handle(request));
            })
        .listen(0, host)
        .await()
        .actualPort();
  }

  private void setResponse(int status, String body) {
    handler = request -> request.response().setStatusCode(status).end(body);
  }

  private static StoreLocation.Builder newLocation(String endpoint) {
    return StoreLocation.newBuilder()
        .addUrl("s3://ledger")
        .addEndpoint(endpoint)
        .setRegion("us-east-1")
        .setCredentialsProvider(() -> AwsBasicCredentials.create("id", "secret"));
  }

  private ObjectStore createStore(StoreLocation.Builder builder) {
    StoreLocation location = builder.build();
    S3Credentials credentials = new S3Credentials(loop.getStoreContext(), location);
    return new HttpObjectStore(
        loop,
        S3Dialects.createDialect(location, location.getShards().get(0), credentials),
        location.getTrustedCertificates(),
        metrics);
  }

  private static GetResult getObject(ObjectStore store) throws Exception {
    return awaitCallback(done -> store.get(GetRequest.of("a"), done));
  }

  private static PutResult replaceObject(ObjectStore store) throws Exception {
    return awaitCallback(
        done -> store.put("a", ByteString.copyFromUtf8("body"), PutCondition.replacing("1"), done));
  }

  private static <T> T awaitCallback(Consumer<Consumer<T>> request) throws Exception {
    CompletableFuture<T> result = new CompletableFuture<>();
    request.accept(result::complete);
    return result.get();
  }
}
