package io.orgledger.internal.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpMethod;
import io.orgledger.internal.http.OutgoingRequest;
import io.orgledger.internal.http.StoreEndpoint;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Compares the signed headers with those of the AWS SDK's signer. */
class SigV4SignerTest {
  private static final List<AwsCredentials> CREDENTIALS =
      List.of(
          AwsBasicCredentials.create("id", "secret"),
          AwsBasicCredentials.create("id", "rotated/+secret"),
          AwsSessionCredentials.create("role-id", "secret", "token=/+"),
          AwsSessionCredentials.create(" padded-id", "secret\n", "token\n"),
          AnonymousCredentialsProvider.create().resolveCredentials());
  private static final List<String> SERVERS =
      List.of(
          "https://s3.test",
          "https://s3.test:443",
          "https://s3.test:80",
          "http://s3.test",
          "http://127.0.0.1:9000",
          "http://[::1]:9000");
  private static final List<String> TEXTS =
      List.of("", "a", "a b/é~*+%&=?", "../a//b", "\uD83D\uDE00");
  private static final Map<String, String> HEADERS =
      Map.of(
          "Range", "bytes=0-9",
          "If-Match", "\"a  b\tc\"",
          "If-None-Match", "*",
          "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==",
          "x-amz-checksum-crc32", "AAAAAA==",
          "x-amz-s3session-token", "session");

  private final Random random = new Random(1);
  private long nowMillis = Instant.parse("2027-12-31T23:00:00Z").toEpochMilli();

  /** One signer gets all requests, so its key must follow the credentials and the date. */
  @Test
  void signsLikeTheSdk() {
    var signer = new SigV4Signer("eu-west-1", "s3", () -> nowMillis);
    AwsCredentials credentials = CREDENTIALS.get(0);
    for (int index = 0; index < 2000; index++) {
      nowMillis += random.nextBoolean() ? 400 : random.nextLong(-3_000_000, 4_000_000);
      credentials = random.nextInt(8) == 0 ? selectRandom(CREDENTIALS) : credentials;
      StoreEndpoint endpoint = StoreEndpoint.of(URI.create(selectRandom(SERVERS)), "", "/ledger");
      OutgoingRequest request = createRequest(endpoint);
      ByteString body = ByteString.copyFromUtf8(selectRandom(TEXTS));
      SdkHttpRequest expected = signWithSdk(endpoint, request, body, credentials);

      if (!endpoint.usesTls() && !body.isEmpty()) {
        SigV4Signer.addPayloadHash(request, body);
      }
      signer.signRequest(request, credentials);

      if (credentials.accessKeyId() == null) {
        assertThat(request.getHeaders()).doesNotContainKey("Authorization");
        continue;
      }
      Map<String, String> expectedHeaders = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      expected.forEachHeader((name, values) -> expectedHeaders.put(name, values.get(0)));
      assertThat(request.getHeaders()).as("%s", request.getUri()).isEqualTo(expectedHeaders);
    }
  }

  private OutgoingRequest createRequest(StoreEndpoint endpoint) {
    var request =
        new OutgoingRequest(
            endpoint,
            selectRandom(List.of(HttpMethod.GET, HttpMethod.PUT, HttpMethod.POST)),
            "/ledger/" + SdkHttpUtils.urlEncodeIgnoreSlashes(selectRandom(TEXTS)));
    for (String name : List.of("prefix", "list-type", "continuation-token", "delete")) {
      if (random.nextInt(3) == 0) {
        request.setParameter(name, selectRandom(TEXTS));
      }
    }
    new TreeMap<>(HEADERS)
        .forEach(
            (name, value) -> {
              if (random.nextBoolean()) {
                request.setHeader(name, value);
              }
            });
    return request;
  }

  private SdkHttpRequest signWithSdk(
      StoreEndpoint endpoint,
      OutgoingRequest request,
      ByteString body,
      AwsCredentials credentials) {
    SdkHttpRequest.Builder copy =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(request.getMethod().name()))
            .protocol(endpoint.usesTls() ? "https" : "http")
            .host(endpoint.host())
            .port(endpoint.port())
            .encodedPath(request.getPath());
    request.getParameters().forEach(copy::putRawQueryParameter);
    request.getHeaders().forEach(copy::putHeader);
    copy.removeHeader("Host");
    Clock clock = Clock.fixed(Instant.ofEpochMilli(nowMillis), ZoneOffset.UTC);
    return AwsV4HttpSigner.create()
        .sign(
            builder ->
                builder
                    .identity(credentials)
                    .request(copy.build())
                    .payload(body.isEmpty() ? null : body::newInput)
                    .putProperty(HttpSigner.SIGNING_CLOCK, clock)
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-1")
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
        .request();
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
