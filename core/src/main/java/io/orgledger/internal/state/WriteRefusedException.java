package io.orgledger.internal.state;

/** Aborts a write for which the replica has no memory, before it has changed the state. */
public final class WriteRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  WriteRefusedException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
