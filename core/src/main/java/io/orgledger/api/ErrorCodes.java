package io.orgledger.api;

/** The error codes of the library. A {@link RejectedException} may carry any other code. */
public final class ErrorCodes {
  /** Rejected: a name is malformed, or the input cannot be decoded. */
  public static final String INVALID = "invalid";

  /** Rejected: the request id is already saved with another request hash. */
  public static final String ID_CONFLICT = "id_conflict";

  /** Rejected: the request id's timestamp is too old or too far in the future to deduplicate. */
  public static final String OUTSIDE_WINDOW = "outside_window";

  /** Rejected: one of the {@link Limits} was exceeded, or a counter would overflow. */
  public static final String LIMIT_EXCEEDED = "limit_exceeded";

  /** Rejected: the command or query threw something other than a {@link RejectedException}. */
  public static final String COMMAND_FAILED = "command_failed";

  /** Unavailable: the key's holder has not registered this name and version. */
  public static final String UNSUPPORTED_COMMAND = "unsupported_command";

  /** Unavailable: the replica is not running, or no holder answered in time. */
  public static final String UNAVAILABLE = "unavailable";

  /** Unknown: the write may or may not be saved. */
  public static final String UNKNOWN = "unknown";

  /** The operation succeeded, but the caller's result codec threw, so the value is null. */
  public static final String UNDECODABLE_RESULT = "undecodable_result";

  /** The key's stored state is damaged. The message names the cause. */
  public static final String CORRUPT_STATE = "corrupt_state";

  private ErrorCodes() {}
}
