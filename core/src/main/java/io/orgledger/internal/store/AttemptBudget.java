package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;

/**
 * The attempts beyond the first that a replica may send to one shard. Each answered request earns a
 * token, and each hedge or prompt retry costs one, so together they at most double the load. Hedges
 * are optional, and stop first.
 */
final class AttemptBudget {
  private static final int MAX_TOKEN_COUNT = 2 * AdaptiveLimit.MAX_LIMIT;

  /** Reserved for retries: enough for every request in flight to fail once. */
  private static final int RETRY_TOKEN_COUNT = AdaptiveLimit.MAX_LIMIT;

  /** One throttled put stays below this share, and a second one soon after exceeds it. */
  private static final double MAX_HEDGED_THROTTLED_SHARE = 0.05;

  private static final double SAMPLE_WEIGHT = 1.0 / 32;

  /** Well below the time for which monitors let a root stay unchanged. */
  private static final long MAX_PUT_INTERVAL_NANOS = MILLISECONDS.toNanos(300);

  /** More would only multiply the connections to a shard that has stalled. */
  private static final int MAX_UNANSWERED_HEDGE_COUNT = 8;

  private int tokenCount = MAX_TOKEN_COUNT;
  private int unansweredHedgeCount;
  private double throttledPutShare;

  void recordResult(Object result) {
    if (!(result instanceof Failed)) {
      tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + 1);
    }
  }

  /** Reads have a separate rate limit in S3, so they would dilute this share. */
  void recordPutResult(ObjectStore.PutResult result) {
    boolean isThrottled = result instanceof Failed failed && failed.kind() == FailureKind.THROTTLED;
    throttledPutShare += SAMPLE_WEIGHT * ((isThrottled ? 1 : 0) - throttledPutShare);
    if (!(result instanceof Failed)) {
      unansweredHedgeCount = 0;
    }
    recordResult(result);
  }

  /** Counts a hedge that is no commit. */
  void recordHedge() {
    unansweredHedgeCount++;
  }

  /** Returns whether the shard has answered no put since several such hedges. */
  boolean hasUnansweredHedges() {
    return unansweredHedgeCount >= MAX_UNANSWERED_HEDGE_COUNT;
  }

  /**
   * Grows with the throttled share, and so settles where a fleet's commits fit the store's rate. An
   * interval that grew until throttling ended would reach its maximum under random 503s.
   */
  long getMinPutIntervalNanos() {
    return (long) (Math.min(1, 2 * throttledPutShare) * MAX_PUT_INTERVAL_NANOS);
  }

  boolean tryAcquireHedge() {
    return throttledPutShare < MAX_HEDGED_THROTTLED_SHARE && tryAcquire(RETRY_TOKEN_COUNT);
  }

  boolean tryAcquireRetry() {
    return tryAcquire(0);
  }

  private boolean tryAcquire(int reservedCount) {
    if (tokenCount <= reservedCount) {
      return false;
    }
    tokenCount--;
    return true;
  }
}
