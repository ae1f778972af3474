package io.orgledger.api;

/**
 * A request id that a key has used, as an export reads it and an import restores it.
 *
 * @param requestId the fingerprint and timestamp
 * @param requestHash the hash of the request, or {@link #ANY_HASH}
 * @param version the version of its write
 * @param result the encoded result; empty if there is none, or the id is known to have expired
 * @param rejected whether the command rejected the request; {@code result} then has the error, in
 *     the library's own encoding
 * @param old whether it is known to be saved over 24 hours ago, so that only a request with the
 *     same timestamp need be recognized. Otherwise its 24 hours start again at the import
 * @param round the round that saved the write, or 0 if it is unknown
 * @param submissionTag 40 bits that identify the call that made the write, or 0 if it is unknown
 */
public record SavedRequest(
    RequestId requestId,
    long requestHash,
    long version,
    byte[] result,
    boolean rejected,
    boolean old,
    long round,
    long submissionTag) {
  /** The hash of an id whose content is unknown: any request with that id is a duplicate. */
  public static final long ANY_HASH = 0;

  /** Describes a request whose round and submission are unknown. */
  public SavedRequest(
      RequestId requestId,
      long requestHash,
      long version,
      byte[] result,
      boolean rejected,
      boolean old) {
    this(requestId, requestHash, version, result, rejected, old, 0, 0);
  }

  /** Describes a request that may be recent. */
  public SavedRequest(
      RequestId requestId, long requestHash, long version, byte[] result, boolean rejected) {
    this(requestId, requestHash, version, result, rejected, false);
  }

  /** Describes a request that was applied. */
  public SavedRequest(RequestId requestId, long requestHash, long version, byte[] result) {
    this(requestId, requestHash, version, result, false);
  }
}
