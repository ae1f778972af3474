package io.orgledger.internal.membership;

import static io.orgledger.internal.membership.MembershipContext.NEVER;

import io.orgledger.internal.proto.Reachability;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a peer partition, in which a suspect is silent and its root advances. Each side counts
 * the members it reaches and publishes that in its roots, and the smaller side seals itself.
 *
 * <p>A count is published while it still grows, since an undercount makes nobody yield. A replica
 * compares its own count only once that has stopped growing.
 */
final class PartitionRule {
  /** A link that answered this recently before its silence has no connection set-up to wait for. */
  private static final int WARM_LINK_TICKS = 30;

  // Without a lost warm link, silence may be the delay of the first packet to a new peer.
  private static final int COLD_CENSUS_TICKS = 50;
  private static final int COLD_ISOLATED_YIELD_TICKS = 70;
  private static final int COLD_YIELD_TICKS = 150;

  private static final int CENSUS_INTERVAL_TICKS = 10;
  private static final int CENSUS_SETTLE_TICKS = 4;
  private static final int REACHED_TICKS = 25;
  private static final int REPORT_TICKS = 80;

  /** A total order in which the best replica never yields, so one side always stays. */
  private static final Comparator<Side> SIDE_ORDER =
      Comparator.<Side>comparingInt(side -> side.reachability().getMemberCount())
          .thenComparingLong(side -> ~side.reachability().getLowestLogId())
          .thenComparingLong(side -> ~side.logId());

  private record Side(Reachability reachability, long logId) {}

  private final MembershipContext context;
  private final Membership.Host host;
  private final PeerLinks links;
  private final FailureDetector detector;

  private Reachability reachability = Reachability.getDefaultInstance();
  private boolean lostWarmLink;
  private long censusStartTick = NEVER;
  private long lastGrowthTick;

  PartitionRule(
      MembershipContext context, Membership.Host host, PeerLinks links, FailureDetector detector) {
    this.context = context;
    this.host = host;
    this.links = links;
    this.detector = detector;
  }

  /** Runs once per tick. Returns the link to a member that this replica must yield to, or null. */
  @Nullable Link findWinner() {
    List<RootWatch> rivals = new ArrayList<>();
    long longestSilenceTicks = 0;
    for (RootWatch watch : detector.getWatches()) {
      Link link = watch.link;
      if (detector.isSilent(link) && watch.isAdvancing()) {
        rivals.add(watch);
        long silentTicks = link.getSilentTicks(context.tick);
        longestSilenceTicks = Math.max(longestSilenceTicks, silentTicks);
        lostWarmLink |= context.getTicksSince(link.lastAckTick) - silentTicks <= WARM_LINK_TICKS;
      }
    }
    if (rivals.isEmpty()) {
      if (detector.getWatches().isEmpty()) {
        endCensus();
      }
      return null;
    }
    // A replica whose peers were all on its own side has lost no link, and relies on their reports.
    boolean isConfirmed =
        lostWarmLink || context.getTicksSince(links.getLastPartitionReportTick()) <= REPORT_TICKS;
    if (!isConfirmed && longestSilenceTicks < COLD_CENSUS_TICKS) {
      return null;
    }
    updateCensus();
    if (context.getTicksSince(lastGrowthTick) < CENSUS_SETTLE_TICKS) {
      return null;
    }
    long coldTicks =
        reachability.getMemberCount() == 1 ? COLD_ISOLATED_YIELD_TICKS : COLD_YIELD_TICKS;
    long minSilentTicks = isConfirmed ? context.sealWaitTicks : coldTicks;
    Side ownSide = new Side(reachability, context.getSelf().logId());
    for (RootWatch rival : rivals) {
      Side otherSide = new Side(rival.getPublishedReachability(), rival.link.logId);
      if (rival.link.getSilentTicks(context.tick) >= minSilentTicks
          && SIDE_ORDER.compare(otherSide, ownSide) > 0) {
        return rival.link;
      }
    }
    return null;
  }

  private void updateCensus() {
    if (censusStartTick == NEVER) {
      censusStartTick = context.tick;
    }
    boolean isPingDue = context.getTicksSince(censusStartTick) % CENSUS_INTERVAL_TICKS == 0;
    long oldestAckTick = Math.max(censusStartTick, context.tick - REACHED_TICKS);
    long selfLogId = context.getSelf().logId();
    int memberCount = 1;
    long lowestLogId = selfLogId;
    for (Member member : context.table.getRing().values()) {
      if (member.logId() == selfLogId) {
        continue;
      }
      Link link = links.getLink(member);
      if (isPingDue) {
        links.pingOnce(link, lostWarmLink);
      }
      if (link.lastAckTick >= oldestAckTick) {
        memberCount++;
        lowestLogId = Math.min(lowestLogId, member.logId());
      }
    }
    if (memberCount > reachability.getMemberCount()) {
      lastGrowthTick = context.tick;
    }
    publish(
        Reachability.newBuilder().setMemberCount(memberCount).setLowestLogId(lowestLogId).build());
  }

  private void endCensus() {
    lostWarmLink = false;
    censusStartTick = NEVER;
    // A count from before a partition would make both of its sides yield.
    publish(Reachability.getDefaultInstance());
  }

  private void publish(Reachability value) {
    if (!value.equals(reachability)) {
      reachability = value;
      host.setReachability(value);
    }
  }
}
