package io.orgledger.api;

/** The error codes of the library. A {@link RejectedException} may carry any other code. */
public final class ErrorCodes {
  /** Rejected: a name is malformed, or the input cannot be decoded. */
  public static final String INVALID = "invalid";

  /** Rejected: the request id is already saved with another request hash. */
  public static final String ID_CONFLICT = "id_conflict";

  /**
   * Rejected: the request id's timestamp is too old or too far in the future to deduplicate. This
   * request is not applied, but an earlier one with its id may be saved, so do not refund it or
   * resend it under a new id.
   */
  public static final String OUTSIDE_WINDOW = "outside_window";

  /**
   * Rejected: one of the {@link Limits} was exceeded, or a counter would overflow. Unavailable, and
   * so to be resent: the store has refused a commit of a similar size within the last minute.
   */
  public static final String LIMIT_EXCEEDED = "limit_exceeded";

  /** Rejected: the command or query threw something other than a {@link RejectedException}. */
  public static final String COMMAND_FAILED = "command_failed";

  /** Unavailable: the key's holder has not registered this name and version. */
  public static final String UNSUPPORTED_COMMAND = "unsupported_command";

  /** Unavailable: the operation is in the {@link Quarantine}. Retry after its release. */
  public static final String QUARANTINED = "quarantined";

  /**
   * The code of every HTTP answer 429 and 503. A result of the library has one of the specific
   * codes below.
   */
  public static final String UNAVAILABLE = "unavailable";

  /**
   * Unavailable: the replica, the key or the Java client has too many pending requests, checkpoints
   * lag behind the writes, or the owner has no memory to load the key's state. Retry at a lower
   * rate.
   */
  public static final String OVERLOADED = "overloaded";

  /**
   * Unavailable: the key has never had a holder, and its owner holds one key per 4 KB of heap. Or
   * the owner's heap fits no further key. Retries fail until replicas or heap are added.
   */
  public static final String TOO_MANY_KEYS = "too_many_keys";

  /** Unavailable: the request's timeout passed, and no attempt was applied. */
  public static final String TIMEOUT = "timeout";

  /** Unavailable: the request was forwarded to a replica that does not hold the key. */
  public static final String NO_OWNER = "no_owner";

  /** Unavailable: the replica cannot reach its peers. Retry on another replica. */
  public static final String CUT_OFF = "cut_off";

  /**
   * Unavailable: the replica is stopping or not running, or the Java client is closed. Retry on
   * another replica.
   */
  public static final String STOPPED = "stopped";

  /**
   * Unavailable: a read without a takeover found an object of the key absent, damaged or
   * unreadable.
   */
  public static final String STORE_READ_FAILED = "store_read_failed";

  /** Unknown: the write may or may not be saved. */
  public static final String UNKNOWN = "unknown";

  /** The operation succeeded, but the caller's result codec threw, so the value is null. */
  public static final String UNDECODABLE_RESULT = "undecodable_result";

  /**
   * The request id was used before an {@link Erasure}, which has removed its stored answer. This
   * request is not applied, whatever its content. If the id has a timestamp, it is rejected.
   */
  public static final String ERASED = "erased";

  /** The write is saved, but has no value because of {@link Write#withoutStoredResult}. */
  public static final String RESULT_NOT_STORED = "result_not_stored";

  /** The key's stored state is damaged. The message names the cause. */
  public static final String CORRUPT_STATE = "corrupt_state";

  /** A read of the past needs a change record that is expired, erased or was never recorded. */
  public static final String HISTORY_UNAVAILABLE = "history_unavailable";

  /** Rejected: the key has had a write since the {@link RestorePlan} was computed. */
  public static final String STALE_PLAN = "stale_plan";

  /** Unavailable: a restore of the key is about to be applied. Retry. */
  public static final String RESTORING = "restoring";

  /**
   * Rejected: an erasure or a restore would separate the two sides of a {@linkplain
   * Transaction#send message}.
   */
  public static final String MESSAGE_CONFLICT = "message_conflict";

  private ErrorCodes() {}

  /**
   * Returns whether a holder saves a rejection with {@code code} under the request id, which makes
   * it final for every attempt. The other codes describe the id, a bug or a failure, and no
   * decision of the command.
   */
  public static boolean isSavedRejection(String code) {
    return switch (code) {
      case ID_CONFLICT, OUTSIDE_WINDOW, COMMAND_FAILED, UNAVAILABLE, UNKNOWN -> false;
      default -> true;
    };
  }
}
