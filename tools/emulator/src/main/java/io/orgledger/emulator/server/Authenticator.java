package io.orgledger.emulator.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.orgledger.emulator.signature.SignatureV4;
import io.orgledger.emulator.storage.BodyDigest;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the SigV4 signatures of one connection. Any access key id is accepted with the one
 * secret key, so that the id can identify the client. The signature of a session is verified even
 * if the emulator has no secret key.
 */
final class Authenticator {
  static final String CONTENT_SHA256 = "x-amz-content-sha256";
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
  private static final Pattern SPACES = Pattern.compile(" {2,}");

  private final @Nullable String secretKey;
  private final SessionIssuer sessions;
  private @Nullable SignatureV4 cachedSigner;

  /** The session token of {@link #cachedSigner}, or null for the emulator's secret key. */
  private @Nullable String cachedToken;

  Authenticator(@Nullable String secretKey, SessionIssuer sessions) {
    this.secretKey = secretKey;
    this.sessions = sessions;
  }

  /** The signatures of the chunks of one request. Each one covers the previous one. */
  static final class SignatureChain {
    private final SignatureV4 signer;
    private final String timestamp;
    private String previousSignature;

    private SignatureChain(SignatureV4 signer, String timestamp, String requestSignature) {
      this.signer = signer;
      this.timestamp = timestamp;
      previousSignature = requestSignature;
    }

    void verifyChunk(ByteBuf chunk, String signature) {
      verifyNext("-PAYLOAD", signer.hashText("") + '\n' + hashBody(chunk), signature);
    }

    void verifyTrailer(String canonicalTrailer, String signature) {
      verifyNext("-TRAILER", signer.hashText(canonicalTrailer), signature);
    }

    private void verifyNext(String algorithmSuffix, String hashes, String signature) {
      checkSignature(
          signer.computeSignature(
              SignatureV4.ALGORITHM + algorithmSuffix,
              timestamp,
              previousSignature + '\n' + hashes),
          signature);
      previousSignature = signature;
    }
  }

  /**
   * Verifies the request signature and, unless the body is chunked or unsigned, the body. Returns
   * null if the emulator accepts any credentials for this request.
   */
  @Nullable SignatureChain verifyRequest(S3Request request) {
    String token = SessionIssuer.verifySession(request);
    if (token == null && secretKey == null) {
      return null;
    }
    String authorization = request.getHeader(HttpHeaderNames.AUTHORIZATION);
    String timestamp = request.getHeader("x-amz-date");
    if (authorization == null
        || timestamp == null
        || !authorization.startsWith(SignatureV4.ALGORITHM)) {
      throw new S3Exception(
          S3Error.ACCESS_DENIED, "SigV4 Authorization and x-amz-date headers are required");
    }
    checkTimestamp(timestamp);
    String credential = getField(authorization, "Credential=");
    String scope = credential.substring(credential.indexOf('/') + 1);
    String signedHeaders = getField(authorization, "SignedHeaders=");
    String signature = getField(authorization, "Signature=");
    String scopeSuffix =
        request.isForDirectoryBucket() ? "/s3express/aws4_request" : "/s3/aws4_request";
    if (!scope.startsWith(timestamp.substring(0, 8)) || !scope.endsWith(scopeSuffix)) {
      throw new S3Exception(
          S3Error.MALFORMED_AUTHORIZATION, "The scope must be DATE/REGION" + scopeSuffix);
    }
    if (token != null && !signedHeaders.contains(SessionIssuer.TOKEN_HEADER)) {
      throw new S3Exception(S3Error.ACCESS_DENIED, SessionIssuer.TOKEN_HEADER + " is not signed");
    }
    SignatureV4 signer = cachedSigner;
    if (signer == null || !signer.getScope().equals(scope) || !Objects.equals(token, cachedToken)) {
      signer =
          new SignatureV4(
              token == null ? Objects.requireNonNull(secretKey) : sessions.deriveSecretKey(token),
              scope);
      cachedToken = token;
      cachedSigner = signer;
    }
    String declaredHash = request.getHeader(CONTENT_SHA256);
    String payloadHash = declaredHash == null ? hashBody(request.http().content()) : declaredHash;
    String requestHash =
        signer.hashText(buildCanonicalRequest(request, signedHeaders, payloadHash));
    checkSignature(
        signer.computeSignature(SignatureV4.ALGORITHM, timestamp, requestHash), signature);
    if (declaredHash != null
        && !declaredHash.equals("UNSIGNED-PAYLOAD")
        && !declaredHash.startsWith("STREAMING-")
        && !declaredHash.equals(hashBody(request.http().content()))) {
      throw new S3Exception(
          S3Error.CONTENT_SHA256_MISMATCH, "The body does not match " + CONTENT_SHA256);
    }
    return new SignatureChain(signer, timestamp, signature);
  }

