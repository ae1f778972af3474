package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;

import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Reachability;

/**
 * Counts the members that answer pings. It asks only a sample until it is told to ask all, since an
 * undercount suffices for the larger side, and any number of replicas may count at once.
 */
final class ReachabilityCounter {
  static final int SAMPLE_SIZE = 32;
  private static final int PING_INTERVAL_TICKS = 10;
  private static final int SETTLE_TICKS = 4;
  private static final int REACHED_TICKS = 25;

  private final TickClock clock;
  private final LocalMember localMember;
  private final MemberTable table;
  private final Overlay overlay;
  private final PeerLinks links;
  private final long startTick;
  private Reachability reachability = Reachability.getDefaultInstance();
  private int memberLimit = SAMPLE_SIZE;
  private long lastPingTick = NEVER;
  private long lastGrowthTick;

  ReachabilityCounter(
      TickClock clock,
      LocalMember localMember,
      MemberTable table,
      Overlay overlay,
      PeerLinks links) {
    this.clock = clock;
    this.localMember = localMember;
    this.table = table;
    this.overlay = overlay;
    this.links = links;
    startTick = clock.getTick();
  }

  Reachability getReachability() {
    return reachability;
  }

  /** Returns whether the first pings have had time to be answered. */
  boolean hasAnswers() {
    return clock.getTick() > startTick;
  }

  /** Returns whether all members were asked, and the count has stopped growing. */
  boolean isSettled() {
    return isComplete() && clock.getTicksSince(lastGrowthTick) >= SETTLE_TICKS;
  }

  /** Returns whether the count can be low only because members are unreachable, not by sampling. */
  boolean isUnbiased() {
    return table.getRing().size() - 1 <= SAMPLE_SIZE || isSettled();
  }

  /** Asks all members from the next update on. */
  void includeAllMembers() {
    if (!isComplete()) {
      memberLimit = Integer.MAX_VALUE;
      lastPingTick = NEVER;
      lastGrowthTick = clock.getTick() + 1;
    }
  }

  /** Runs at most once per tick. */
  void updateCount(boolean reportsPartition) {
    boolean isPingDue = clock.getTicksSince(lastPingTick) >= PING_INTERVAL_TICKS;
    if (isPingDue) {
      lastPingTick = clock.getTick();
    }
    long oldestAckTick = Math.max(startTick, clock.getTick() - REACHED_TICKS);
    long selfLogId = localMember.getMember().logId();
    int memberCount = 1;
    long lowestLogId = selfLogId;
    for (Member member : overlay.listSuccessors(memberLimit)) {
      Link link = links.getLink(member);
      if (isPingDue) {
        links.pingOnce(link, reportsPartition);
      }
      if (link.lastAckTick >= oldestAckTick) {
        memberCount++;
        lowestLogId = Math.min(lowestLogId, member.logId());
      }
    }
    if (memberCount > reachability.getMemberCount()) {
      lastGrowthTick = clock.getTick();
    }
    reachability =
        Reachability.newBuilder().setMemberCount(memberCount).setLowestLogId(lowestLogId).build();
  }

  private boolean isComplete() {
    return memberLimit >= table.getRing().size() - 1;
  }
}
