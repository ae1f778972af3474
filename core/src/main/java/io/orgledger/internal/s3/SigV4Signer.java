package io.orgledger.internal.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.orgledger.internal.http.OutgoingRequest;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.CredentialUtils;

/**
 * Signs requests with AWS Signature Version 4. The SDK's signer, with the copies of its requests,
 * took a tenth of a takeover's CPU time (journal/decisions/store/store-client.md). Not thread-safe.
 */
final class SigV4Signer {
  private static final String PAYLOAD_HASH_HEADER = "x-amz-content-sha256";
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
  private static final int DATE_LENGTH = 8;
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  private final String region;
  private final String service;
  private final LongSupplier wallMillis;
  private final MessageDigest digest = createDigest();

  /** Has the signing key of {@link #keyCredentials} and {@link #scope}. */
  private final Mac mac;

  private @Nullable AwsCredentials keyCredentials;
  private String scope = "";
  private long epochSecond = Long.MIN_VALUE;
  private String timestamp = "";

  SigV4Signer(String region, String service, LongSupplier wallMillis) {
    this.region = region;
    this.service = service;
    this.wallMillis = wallMillis;
    try {
      mac = Mac.getInstance(MAC_ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Makes the later signature of {@code request} cover {@code body}. Any thread. */
  static void addPayloadHash(OutgoingRequest request, ByteString body) {
    MessageDigest payloadDigest = createDigest();
    body.asReadOnlyByteBufferList().forEach(payloadDigest::update);
    request.setHeader(PAYLOAD_HASH_HEADER, HexFormat.of().formatHex(payloadDigest.digest()));
  }

  /** Signs all headers that {@code request} has so far, and returns it. */
  OutgoingRequest signRequest(OutgoingRequest request, AwsCredentials credentials) {
    if (CredentialUtils.isAnonymous(credentials)) {
      return request;
    }
    updateKey(credentials);
    Map<String, String> headers = request.getHeaders();
    headers.putIfAbsent(PAYLOAD_HASH_HEADER, "UNSIGNED-PAYLOAD");
    headers.put("x-amz-date", timestamp);
    if (credentials instanceof AwsSessionCredentials temporary) {
      headers.put("x-amz-security-token", temporary.sessionToken().trim());
    }
    StringBuilder canonical = new StringBuilder(1024);
    canonical.append(request.getMethod().name()).append('\n');
    canonical.append(request.getPath()).append('\n');
    canonical.append(request.encodeQuery()).append('\n');
    StringBuilder names = new StringBuilder(128);
    headers.forEach(
        (name, value) -> {
          String lowerCaseName = name.toLowerCase(Locale.ROOT);
          names.append(names.isEmpty() ? "" : ";").append(lowerCaseName);
          canonical.append(lowerCaseName).append(':').append(normalizeValue(value)).append('\n');
        });
    canonical.append('\n').append(names).append('\n').append(headers.get(PAYLOAD_HASH_HEADER));
    String canonicalHash =
        HexFormat.of().formatHex(digest.digest(canonical.toString().getBytes(UTF_8)));
    String text = "AWS4-HMAC-SHA256\n" + timestamp + "\n" + scope + "\n" + canonicalHash;
    return request.setHeader(
        "Authorization",
        "AWS4-HMAC-SHA256 Credential="
            + credentials.accessKeyId().trim()
            + "/"
            + scope
            + ", SignedHeaders="
            + names
            + ", Signature="
            + HexFormat.of().formatHex(mac.doFinal(text.getBytes(UTF_8))));
  }

  private static String normalizeValue(String value) {
    return value.indexOf(' ') < 0 && value.indexOf('\t') < 0
        ? value
        : WHITESPACE.matcher(value.trim()).replaceAll(" ");
  }

  /** Advances the timestamp, and derives a key if the date or the credentials have changed. */
  private void updateKey(AwsCredentials credentials) {
    long nowSecond = Math.floorDiv(wallMillis.getAsLong(), 1000);
    if (nowSecond != epochSecond) {
      epochSecond = nowSecond;
      timestamp = TIME_FORMAT.format(Instant.ofEpochSecond(nowSecond));
    }
    if (credentials.equals(keyCredentials) && scope.regionMatches(0, timestamp, 0, DATE_LENGTH)) {
      return;
    }
    List<String> parts =
        List.of(timestamp.substring(0, DATE_LENGTH), region, service, "aws4_request");
    setKey(("AWS4" + credentials.secretAccessKey().trim()).getBytes(UTF_8));
    parts.forEach(part -> setKey(mac.doFinal(part.getBytes(UTF_8))));
    scope = String.join("/", parts);
    keyCredentials = credentials;
  }

  private void setKey(byte[] key) {
    try {
      mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
