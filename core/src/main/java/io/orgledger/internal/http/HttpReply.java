package io.orgledger.internal.http;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import org.jspecify.annotations.Nullable;

/** A store's response with its whole body. */
public record HttpReply(int status, HttpHeaders headers, ByteString body) {
  /** A compressing proxy marks ETags as weak, and a weak one never satisfies {@code If-Match}. */
  public @Nullable String getStrongEtag() {
    String etag = headers.get(HttpHeaderNames.ETAG);
    return etag != null && etag.startsWith("W/") ? etag.substring(2) : etag;
  }

  /** Classifies a failure by its status alone. */
  public static FailureKind classifyStatus(int status) {
    return switch (status) {
      case 429, 503 -> FailureKind.THROTTLED;
      case 413 -> FailureKind.TOO_LARGE;
      case 301, 308, 400, 401, 403, 404, 405, 411, 414, 415, 431, 501 -> FailureKind.PERMANENT;
      default -> FailureKind.TRANSIENT;
    };
  }

  /** If false, the body ended with the connection, possibly early. */
  boolean isFramed() {
    return headers.contains(HttpHeaderNames.CONTENT_LENGTH)
        || headers.contains(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED, true);
  }
}
