package io.orgledger.ledger.usage;

import java.math.BigDecimal;

/**
 * Events of one meter that are stored only as their sum, and so are billed together or not at all.
 *
 * @param quantity their net quantity
 * @param fromMillis a time at or before the earliest one
 * @param latestMillis the time of the latest one, or a later time if that is not known
 */
public record UsageSum(BigDecimal quantity, long fromMillis, long latestMillis) {
  /** Returns the sum of the events of both. */
  public UsageSum add(UsageSum other) {
    return new UsageSum(
        quantity.add(other.quantity),
        Math.min(fromMillis, other.fromMillis),
        Math.max(latestMillis, other.latestMillis));
  }

  /** Returns whether the times of {@code other} are within those of this sum. */
  public boolean containsSpan(UsageSum other) {
    return fromMillis <= other.fromMillis && other.latestMillis <= latestMillis;
  }

  /** Like {@link #equals}, but ignores the scale of the quantity. */
  public boolean hasSameValues(UsageSum other) {
    return quantity.compareTo(other.quantity) == 0
        && fromMillis == other.fromMillis
        && latestMillis == other.latestMillis;
  }
}
