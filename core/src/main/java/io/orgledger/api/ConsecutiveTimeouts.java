package io.orgledger.api;

import io.orgledger.internal.base.ConsecutiveTimeoutCounter;

/**
 * Tells a pass over many keys when to stop although each timeout is {@linkplain
 * OrgledgerException#isLimitedToKey limited to a key}, as on a store that answers probes but fails
 * all large puts or all reads of stored objects. Thread-safe.
 */
public final class ConsecutiveTimeouts {
  private final ConsecutiveTimeoutCounter counter = new ConsecutiveTimeoutCounter();

  /** {@code position} is that of the key in the pass, counted from 1. */
  public void recordSuccess(long position) {
    counter.recordSuccess(position);
  }

  /** Returns whether the pass should stop. */
  public boolean recordTimeout(long position) {
    return counter.recordTimeout(position);
  }

  /** Returns the error that stops a pass. It is not limited to a key. */
  public static OrgledgerException createFailure(Throwable lastTimeout) {
    return new OrgledgerException(
        OrgledgerException.Reason.TIMEOUT, ConsecutiveTimeoutCounter.LIMIT_MESSAGE, lastTimeout);
  }
}
