package io.orgledger.testkit.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.Behavior;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.FaultRule.Action;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.emulator.admin.Stats;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.Deleted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.ObjectStore.Rejected;
import io.orgledger.internal.store.ShardProbe;
import io.orgledger.internal.store.ShortListing;
import io.orgledger.internal.store.StoreClient;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Tests the S3 adapter, the start-up probe and sharding against the emulator. */
@Timeout(60)
@Tag("slow")
class BucketTest {
  private static final String SECRET_KEY = "secret";
  private static final ByteString BODY = ByteString.copyFromUtf8("0123456789");

  private final EventLoop loop = new EventLoop(Throwable::printStackTrace, true);
  private Emulator emulator;
  private AdminClient admin;

  @BeforeEach
  void startEmulator(@TempDir Path directory) throws Exception {
    emulator =
        Emulator.start(
            new EmulatorOptions(directory, "ledger").setSecretKey(SECRET_KEY).setThreadCount(1));
    admin = emulator.createAdminClient();
  }

  @AfterEach
  void stopEmulator() throws Exception {
    loop.close();
    emulator.close();
  }

  @Test
  void performsEachOperationUnderAPrefixThatNeedsEscaping() throws Exception {
    Metrics metrics = new Metrics();
    ObjectStore store = Bucket.open(loop, newLocation("a b/ü+&<%").build(), metrics).getStore();
    String name = ObjectNames.getHeadName("k".repeat(255));
    assertThat(getObject(store, GetRequest.of(name))).isEqualTo(new Absent());
    assertThat(putObject(store, name, PutCondition.replacing("\"1\""))).isEqualTo(new Rejected());
    String etag = ((Accepted) putObject(store, name, PutCondition.IF_ABSENT)).etag();

    assertThat(putObject(store, name, PutCondition.IF_ABSENT)).isEqualTo(new Rejected());
    assertThat(getObject(store, GetRequest.of(name))).isEqualTo(new Found(BODY, etag));
    assertThat(getObject(store, GetRequest.ifChanged(name, etag))).isEqualTo(new NotModified());
    assertThat(getObject(store, GetRequest.ofRange(name, 8, 5)))
        .isEqualTo(new Found(BODY.substring(8), etag));
    assertThat(getObject(store, GetRequest.ofRange(name, 10, 5)))
        .isEqualTo(new Found(ByteString.EMPTY, ""));
    assertThat(listNames(store, "heads/")).containsExactly(name);
    assertThat(
            this.<DeleteResult>awaitCallback(done -> store.delete(List.of(name, "absent"), done)))
        .isEqualTo(new Deleted());
    assertThat(listNames(store, "")).containsExactly("cluster");
    Stats stats = admin.getStats();
    for (RequestType type :
        List.of(RequestType.GET, RequestType.PUT, RequestType.LIST, RequestType.DELETE)) {
      assertThat(metrics.getValues())
          .containsEntry(
              "store_requests_total{method=\"" + type + "\"}", stats.getRequestCount(type));
    }
  }

  @Test
  void continuesAShortListing() throws Exception {
    ObjectStore store = openBucket("a", "b").getStore();
    for (int index = 0; index <= ShortListing.NAME_COUNT; index++) {
      putObject(store, "changes/" + index, PutCondition.NONE);
    }

    Listed first = listPage(store, ShortListing.START_TOKEN);

    assertThat(first.names()).hasSize(ShortListing.NAME_COUNT).startsWith("changes/0");
    assertThat(listPage(store, first.continuationToken()).names())
        .containsExactly("changes/" + ShortListing.NAME_COUNT);
  }

  private Listed listPage(ObjectStore store, String token) throws Exception {
    return (Listed)
        this.<ObjectStore.ListResult>awaitCallback(done -> store.list("changes/", token, done));
  }

