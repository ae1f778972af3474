package io.orgledger.emulator;

import static io.orgledger.emulator.HttpConnection.BUCKET;
import static io.orgledger.emulator.SdkClients.assertS3Error;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.orgledger.emulator.admin.Behavior;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The S3 protocol as the stock SDK sees it. Every request also passes signature verification. */
@Tag("slow")
class SdkConformanceTest {
  private static final String SECRET_KEY = "conformance-secret";

  private static Emulator emulator;
  private static S3Client client;

  @BeforeAll
  static void startEmulator(@TempDir Path dataDirectory) throws IOException {
    emulator = Emulator.start(new EmulatorOptions(dataDirectory, BUCKET).setSecretKey(SECRET_KEY));
    client = SdkClients.configureBuilder(S3Client.builder(), emulator, SECRET_KEY).build();
  }

  @AfterAll
  static void stopEmulator() throws IOException {
    client.close();
    emulator.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300_000, 21_000_000})
  void storesSignedChunksUnderTheirMd5(int sizeBytes) throws Exception {
    byte[] body = TestSupport.createRandomBytes(sizeBytes, sizeBytes);
    String etag =
        client
            .putObject(put -> put.bucket(BUCKET).key("sizes"), RequestBody.fromBytes(body))
            .eTag();

    byte[] md5 = MessageDigest.getInstance("MD5").digest(body);
    assertThat(etag).isEqualTo('"' + HexFormat.of().formatHex(md5) + '"');
    assertThat(getObject("sizes", get -> {}).asByteArray()).isEqualTo(body);
    assertThat(client.headObject(head -> head.bucket(BUCKET).key("sizes")))
        .returns((long) sizeBytes, head -> head.contentLength())
        .returns(etag, head -> head.eTag());
  }

  @Test
  void acceptsEveryPayloadEncodingOfTheSdk() {
    byte[] body = TestSupport.createRandomBytes(1, 400_000);
    try (S3AsyncClient async =
        SdkClients.configureBuilder(S3AsyncClient.builder(), emulator, SECRET_KEY).build()) {
      async
          .putObject(put -> put.bucket(BUCKET).key("async"), AsyncRequestBody.fromBytes(body))
          .join();
    }
    assertThat(getObject("async", get -> {}).asByteArray()).isEqualTo(body);

    for (boolean chunked : List.of(true, false)) {
      try (S3Client plain =
          SdkClients.configureBuilder(S3Client.builder(), emulator, SECRET_KEY)
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .serviceConfiguration(service -> service.chunkedEncodingEnabled(chunked))
              .build()) {
        plain.putObject(put -> put.bucket(BUCKET).key("c" + chunked), RequestBody.fromBytes(body));
      }
      assertThat(getObject("c" + chunked, get -> {}).asByteArray()).isEqualTo(body);
    }
  }

  @Test
  void enforcesPutConditions() {
    assertS3Error(404, "NoSuchKey", () -> putText("cas", "0", put -> put.ifMatch("\"0\"")));
    String first = putText("cas", "1", put -> put.ifNoneMatch("*"));
    assertS3Error(
        412, "PreconditionFailed", () -> putText("cas", "2", put -> put.ifNoneMatch("*")));
    String second = putText("cas", "3", put -> put.ifMatch(first));
    assertS3Error(412, "PreconditionFailed", () -> putText("cas", "4", put -> put.ifMatch(first)));
    assertS3Error(501, "NotImplemented", () -> putText("cas", "5", put -> put.ifNoneMatch(first)));
    assertThat(getObject("cas", get -> {}).asUtf8String()).isEqualTo("3");

    putText("cas", "6", put -> put.ifMatch(second.replace("\"", "")));
    client.deleteObject(delete -> delete.bucket(BUCKET).key("cas"));
    putText("cas", "7", put -> put.ifNoneMatch("*"));
    assertThat(getObject("cas", get -> {}).asUtf8String()).isEqualTo("7");
  }

  @Test
  void enforcesGetConditions() {
    String etag = putText("conditional", "body", put -> {});
    var modified = getObject("conditional", get -> get.ifMatch(etag)).response().lastModified();
    var earlier = modified.minusSeconds(1);

    assertS3Error(304, null, () -> getObject("conditional", get -> get.ifNoneMatch(etag)));
    assertS3Error(304, null, () -> getObject("conditional", get -> get.ifModifiedSince(modified)));
    assertS3Error(
        412, "PreconditionFailed", () -> getObject("conditional", get -> get.ifMatch("\"0\"")));
    assertS3Error(
        412,
        "PreconditionFailed",
        () -> getObject("conditional", get -> get.ifUnmodifiedSince(earlier)));
    assertThat(
            getObject("conditional", get -> get.ifNoneMatch("\"0\"").ifModifiedSince(modified))
                .asUtf8String())
        .isEqualTo("body");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bytes=2-4                   | 234        | bytes 2-4/10
          bytes=7-                    | 789        | bytes 7-9/10
          bytes=-2                    | 89         | bytes 8-9/10
          bytes=-20                   | 0123456789 | bytes 0-9/10
          bytes=8-9223372036854775807 | 89         | bytes 8-9/10
          bytes=5-2                   | 0123456789 |
          bytes=0-1,4-5               | 0123456789 |
          """)
  void servesRanges(String range, String expectedText, String expectedContentRange) {
    putText("range", "0123456789", put -> {});
    ResponseBytes<GetObjectResponse> result = getObject("range", get -> get.range(range));
    assertThat(result.asUtf8String()).isEqualTo(expectedText);
    assertThat(result.response().contentRange()).isEqualTo(expectedContentRange);
  }

  @Test
  void reportsErrorsWithTheirS3Codes() {
    putText("short", "01", put -> {});
    assertS3Error(416, "InvalidRange", () -> getObject("short", get -> get.range("bytes=2-")));
    assertS3Error(404, "NoSuchKey", () -> getObject("absent", get -> {}));
    assertS3Error(404, "NoSuchKey", () -> client.headObject(h -> h.bucket(BUCKET).key("absent")));
    assertS3Error(404, "NoSuchBucket", () -> getObject("short", get -> get.bucket("other")));
    assertS3Error(400, "KeyTooLongError", () -> putText("é".repeat(513), "", put -> {}));
    assertS3Error(
        400, "BadDigest", () -> putText("bad", "1", put -> put.contentMD5("A".repeat(22) + "==")));
    assertS3Error(
        501, "NotImplemented", () -> client.createMultipartUpload(m -> m.bucket(BUCKET).key("m")));
    assertThat(client.headBucket(head -> head.bucket(BUCKET)).sdkHttpResponse().statusCode())
        .isEqualTo(200);
  }

  @Test
  void listsAnyNameInUtf8Order() {
    // U+FF21 sorts before U+1F600 in UTF-8, but after it in UTF-16.
    List<String> names =
        List.of(
            "u/<&>\"'", "u/a b", "u/a%2F", "u/a+b", "u/a//b", "u/q?x=1;#*~", "u/é", "u/Ａ", "u/😀");
    names.forEach(name -> putText(name, name, put -> {}));

    assertThat(listNames(list -> list.prefix("u/").maxKeys(2))).isEqualTo(names);
    assertThat(listNames(list -> list.prefix("u/").encodingType(EncodingType.URL)))
        .isEqualTo(names);
    assertThat(listNames(list -> list.prefix("u/").startAfter("u/é")))
        .containsExactly("u/Ａ", "u/😀");
    assertThat(listNames(list -> list.prefix("u/a "))).containsExactly("u/a b");
    for (String name : names) {
      assertThat(getObject(name, get -> {}).asByteArray()).isEqualTo(name.getBytes(UTF_8));
    }

    deleteObjects(names.stream().map(name -> identifyObject(name, null)).toList(), true);
    assertThat(listNames(list -> list.prefix("u/"))).isEmpty();
  }

  @Test
  void pagesThroughCommonPrefixesWithSmallPageSize() throws IOException {
    List.of("d/a", "d/b/1", "d/b/2", "d/b0", "d/c/x/1", "d/e", "d0")
        .forEach(name -> putText(name, "", put -> {}));
    emulator.createAdminClient().setBehavior(Behavior.DEFAULT.withListPageSize(1));
    try {
      List<String> keys = new ArrayList<>();
      for (ListObjectsV2Response page :
          client.listObjectsV2Paginator(list -> list.bucket(BUCKET).prefix("d/").delimiter("/"))) {
        assertThat(page.keyCount()).isEqualTo(1);
        page.contents().stream().map(S3Object::key).forEach(keys::add);
        page.commonPrefixes().stream().map(CommonPrefix::prefix).forEach(keys::add);
      }
      assertThat(keys).containsExactly("d/a", "d/b/", "d/b0", "d/c/", "d/e");
    } finally {
      emulator.createAdminClient().setBehavior(Behavior.DEFAULT);
    }
  }

  @Test
  void deletesConditionally() {
    String etag = putText("single", "1", put -> {});
    assertS3Error(
        412,
        "PreconditionFailed",
        () -> client.deleteObject(delete -> delete.bucket(BUCKET).key("single").ifMatch("\"0\"")));
    client.deleteObject(delete -> delete.bucket(BUCKET).key("single").ifMatch(etag));
    client.deleteObject(delete -> delete.bucket(BUCKET).key("single"));
    assertS3Error(404, "NoSuchKey", () -> getObject("single", get -> {}));
  }

  @Test
  void reportsResultPerKeyOfBatchDelete() {
    String etag = putText("batch/1", "1", put -> {});
    putText("batch/2", "2", put -> {});
    DeleteObjectsResponse response =
        deleteObjects(
            List.of(
                identifyObject("batch/1", etag),
                identifyObject("batch/2", etag),
                identifyObject("batch/absent", null)),
            false);

    assertThat(response.deleted())
        .map(DeletedObject::key)
        .containsExactly("batch/1", "batch/absent");
    assertThat(response.errors())
        .extracting(S3Error::key, S3Error::code)
        .containsExactly(tuple("batch/2", "PreconditionFailed"));
    assertThat(listNames(list -> list.prefix("batch/"))).containsExactly("batch/2");

    List<ObjectIdentifier> objects =
        IntStream.range(0, 1001).mapToObj(i -> identifyObject("batch/" + i, null)).toList();
    assertS3Error(400, "MalformedXML", () -> deleteObjects(objects, true));
    assertThat(deleteObjects(objects.subList(0, 1000), true).deleted()).isEmpty();
    assertThat(listNames(list -> list.prefix("batch/"))).isEmpty();
  }

  private static String putText(
      String name, String text, Consumer<PutObjectRequest.Builder> customizer) {
    return client
        .putObject(
            put -> customizer.accept(put.bucket(BUCKET).key(name)), RequestBody.fromString(text))
        .eTag();
  }

  private static ResponseBytes<GetObjectResponse> getObject(
      String name, Consumer<GetObjectRequest.Builder> customizer) {
    return client.getObjectAsBytes(get -> customizer.accept(get.bucket(BUCKET).key(name)));
  }

  private static List<String> listNames(Consumer<ListObjectsV2Request.Builder> customizer) {
    return client
        .listObjectsV2Paginator(list -> customizer.accept(list.bucket(BUCKET)))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  private static ObjectIdentifier identifyObject(String name, String etag) {
    return ObjectIdentifier.builder().key(name).eTag(etag).build();
  }

  private static DeleteObjectsResponse deleteObjects(
      List<ObjectIdentifier> objects, boolean quiet) {
    return client.deleteObjects(
        request -> request.bucket(BUCKET).delete(delete -> delete.objects(objects).quiet(quiet)));
  }
}
