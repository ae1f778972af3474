package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.TreeMap;

/**
 * The congestion control of one stream (journal/decisions/commit/stream-congestion.md).
 *
 * <p>A segment repeats the batches of all puts in flight, so a put at each interval would upload
 * more, the slower the link is. The number of puts in flight therefore falls as their latency
 * rises, down to one, which repeats nothing.
 *
 * <p>A put is <i>overtaken</i> once a later one is confirmed. It is then a straggler: its latency
 * says nothing about the link, and no further segment repeats its batches.
 */
final class SegmentPacer {
  /** The p99 of a put to S3 Standard. Only a higher latency is a sign of a queue. */
  private static final long UNCONGESTED_LATENCY_NANOS = MILLISECONDS.toNanos(100);

  /** Bounds the number of puts in flight times that latency, which leaves 1 above 200 ms. */
  private static final long MAX_TOTAL_LATENCY_NANOS = MILLISECONDS.toNanos(400);

  private static final int HEDGE_LATENCY_FACTOR = 2;
  private static final double AVERAGE_WEIGHT = 0.25;

  private final long minHedgeDelayNanos;

  /** The puts that are neither confirmed nor overtaken. */
  private final TreeMap<Long, Long> startNanosBySlot = new TreeMap<>();

  private double averageLatencyNanos;
  private long lastLatencyNanos;
  private long lastStartNanos;

  SegmentPacer(long minHedgeDelayNanos, long nowNanos) {
    this.minHedgeDelayNanos = minHedgeDelayNanos;
    lastStartNanos = nowNanos;
  }

  /** Returns whether another put may be in flight. Only a confirmation turns false into true. */
  boolean hasCapacity(long nowNanos) {
    if (startNanosBySlot.isEmpty()) {
      return true;
    }
    long oldestAgeNanos = nowNanos - startNanosBySlot.firstEntry().getValue();
    long latencyNanos = Math.max((long) averageLatencyNanos, oldestAgeNanos);
    return latencyNanos <= UNCONGESTED_LATENCY_NANOS
        || (startNanosBySlot.size() + 1) * latencyNanos <= MAX_TOTAL_LATENCY_NANOS;
  }

  long getNanosSinceLastStart(long nowNanos) {
    return nowNanos - lastStartNanos;
  }

  /** Returns the hedge delay of a put that starts now. */
  long getHedgeDelayNanos() {
    long latencyNanos = Math.max((long) averageLatencyNanos, lastLatencyNanos);
    return Math.max(minHedgeDelayNanos, HEDGE_LATENCY_FACTOR * latencyNanos);
  }

  /**
   * Returns whether the put of {@code slot} is overtaken, or the newest. Any other one waits in the
   * same queue as its successors, and the newest has its batches.
   */
  boolean mayHedge(long slot) {
    return !startNanosBySlot.containsKey(slot) || slot == startNanosBySlot.lastKey();
  }

  void recordStart(long slot, long nowNanos) {
    startNanosBySlot.put(slot, nowNanos);
    lastStartNanos = nowNanos;
  }

  void recordConfirmation(long slot, long nowNanos) {
    Long startNanos = startNanosBySlot.get(slot);
    if (startNanos != null) {
      lastLatencyNanos = nowNanos - startNanos;
      averageLatencyNanos += AVERAGE_WEIGHT * (lastLatencyNanos - averageLatencyNanos);
      startNanosBySlot.headMap(slot, /* inclusive= */ true).clear();
    }
  }
}
