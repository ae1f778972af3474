package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Request;

/**
 * What the request-id index keeps of a write.
 *
 * @param timestampMillis the id's timestamp, or {@link #NO_TIMESTAMP}
 */
public record StoredRequest(
    long idHigh,
    int idLow,
    long requestHash,
    long timestampMillis,
    long version,
    ByteString result) {
  public static final long NO_TIMESTAMP = Long.MIN_VALUE;

  /** Returns the argument of {@link KeyState#applyWrite} for {@code request}. */
  public static StoredRequest of(Request request, ByteString result) {
    return new StoredRequest(
        request.getIdHigh(),
        request.getIdLow(),
        request.getRequestHash(),
        request.hasIdTimestampMillis() ? request.getIdTimestampMillis() : NO_TIMESTAMP,
        0,
        result);
  }
}