  @Test
  void reportsEachFaultAsUnknownWithoutARetry() throws Exception {
    ObjectStore store = openBucket("a").getStore();
    for (Action action :
        List.of(
            Action.ERROR,
            Action.CONFLICT,
            Action.THROTTLE,
            Action.DISCONNECT,
            Action.DROP_RESPONSE,
            Action.TIMEOUT)) {
      long putCount = admin.getStats().getRequestCount(RequestType.PUT);
      admin.addFault(FaultRule.of(action).withMethod(RequestType.PUT).withMaxCount(1));

      assertThat(putObject(store, action.name(), PutCondition.IF_ABSENT))
          .isInstanceOfSatisfying(
              Failed.class,
              failure ->
                  assertThat(failure.kind() == FailureKind.THROTTLED)
                      .isEqualTo(action == Action.THROTTLE));
      assertThat(admin.getStats().getRequestCount(RequestType.PUT)).isEqualTo(putCount + 1);
    }
    assertThat(listNames(store, "")).containsExactly("DROP_RESPONSE", "cluster");
  }

  @Test
  void failsHealthProbeOnlyWhilePutsUnderItsPrefixFail() throws Exception {
    ObjectStore store = openBucket("a").getStore();
    admin.addFault(
        FaultRule.of(Action.ERROR).withMethod(RequestType.PUT).withNamePattern("heads/"));

    assertThat(runHeadProbe(store)).as("probe success during the fault").isFalse();

    admin.clearFaults();
    assertThat(runHeadProbe(store)).as("probe success after the fault").isTrue();
  }

  /** Returns whether the first attempt of a new probe succeeds. */
  private boolean runHeadProbe(ObjectStore store) throws Exception {
    var probe = new ShardProbe(store, 0, "heads/key", new SplittableRandom(1), () -> {});
    loop.execute(probe::sendAttempt);
    while (!this.<Boolean>awaitCallback(
        done -> done.accept(probe.hasSucceeded() || probe.getLastFailure() != null))) {
      Thread.sleep(10);
    }
    return probe.hasSucceeded();
  }

  @Test
  void keeps300RequestsInFlight() throws Exception {
    ObjectStore store = openBucket("a").getStore();
    long putCount = admin.getStats().getRequestCount(RequestType.PUT);
    admin.addFault(FaultRule.of(Action.HOLD).withMethod(RequestType.PUT));
    List<CompletableFuture<PutResult>> results = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      results.add(new CompletableFuture<>());
      store.put("object-" + index, BODY, PutCondition.NONE, results.get(index)::complete);
    }
    while (admin.getStats().getRequestCount(RequestType.PUT) < putCount + 300) {
      Thread.sleep(10);
    }
    admin.clearFaults();

