package io.orgledger.internal.state;

/**
 * Aborts a write that exceeds the store's current size limit, before it has changed the state. An
 * operator can raise that limit, so this must not be saved as a rejection.
 */
public final class WriteTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean hasRefusedSize;

  WriteTooLargeException(String message, boolean hasRefusedSize) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.hasRefusedSize = hasRefusedSize;
  }

  /** Returns whether the store has refused an object that is no larger than this write. */
  public boolean hasRefusedSize() {
    return hasRefusedSize;
  }
}
