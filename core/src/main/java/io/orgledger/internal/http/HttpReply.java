package io.orgledger.internal.http;

import com.google.protobuf.ByteString;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import org.jspecify.annotations.Nullable;

/** A store's response with its whole body. */
public record HttpReply(int status, MultiMap headers, ByteString body) {
  /** A compressing proxy marks ETags as weak, and a weak one never satisfies {@code If-Match}. */
  public @Nullable String getStrongEtag() {
    String etag = headers.get(HttpHeaders.ETAG);
    return etag != null && etag.startsWith("W/") ? etag.substring(2) : etag;
  }

  /** If false, the body ended with the connection, possibly early. */
  boolean isFramed() {
    return headers.contains(HttpHeaders.CONTENT_LENGTH)
        || headers.contains(HttpHeaders.TRANSFER_ENCODING, HttpHeaders.CHUNKED, true);
  }
}
