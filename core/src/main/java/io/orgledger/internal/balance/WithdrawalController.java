package io.orgledger.internal.balance;

import io.orgledger.internal.placement.LoadClass;

/**
 * Decides when a replica with a backlog asks its load balancer for no requests, and keeps its keys.
 * In a large fleet it forwards nearly all of those requests, which costs it three times the CPU of
 * its own keys, and they leave and return without a handoff. See
 * journal/decisions/ownership/withdrawal.md.
 */
final class WithdrawalController {
  /** A host withholds a core for up to this long. */
  private static final int MIN_PERIOD_COUNT = 20;

  private static final int MAX_PERIOD_COUNT = 320;
  private static final int IDLE_DURATION_DIVISOR = 6;

  /** A smaller fleet has no withdrawal, since the other members would get too many requests. */
  private static final double MAX_OWN_SHARE = 1.0 / 8;

  /** Of four. A withdrawal does not wait for a claim to spread, so backlogs stand for claims. */
  private static final int MAX_BACKLOGGED_NEIGHBOR_COUNT = 1;

  private int durationPeriodCount = MIN_PERIOD_COUNT;
  private int remainingPeriodCount;
  private LoadClass loadClass = LoadClass.WITHDRAWN;
  private long periodsSinceReturn = MAX_PERIOD_COUNT;

  boolean isWithdrawn() {
    return remainingPeriodCount > 0;
  }

  /** Returns the class of the latest withdrawal, which is its rank in the {@link YieldRule}. */
  LoadClass getLoadClass() {
    return loadClass;
  }

  /**
   * Withdraws unless the peers have a backlog too, or cannot take the requests. A backlog soon
   * after a return doubles the duration.
   *
   * @param isSaturated whether the replica must precede those that are only delayed
   */
  boolean tryWithdraw(YieldRule rule, long backloggedNeighborCount, boolean isSaturated) {
    LoadClass claim = isSaturated ? LoadClass.STARVED : LoadClass.WITHDRAWN;
    if (isWithdrawn()
        || backloggedNeighborCount > MAX_BACKLOGGED_NEIGHBOR_COUNT
        || rule.computeOwnShare() > MAX_OWN_SHARE
        || !rule.mayYield(claim, /* fraction= */ 1)) {
      return false;
    }
    durationPeriodCount =
        periodsSinceReturn < durationPeriodCount
            ? Math.min(MAX_PERIOD_COUNT, 2 * durationPeriodCount)
            : MIN_PERIOD_COUNT;
    remainingPeriodCount = durationPeriodCount;
    loadClass = claim;
    return true;
  }

  /** Keeps a present withdrawal beyond the end of this period. */
  void extendWithdrawal() {
    if (isWithdrawn()) {
      remainingPeriodCount = Math.max(2, remainingPeriodCount);
    }
  }

  /** An idle fleet shortens a withdrawal, also an extended one. */
  void returnIfIdle(int idlePeriodCount) {
    if (idlePeriodCount >= durationPeriodCount / IDLE_DURATION_DIVISOR) {
      remainingPeriodCount = 0;
    }
  }

  void finishPeriod(YieldRule rule) {
    if (isWithdrawn()) {
      remainingPeriodCount = rule.mayStayWithdrawn(loadClass) ? remainingPeriodCount - 1 : 0;
      periodsSinceReturn = 0;
    } else {
      periodsSinceReturn++;
    }
  }
}
