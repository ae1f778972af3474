package io.orgledger.internal.base;

import java.util.random.RandomGenerator;

/**
 * A delay that doubles with each retry, from {@code initial} up to {@code max}, in any time unit.
 */
public record Backoff(long initial, long max) {
  /** Returns the delay after {@code retryCount} earlier retries. */
  public long getDelay(int retryCount) {
    return (long) Math.min((double) max, Math.scalb((double) initial, retryCount));
  }

  /** Returns a random delay from half of {@link #getDelay}, so that retries do not synchronize. */
  public long sampleDelay(int retryCount, RandomGenerator random) {
    long limit = getDelay(retryCount);
    return random.nextLong(limit / 2, limit);
  }
}