    assertThat(results)
        .allSatisfy(result -> assertThat(result.join()).isInstanceOf(Accepted.class));
  }

  /** Fault case 7. */
  @Test
  void refusesAStoreThatIgnoresACondition() throws Exception {
    admin.setBehavior(Behavior.DEFAULT.withIgnoreIfMatch(true));
    assertThatThrownBy(() -> openBucket("a")).hasMessageContaining("does not enforce If-Match");
    admin.setBehavior(Behavior.DEFAULT.withIgnoreIfNoneMatch(true));
    assertThatThrownBy(() -> openBucket("a"))
        .hasMessageContaining("does not enforce If-None-Match");
    assertThatThrownBy(() -> openReadOnly("a")).hasMessageContaining("no cluster exists");
  }

  @Test
  void refusesAVersionedBucketUntilVersioningIsSuspended() {
    try (var proxy = new StoreProxy(emulator.getEndpoint(), 1 << 30, etag -> etag)) {
      proxy.setVersionId("3HL4kqtJlcpXroDTDmJ");
      assertThatThrownBy(() -> openThroughProxy(proxy))
          .hasMessageContainingAll("has versioning enabled", "ExpiredObjectDeleteMarker");
      proxy.setVersionId("null");
      assertThatCode(() -> openThroughProxy(proxy)).doesNotThrowAnyException();
    }
  }

  @Test
  void refusesToWriteToMinioWithoutOverride() {
    try (var proxy = new StoreProxy(emulator.getEndpoint(), 1 << 30, etag -> etag)) {
      String clusterId = openThroughProxy(proxy).getClusterId();
      proxy.setServerName("MinIO");
      assertThatThrownBy(() -> openThroughProxy(proxy))
          .hasMessageContainingAll("the server is MinIO", "--allow-direct-minio");
      // This name of 127.0.0.1 does not count as loopback.
      URI remoteEndpoint = URI.create("http://[::ffff:127.0.0.1]:" + proxy.getEndpoint().getPort());
      StoreLocation remote = newLocationAt(remoteEndpoint, "a").build();
      StoreLocation allowed =
          newLocationAt(remoteEndpoint, "a").setDirectMinioAllowed(true).build();

      assertThatThrownBy(() -> Bucket.open(loop, remote, new Metrics()))
          .hasMessageContainingAll("the server is MinIO", "--allow-direct-minio");
      assertThat(Bucket.openReadOnly(loop, remote, new Metrics()).getClusterId())
          .isEqualTo(clusterId);
      assertThat(Bucket.open(loop, allowed, new Metrics()).getClusterId()).isEqualTo(clusterId);
      proxy.setServerName("nginx");
      assertThat(Bucket.open(loop, remote, new Metrics()).getClusterId()).isEqualTo(clusterId);
    }
  }

  @Test
  void refusesCredentialsThatCannotDelete() {
    try (var proxy = new StoreProxy(emulator.getEndpoint(), 1 << 30, etag -> etag)) {
      proxy.forbidDeletes();
      assertThatThrownBy(() -> openThroughProxy(proxy))
          .hasMessageContainingAll("cannot delete", "403 AccessDenied");
    }
  }

  @Test
  void refusesAProxyThatLimitsBodiesOrChangesEtags() {
    try (var proxy = new StoreProxy(emulator.getEndpoint(), 1 << 20, etag -> etag)) {
      assertThatThrownBy(() -> openThroughProxy(proxy))
          .hasMessageContainingAll("refuses an object of 67108864 bytes", "413");
    }
    try (var proxy = new StoreProxy(emulator.getEndpoint(), 1 << 30, etag -> etag + "-gzip")) {
      assertThatThrownBy(() -> openThroughProxy(proxy))
          .hasMessageContaining("-gzip for the next get");
    }
  }

  @Test
  void replacesAnObjectWhoseEtagAProxyHasMarkedAsWeak() {
    try (var proxy = new StoreProxy(emulator.getEndpoint(), 1 << 30, etag -> "W/" + etag)) {
      ObjectStore store = openThroughProxy(proxy).getStore();
      putObject(store, "object", PutCondition.IF_ABSENT);
      String etag = ((Found) getObject(store, GetRequest.of("object"))).etag();

      assertThat(putObject(store, "object", PutCondition.replacing(etag)))
          .isInstanceOf(Accepted.class);
    }
  }

  @Test
  void opensDespiteLostResponses() throws Exception {
    admin.addFault(FaultRule.of(Action.DROP_RESPONSE).withNamePattern("probes/").withMaxCount(2));
    admin.addFault(
        FaultRule.of(Action.DROP_RESPONSE)
            .withMethod(RequestType.PUT)
            .withNamePattern("cluster")
            .withMaxCount(1));

    assertThat(openBucket("a").getClusterId())
        .hasSize(16)
        .isEqualTo(openReadOnly("a").getClusterId());
  }

  @Test
  void namesAWrongBucketOrKey() {
    StoreLocation otherBucket = newLocation().addUrl("s3://missing").build();
    assertThatThrownBy(() -> Bucket.openReadOnly(loop, otherBucket, new Metrics()))
        .hasMessageContaining("NoSuchBucket");
    StoreLocation otherKey =
        newLocation("a")
            .setCredentialsProvider(() -> AwsBasicCredentials.create("id", "wrong"))
            .build();
    assertThatThrownBy(() -> Bucket.open(loop, otherKey, new Metrics()))
        .hasMessageContaining("status 403");
  }

  @Test
  void createsOneClusterWhenProcessesStartTogetherAndReadersWriteNothing() throws Exception {
    List<CompletableFuture<Bucket>> opened =
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> openBucket("a", "b", "c"), task -> new Thread(task).start()))
            .toList();
    List<String> clusterIds = opened.stream().map(bucket -> bucket.join().getClusterId()).toList();
    long putCount = admin.getStats().getRequestCount(RequestType.PUT);

    assertThat(clusterIds).containsOnly(openReadOnly("a", "b", "c").getClusterId());
    assertThat(admin.getStats().getRequestCount(RequestType.PUT)).isEqualTo(putCount);
  }

  @Test
  void refusesAnotherLayout() {
    openBucket("a", "b", "c");
    openBucket("x", "y", "z");
    for (String layout :
        List.of("a", "b", "a b", "a c b", "b a c", "a b c d", "a b d", "a y c", "d b c")) {
      assertThatThrownBy(() -> openBucket(layout.split(" ")), layout)
          .hasMessageContaining("wrong store layout");
    }
    assertThatThrownBy(() -> openReadOnly("a", "y", "c")).hasMessageContaining("does not belong");
    assertThatThrownBy(() -> openReadOnly("d")).hasMessageContaining("no cluster exists");
  }

  @Test
  void spreadsObjectsAndListsOneKeyOrLogWithOneRequest() throws Exception {
    ObjectStore store = openBucket("a", "b", "c").getStore();
    List<String> names = new ArrayList<>(List.of("members/1", "generations/1"));
    for (int index = 0; index < 12; index++) {
      String key = "org-" + index;
      long logId = (long) index << 32;
      names.addAll(
          List.of(
              ObjectNames.getHeadName(key),
              ObjectNames.getPageName(key, 1, 1),
              ObjectNames.getPageName(key, 2, 2),
              ObjectNames.getRootName(logId),
              ObjectNames.getRunName(logId, 1),
              ObjectNames.getRunName(logId, 2)));
    }
    for (String name : names) {
      putObject(store, name, PutCondition.NONE);
    }
    long listCount = admin.getStats().getRequestCount(RequestType.LIST);
    assertThat(listNames(store, "members/")).hasSize(1);
    assertThat(listNames(store, ObjectNames.getPagePrefix("org-7"))).hasSize(2);
    assertThat(listNames(store, ObjectNames.getRunPrefix(7L << 32))).hasSize(2);
    assertThat(admin.getStats().getRequestCount(RequestType.LIST)).isEqualTo(listCount + 3);

    // The placement is part of the storage format, so the counts are pinned.
    ObjectStore wholeBucket = openBucket("").getStore();
    assertThat(
            List.of("a", "b", "c").stream()
                .map(shard -> listNames(wholeBucket, shard + "/heads/").size()))
        .containsExactly(3, 5, 4);
    assertThat(listNames(wholeBucket, "a/")).contains("a/members/1", "a/generations/1");

    admin.setBehavior(Behavior.DEFAULT.withListPageSize(2));
    assertThat(listNames(store, "heads/")).hasSize(12).doesNotHaveDuplicates();
    assertThat(listNames(store, "")).containsAll(names);
    assertThat(this.<DeleteResult>awaitCallback(done -> store.delete(names, done)))
        .isEqualTo(new Deleted());
    assertThat(listNames(store, "")).containsExactly("cluster");
  }

  private Bucket openThroughProxy(StoreProxy proxy) {
    return Bucket.open(loop, newLocationAt(proxy.getEndpoint(), "a").build(), new Metrics());
  }

  private StoreLocation.Builder newLocation(String... prefixes) {
    return newLocationAt(emulator.getEndpoint(), prefixes);
  }

  private static StoreLocation.Builder newLocationAt(URI endpoint, String... prefixes) {
    StoreLocation.Builder builder =
        StoreLocation.newBuilder()
            .addEndpoint(endpoint.toString())
            .setRegion("us-east-1")
            .setCredentialsProvider(() -> AwsBasicCredentials.create("id", SECRET_KEY));
    List.of(prefixes).forEach(prefix -> builder.addUrl("s3://ledger/" + prefix));
    return builder;
  }

  private Bucket openBucket(String... prefixes) {
    return Bucket.open(loop, newLocation(prefixes).build(), new Metrics());
  }

  private Bucket openReadOnly(String... prefixes) {
    return Bucket.openReadOnly(loop, newLocation(prefixes).build(), new Metrics());
  }

  private GetResult getObject(ObjectStore store, GetRequest request) {
    return awaitCallback(done -> store.get(request, done));
  }

  private PutResult putObject(ObjectStore store, String name, PutCondition condition) {
    return awaitCallback(done -> store.put(name, BODY, condition, done));
  }

  private List<String> listNames(ObjectStore store, String prefix) {
    return awaitCallback(done -> new StoreClient(store, loop, () -> true).listAll(prefix, done));
  }

  private <T> T awaitCallback(Consumer<Consumer<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> request.accept(result::complete));
    return result.orTimeout(20, SECONDS).join();
  }
}
