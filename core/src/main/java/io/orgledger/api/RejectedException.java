package io.orgledger.api;

/**
 * Thrown by a command or query to refuse a request. Nothing changes, the request id stays unused,
 * and the caller gets the status {@code REJECTED} with this code and message. It has no stack trace
 * and is not logged.
 */
public class RejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  /** Creates a rejection with a stable {@code code} for programs and a message for people. */
  public RejectedException(String code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** Returns the code. */
  public String getCode() {
    return code;
  }
}
