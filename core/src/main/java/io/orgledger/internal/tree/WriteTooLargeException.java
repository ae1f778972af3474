package io.orgledger.internal.tree;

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

  /** Returns whether the write is large, and the store is known to refuse its size. */
  public boolean hasRefusedSize() {
    return hasRefusedSize;
  }
}
