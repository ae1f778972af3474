package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * The unused tokens of this log's grants. A reserved round starts without a head put, so only its
 * token keeps a repeated or late offer from starting it (safety rules 35 and 36).
 */
final class ReservationTokens {
  /** Only frees memory. A later offer costs a head put. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final Map<String, Long> tokensByKey = new HashMap<>();

  ReservationTokens(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns a new token, which is not 0, and destroys the previous one of {@code key}. */
  long issueToken(String key) {
    long token = scheduler.getRandom().nextLong() | 1;
    tokensByKey.put(key, token);
    scheduler.schedule(TIMEOUT_NANOS, () -> tokensByKey.remove(key, token));
    return token;
  }

  boolean tryConsumeToken(String key, long token) {
    return tokensByKey.remove(key, token);
  }

  void destroyToken(String key) {
    tokensByKey.remove(key);
  }
}
