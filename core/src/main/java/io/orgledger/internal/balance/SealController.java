package io.orgledger.internal.balance;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.placement.LoadClass;

/**
 * Applies the {@link YieldRule} to a replica that still serves with its fault, such as repeated
 * pauses or a slow store: it decides when the replica seals its log, and when it must rejoin.
 */
final class SealController {
  /** The claims of members that have the same fault arrive in this time. */
  private static final int CLAIM_PERIOD_COUNT = 2;

  /** Outlasts the takeovers that the seal itself has caused. */
  private static final int OVERLOAD_PERIOD_COUNT = 10;

  /** After the peers could not carry a load that the rule had expected them to. */
  private static final Backoff WAIT_PERIOD_COUNTS = new Backoff(60, 1920);

  private boolean isYielding;
  private int permittedPeriodCount;
  private int overloadedPeriodCount;
  private int returnCount;
  private long remainingWaitPeriodCount;

  /** Returns whether the replica seals its log, or opens no new one. */
  boolean isYielding() {
    return isYielding;
  }

  /** Returns whether the replica would seal its log if the rule allowed that. */
  boolean mayClaim() {
    return remainingWaitPeriodCount == 0;
  }

  /** A replica whose log has ended has no keys left to yield, so it needs no claim. */
  void onTick(boolean hasFault, boolean hasLiveLog) {
    if (isYielding && !hasFault && overloadedPeriodCount > 0) {
      // A peer that is overloaded wins no trial, which ends the fault too.
      startWait();
    }
    isYielding = hasFault && (isYielding || (!hasLiveLog && mayClaim()));
  }

  void finishPeriod(boolean hasFault, double weightFraction, YieldRule rule) {
    remainingWaitPeriodCount = Math.max(0, remainingWaitPeriodCount - 1);
    boolean isPermitted =
        hasFault && !isYielding && mayClaim() && rule.mayYield(LoadClass.IMPAIRED, weightFraction);
    permittedPeriodCount = isPermitted ? permittedPeriodCount + 1 : 0;
    int overloadStep = isYielding && !rule.hasSpareCapacity() ? 1 : -1;
    overloadedPeriodCount = Math.max(0, overloadedPeriodCount + overloadStep);
    if (permittedPeriodCount >= CLAIM_PERIOD_COUNT) {
      isYielding = true;
    } else if (overloadedPeriodCount >= OVERLOAD_PERIOD_COUNT) {
      startWait();
    } else if (!hasFault && mayClaim()) {
      returnCount = 0;
    }
  }

  private void startWait() {
    isYielding = false;
    overloadedPeriodCount = 0;
    remainingWaitPeriodCount = WAIT_PERIOD_COUNTS.getDelay(returnCount++);
  }
}
