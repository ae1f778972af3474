package io.orgledger.internal.store;

import java.util.function.LongSupplier;

/**
 * The concurrency limit of one shard, which falls only for throttling that concurrency causes.
 *
 * <p>The share of throttled requests at minimal concurrency is the baseline: a lower limit cannot
 * reduce it. The limit settles where the share of all requests exceeds the baseline by {@link
 * #EXCESS_SHARE}, or at {@link #MAX_LIMIT} if it never does.
 *
 * <p>One replica cannot tell random throttling from a saturation by its peers. So the baseline is
 * sampled in probe windows of the wall clock, in which every replica with a low limit or a baseline
 * uses {@link #PROBE_LIMIT}. Skewed clocks cost only throttled requests.
 */
final class AdaptiveLimit {
  static final int MAX_LIMIT = 256;
  private static final int MIN_LIMIT = 4;
  private static final int PROBE_LIMIT = 3;

  /** Also the growth of the limit in each round trip that has no excess throttling. */
  private static final double EXCESS_SHARE = 0.15;

  /** A store that throttles more at minimal concurrency is saturated, if only by other clients. */
  private static final double MAX_BASELINE_SHARE = 0.5;

  /**
   * Stands in for an unknown baseline at {@link #MAX_LIMIT}, and fades as the limit falls. The
   * first samples often miss a baseline this low, and the limit would stay at its minimum for
   * seconds.
   */
  private static final double ASSUMED_BASELINE_SHARE = 0.1;

  private static final double NEGLIGIBLE_SHARE = 0.02;
  private static final int AVERAGED_SAMPLE_COUNT = 64;

  /** Below this limit the steps shrink, since their noise would keep it above the minimum. */
  private static final double FULL_STEP_LIMIT = 12;

  /** Shorter than the burst that a saturated store allows, so the window costs no throughput. */
  private static final ProbeWindow LOW_LIMIT_WINDOW = new ProbeWindow(500, 70);

  /** Long enough for the requests in flight at a high limit to end. */
  private static final ProbeWindow BASELINE_WINDOW = new ProbeWindow(8_000, 300);

  private final LongSupplier wallMillis;
  private double limit = MAX_LIMIT;
  private double throttledShare;
  private double baselineShare;
  private int baselineSampleCount;

  private record ProbeWindow(long intervalMillis, long durationMillis) {
    boolean contains(long wallMillis) {
      return Math.floorMod(wallMillis, intervalMillis) < durationMillis;
    }
  }

  AdaptiveLimit(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  double getLimit() {
    return isProbing() ? PROBE_LIMIT : limit;
  }

  /** Records the response to a request that was sent while {@code activeCount} others ran. */
  void recordResponse(int activeCount, boolean isThrottled) {
    double sample = isThrottled ? 1 : 0;
    throttledShare += (sample - throttledShare) / AVERAGED_SAMPLE_COUNT;
    if (throttledShare < NEGLIGIBLE_SHARE) {
      baselineShare = 0;
      baselineSampleCount = 0;
    }
    if (activeCount < PROBE_LIMIT && isProbing()) {
      baselineSampleCount = Math.min(baselineSampleCount + 1, AVERAGED_SAMPLE_COUNT);
      baselineShare += (sample - baselineShare) / baselineSampleCount;
      return;
    }
    // A fleet that saturates the store must be at low limits by the next window, or it takes the
    // throttling that it causes for the baseline.
    boolean isSaturated = throttledShare > EXCESS_SHARE + MAX_BASELINE_SHARE;
    double step = isSaturated ? limit / FULL_STEP_LIMIT : Math.min(1, limit / FULL_STEP_LIMIT);
    double explainedShare =
        baselineSampleCount == 0
            ? ASSUMED_BASELINE_SHARE * Math.pow(limit / MAX_LIMIT, 2)
            : Math.min(baselineShare, MAX_BASELINE_SHARE);
    double toleratedShare = EXCESS_SHARE + explainedShare;
    limit = Math.max(MIN_LIMIT, Math.min(MAX_LIMIT, limit + step * (toleratedShare - sample)));
  }

  private boolean isProbing() {
    return (limit < MAX_LIMIT / 2.0 && LOW_LIMIT_WINDOW.contains(wallMillis.getAsLong()))
        || (baselineShare > EXCESS_SHARE / 3 && BASELINE_WINDOW.contains(wallMillis.getAsLong()));
  }
}
