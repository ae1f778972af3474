package io.orgledger.api;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a query.
 *
 * @param status what happened, and whether to retry
 * @param round the key's round; 0 if it has none
 * @param version the version that was read; 0 for a key without writes
 * @param value the query's result if the status is {@code OK}, unless the result codec cannot
 *     decode it; otherwise null
 * @param errorCode one of {@link ErrorCodes} or a code of the application; empty on success
 * @param errorMessage a description for people; empty on success
 * @param <R> the result type
 */
public record QueryResult<R>(
    Status status,
    long round,
    long version,
    @Nullable R value,
    String errorCode,
    String errorMessage) {
  /** The three outcomes of a query. */
  public enum Status {
    /** The value reflects every write that was saved before the query was submitted. */
    OK,
    /** The query threw, or exceeded a limit. */
    REJECTED,
    /**
     * {@link ErrorCodes#OVERLOADED Overload}, no holder in time, or {@link ErrorCodes#TOO_MANY_KEYS
     * too many keys} at the owner of a newly imported key. Retry.
     */
    UNAVAILABLE
  }

  /**
   * Returns the value.
   *
   * @throws IllegalStateException with the status and the error, if there is no value
   */
  public R requireValue() {
    if (value == null) {
      throw new IllegalStateException(
          "query is " + status + ": " + errorCode + ": " + errorMessage);
    }
    return value;
  }
}
