package io.orgledger.emulator.server;

import static io.orgledger.emulator.server.Responses.appendElement;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.orgledger.emulator.signature.SignatureV4;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of a directory bucket. A token states its mode and expiration, and the session's
 * secret key is a MAC of the token. So sessions need no state, and outlast a restart.
 */
record SessionIssuer(String bucket, @Nullable String secretKey, Duration lifetime) {
  static final String TOKEN_HEADER = "x-amz-s3session-token";
  private static final String MODE_HEADER = "x-amz-create-session-mode";
  private static final String READ_ONLY = "ReadOnly";
  private static final String READ_WRITE = "ReadWrite";
  private static final Pattern TOKEN = Pattern.compile("(ReadOnly|ReadWrite)-([0-9]{1,12})");

  /** The session keeps the caller's access key id, by which fault rules select a client. */
  FullHttpResponse createSession(S3Request request) {
    String mode = Objects.requireNonNullElse(request.getHeader(MODE_HEADER), READ_WRITE);
    if (!mode.equals(READ_ONLY) && !mode.equals(READ_WRITE)) {
      throw new S3Exception(
          S3Error.INVALID_ARGUMENT, MODE_HEADER + " must be ReadOnly or ReadWrite, got " + mode);
    }
    Instant expiration = Instant.now().plus(lifetime).truncatedTo(ChronoUnit.SECONDS);
    String token = mode + "-" + expiration.getEpochSecond();
    StringBuilder xml = new StringBuilder("<CreateSessionResult" + Responses.XML_NAMESPACE + ">");
    appendElement(xml.append("<Credentials>"), "SessionToken", token);
    appendElement(xml, "SecretAccessKey", deriveSecretKey(token));
    appendElement(xml, "AccessKeyId", request.client());
    appendElement(xml, "Expiration", expiration.toString());
    return Responses.createXmlResponse(200, xml.append("</Credentials></CreateSessionResult>"));
  }

  String deriveSecretKey(String token) {
    return new SignatureV4(Objects.requireNonNullElse(secretKey, ""), bucket)
        .computeSignature("session", "", token);
  }

  /**
   * Returns the token of a session that allows the request, or null if the request uses the
   * caller's own credentials. The caller must verify the signature.
   */
  static @Nullable String verifySession(S3Request request) {
    HttpMethod method = request.http().method();
    boolean isHeadBucket = method.equals(HttpMethod.HEAD) && request.name().isEmpty();
    String token = request.getHeader(TOKEN_HEADER);
    if (!request.isForDirectoryBucket()
        || request.isCreateSession()
        || (isHeadBucket && token == null)) {
      return null;
    }
    if (token == null) {
      throw new S3Exception(
          S3Error.ACCESS_DENIED,
          "A directory bucket requires " + TOKEN_HEADER + " of CreateSession");
    }
    Matcher fields = TOKEN.matcher(token);
    if (!fields.matches()) {
      throw new S3Exception(S3Error.INVALID_TOKEN, TOKEN_HEADER + " is malformed");
    }
    if (Instant.now().getEpochSecond() >= Long.parseLong(fields.group(2))) {
      throw new S3Exception(S3Error.EXPIRED_TOKEN, "The session has expired");
    }
    boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    if (!isRead && fields.group(1).equals(READ_ONLY)) {
      throw new S3Exception(S3Error.ACCESS_DENIED, "The session is read-only");
    }
    return token;
  }

  /** Omits the secret key. */
  @Override
  public String toString() {
    return "sessions of " + bucket;
  }
}
