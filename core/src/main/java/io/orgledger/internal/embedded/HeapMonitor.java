package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Derives from full collections how much of their limits the page cache and the states may use. The
 * limits leave a quarter of the heap for everything else, which connections, recoveries or an
 * embedding application can exceed. Without a full collection the scale stays 1.
 * journal/held-key-memory.md has the measurements.
 */
final class HeapMonitor {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** With more live data, G1 lacks the free regions to avoid full collections under load. */
  private static final double TARGET_LIVE_FRACTION = 0.6;

  /** The fraction of the heap that the default limits of the page cache and the states sum to. */
  private static final double SCALED_HEAP_FRACTION = 2.0 / 3;

  private static final double MIN_SCALE = 0.25;
  private static final double SCALE_INCREASE_PER_POLL = 0.0005;

  /** Lets checkpoints free the states' excess, which would otherwise be subtracted again. */
  private static final long REDUCTION_INTERVAL_NANOS = SECONDS.toNanos(2);

  private static final int WINDOW_SECONDS = 5;

  /** One long collection, or a process that is suspended during one, affects only one window. */
  private static final int MAX_THRASHING_WINDOW_COUNT = 3;

  static final String THRASHING_REASON =
      "full garbage collections took over half of the last "
          + WINDOW_SECONDS * MAX_THRASHING_WINDOW_COUNT
          + " s; raise -Xmx or add replicas";

  private final LongSupplier clock;
  private final LongSupplier collectionMillis;
  private final DoubleSupplier liveFraction;
  private double memoryScale = 1;
  private long lastCollectionMillis;
  private long nextReductionNanos;
  private long windowStartNanos;
  private long windowCollectionNanos;
  private int thrashingWindowCount;

  HeapMonitor(LongSupplier clock, LongSupplier collectionMillis, DoubleSupplier liveFraction) {
    this.clock = clock;
    this.collectionMillis = collectionMillis;
    this.liveFraction = liveFraction;
    lastCollectionMillis = collectionMillis.getAsLong();
    windowStartNanos = clock.getAsLong();
    nextReductionNanos = windowStartNanos;
  }

  /** Accounts for the full collections since the previous call, {@link #POLL_INTERVAL} ago. */
  void pollCollections() {
    long nowNanos = clock.getAsLong();
    long addedMillis = collectionMillis.getAsLong() - lastCollectionMillis;
    lastCollectionMillis += addedMillis;
    if (addedMillis == 0) {
      memoryScale = Math.min(1, memoryScale + SCALE_INCREASE_PER_POLL);
    } else if (nowNanos - nextReductionNanos >= 0) {
      nextReductionNanos = nowNanos + REDUCTION_INTERVAL_NANOS;
      double excessFraction = Math.max(0, liveFraction.getAsDouble() - TARGET_LIVE_FRACTION);
      memoryScale = Math.max(MIN_SCALE, memoryScale - excessFraction / SCALED_HEAP_FRACTION);
    }
    updateWindow(nowNanos, MILLISECONDS.toNanos(addedMillis));
  }

  private void updateWindow(long nowNanos, long addedCollectionNanos) {
    windowCollectionNanos += addedCollectionNanos;
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= SECONDS.toNanos(WINDOW_SECONDS)) {
      thrashingWindowCount = windowCollectionNanos > windowNanos / 2 ? thrashingWindowCount + 1 : 0;
      windowStartNanos = nowNanos;
      windowCollectionNanos = 0;
    }
  }

  /** Returns the factor, at most 1, for the limits of the page cache and the states. */
  double getMemoryScale() {
    return memoryScale;
  }

  /**
   * Returns whether the replica should stop. It answers pings between two collections, so its peers
   * would never seal it.
   */
  boolean isThrashing() {
    return thrashingWindowCount >= MAX_THRASHING_WINDOW_COUNT;
  }
}
