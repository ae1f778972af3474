package io.orgledger.internal.balance;

import io.orgledger.internal.proto.LoadReport;
import java.util.List;

/**
 * Counts the consecutive periods in which the fleet has almost no requests and this replica has no
 * delay. Its whole share of such a load cannot overload it, so it need not return in steps
 * (journal/bugs/fixed/ownership/idle-replica-stays-unready.md).
 */
final class IdleDetector {
  /** The rate of forwards below which no replica withdraws. */
  private static final int MAX_REQUESTS_PER_SECOND = 50;

  /** Peers that only forward, as for a hot key elsewhere, report CPU time and no requests. */
  private static final int MAX_PEER_CPU_PERCENT = 25;

  private int idlePeriodCount;

  int getIdlePeriodCount() {
    return idlePeriodCount;
  }

  void finishPeriod(LoadSampler.Period period, double requestsPerSecond, List<LoadReport> peers) {
    boolean isIdle =
        !period.isDelayed()
            && requestsPerSecond < MAX_REQUESTS_PER_SECOND
            && peers.stream()
                .allMatch(peer -> peer.getRequestsPerSecond() < MAX_REQUESTS_PER_SECOND)
            && YieldRule.computeMedian(
                    peers, peer -> peer.getCpuPercent() - peer.getForeignCpuPercent())
                <= MAX_PEER_CPU_PERCENT;
    idlePeriodCount = isIdle ? idlePeriodCount + 1 : 0;
  }
}
