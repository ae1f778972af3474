package io.orgledger.internal.page;

import com.google.protobuf.ByteString;
import io.orgledger.api.SavedRequest;
import io.orgledger.internal.proto.Request;

/**
 * What the request-id index keeps of a write.
 *
 * @param timestampMillis the id's timestamp, or {@link #NO_TIMESTAMP}
 * @param rejected whether the command rejected the request, so that {@code result} holds the error
 * @param round the round that saved the write, or 0 if it was saved below feature level 3
 * @param submissionTag the {@linkplain #computeSubmissionTag tag} of the submission that was
 *     applied, or 0. It is stored only together with a round
 */
public record StoredRequest(
    long idHigh,
    int idLow,
    long requestHash,
    long timestampMillis,
    long version,
    ByteString result,
    boolean rejected,
    long round,
    long submissionTag) {
  public static final long NO_TIMESTAMP = Long.MIN_VALUE;
  public static final long MAX_ROUND = (1L << 48) - 1;

  /** One retry in 2^40 has the tag of the first submission, and is answered as its resend. */
  public static final int TAG_BYTES = 5;

  public static final long MAX_TAG = (1L << (TAG_BYTES * Byte.SIZE)) - 1;

  /** Part of the stored format; "removed" in ASCII. */
  private static final long REMOVED_RESULT_MASK = 0x72656d6f766564L;

  /** The hash after {@link #markExpiryUndecided}. Part of the stored format; "expired" in ASCII. */
  public static final long UNDECIDED_EXPIRY_HASH = 0x65787069726564L;

  /** Creates a request without a round and a submission tag. */
  public StoredRequest(
      long idHigh,
      int idLow,
      long requestHash,
      long timestampMillis,
      long version,
      ByteString result,
      boolean rejected) {
    this(idHigh, idLow, requestHash, timestampMillis, version, result, rejected, 0, 0);
  }

  /** Shortens the random submission id of {@code request}. The tag is 0 only if it has none. */
  public static long computeSubmissionTag(Request request) {
    long submissionId = request.getSubmissionId();
    return submissionId == 0 ? 0 : Math.max(1, submissionId & MAX_TAG);
  }

  /** Returns the hash that replaces {@code requestHash} in {@link #markResultRemoved}. */
  public static long toRemovedResultHash(long requestHash) {
    return requestHash ^ REMOVED_RESULT_MASK;
  }

  /** Returns the argument of {@link KeyState#applyWrite} for {@code request}. */
  public static StoredRequest of(Request request, ByteString result) {
    return of(request, result, false);
  }

  /** Like {@link #of(Request, ByteString)}, for a request that may be {@code rejected}. */
  public static StoredRequest of(Request request, ByteString result, boolean rejected) {
    return of(request, result, rejected, /* round= */ 0);
  }

  /** Like {@link #of(Request, ByteString, boolean)}, with the {@code round} to store. */
  public static StoredRequest of(Request request, ByteString result, boolean rejected, long round) {
    return new StoredRequest(
        request.getIdHigh(),
        request.getIdLow(),
        request.getRequestHash(),
        request.hasIdTimestampMillis() ? request.getIdTimestampMillis() : NO_TIMESTAMP,
        0,
        result,
        rejected,
        round,
        computeSubmissionTag(request));
  }

  /**
   * Returns this request without its result and its hash, which would confirm a guess of its
   * content, if its version is below {@code erasedVersion}.
   */
  public StoredRequest hideErasedContent(long erasedVersion) {
    if (version >= erasedVersion) {
      return this;
    }
    long hash = requestHash == UNDECIDED_EXPIRY_HASH ? requestHash : SavedRequest.ANY_HASH;
    return new StoredRequest(
        idHigh,
        idLow,
        hash,
        timestampMillis,
        version,
        ByteString.EMPTY,
        rejected,
        round,
        submissionTag);
  }

  public boolean hasTimestamp() {
    return timestampMillis != NO_TIMESTAMP;
  }

  /**
   * Returns this request without its result, and with a hash by which a retry is answered as erased
   * although the key has no erasure mark. An earlier release answers it with a conflict.
   */
  public StoredRequest markResultRemoved() {
    long hash = result.isEmpty() ? requestHash : toRemovedResultHash(requestHash);
    return new StoredRequest(
        idHigh,
        idLow,
        hash,
        timestampMillis,
        version,
        ByteString.EMPTY,
        rejected,
        round,
        submissionTag);
  }

  /**
   * Returns this request without its result and hash, so that a request with its id is neither
   * applied nor answered as a duplicate. Idempotent, since an imported id can be exported again.
   */
  public StoredRequest markExpiryUndecided() {
    return new StoredRequest(
        idHigh,
        idLow,
        UNDECIDED_EXPIRY_HASH,
        timestampMillis,
        version,
        ByteString.EMPTY,
        rejected,
        round,
        submissionTag);
  }

  /** Returns this request without its round and submission tag. */
  public StoredRequest withoutOrigin() {
    return new StoredRequest(
        idHigh, idLow, requestHash, timestampMillis, version, result, rejected);
  }

  /** Returns this request with an empty result. */
  public StoredRequest withoutResult() {
    return new StoredRequest(
        idHigh,
        idLow,
        requestHash,
        timestampMillis,
        version,
        ByteString.EMPTY,
        rejected,
        round,
        submissionTag);
  }
}
