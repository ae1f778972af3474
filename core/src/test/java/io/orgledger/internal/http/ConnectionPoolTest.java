package io.orgledger.internal.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.s3.S3Credentials;
import io.orgledger.internal.s3.S3Dialects;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.vertx.core.net.NetSocket;
import io.vertx.core.parsetools.RecordParser;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Tests when the store client opens, reuses and closes connections. */
@Timeout(60)
@Tag("slow")
class ConnectionPoolTest {
  private static final int BURST_REQUEST_COUNT = 400;

  /** Also runs the servers, which therefore respond as soon as the client can read. */
  private final EventLoop loop = new EventLoop(Throwable::printStackTrace, false);

  private final AtomicInteger connectionCount = new AtomicInteger();
  private final Semaphore closedConnections = new Semaphore(0);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void sharesConnectionsAmongTheRequestsOfABurst() {
    ObjectStore store = startServer((socket, path) -> socket.write(formatResponse("", path)));

    List<GetResult> results = sendBurst(store);

    for (int index = 0; index < BURST_REQUEST_COUNT; index++) {
      assertThat(results.get(index)).isEqualTo(createResult("a" + index));
    }
    assertThat(connectionCount.get()).isLessThan(BURST_REQUEST_COUNT * 3 / 4);
  }

  @Test
  void reportsTheRefusalToEachRequestOfABurst() throws Exception {
    int closedPort;
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      closedPort = server.getLocalPort();
    }

    assertThat(sendBurst(createStore(loop, closedPort)))
        .allMatch(result -> result instanceof Failed failed && failed.reason().contains("refused"));
  }

  @Test
  void answersABurstIfEachResponseClosesItsConnection() {
    ObjectStore store =
        startServer((socket, path) -> socket.write(formatResponse("Connection: close\r\n", path)));

    assertThat(sendBurst(store)).allMatch(Found.class::isInstance);
    assertThat(connectionCount.get()).isGreaterThanOrEqualTo(BURST_REQUEST_COUNT);
  }

  @Test
  void givesNoRequestTheSurplusResponseToAnother() {
    ObjectStore store =
        startServer(
            (socket, path) -> socket.write(formatResponse("", path) + formatResponse("", "extra")));

    List<GetResult> results = sendBurst(store);

    for (int index = 0; index < BURST_REQUEST_COUNT; index++) {
      assertThat(results.get(index)).isEqualTo(createResult("a" + index));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Keep-Alive: timeout=600, max=100\r\n"})
  void closesAnIdleConnection(String header) throws Exception {
    ObjectStore store = startServer((socket, path) -> socket.write(formatResponse(header, path)));

    assertThat(getObject(store, "a").get()).isEqualTo(createResult("a"));

    assertThat(closedConnections.tryAcquire(30, SECONDS)).isTrue();
  }

  @Test
  void reusesNoConnectionAfterTheServersIdleTimeout() throws Exception {
    ObjectStore store =
        startServer(
            (socket, path) -> socket.write(formatResponse("Keep-Alive: timeout=0\r\n", path)));

    getObject(store, "a").get();
    getObject(store, "b").get();

    assertThat(connectionCount).hasValue(2);
  }

  @Test
  void refusesAHeaderWithALineBreak() throws Exception {
    ObjectStore store = startServer((socket, path) -> socket.write(formatResponse("", path)));
    var result = new CompletableFuture<GetResult>();

    store.get(GetRequest.ifChanged("a", "1\r\nRange: bytes=0-0"), result::complete);

    assertThat(result.get().toString()).contains("If-None-Match has a prohibited character");
  }

  /** The engines of a replica share their credentials, and each has its own threads. */
  @Test
  void sendsALargePutWithoutTheThreadOfItsCredentials() throws Exception {
    int port =
        loop.getStoreContext()
            .owner()
            .createHttpServer()
            .requestHandler(
                request ->
                    request.endHandler(unused -> request.response().putHeader("ETag", "1").end()))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    Semaphore resumption = new Semaphore(0);
    try (var credentialsLoop = new EventLoop(Throwable::printStackTrace, false)) {
      ObjectStore store = createStore(credentialsLoop, port);
      credentialsLoop.execute(resumption::acquireUninterruptibly);
      var result = new CompletableFuture<PutResult>();
      try {
        store.put("a", ByteString.copyFrom(new byte[300_000]), PutCondition.NONE, result::complete);

        assertThat(result.get(20, SECONDS)).isInstanceOf(ObjectStore.Accepted.class);
      } finally {
        resumption.release();
      }
    }
  }

  private List<GetResult> sendBurst(ObjectStore store) {
    return CompletableFuture.supplyAsync(
            () ->
                IntStream.range(0, BURST_REQUEST_COUNT)
                    .mapToObj(index -> getObject(store, "a" + index))
                    .toList(),
            loop)
        .join()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private static CompletableFuture<GetResult> getObject(ObjectStore store, String name) {
    var result = new CompletableFuture<GetResult>();
    store.get(GetRequest.of(name), result::complete);
    return result;
  }

  private static Found createResult(String name) {
    return new Found(ByteString.copyFromUtf8("/ledger/" + name), "1");
  }

  private static String formatResponse(String headers, String body) {
    return "HTTP/1.1 200 OK\r\nETag: 1\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(headers, body.length(), body);
  }

  /** Returns a store whose GETs go to {@code responder}, each with its path. */
  private ObjectStore startServer(BiConsumer<NetSocket, String> responder) {
    int port =
        loop.getStoreContext()
            .owner()
            .createNetServer()
            .connectHandler(
                socket -> {
                  connectionCount.incrementAndGet();
                  socket.closeHandler(unused -> closedConnections.release());
                  socket.exceptionHandler(reset -> {});
                  socket.handler(
                      RecordParser.newDelimited(
                          "\r\n\r\n",
                          head -> responder.accept(socket, head.toString().split(" ", -1)[1])));
                })
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    return createStore(loop, port);
  }

  private ObjectStore createStore(EventLoop credentialsLoop, int port) {
    StoreLocation location =
        StoreLocation.newBuilder()
            .addUrl("s3://ledger")
            .addEndpoint("http://127.0.0.1:" + port)
            .setRegion("us-east-1")
            .setCredentialsProvider(() -> AwsBasicCredentials.create("id", "secret"))
            .build();
    var credentials = new S3Credentials(credentialsLoop.getStoreContext(), location);
    var dialect = S3Dialects.createDialect(location, location.getShards().get(0), credentials);
    return new HttpObjectStore(loop, dialect, /* trustedCertificates= */ null, new Metrics());
  }
}
