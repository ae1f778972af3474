package io.orgledger.emulator.signature;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Computes the signatures of one secret key and credential scope. Not thread-safe. */
public final class SignatureV4 {
  public static final String ALGORITHM = "AWS4-HMAC-SHA256";
  public static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final String scope;
  private final Mac mac;
  private final MessageDigest sha256;

  /** Derives the signing key for a scope of the form {@code DATE/REGION/SERVICE/aws4_request}. */
  public SignatureV4(String secretKey, String scope) {
    this.scope = scope;
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
      mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(("AWS4" + secretKey).getBytes(UTF_8), mac.getAlgorithm()));
      for (String part : scope.split("/")) {
        mac.init(new SecretKeySpec(mac.doFinal(part.getBytes(UTF_8)), mac.getAlgorithm()));
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HMAC-SHA256 is unavailable", e);
    }
  }

  /** Returns the headers that authenticate a request whose URI has no query. */
  public static Map<String, String> signRequest(
      String accessKeyId, String secretKey, String method, URI uri, byte[] body, Instant time) {
    String timestamp = TIMESTAMP_FORMAT.format(time);
    String scope = timestamp.substring(0, 8) + "/us-east-1/s3/aws4_request";
    SignatureV4 signer = new SignatureV4(secretKey, scope);
    String payloadHash = HexFormat.of().formatHex(signer.sha256.digest(body));
    String host = uri.getPort() == 80 ? uri.getHost() : uri.getRawAuthority();
    String headers = "host:" + host + "\nx-amz-date:" + timestamp + "\n";
    String canonicalRequest =
        String.join("\n", method, uri.getRawPath(), "", headers, "host;x-amz-date", payloadHash);
    String authorization =
        "%s Credential=%s/%s, SignedHeaders=host;x-amz-date, Signature=%s"
            .formatted(
                ALGORITHM,
                accessKeyId,
                scope,
                signer.computeSignature(ALGORITHM, timestamp, signer.hashText(canonicalRequest)));
    return Map.of(
        "authorization",
        authorization,
        "x-amz-date",
        timestamp,
        "x-amz-content-sha256",
        payloadHash);
  }

  public String getScope() {
    return scope;
  }

  /** Returns the SHA-256, in hexadecimal, of a string that has one {@code char} per byte. */
  public String hashText(String text) {
    return HexFormat.of().formatHex(sha256.digest(text.getBytes(ISO_8859_1)));
  }

  public String computeSignature(String algorithm, String timestamp, String hashes) {
    String stringToSign = algorithm + '\n' + timestamp + '\n' + scope + '\n' + hashes;
    return HexFormat.of().formatHex(mac.doFinal(stringToSign.getBytes(ISO_8859_1)));
  }
}
