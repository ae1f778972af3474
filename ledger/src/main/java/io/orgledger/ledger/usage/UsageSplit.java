package io.orgledger.ledger.usage;

import io.orgledger.ledger.proto.UsageMove;
import java.math.BigDecimal;

/** Divides the stored sums of one meter at the end of a billing period. */
final class UsageSplit {
  final long beforeMillis;
  private final long startMillis;

  private UsageSum billable = new UsageSum(BigDecimal.ZERO, Long.MAX_VALUE, Long.MIN_VALUE);
  private UsageSum remainder = billable;

  /** The billable usage without the returned sums. */
  private UsageSum billableEvents = billable;

  UsageSplit(long beforeMillis) {
    this(Long.MIN_VALUE, beforeMillis);
  }

  /** Leaves the sums that end before {@code startMillis} unbilled too. */
  UsageSplit(long startMillis, long beforeMillis) {
    this.startMillis = startMillis;
    this.beforeMillis = beforeMillis;
  }

  /** Returns whether the start or the end of the period falls between the events of {@code sum}. */
  boolean dividesSum(UsageSum sum) {
    return (sum.fromMillis() < beforeMillis && sum.latestMillis() >= beforeMillis)
        || (sum.fromMillis() < startMillis && sum.latestMillis() >= startMillis);
  }

  /** Returns whether the latest event of {@code sum} is in the period. */
  boolean isBillable(UsageSum sum) {
    return sum.latestMillis() >= startMillis && sum.latestMillis() < beforeMillis;
  }

  /** Adds {@code sum}, and returns whether it is billable. */
  boolean addSum(UsageSum sum) {
    boolean isBillable = isBillable(sum);
    if (isBillable) {
      billableEvents = billableEvents.add(sum);
      billable = billable.add(sum);
    } else {
      remainder = remainder.add(sum);
    }
    return isBillable;
  }

  /** Like {@link #addSum}, for a sum of the {@link ReturnedUsage}. One of 0 defers nothing. */
  boolean addReturnedSum(UsageSum sum) {
    boolean isBillable = isBillable(sum);
    if (isBillable) {
      billable = billable.add(sum);
    } else if (sum.quantity().signum() != 0) {
      remainder = remainder.add(sum);
    }
    return isBillable;
  }

  /** Like {@link #addSum}. An empty slot counts as billable, so that it is removed. */
  boolean addSlot(Slot slot) {
    return slot.isEmpty() || addSum(slot.toSum());
  }

  UsageSum getBillable() {
    return billable;
  }

  /** Returns whether any sum is billable, even if their net quantity is zero. */
  boolean hasBillableSums() {
    return billable.fromMillis() <= billable.latestMillis();
  }

  /** Returns the range of the billable events, which is empty if only returned sums are. */
  UsageMove.Meter.Builder describeEvents(String meter) {
    UsageMove.Meter.Builder range = UsageMove.Meter.newBuilder().setName(meter);
    return billableEvents.fromMillis() > billableEvents.latestMillis()
        ? range
        : range
            .setEventsStartMillis(billableEvents.fromMillis())
            .setEventsEndMillis(billableEvents.latestMillis() + 1);
  }

  UsageSum getRemainder() {
    return remainder;
  }

  /** Returns whether the remainder may have events of the period, summed with later ones. */
  boolean hasDeferredUsage() {
    return remainder.fromMillis() < beforeMillis;
  }
}
