package io.orgledger.testkit.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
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
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.http.HttpObjectStore;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.s3.S3Credentials;
import io.orgledger.internal.s3.S3Dialects;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.Deleted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.ObjectStore.Rejected;
import io.orgledger.internal.store.StoreClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Tests the dialect of directory buckets against the emulator. */
@Timeout(60)
@Tag("slow")
class DirectoryBucketTest {
  private static final String BUCKET = "ledger--use1-az4--x-s3";
  private static final String SECRET_KEY = "secret";
  private static final ByteString BODY = ByteString.copyFromUtf8("0123456789");
  private static final Duration LIFETIME = Duration.ofMinutes(5);

  @TempDir Path directory;
  private final EventLoop loop = new EventLoop(Throwable::printStackTrace, true);
  private Emulator emulator;
  private AdminClient admin;

  @AfterEach
  void stopEmulator() throws IOException {
    loop.close();
    emulator.close();
  }

  @Test
  void performsEachOperationInOneSession() throws IOException {
    startEmulator(0, SECRET_KEY, LIFETIME);
    admin.setBehavior(new Behavior(false, false, /* listPageSize= */ 1));
    ObjectStore store = openStore(SECRET_KEY);
    List<String> slots = IntStream.range(0, 5).mapToObj(index -> "logs/1/slot-" + index).toList();
    slots.forEach(name -> putObject(store, name));
    putObject(store, "logs/2/slot-0");
    String etag = ((Accepted) putObject(store, "logs/1/root")).etag();

    assertThat(putObject(store, "logs/1/root")).isEqualTo(new Rejected());
    assertThat(this.<GetResult>awaitCallback(done -> store.get(GetRequest.of("logs/1/root"), done)))
        .isEqualTo(new Found(BODY, etag));
    assertThat(listNames(store, "logs/1/slot-")).containsExactlyInAnyOrderElementsOf(slots);
    assertThat(this.<DeleteResult>awaitCallback(done -> store.delete(slots, done)))
        .isEqualTo(new Deleted());
    assertThat(listNames(store, "lo")).containsExactlyInAnyOrder("logs/1/root", "logs/2/slot-0");
    assertThat(countGets()).isEqualTo(2);
  }

  @Test
  void renewsSessionWithoutRequestsAndDelaysNoPut() throws Exception {
    startEmulator(0, SECRET_KEY, Duration.ofSeconds(6));
    ObjectStore store = openStore(SECRET_KEY);
    assertThat(putObject(store, "a")).isInstanceOf(Accepted.class);
    long ruleId = admin.addFault(FaultRule.of(Action.HOLD).withMethod(RequestType.GET));

    while (countGets() < 2) {
      Thread.sleep(10);
    }

    assertThat(putObject(store, "b")).isInstanceOf(Accepted.class);
    assertThat(admin.getFault(ruleId).heldCount()).isEqualTo(1);
    admin.clearFaults();
    // The first session ends in this time.
    Thread.sleep(3_100);
    assertThat(putObject(store, "c")).isInstanceOf(Accepted.class);
  }

  @Test
  void replacesSessionThatTheStoreRejects() throws Exception {
    startEmulator(0, SECRET_KEY, LIFETIME);
    ObjectStore store = openStore(SECRET_KEY);
    assertThat(putObject(store, "a")).isInstanceOf(Accepted.class);
    int port = emulator.getEndpoint().getPort();
    emulator.close();
    // Sessions depend on the emulator's secret key.
    startEmulator(port, null, LIFETIME);

    while (!(putObject(store, "b") instanceof Accepted)) {
      Thread.sleep(10);
    }

    assertThat(admin.getStats().responsesByStatus()).containsKey(403);
    assertThat(countGets()).isEqualTo(1);
  }

  @Test
  void reportsRefusedSessionAsPermanentAndBoundsItsRetries() throws IOException {
    startEmulator(0, SECRET_KEY, LIFETIME);
    long startNanos = System.nanoTime();
    ObjectStore store = openStore("wrong");

    for (int index = 0; index < 50; index++) {
      Failed failure = (Failed) putObject(store, "a");
      assertThat(failure.kind()).isEqualTo(FailureKind.PERMANENT);
      assertThat(failure.reason()).contains("CreateSession got status 403 SignatureDoesNotMatch");
    }

    long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    assertThat(admin.getStats().responsesByStatus().get(403))
        .isLessThanOrEqualTo(1 + elapsedMillis / 500);
  }

  @Test
  void refusesDirectoryBucketAsRegionalStore() throws IOException {
    startEmulator(0, SECRET_KEY, LIFETIME);

    assertThatThrownBy(() -> Bucket.open(loop, createLocation(SECRET_KEY), new Metrics()))
        .hasMessageContaining("is a directory bucket")
        .hasMessageContaining("--zonal-store");
    assertThat(admin.getStats().responsesByStatus()).isEmpty();
  }

  private void startEmulator(int port, String secretKey, Duration lifetime) throws IOException {
    var options =
        new EmulatorOptions(directory, BUCKET)
            .setAddress("127.0.0.1", port)
            .setSessionLifetime(lifetime)
            .setThreadCount(1);
    emulator = Emulator.start(secretKey == null ? options : options.setSecretKey(secretKey));
    admin = emulator.createAdminClient();
  }

  private StoreLocation createLocation(String secretKey) {
    return StoreLocation.newBuilder()
        .addUrl("s3://" + BUCKET + "/a b")
        .addEndpoint(emulator.getEndpoint().toString())
        .setRegion("us-east-1")
        .setCredentialsProvider(() -> AwsBasicCredentials.create("id", secretKey))
        .build();
  }

  private ObjectStore openStore(String secretKey) {
    StoreLocation location = createLocation(secretKey);
    var credentials = new S3Credentials(loop.getStoreContext(), location);
    var dialect = S3Dialects.createDialect(location, location.getShards().get(0), credentials);
    return new HttpObjectStore(loop, dialect, null, new Metrics());
  }

  /** Includes CreateSession. */
  private long countGets() throws IOException {
    return admin.getStats().getRequestCount(RequestType.GET);
  }

  private PutResult putObject(ObjectStore store, String name) {
    return awaitCallback(done -> store.put(name, BODY, PutCondition.IF_ABSENT, done));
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
