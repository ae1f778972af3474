package io.orgledger.internal.membership;

import static io.orgledger.internal.membership.MembershipContext.NEVER;

import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Reachability;

/**
 * Counts the members that answer pings. It asks only a sample until it is told to ask all, since an
 * undercount suffices for the larger side, and any number of replicas may count at once.
 */
final class Census {
  private static final int SAMPLE_SIZE = 32;
  private static final int PING_INTERVAL_TICKS = 10;
  private static final int SETTLE_TICKS = 4;
  private static final int REACHED_TICKS = 25;

  private final MembershipContext context;
  private final Overlay overlay;
  private final PeerLinks links;
  private final long startTick;
  private Reachability reachability = Reachability.getDefaultInstance();
  private int memberLimit = SAMPLE_SIZE;
  private long lastPingTick = NEVER;
  private long lastGrowthTick;

  Census(MembershipParts parts) {
    context = parts.context();
    overlay = parts.overlay();
    links = parts.links();
    startTick = context.tick;
  }

  Reachability getReachability() {
    return reachability;
  }

  /** Returns whether the first pings have had time to be answered. */
  boolean hasAnswers() {
    return context.tick > startTick;
  }

  /** Returns whether all members were asked, and the count has stopped growing. */
  boolean isSettled() {
    return isComplete() && context.getTicksSince(lastGrowthTick) >= SETTLE_TICKS;
  }

  /** Returns whether the count can be low only because members are unreachable, not by sampling. */
  boolean isUnbiased() {
    return context.table.getRing().size() - 1 <= SAMPLE_SIZE || isSettled();
  }

  /** Asks all members from the next update on. */
  void includeAllMembers() {
    if (!isComplete()) {
      memberLimit = Integer.MAX_VALUE;
      lastPingTick = NEVER;
      lastGrowthTick = context.tick + 1;
    }
  }

  /** Runs at most once per tick. */
  void updateCount(boolean reportsPartition) {
    boolean isPingDue = context.getTicksSince(lastPingTick) >= PING_INTERVAL_TICKS;
    if (isPingDue) {
      lastPingTick = context.tick;
    }
    long oldestAckTick = Math.max(startTick, context.tick - REACHED_TICKS);
    long selfLogId = context.getSelf().logId();
    int memberCount = 1;
    long lowestLogId = selfLogId;
    Member member = overlay.findNextMember(selfLogId, /* ascending= */ true);
    int askedCount = Math.min(memberLimit, context.table.getRing().size() - 1);
    for (int index = 0; index < askedCount && member != null; index++) {
      Link link = links.getLink(member);
      if (isPingDue) {
        links.pingOnce(link, reportsPartition);
      }
      if (link.lastAckTick >= oldestAckTick) {
        memberCount++;
        lowestLogId = Math.min(lowestLogId, member.logId());
      }
      member = overlay.findNextMember(member.logId(), /* ascending= */ true);
    }
    if (memberCount > reachability.getMemberCount()) {
      lastGrowthTick = context.tick;
    }
    reachability =
        Reachability.newBuilder().setMemberCount(memberCount).setLowestLogId(lowestLogId).build();
  }

  private boolean isComplete() {
    return memberLimit >= context.table.getRing().size() - 1;
  }
}
