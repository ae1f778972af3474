package io.orgledger.api;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a write.
 *
 * @param status what happened, and whether to retry
 * @param round the round of the holder that answered, or 0 if none did; for a duplicate that of the
 *     first write, unless 128 later rounds have saved writes
 * @param version the version of the write, for a duplicate that of the first write; for a rejection
 *     the version that the command saw
 * @param value the command's result if the write is saved or a duplicate, unless the result codec
 *     cannot decode the stored bytes; otherwise null
 * @param errorCode one of {@link ErrorCodes} or a code of the application; empty on success
 * @param errorMessage a description for people; empty on success
 * @param <R> the result type
 */
public record WriteResult<R>(
    Status status,
    long round,
    long version,
    @Nullable R value,
    String errorCode,
    String errorMessage) {
  /** The five outcomes of a write. */
  public enum Status {
    /** Applied by this request, and accepted by the store. */
    SAVED,
    /** Already saved under this request id. The value is the first result. */
    DUPLICATE,
    /** Not applied by this request, and a retry is expected to be rejected too. */
    REJECTED,
    /**
     * Not applied by this request: {@link ErrorCodes#OVERLOADED overload}, no holder in time, or
     * {@link ErrorCodes#TOO_MANY_KEYS too many keys} at the owner of a new key. Retry.
     */
    UNAVAILABLE,
    /** May or may not be saved, now or later. Retry with the same request id. */
    UNKNOWN
  }

  /** Returns whether the store has the write: the status is {@code SAVED} or {@code DUPLICATE}. */
  public boolean isSaved() {
    return status == Status.SAVED || status == Status.DUPLICATE;
  }

  /**
   * Returns the value.
   *
   * @throws IllegalStateException with the status and the error, if there is no value
   */
  public R requireValue() {
    if (value == null) {
      throw new IllegalStateException(
          "write is " + status + ": " + errorCode + ": " + errorMessage);
    }
    return value;
  }
}
