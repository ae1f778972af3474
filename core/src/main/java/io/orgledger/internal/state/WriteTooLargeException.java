package io.orgledger.internal.state;

/**
 * Aborts a write that exceeds the store's current size limit, before it has changed the state. An
 * operator can raise that limit, so this must not be saved as a rejection.
 */
public final class WriteTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  WriteTooLargeException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
