package io.orgledger.emulator.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.random.RandomGenerator;

/** Applies {@link ServiceLimits} on the caller's clock, which may be simulated. Thread-safe. */
public final class LimitEnforcer {
  private final ServiceLimits limits;
  private final TokenBucket writes;
  private final TokenBucket reads;
  private long linkIdleNanos;

  public LimitEnforcer(ServiceLimits limits, long nowNanos) {
    this.limits = limits;
    writes = new TokenBucket(limits.writesPerSecond(), nowNanos);
    reads = new TokenBucket(limits.readsPerSecond(), nowNanos);
    linkIdleNanos = nowNanos;
  }

  public ServiceLimits getLimits() {
    return limits;
  }

  /** Returns false if a request for {@code objectCount} objects is throttled. */
  public boolean tryAdmit(RequestType type, int objectCount, long nowNanos) {
    if (type == RequestType.PUT || type == RequestType.DELETE) {
      return limits.writesPerSecond() == 0 || writes.tryTake(objectCount, nowNanos);
    }
    return limits.readsPerSecond() == 0 || reads.tryTake(objectCount, nowNanos);
  }

  /** Returns the time before an admitted put starts. */
  public long samplePutDelayNanos(int sizeBytes, long nowNanos, RandomGenerator random) {
    boolean isStraggler =
        limits.stragglerProbability() > 0 && random.nextDouble() < limits.stragglerProbability();
    return (limits.uploadBytesPerSecond() == 0 ? 0 : queueUpload(sizeBytes, nowNanos))
        + (isStraggler ? MILLISECONDS.toNanos(ServiceLimits.STRAGGLER_DELAY_MILLIS) : 0);
  }

  private synchronized long queueUpload(int sizeBytes, long nowNanos) {
    long delayNanos =
        Math.max(0, linkIdleNanos - nowNanos)
            + (long) (sizeBytes * 1e9 / limits.uploadBytesPerSecond());
    linkIdleNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
