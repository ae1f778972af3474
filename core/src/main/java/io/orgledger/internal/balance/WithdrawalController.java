package io.orgledger.internal.balance;

import io.orgledger.internal.proto.LoadReport;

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

  /** A smaller fleet has no withdrawal, since the other members would get too many requests. */
  private static final double MAX_OWN_SHARE = 1.0 / 8;

  /** A sixth of the reference machines lost much of their CPU time at once. */
  private static final double MAX_WITHDRAWN_SHARE = 1.0 / 5;

  private static final double MAX_RETAINED_WITHDRAWN_SHARE = 1.0 / 4;

  /** Of four. The gossiped share is too late for an overload that reaches all members at once. */
  private static final int MAX_BACKLOGGED_NEIGHBOR_COUNT = 1;

  private static final int MAX_PEER_CPU_PERCENT = 70;
  private static final int MAX_RETAINED_PEER_CPU_PERCENT = 75;

  private int durationPeriodCount = MIN_PERIOD_COUNT;
  private int remainingPeriodCount;
  private long periodsSinceReturn = MAX_PERIOD_COUNT;

  boolean isWithdrawn() {
    return remainingPeriodCount > 0;
  }

  /**
   * Withdraws unless the peers have a backlog too, or cannot take the requests. A backlog soon
   * after a return doubles the duration.
   *
   * @param withdrawnShare of the members that get no requests, by their configured weights
   */
  boolean tryWithdraw(
      WeightController.Fleet fleet, double withdrawnShare, long backloggedNeighborCount) {
    if (isWithdrawn()
        || backloggedNeighborCount > MAX_BACKLOGGED_NEIGHBOR_COUNT
        || !fleet.hasCalmPeers()
        || fleet.computeMedian(LoadReport::getCpuPercent) > MAX_PEER_CPU_PERCENT
        || fleet.ownShare() > MAX_OWN_SHARE
        || withdrawnShare + fleet.ownShare() > MAX_WITHDRAWN_SHARE) {
      return false;
    }
    durationPeriodCount =
        periodsSinceReturn < durationPeriodCount
            ? Math.min(MAX_PERIOD_COUNT, 2 * durationPeriodCount)
            : MIN_PERIOD_COUNT;
    remainingPeriodCount = durationPeriodCount;
    return true;
  }

  /** Keeps a present withdrawal beyond the end of this period. */
  void extendWithdrawal() {
    if (isWithdrawn()) {
      remainingPeriodCount = Math.max(2, remainingPeriodCount);
    }
  }

  /**
   * Ends the withdrawal early if the peers are delayed or busy, or too many members have withdrawn
   * at once.
   */
  void finishPeriod(WeightController.Fleet fleet, double withdrawnShare) {
    if (isWithdrawn()) {
      boolean isNeeded =
          fleet.hasDelayedPeers()
              || fleet.computeMedian(LoadReport::getCpuPercent) > MAX_RETAINED_PEER_CPU_PERCENT
              || withdrawnShare > MAX_RETAINED_WITHDRAWN_SHARE;
      remainingPeriodCount = isNeeded ? 0 : remainingPeriodCount - 1;
      periodsSinceReturn = 0;
    } else {
      periodsSinceReturn++;
    }
  }
}
