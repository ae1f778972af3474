package io.orgledger.acceptance.history;

/** What an answer claims about a request. */
public enum Outcome {
  /** A write was applied by this attempt, or a read succeeded. */
  OK,
  DUPLICATE,
  /** Not applied, because of the request or the state. */
  REJECTED,
  /** Not applied, and may be resent. */
  UNAVAILABLE,
  UNKNOWN,
  /** An answer that the API does not define. */
  MALFORMED;

  public boolean isSuccess() {
    return this == OK || this == DUPLICATE;
  }

  public boolean isDefinitive() {
    return this != UNAVAILABLE && this != UNKNOWN;
  }
}
