package io.orgledger.api;

/**
 * Thrown by a command or query to refuse a request. No entry changes, and the caller gets the
 * status {@code REJECTED} with the first 1,024 characters of this code and message. It has no stack
 * trace and is not logged.
 *
 * <p>A command's rejection is {@link ErrorCodes#isSavedRejection saved} under the request id and
 * takes a version. Every attempt with that id gets it, so another try needs a new id.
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
