package io.orgledger.testkit.load;

import java.util.Arrays;

/**
 * The totals that the store must have. The arrays are indexed by the key's offset in the partition.
 *
 * @param meter a total is the sum over the meters whose names start with this
 * @param acknowledged the initial total, plus the acknowledged events' quantities
 * @param uncertain the sum for the events whose outcome stayed unknown, which may be saved too
 */
public record ExpectedTotals(KeySpace keys, String meter, long[] acknowledged, long[] uncertain) {
  /** Adds the totals that the keys had before the run. */
  public void addInitialTotals(long[] totals) {
    Arrays.setAll(acknowledged, offset -> acknowledged[offset] + totals[offset]);
  }
}