  private static String buildCanonicalRequest(
      S3Request request, String signedHeaders, String payloadHash) {
    StringBuilder text = new StringBuilder(512);
    text.append(request.http().method().name()).append('\n');
    // A client may send another encoding than the canonical one that it signs, such as /%2F for //.
    text.append(S3Request.encodeUriPath(request.path())).append('\n');
    if (!request.parameters().isEmpty()) {
      text.append(buildCanonicalQuery(request.parameters()));
    }
    text.append('\n');
    for (String headerName : signedHeaders.split(";")) {
      String value = String.join(",", request.http().headers().getAll(headerName));
      text.append(headerName).append(':');
      text.append(value.contains("  ") ? SPACES.matcher(value).replaceAll(" ") : value);
      text.append('\n');
    }
    return text.append('\n').append(signedHeaders).append('\n').append(payloadHash).toString();
  }

  private static String buildCanonicalQuery(Map<String, List<String>> parameters) {
    record Parameter(String name, String value) {}
    List<Parameter> encoded = new ArrayList<>();
    parameters.forEach(
        (name, values) -> {
          for (String value : values) {
            encoded.add(
                new Parameter(
                    S3Request.encodeUriComponent(name), S3Request.encodeUriComponent(value)));
          }
        });
    return encoded.stream()
        .sorted(Comparator.comparing(Parameter::name).thenComparing(Parameter::value))
        .map(parameter -> parameter.name() + '=' + parameter.value())
        .collect(Collectors.joining("&"));
  }

  private static void checkTimestamp(String timestamp) {
    Instant time;
    try {
      time = SignatureV4.TIMESTAMP_FORMAT.parse(timestamp, Instant::from);
    } catch (DateTimeParseException e) {
      throw new S3Exception(S3Error.ACCESS_DENIED, "Invalid x-amz-date " + timestamp);
    }
    if (Duration.between(time, Instant.now()).abs().compareTo(MAX_CLOCK_SKEW) > 0) {
      throw new S3Exception(
          S3Error.TIME_SKEWED, "x-amz-date " + timestamp + " is off by more than 15 minutes");
    }
  }

  private static String getField(String authorization, String prefix) {
    int start = authorization.indexOf(prefix);
    if (start < 0) {
      throw new S3Exception(S3Error.MALFORMED_AUTHORIZATION, "Authorization lacks " + prefix);
    }
    int end = authorization.indexOf(',', start);
    return authorization.substring(start + prefix.length(), end < 0 ? authorization.length() : end);
  }

  private static void checkSignature(String expected, String actual) {
    if (!MessageDigest.isEqual(expected.getBytes(ISO_8859_1), actual.getBytes(ISO_8859_1))) {
      throw new S3Exception(
          S3Error.SIGNATURE_MISMATCH, "The signature does not match the emulator's secret key");
    }
  }

  private static String hashBody(ByteBuf body) {
    return HexFormat.of().formatHex(BodyDigest.computeHash("SHA-256", body));
  }
}
