package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Postpones a holder's fallback to its root while that is no faster than the stream
 * (journal/decisions/commit/stream-congestion.md).
 *
 * <p>A root repeats all batches since the last spill, and a whole group falls back at once. If a
 * saturated link has delayed the stream, those roots fill it further. Their latency tells that case
 * from a fault of the writer, in which they are fast.
 */
final class FallbackBackoff {
  private static final int LATENCY_FACTOR = 3;

  /** The time in which the peak latency falls to 1/e. It outlasts the link's idle periods. */
  private static final double DECAY_NANOS = SECONDS.toNanos(15);

  /** Bounds the backoff that an outage of the store leaves behind. */
  private static final long MAX_PEAK_NANOS = SECONDS.toNanos(2);

  private final long toleratedNanos;
  private long peakNanos;
  private long peakEndNanos;

  /** Null unless a measured root is in flight. */
  private @Nullable Long rootStartNanos;

  /** The end of the latest root, if it was measured and within the tolerated latency. */
  private @Nullable Long promptEndNanos;

  /** Creates a backoff that is 0 until a root takes longer than {@code toleratedNanos}. */
  FallbackBackoff(long toleratedNanos) {
    this.toleratedNanos = toleratedNanos;
  }

  /** Measures a root if it is a fallback, or if it shows whether a congestion continues. */
  void recordRootStart(boolean isFallback, long nowNanos) {
    if (isFallback || getDelayNanos(nowNanos) > 0) {
      rootStartNanos = nowNanos;
    }
  }

  void recordRootEnd(long nowNanos) {
    peakNanos = Math.min(MAX_PEAK_NANOS, getLatencyNanos(nowNanos));
    peakEndNanos = nowNanos;
    promptEndNanos = rootStartNanos != null && peakNanos <= toleratedNanos ? nowNanos : null;
    rootStartNanos = null;
  }

  /** Returns whether the latest root was a prompt fallback that ended after {@code sinceNanos}. */
  boolean hasPromptRootSince(long sinceNanos) {
    return promptEndNanos != null && promptEndNanos - sinceNanos > 0;
  }

  /** Returns the time to add to each timeout after which roots replace the stream. */
  long getDelayNanos(long nowNanos) {
    return LATENCY_FACTOR * Math.max(0, getLatencyNanos(nowNanos) - toleratedNanos);
  }

  private long getLatencyNanos(long nowNanos) {
    long decayedNanos =
        peakNanos <= toleratedNanos
            ? 0
            : (long) (peakNanos * StrictMath.exp((peakEndNanos - nowNanos) / DECAY_NANOS));
    return rootStartNanos == null
        ? decayedNanos
        : Math.max(decayedNanos, nowNanos - rootStartNanos);
  }
}
