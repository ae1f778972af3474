package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Request;

/**
 * What the request-id index keeps of a write.
 *
 * @param timestampMillis the id's timestamp, or {@link #NO_TIMESTAMP}
 * @param rejected whether the command rejected the request, so that {@code result} holds the error
 */
public record StoredRequest(
    long idHigh,
    int idLow,
    long requestHash,
    long timestampMillis,
    long version,
    ByteString result,
    boolean rejected) {
  public static final long NO_TIMESTAMP = Long.MIN_VALUE;

  /** Returns the argument of {@link KeyState#applyWrite} for {@code request}. */
  public static StoredRequest of(Request request, ByteString result) {
    return of(request, result, false);
  }

  /** Like {@link #of(Request, ByteString)}, for a request that may be {@code rejected}. */
  public static StoredRequest of(Request request, ByteString result, boolean rejected) {
    return new StoredRequest(
        request.getIdHigh(),
        request.getIdLow(),
        request.getRequestHash(),
        request.hasIdTimestampMillis() ? request.getIdTimestampMillis() : NO_TIMESTAMP,
        0,
        result,
        rejected);
  }

  /** Returns this request without its result if its version is below {@code erasedVersion}. */
  StoredRequest hideErasedResult(long erasedVersion) {
    return version >= erasedVersion ? this : withoutResult();
  }

  /** Returns this request with an empty result. */
  public StoredRequest withoutResult() {
    return new StoredRequest(
        idHigh, idLow, requestHash, timestampMillis, version, ByteString.EMPTY, rejected);
  }
}
