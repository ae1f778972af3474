package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.orgledger.api.Outbox;
import io.orgledger.internal.time.TimeSource;

/**
 * Tells whether an export has asked the fleet to start no attempt and save no answer of internal
 * outboxes. A holder that ignores the barrier makes the export fail, never inconsistent (safety
 * rule 39), so the barrier may depend on clocks.
 */
final class DeliveryBarrier {
  /** How soon work that waits for the barrier checks it again. */
  static final long RECHECK_MILLIS = 2_000;

  /** A later expiry is from a clock that is wrong, and would stop deliveries until then. */
  private static final long MAX_LEASE_MILLIS = MINUTES.toMillis(20);

  private final TimeSource timeSource;
  private final ClusterStatus cluster;

  DeliveryBarrier(TimeSource timeSource, ClusterStatus cluster) {
    this.timeSource = timeSource;
    this.cluster = cluster;
  }

  boolean isBlocking(Outbox<?, ?> outbox) {
    return !outbox.hasExternalReceiver() && isActive();
  }

  boolean isActive() {
    for (long expiryMillis : cluster.clusterRecord().get().getDeliveryBarriersMap().values()) {
      long remainingMillis = expiryMillis - readStoreMillis();
      if (remainingMillis > 0 && remainingMillis <= MAX_LEASE_MILLIS) {
        return true;
      }
    }
    return false;
  }

  private long readStoreMillis() {
    long storeMillis = timeSource.getStoreMillis();
    return storeMillis != 0 ? storeMillis : timeSource.readTime().earliestMillis();
  }
}
