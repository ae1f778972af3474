package io.orgledger.api;

/**
 * Tells a pass over many keys when to stop although each timeout is {@linkplain
 * OrgledgerException#isLimitedToKey limited to a key}, as on a store that answers probes but fails
 * all large puts or all reads of stored objects. Thread-safe.
 *
 * <p>Timeouts are consecutive by the positions of their keys in the pass, which start at 1. In the
 * order of completion, those of scattered keys would be consecutive too, since they end long after
 * their neighbors.
 */
public final class ConsecutiveTimeouts {
  public static final int LIMIT = 10;

  private long lastSuccessPosition;
  private int timeoutCount;

  /** Includes the keys of an earlier pass, so that a rerun gets past the same failures. */
  public synchronized void recordSuccess(long position) {
    lastSuccessPosition = Math.max(lastSuccessPosition, position);
    timeoutCount = 0;
  }

  /** Returns whether {@link #LIMIT} is reached. */
  public synchronized boolean recordTimeout(long position) {
    if (position > lastSuccessPosition) {
      timeoutCount++;
    }
    return timeoutCount >= LIMIT;
  }

  /** Returns the error that ends a pass at {@link #LIMIT}. It is not limited to a key. */
  public static OrgledgerException createFailure(Throwable lastTimeout) {
    return new OrgledgerException(
        OrgledgerException.Reason.TIMEOUT,
        "the store makes no progress: " + LIMIT + " consecutive organizations timed out",
        lastTimeout);
  }
}
