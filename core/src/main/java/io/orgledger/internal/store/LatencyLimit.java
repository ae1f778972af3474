package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The concurrent transfers, in pages, that one shard's link carries without a long queue. Only slow
 * successes lower it, since objects that get no response say nothing about the link.
 */
final class LatencyLimit {
  private static final int MIN_LIMIT = 4;

  /** Doubles in each round trip until the first decrease. */
  private static final int INITIAL_LIMIT = 16;

  private static final int MAX_LIMIT = 512;

  /** The growth in each round trip after the first decrease. */
  private static final double CONGESTED_GROWTH = 0.25;

  /** A third of a request's timeout. */
  private static final long MAX_ADDED_LATENCY_NANOS = SECONDS.toNanos(1);

  /** The sequence number of the latest fast transfer, by the bit length of its size. */
  private final long[] fastSequences = new long[Integer.SIZE];

  private double limit = INITIAL_LIMIT;
  private long baseLatencyNanos = Long.MAX_VALUE;
  private long lastSequence;

  /** The value of {@code lastSequence} at the latest decrease; 0 before the first. */
  private long decreaseSequence;

  double getLimit() {
    return limit;
  }

  /** Returns the sequence number of a transfer that starts now. */
  long startTransfer() {
    return ++lastSequence;
  }

  /**
   * Records the end of a transfer.
   *
   * @param activeCost the other transfers of its queue that are in flight, in pages
   * @param growth its size in pages if transfers wait behind it, and else 0
   */
  void recordSuccess(
      long sequence, int sizeBytes, long latencyNanos, double activeCost, double growth) {
    if (sequence <= decreaseSequence) {
      return;
    }
    int sizeClass = Integer.SIZE - Integer.numberOfLeadingZeros(sizeBytes);
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    if (latencyNanos - baseLatencyNanos <= MAX_ADDED_LATENCY_NANOS) {
      fastSequences[sizeClass] = Math.max(fastSequences[sizeClass], sequence);
    }
    if (fastSequences[sizeClass] >= sequence) {
      // A saturated link would have delayed this transfer and all later ones.
      raiseLimit(growth);
    } else if (limit == MIN_LIMIT) {
      // The store is slow at any concurrency.
      baseLatencyNanos = latencyNanos;
    } else if (activeCost >= MIN_LIMIT) {
      limit = Math.max(MIN_LIMIT, limit / 2);
      decreaseSequence = lastSequence;
    }
  }

  /** Unanswered transfers would otherwise fill the initial limit. See {@link #recordSuccess}. */
  void recordFailure(double growth) {
    if (decreaseSequence == 0) {
      raiseLimit(growth);
    }
  }

  private void raiseLimit(double growth) {
    limit = Math.min(MAX_LIMIT, limit + growth * (decreaseSequence == 0 ? 1 : CONGESTED_GROWTH));
  }
}
