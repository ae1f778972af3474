package io.orgledger.internal.base;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The admission rule of every queue that requests wait in. A burst is admitted. Once the queueing
 * delay has lasted, the queue is limited to what it serves within its maximum delay (Little's law).
 * Requests of keys that already have many pending are refused first, and do not count against the
 * others. Not thread-safe. journal/admission-control.md has the alternatives.
 */
public final class QueueLimit {
  /** A request is heavy if its key already has this many pending. */
  public static final int HEAVY_KEY_REQUEST_COUNT = 64;

  /** Above what waits for one peer, or for takeovers, in a failover at the design load. */
  public static final int MIN_LIMIT = 1024;

  /** Spans several commits, whose answers arrive together. */
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(250);

  /** A garbage collection or a cold JVM delays fewer windows. */
  private static final int CONGESTED_WINDOW_COUNT = 3;

  private static final int MAX_DELAYED_WINDOW_COUNT = 12;

  /**
   * Per window, which halves the rate in 1.6 s. A limit that followed a short stall would cause
   * refusals, whose retries would lower the rate further.
   */
  private static final double RATE_DECAY_FACTOR = 0.9;

  private final long maxDelayNanos;
  private int requestCount;
  private int lightRequestCount;
  private long windowStartNanos;
  private long windowDepartureCount;
  private long windowDelayNanos;
  private long windowServiceNanos;
  private long delayedWindowCount;
  private double capacity;
  private int inServiceCount;

  public QueueLimit(long maxDelayNanos, long nowNanos) {
    this.maxDelayNanos = maxDelayNanos;
    windowStartNanos = nowNanos;
  }

  /** Light requests get twice the limit, so that a server can refuse them first, unparsed. */
  public boolean admitsRequest(boolean isHeavy, long nowNanos) {
    if (requestCount < MIN_LIMIT || !isCongested(nowNanos)) {
      return true;
    }
    return isHeavy
        ? requestCount - inServiceCount < Math.max(MIN_LIMIT, capacity)
        : getLightBacklog() < MIN_LIMIT + 2 * capacity;
  }

  public void addRequests(int count, boolean isHeavy) {
    requestCount += count;
    lightRequestCount += isHeavy ? 0 : count;
  }

  public void removeRequests(int count, boolean isHeavy) {
    addRequests(-count, isHeavy);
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

  /** Returns how many light requests wait. */
  public int getLightBacklog() {
    return Math.max(0, lightRequestCount - inServiceCount);
  }

  private void advanceWindow(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    boolean wasDelayed = windowDelayNanos > windowDepartureCount * (maxDelayNanos / 3);
    long emptyWindowCount = elapsedNanos / WINDOW_NANOS - 1;
    delayedWindowCount += (wasDelayed ? 1 : -1) - emptyWindowCount;
    delayedWindowCount = Math.max(0, Math.min(MAX_DELAYED_WINDOW_COUNT, delayedWindowCount));
    capacity =
        Math.max(
            (double) windowDepartureCount * maxDelayNanos / elapsedNanos,
            capacity * RATE_DECAY_FACTOR);
    inServiceCount = (int) (windowServiceNanos / elapsedNanos);
    windowStartNanos = nowNanos;
    windowDepartureCount = 0;
    windowDelayNanos = 0;
    windowServiceNanos = 0;
  }
}
