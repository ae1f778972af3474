package io.orgledger.testkit.load;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of one attempt.
 *
 * @param round the key's round, or 0 if the answer has none
 * @param detail the meter's total for {@code READ}, or the cause of a failure
 */
public record Answer(Status status, long round, long version, @Nullable String detail) {
  /** The statuses of the HTTP API, and the outcomes that only a client sees. */
  public enum Status {
    SAVED,
    DUPLICATE,
    READ,
    REJECTED,
    UNAVAILABLE,
    UNKNOWN,
    /** The request was sent, and the connection failed or timed out. It may be applied. */
    DISCONNECTED,
    /** No connection was available. Not applied. */
    NOT_SENT;

    public boolean isSuccess() {
      return this == SAVED || this == DUPLICATE || this == READ;
    }
  }

  static Answer ofFailure(Status status, @Nullable String cause) {
    return new Answer(status, 0, 0, cause);
  }
}
