package io.orgledger.emulator.admin;

/** A rate limit that allows a burst of one second. Thread-safe. */
public final class TokenBucket {
  private final int tokensPerSecond;
  private double tokenCount;
  private long refillNanos;

  public TokenBucket(int tokensPerSecond, long nowNanos) {
    this.tokensPerSecond = tokensPerSecond;
    tokenCount = tokensPerSecond;
    refillNanos = nowNanos;
  }

  /** Takes {@code count} tokens if there is at least one, which may leave a debt. */
  public synchronized boolean tryTake(int count, long nowNanos) {
    tokenCount =
        Math.min(tokensPerSecond, tokenCount + (nowNanos - refillNanos) / 1e9 * tokensPerSecond);
    refillNanos = nowNanos;
    if (tokenCount < 1) {
      return false;
    }
    tokenCount -= count;
    return true;
  }
}
