package io.orgledger.internal.peer;

import io.orgledger.internal.placement.Advertisement;

/**
 * A replica's share of the keys, from feature level 3 on.
 *
 * @param isAdaptive whether the replica lowers its weight while it is much slower than its peers
 */
public record WeightSettings(double configured, boolean isAdaptive) {
  public static final WeightSettings DEFAULT =
      new WeightSettings(Advertisement.DEFAULT_WEIGHT, true);
}
