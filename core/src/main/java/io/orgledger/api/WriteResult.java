package io.orgledger.api;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a write.
 *
 * @param status what happened, and whether to retry
 * @param round the round of the holder that answered, or 0 if none did; for a duplicate that of the
 *     first write, unless 128 later rounds have saved writes
 * @param version the version of the write or of the saved rejection, for a retry that of the first
 *     answer; for a rejection that is not saved, the key's version, or 0 if no holder answered
 * @param value the command's result if the write is saved or a duplicate, unless the result codec
 *     cannot decode the stored bytes; otherwise null
 * @param errorCode one of {@link ErrorCodes} or a code of the application; empty on success
 * @param errorMessage a description for people; empty on success
 * @param replayed whether this repeats the saved outcome of an earlier request: always for a
 *     duplicate, and for the retry of a rejected request
 * @param <R> the result type
 */
public record WriteResult<R>(
    Status status,
    long round,
    long version,
    @Nullable R value,
    String errorCode,
    String errorMessage,
    boolean replayed) {
  /** Creates a result that is {@code replayed} if it is a duplicate. */
  public WriteResult(
      Status status,
      long round,
      long version,
      @Nullable R value,
      String errorCode,
      String errorMessage) {
    this(status, round, version, value, errorCode, errorMessage, status == Status.DUPLICATE);
  }

  /** The five outcomes of a write. */
  public enum Status {
    /** Applied by this request, and accepted by the store. */
    SAVED,
    /** Already saved under this request id. The value is the first result. */
    DUPLICATE,
    /**
     * Not applied by this request. A command's rejection is {@link ErrorCodes#isSavedRejection
     * saved} under the request id, so no earlier or later attempt with that id is applied either.
     * Other rejections say nothing about other attempts: after {@link ErrorCodes#OUTSIDE_WINDOW} or
     * {@link ErrorCodes#ERASED}, an earlier one may be saved.
     */
    REJECTED,
    /**
     * Not applied by this request: {@link ErrorCodes#OVERLOADED overload}, no holder in time, or
     * {@link ErrorCodes#TOO_MANY_KEYS too many keys} at the owner of a new key. An earlier attempt
     * may be saved. Retry.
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
