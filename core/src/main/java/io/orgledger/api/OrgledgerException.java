package io.orgledger.api;

import org.jspecify.annotations.Nullable;

/** A replica could not start or had to stop, or a direct store operation failed. */
public final class OrgledgerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The kinds of failure. */
  public enum Reason {
    /** The store did not answer in time. A retry is safe. */
    TIMEOUT,
    /** A stored object is damaged, missing, or of an unknown format version. */
    CORRUPT,
    /** The replica, reader or writer has stopped, or could not start. */
    STOPPED
  }

  private final Reason reason;
  private final boolean limitedToKey;

  /** Creates an exception. */
  public OrgledgerException(Reason reason, String message, @Nullable Throwable cause) {
    this(reason, message, cause, reason == Reason.CORRUPT);
  }

  /** Creates an exception with the value of {@link #isLimitedToKey}. */
  public OrgledgerException(
      Reason reason, String message, @Nullable Throwable cause, boolean limitedToKey) {
    super(message, cause);
    this.reason = reason;
    this.limitedToKey = limitedToKey;
  }

  /**
   * Returns whether operations on other keys may succeed: this key is damaged, or its read or
   * import timed out while the store answered other requests.
   */
  public boolean isLimitedToKey() {
    return limitedToKey;
  }

  /** Returns the kind of failure. */
  public Reason getReason() {
    return reason;
  }
}
