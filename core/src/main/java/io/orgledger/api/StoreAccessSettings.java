package io.orgledger.api;

import java.time.Duration;

/**
 * The resources of a {@link StoreReader} or {@link StoreWriter}.
 *
 * @param threadCount the number of event loops, each with its own connections
 * @param concurrency the number of keys that are read or written at once, over all threads
 * @param timeout how long one operation may make no progress, not counting its time in the queue
 */
public record StoreAccessSettings(int threadCount, int concurrency, Duration timeout) {
  /** One thread, 64 keys at once, and a timeout of 30 seconds. */
  public static final StoreAccessSettings DEFAULT =
      new StoreAccessSettings(1, 64, Duration.ofSeconds(30));

  /** Validates that all values are positive. */
  public StoreAccessSettings {
    Arguments.checkPositive("threadCount", threadCount);
    Arguments.checkPositive("concurrency", concurrency);
    Arguments.checkPositive("timeout", timeout);
  }

  /** Returns a copy with {@code count} threads. */
  public StoreAccessSettings withThreadCount(int count) {
    return new StoreAccessSettings(count, concurrency, timeout);
  }

  /** Returns a copy that works on {@code keyCount} keys at once. */
  public StoreAccessSettings withConcurrency(int keyCount) {
    return new StoreAccessSettings(threadCount, keyCount, timeout);
  }

  /** Returns a copy with {@code newTimeout}. */
  public StoreAccessSettings withTimeout(Duration newTimeout) {
    return new StoreAccessSettings(threadCount, concurrency, newTimeout);
  }
}
