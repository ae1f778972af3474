package io.orgledger.testkit.load;

/**
 * The totals of {@code meter} that the store must have. The arrays are indexed by the key's offset
 * in the partition.
 *
 * @param acknowledged the sum of the acknowledged events' quantities
 * @param uncertain the sum for the events whose outcome stayed unknown, which may be saved too
 */
public record ExpectedTotals(KeySpace keys, String meter, long[] acknowledged, long[] uncertain) {}
