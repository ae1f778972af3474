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

  /** Creates an exception. */
  public OrgledgerException(Reason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.reason = reason;
  }

  /** Returns the kind of failure. */
  public Reason getReason() {
    return reason;
  }
}
