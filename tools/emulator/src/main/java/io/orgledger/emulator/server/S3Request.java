package io.orgledger.emulator.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A path-style request. Decoded text has one {@code char} per UTF-8 byte.
 *
 * @param name empty in a request for the bucket
 * @param client the access key id, or empty
 */
record S3Request(
    FullHttpRequest http,
    String path,
    String bucket,
    String name,
    Map<String, List<String>> parameters,
    String client) {
  private static final int MAX_CLIENT_LENGTH = 128;

  static S3Request parse(FullHttpRequest http) {
    if (http.decoderResult().isFailure() || !http.uri().startsWith("/")) {
      throw new S3Exception(S3Error.INVALID_REQUEST, "The HTTP request is malformed");
    }
    QueryStringDecoder decoder = new QueryStringDecoder(http.uri(), ISO_8859_1, true, 64, true);
    try {
      String path = decoder.path();
      int separator = path.indexOf('/', 1);
      return new S3Request(
          http,
          path,
          separator < 0 ? path.substring(1) : path.substring(1, separator),
          separator < 0 ? "" : path.substring(separator + 1),
          decoder.parameters(),
          parseClient(http.headers().get(HttpHeaderNames.AUTHORIZATION, "")));
    } catch (IllegalArgumentException e) {
      throw new S3Exception(S3Error.INVALID_URI, "The URI has an invalid percent-encoding");
    }
  }

  private static String parseClient(String authorization) {
    int start = authorization.indexOf('=') + 1;
    int end = authorization.indexOf('/', start);
    if (end - start > MAX_CLIENT_LENGTH) {
      throw new S3Exception(
          S3Error.MALFORMED_AUTHORIZATION,
          "The access key id exceeds " + MAX_CLIENT_LENGTH + " characters");
    }
    return start == 0 || end < 0 ? "" : authorization.substring(start, end);
  }

  /** Percent-encodes everything except the unreserved characters of RFC 3986. */
  static String encodeUriComponent(String text) {
    return URLEncoder.encode(text, ISO_8859_1)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }

  static String encodeUriPath(String text) {
    return encodeUriComponent(text).replace("%2F", "/");
  }

  /** Returns whether the bucket's name is that of a directory bucket of S3 Express One Zone. */
  boolean isForDirectoryBucket() {
    return bucket.endsWith("--x-s3");
  }

  boolean isCreateSession() {
    return name.isEmpty()
        && http.method().equals(HttpMethod.GET)
        && parameters.containsKey("session");
  }

  @Nullable String getHeader(CharSequence headerName) {
    return http.headers().get(headerName);
  }

  String getParameter(String parameterName, String defaultValue) {
    List<String> values = parameters.get(parameterName);
    return values == null ? defaultValue : values.get(0);
  }
}
