package io.orgledger.internal.page;

/** Aborts a write for which the replica has no memory, before it has changed the state. */
public final class WriteRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public WriteRefusedException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
