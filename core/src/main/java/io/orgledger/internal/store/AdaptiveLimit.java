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
 * sampled in probe windows of the wall clock, in which every replica that relies on a baseline uses
 * the minimum. Skewed clocks cost only throttled requests.
 */
final class AdaptiveLimit {
  static final int MAX_LIMIT = 256;
  private static final int MIN_LIMIT = 4;

  /** Also the growth of the limit in each round trip that has no excess throttling. */
  private static final double EXCESS_SHARE = 0.15;

  /** A store that throttles more at minimal concurrency is saturated, if only by other clients. */
  private static final double MAX_BASELINE_SHARE = 0.5;

  private static final double SAMPLE_WEIGHT = 1.0 / 32;
  private static final long PROBE_INTERVAL_MILLIS = 4_000;
  private static final long PROBE_DURATION_MILLIS = 400;

  private final LongSupplier wallMillis;
  private double limit = MAX_LIMIT;
  private double baselineShare;

  AdaptiveLimit(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  double getLimit() {
    return hasBaseline() && isInProbeWindow() ? MIN_LIMIT : limit;
  }

  /** Records the response to a request that was sent while {@code activeCount} others ran. */
  void recordResponse(int activeCount, boolean isThrottled) {
    double sample = isThrottled ? 1 : 0;
    if (activeCount <= MIN_LIMIT && isInProbeWindow()) {
      baselineShare += SAMPLE_WEIGHT * (sample - baselineShare);
    } else {
      double toleratedShare =
          EXCESS_SHARE + (hasBaseline() ? Math.min(baselineShare, MAX_BASELINE_SHARE) : 0);
      limit = Math.max(MIN_LIMIT, Math.min(MAX_LIMIT, limit + toleratedShare - sample));
    }
  }

  /** A lower baseline does not reduce the limit, so it is not worth the probes. */
  private boolean hasBaseline() {
    return baselineShare > EXCESS_SHARE;
  }

  private boolean isInProbeWindow() {
    return Math.floorMod(wallMillis.getAsLong(), PROBE_INTERVAL_MILLIS) < PROBE_DURATION_MILLIS;
  }
}
