package io.orgledger.emulator;

import static io.orgledger.emulator.SdkClients.assertS3Error;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.emulator.admin.RequestType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.SessionCredentials;
import software.amazon.awssdk.services.s3.model.SessionMode;

/** The stock AWS SDK, which manages sessions itself, against an emulated directory bucket. */
class DirectoryBucketConformanceTest {
  private static final String BUCKET = "ledger--use1-az4--x-s3";
  private static final String SECRET_KEY = "secret";

  @TempDir Path dataDirectory;
  private final List<S3Client> clients = new ArrayList<>();
  private Emulator emulator;
  private S3Client client;

  @BeforeEach
  void startEmulator() throws IOException {
    emulator = Emulator.start(createOptions());
    client = buildClient(newBuilder(SECRET_KEY));
  }

  @AfterEach
  void stopEmulator() throws IOException {
    clients.forEach(S3Client::close);
    emulator.close();
  }

  @Test
  void servesAllOperationsInOneSession() throws IOException {
    String etag = putObject(client, "a/b");

    assertThat(client.getObjectAsBytes(get -> get.bucket(BUCKET).key("a/b")).asUtf8String())
        .isEqualTo("body");
    assertS3Error(
        412,
        "PreconditionFailed",
        () ->
            client.putObject(
                put -> put.bucket(BUCKET).key("a/b").ifNoneMatch("*"), RequestBody.empty()));
    client.putObject(put -> put.bucket(BUCKET).key("a/b").ifMatch(etag), RequestBody.empty());
    var target = ObjectIdentifier.builder().key("a/b").build();
    client.deleteObjects(delete -> delete.bucket(BUCKET).delete(list -> list.objects(target)));
    client.headBucket(head -> head.bucket(BUCKET));

    var stats = emulator.createAdminClient().getStats();
    assertThat(stats.objectCount()).isZero();
    // One GetObject and one CreateSession.
    assertThat(stats.getRequestCount(RequestType.GET)).isEqualTo(2);
  }

  @Test
  void givesEqualBodiesDifferentEtagsAndRefusesMd5() {
    assertThat(putObject(client, "a")).isNotEqualTo(putObject(client, "a"));
    assertS3Error(
        501,
        "NotImplemented",
        () ->
            client.putObject(
                put -> put.bucket(BUCKET).key("a").contentMD5("1B2M2Y8AsgTpgAmY7PhCfg=="),
                RequestBody.empty()));
  }

  @Test
  void listsEachNameOnceAndUnsorted() {
    List<String> names = IntStream.range(10, 30).mapToObj(index -> "a/slot-" + index).toList();
    names.forEach(name -> putObject(client, name));
    List.of("a/b/1", "a/b/2", "ab").forEach(name -> putObject(client, name));

    var pages =
        client.listObjectsV2Paginator(
            list -> list.bucket(BUCKET).prefix("a/").delimiter("/").maxKeys(3));

    assertThat(pages.contents().stream().map(S3Object::key).toList())
        .containsExactlyInAnyOrderElementsOf(names)
        .isNotEqualTo(names);
    assertThat(pages.commonPrefixes()).extracting(CommonPrefix::prefix).containsExactly("a/b/");
  }

  @Test
  void refusesListParametersOfGeneralPurposeBuckets() {
    assertS3Error(
        400, "InvalidRequest", () -> client.listObjectsV2(l -> l.bucket(BUCKET).prefix("a/slot-")));
    assertS3Error(
        400, "InvalidRequest", () -> client.listObjectsV2(l -> l.bucket(BUCKET).delimiter("-")));
    assertS3Error(
        501, "NotImplemented", () -> client.listObjectsV2(l -> l.bucket(BUCKET).startAfter("a")));
  }

  @Test
  void requiresSessionAndItsSecretKey() {
    S3Client withoutSession = buildClient(newBuilder(SECRET_KEY).disableS3ExpressSessionAuth(true));
    assertS3Error(403, "AccessDenied", () -> putObject(withoutSession, "a"));

    S3Client wrongKey = buildClient(newBuilder("wrong"));
    assertS3Error(
        403, "SignatureDoesNotMatch", () -> wrongKey.createSession(c -> c.bucket(BUCKET)));

    SessionCredentials session = createSession(SessionMode.READ_WRITE);
    putObject(buildSessionClient(session), "a");
    S3Client ownKey = buildSessionClient(session.copy(copy -> copy.secretAccessKey(SECRET_KEY)));
    assertS3Error(403, "SignatureDoesNotMatch", () -> putObject(ownKey, "a"));
  }

  @Test
  void refusesWriteInReadOnlySession() {
    S3Client reader = buildSessionClient(createSession(SessionMode.READ_ONLY));

    assertThat(reader.listObjectsV2(list -> list.bucket(BUCKET)).keyCount()).isZero();
    assertS3Error(403, "AccessDenied", () -> putObject(reader, "a"));
  }

  @Test
  void refusesExpiredSession() throws IOException {
    assertThat(Duration.between(Instant.now(), createSession(SessionMode.READ_WRITE).expiration()))
        .isBetween(Duration.ofMinutes(4), Duration.ofMinutes(5));
    restartEmulator(createOptions().setSessionLifetime(Duration.ZERO));

    S3Client expired = buildSessionClient(createSession(SessionMode.READ_WRITE));

    assertS3Error(400, "ExpiredToken", () -> putObject(expired, "a"));
  }

  private EmulatorOptions createOptions() {
    return new EmulatorOptions(dataDirectory, BUCKET).setSecretKey(SECRET_KEY).setThreadCount(1);
  }

  private void restartEmulator(EmulatorOptions options) throws IOException {
    emulator.close();
    emulator = Emulator.start(options);
    client = buildClient(newBuilder(SECRET_KEY));
  }

  private SessionCredentials createSession(SessionMode mode) {
    return client.createSession(create -> create.bucket(BUCKET).sessionMode(mode)).credentials();
  }

  private S3Client buildSessionClient(SessionCredentials session) {
    return buildClient(
        newBuilder(SECRET_KEY)
            .disableS3ExpressSessionAuth(true)
            .credentialsProvider(
                () -> AwsBasicCredentials.create(session.accessKeyId(), session.secretAccessKey()))
            .overrideConfiguration(
                config -> config.putHeader("x-amz-s3session-token", session.sessionToken())));
  }

  private S3ClientBuilder newBuilder(String secretKey) {
    return SdkClients.configureBuilder(S3Client.builder(), emulator, secretKey);
  }

  private S3Client buildClient(S3ClientBuilder builder) {
    clients.add(builder.build());
    return clients.get(clients.size() - 1);
  }

  private static String putObject(S3Client client, String name) {
    return client
        .putObject(put -> put.bucket(BUCKET).key(name), RequestBody.fromString("body"))
        .eTag();
  }
}
