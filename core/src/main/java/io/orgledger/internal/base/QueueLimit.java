package io.orgledger.internal.base;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The admission rule of every queue that requests wait in. A burst is admitted. Once the queueing
 * delay has lasted, the queue is limited to what it serves within its maximum delay (Little's law).
 * Requests of a key that has a third of the pending ones are refused first, and do not count
 * against the others. Not thread-safe. journal/decisions/http/admission-control.md has the
 * alternatives.
 */
public final class QueueLimit {
  private static final int MIN_HEAVY_KEY_REQUEST_COUNT = 64;

  /** Above what waits for one peer, or for takeovers, in a failover at the design load. */
  public static final int MIN_LIMIT = 1024;

  private static final int MAX_UNCONFIRMED_COUNT = MIN_LIMIT / 4;

  /** Spans several commits, whose answers arrive together. */
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(250);

  /** A window above the maximum delay counts twice. One garbage collection counts less. */
  private static final int CONGESTED_WINDOW_COUNT = 3;

  private static final int MAX_DELAYED_WINDOW_COUNT = 12;

  /**
   * Per window, which halves the rate in 1.6 s. A limit that followed a short stall would cause
   * refusals, whose retries would lower the rate further.
   */
  private static final double RATE_DECAY_FACTOR = 0.9;

  private final long maxDelayNanos;
  private final int minLimit;
  private final int minHeavyLimit;
  private int requestCount;
  private int lightRequestCount;
  private long windowStartNanos;

  /** The count has not been below {@link #minLimit} in this window. */
  private boolean windowHadBacklog;

  /** The count has not been below {@link #minHeavyLimit} in this window. */
  private boolean windowWasSaturated;

  /** The previous window was saturated, so {@link #capacity} is not just the rate of arrivals. */
  private boolean isCapacityMeasured;

  private long windowDepartureCount;
  private long windowDelayNanos;
  private long windowServiceNanos;
  private long delayedWindowCount;
  private double capacity;

  /** The delay has exceeded its maximum during this congestion. */
  private boolean overloaded;

  /**
   * The mean service time. It does not grow during an overload, in which commits and answers wait
   * for the overloaded thread too.
   */
  private long baseServiceNanos;

  private long arrivalCount;
  private long lastProbeNanos;
  private long firstExcessSequence;

  /** Estimates how many of the requests have left the queue, and await their outcome. */
  private int inServiceCount;

  /** The queue is FIFO, so all requests up to this one have left it. */
  private long lastDepartedSequence;

  public QueueLimit(long maxDelayNanos, long nowNanos) {
    this(maxDelayNanos, MIN_LIMIT, nowNanos);
  }

  /** Creates a limit that admits {@code minLimit} requests whatever the rate. */
  public QueueLimit(long maxDelayNanos, int minLimit, long nowNanos) {
    this.maxDelayNanos = maxDelayNanos;
    this.minLimit = minLimit;
    minHeavyLimit = minLimit / 4;
    lastProbeNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  /**
   * Returns whether a key with {@code keyRequestCount} of {@code totalCount} pending requests is
   * heavy. The busiest key of a Zipf distribution is not: its refusal would help the others little.
   */
  public static boolean isHeavy(long keyRequestCount, long totalCount) {
    return keyRequestCount >= Math.max(MIN_HEAVY_KEY_REQUEST_COUNT, totalCount / 3);
  }

  /**
   * Heavy requests get half the capacity, which in an overload includes those in service. Light
   * ones get twice, so that a server can refuse them first, unparsed.
   */
  public boolean admitsRequest(boolean isHeavy, long nowNanos) {
    if (requestCount < minHeavyLimit || !isCongested(nowNanos)) {
      return true;
    }
    return isHeavy
        ? getBacklog(requestCount + (overloaded ? inServiceCount : 0))
            < Math.max(minHeavyLimit, capacity / 2)
        : getLightBacklog() < minLimit + 2 * capacity;
  }

  /**
   * Returns whether a request would wait for over half of {@code timeoutNanos} at the measured
   * rate. A fast burst reaches that backlog before any of its requests has shown a lasting delay.
   */
  public boolean predictsTimeout(long timeoutNanos, long nowNanos) {
    advanceWindow(nowNanos);
    return isCapacityMeasured
        && getLightBacklog() >= Math.max(minLimit, capacity * timeoutNanos / 2 / maxDelayNanos);
  }

  /**
   * Returns true three times in each maximum delay. The answer to such a request shows whether the
   * backlog still waits, or is in service.
   */
  public boolean admitsProbe(long nowNanos) {
    if (nowNanos - lastProbeNanos < maxDelayNanos / 3) {
      return false;
    }
    lastProbeNanos = nowNanos;
    return true;
  }

  /**
   * Admits {@link #MAX_UNCONFIRMED_COUNT} light requests beyond the limit, and as many again once
   * the first of them is answered. Only that answer shows whether the backlog still waits.
   */
  public boolean admitsUntilBacklogIsConfirmed() {
    if (lastDepartedSequence >= firstExcessSequence) {
      firstExcessSequence = arrivalCount + 1;
    }
    return arrivalCount + 1 - firstExcessSequence < MAX_UNCONFIRMED_COUNT;
  }

  /** Returns the sequence number of the last added request. */
  public long addRequests(int count, boolean isHeavy) {
    removeRequests(-count, isHeavy);
    arrivalCount += count;
    return arrivalCount;
  }

  /** Counts a request again, which is no new arrival. */
  public void addResend(boolean isHeavy) {
    removeRequests(-1, isHeavy);
  }

  public void removeRequests(int count, boolean isHeavy) {
    requestCount -= count;
    lightRequestCount -= isHeavy ? 0 : count;
    windowHadBacklog &= requestCount >= minLimit;
    windowWasSaturated &= requestCount >= minHeavyLimit;
  }

  /**
   * Notes that no request up to {@code sequence} still waits, although some await their outcome.
   */
  public void advanceSequence(long sequence) {
    lastDepartedSequence = Math.max(lastDepartedSequence, sequence);
  }

  /**
   * Records served requests, each of which waited for {@code delayNanos} and then stayed counted
   * here for another {@code serviceNanos}.
   */
  public void recordDepartures(int count, long delayNanos, long serviceNanos, long nowNanos) {
    advanceWindow(nowNanos);
    windowDepartureCount += count;
    windowDelayNanos += count * delayNanos;
    windowServiceNanos += count * serviceNanos;
  }

  /** Returns whether the mean delay has stayed above a third of the maximum. */
  public boolean isCongested(long nowNanos) {
    advanceWindow(nowNanos);
    return delayedWindowCount >= CONGESTED_WINDOW_COUNT;
  }

  /** Returns how many requests the queue serves within its maximum delay. */
  public double getCapacity() {
    return capacity;
  }

  public int getRequestCount() {
    return requestCount;
  }

  public int getLightRequestCount() {
    return lightRequestCount;
  }

  /** Returns how many light requests wait. */
  public int getLightBacklog() {
    return getBacklog(lightRequestCount);
  }

  private int getBacklog(int pendingCount) {
    return (int)
        Math.max(0, Math.min(pendingCount - inServiceCount, arrivalCount - lastDepartedSequence));
  }

  private void advanceWindow(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    // An overloaded peer may answer less often than once a window.
    if (elapsedNanos < WINDOW_NANOS || (windowDepartureCount == 0 && windowHadBacklog)) {
      return;
    }
    boolean wasDelayed = windowDelayNanos > windowDepartureCount * (maxDelayNanos / 3);
    boolean wasOverloaded = windowDelayNanos > windowDepartureCount * maxDelayNanos;
    long emptyWindowCount = windowHadBacklog ? 0 : elapsedNanos / WINDOW_NANOS - 1;
    delayedWindowCount += (wasOverloaded ? 2 : wasDelayed ? 1 : -1) - emptyWindowCount;
    delayedWindowCount = Math.max(0, Math.min(MAX_DELAYED_WINDOW_COUNT, delayedWindowCount));
    capacity =
        Math.max(
            (double) windowDepartureCount * maxDelayNanos / elapsedNanos,
            capacity * RATE_DECAY_FACTOR);
    overloaded = wasOverloaded || (overloaded && delayedWindowCount > 0);
    if (windowDepartureCount > 0) {
      long meanNanos = windowServiceNanos / windowDepartureCount;
      baseServiceNanos =
          overloaded && wasDelayed ? Math.min(baseServiceNanos, meanNanos) : meanNanos;
    }
    inServiceCount = (int) (capacity * baseServiceNanos / maxDelayNanos);
    isCapacityMeasured = windowWasSaturated && windowDepartureCount > 0;
    windowWasSaturated = requestCount >= minHeavyLimit;
    windowStartNanos = nowNanos;
    windowDepartureCount = 0;
    windowDelayNanos = 0;
    windowServiceNanos = 0;
    windowHadBacklog = requestCount >= minLimit;
  }
}
