package io.orgledger.internal.execution;

import io.orgledger.internal.proto.QuarantineEntry;

/** An operation did not run, or its outcome was discarded, because it is quarantined on the key. */
final class QuarantinedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  QuarantinedException(QuarantineEntry entry) {
    super(
        describeEntry(entry),
        null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
  }

  static String describeEntry(QuarantineEntry entry) {
    return entry.getOperation() + " is quarantined on this key: " + entry.getReason();
  }
}
