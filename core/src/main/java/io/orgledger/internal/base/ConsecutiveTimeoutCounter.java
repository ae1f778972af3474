package io.orgledger.internal.base;

/**
 * Counts timeouts that are consecutive by the positions of their keys in a pass, which start at 1.
 * In the order of completion, those of scattered keys would be consecutive too, since they end long
 * after their neighbors. Thread-safe.
 */
public final class ConsecutiveTimeoutCounter {
  private static final int LIMIT = 10;
  public static final String LIMIT_MESSAGE =
      "the store makes no progress: " + LIMIT + " consecutive organizations timed out";

  private long lastSuccessPosition;
  private int timeoutCount;

  /** Includes the keys of an earlier pass, so that a rerun gets past the same failures. */
  public synchronized void recordSuccess(long position) {
    lastSuccessPosition = Math.max(lastSuccessPosition, position);
    timeoutCount = 0;
  }

  /** Returns whether the limit is reached. */
  public synchronized boolean recordTimeout(long position) {
    if (position > lastSuccessPosition) {
      timeoutCount++;
    }
    return timeoutCount >= LIMIT;
  }

  /**
   * Like {@link #recordTimeout}, for a pass that reads. One success shows that the store returns
   * stored objects, so the pass then continues through any range of failing ones.
   */
  public synchronized boolean recordReadTimeout(long position) {
    return recordTimeout(position) && lastSuccessPosition == 0;
  }
}
