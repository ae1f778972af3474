package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;

import io.orgledger.internal.health.StallPredictor;
import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Reachability;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a peer partition, in which a suspect is silent and its root advances. Each side counts
 * the members it reaches and publishes that in its roots, and the smaller side seals itself.
 *
 * <p>A count is published while it still grows, since an undercount makes nobody yield. A replica
 * yields only once its own count has stopped growing. Until then it names the winner to its peers,
 * which may have no link across the partition, and which then check that for themselves.
 */
final class PartitionRule {
  /** A link that answered this recently before its silence has no connection set-up to wait for. */
  private static final int WARM_LINK_TICKS = 30;

  // Without a lost warm link, silence may be the delay of the first packet to a new peer.
  private static final int COLD_CENSUS_TICKS = 50;
  private static final int COLD_ISOLATED_YIELD_TICKS = 70;
  private static final int COLD_YIELD_TICKS = 150;

  /** Sides that share members have a relay, or one count is stale. Both resolve within this. */
  private static final int OVERLAP_YIELD_TICKS = 50;

  /** The count stays published for the members of the other side that notice the partition late. */
  private static final int LINGER_TICKS = 15;

  private static final int REPORT_TICKS = 80;

  /** The ticks before the end of the tolerated silence in which a test connection is opened. */
  private static final int TEST_CONNECTION_TICKS = 2;

  /** After a packet loss of 1 s, Linux retransmits up to 0.65 s later, in each direction. */
  private static final int RETRANSMISSION_TICKS = 10;

  /** A total order in which the best replica never yields, so one side always stays. */
  private static final Comparator<Side> SIDE_ORDER =
      Comparator.<Side>comparingInt(side -> side.reachability().getMemberCount())
          .thenComparingLong(side -> ~side.reachability().getLowestLogId())
          .thenComparingLong(side -> ~side.logId());

  private record Side(Reachability reachability, long logId) {}

  private final TickClock clock;
  private final LocalMember localMember;
  private final MemberTable table;
  private final Overlay overlay;
  private final MembershipLifecycle.Host host;
  private final PeerLinks links;
  private final FailureDetector detector;
  private final StallPredictor stalls;

  private final List<BooleanSupplier> testConnections = new ArrayList<>();
  private @Nullable ReachabilityCounter reachability;
  private boolean lostWarmLink;
  private long lastRivalTick = NEVER;

  PartitionRule(
      TickClock clock,
      LocalMember localMember,
      MemberTable table,
      Overlay overlay,
      PeerLinks links,
      MembershipLifecycle.Host host,
      FailureDetector detector,
      StallPredictor stalls) {
    this.clock = clock;
    this.localMember = localMember;
    this.table = table;
    this.overlay = overlay;
    this.links = links;
    this.host = host;
    this.detector = detector;
    this.stalls = stalls;
  }

  /** Runs once per tick. Returns the link to a member that this replica must yield to, or null. */
  @Nullable Link findWinner() {
    List<RootWatch> rivals = new ArrayList<>();
    boolean needsReachabilityCount = false;
    for (RootWatch watch : detector.getWatches()) {
      Link link = watch.link;
      long silentTicks = link.getSilentTicks(clock.getTick());
      boolean isWarm = clock.getTicksSince(link.lastAckTick) - silentTicks <= WARM_LINK_TICKS;
      if (detector.isSilent(link) && watch.isAdvancing()) {
        rivals.add(watch);
        lastRivalTick = clock.getTick();
        lostWarmLink |= isWarm;
        needsReachabilityCount |= isConfirmed() || silentTicks >= COLD_CENSUS_TICKS;
      }
      // Counting before the root is known to advance has the count published by then.
      needsReachabilityCount |=
          links.isReportedWinner(link)
              || (isWarm && detector.isSilent(link) && !link.refused && !watch.isPresumedDead());
    }
    testConnection(rivals);
    if (!needsReachabilityCount) {
      if (detector.getWatches().isEmpty() && clock.getTicksSince(lastRivalTick) > LINGER_TICKS) {
        endReachabilityCount();
      }
      return null;
    }
    if (reachability == null) {
      reachability = new ReachabilityCounter(clock, localMember, table, overlay, links);
    }
    reachability.updateCount(lostWarmLink);
    host.setReachability(reachability.getReachability());
    return reachability.hasAnswers() ? compareSides(reachability, rivals) : null;
  }

  /**
   * TCP's backoff prolongs a silence beyond the loss of packets, which a new connection shows. The
   * root of a rival advances, so no paused replica gets such connections.
   */
  private void testConnection(List<RootWatch> rivals) {
    if (rivals.isEmpty()) {
      testConnections.clear();
      return;
    }
    Link longestSilent =
        Collections.max(
                rivals,
                Comparator.comparingLong(rival -> rival.link.getSilentTicks(clock.getTick())))
            .link;
    long remainingTicks =
        clock.suspicionTicks + clock.sealWaitTicks - longestSilent.getSilentTicks(clock.getTick());
    if (lostWarmLink && remainingTicks > 0 && remainingTicks <= TEST_CONNECTION_TICKS) {
      if (remainingTicks == TEST_CONNECTION_TICKS) {
        testConnections.clear();
      }
      testConnections.add(links.openTestConnection(longestSilent));
    }
  }

  private @Nullable Link compareSides(ReachabilityCounter ownReachability, List<RootWatch> rivals) {
    Side ownSide = new Side(ownReachability.getReachability(), localMember.getMember().logId());
    int ownCount = ownSide.reachability().getMemberCount();
    Link expectedWinner = null;
    Link winner = null;
    for (RootWatch rival : rivals) {
      Side otherSide = new Side(rival.getPublishedReachability(), rival.link.logId);
      int otherCount = otherSide.reachability().getMemberCount();
      if (SIDE_ORDER.compare(otherSide, ownSide) < 0) {
        if (otherCount > 1) {
          detector.extendMonitoring();
        }
        continue;
      }
      // The silence may be this replica's own delay in reading the acks.
      long silentTicks = rival.link.getSilentTicks(clock.getTick()) - stalls.getStallMarginTicks();
      if (silentTicks < 0) {
        continue;
      }
      ownReachability.includeAllMembers();
      // One member of tolerance, for a join that only the other side has seen.
      boolean overlaps = ownCount + otherCount > table.getRing().size() + 1;
      long minSilentTicks = getMinSilentTicks(rival.link, ownCount);
      if (testConnections.stream().anyMatch(BooleanSupplier::getAsBoolean)) {
        minSilentTicks += RETRANSMISSION_TICKS;
      }
      if (ownReachability.isSettled()
          && silentTicks >= Math.max(minSilentTicks, overlaps ? OVERLAP_YIELD_TICKS : 0)) {
        winner = rival.link;
      }
      // A sample loses to the full count of one slow member. Reporting that would spread to every
      // replica, and all would probe it.
      // Its receivers wait for the last suspicion timeout themselves.
      if (!overlaps
          && isConfirmed()
          && ownReachability.isUnbiased()
          && (links.isReportedWinner(rival.link)
              || silentTicks >= minSilentTicks - clock.suspicionTicks)) {
        expectedWinner = rival.link;
      }
    }
    if (expectedWinner != null) {
      reportWinner(expectedWinner);
    }
    return winner;
  }

  private long getMinSilentTicks(Link rival, int ownCount) {
    if (links.isRotatingKeys()) {
      // Every connection is set up again, which waits for store requests of both sides.
      return COLD_ISOLATED_YIELD_TICKS;
    }
    // Links may stall for as long as a process.
    long toleratedTicks = clock.suspicionTicks + clock.sealWaitTicks;
    if (links.isReportedWinner(rival)) {
      // The rival had been silent to the reporter for at least the seal wait.
      return links.getWinnerReportAgeTicks() >= clock.suspicionTicks
          ? clock.suspicionTicks
          : toleratedTicks;
    }
    if (isConfirmed()) {
      return toleratedTicks;
    }
    return ownCount == 1 ? COLD_ISOLATED_YIELD_TICKS : COLD_YIELD_TICKS;
  }

  /**
   * A replica whose peers were all on its own side has lost no link, and relies on their reports.
   */
  private boolean isConfirmed() {
    return lostWarmLink || clock.getTicksSince(links.getLastPartitionReportTick()) <= REPORT_TICKS;
  }

  private void reportWinner(Link winner) {
    for (Member peer : overlay.getPeers()) {
      links.reportWinner(links.getLink(peer), winner.logId);
    }
  }

  private void endReachabilityCount() {
    lostWarmLink = false;
    reachability = null;
    // A count from before a partition would make both of its sides yield.
    host.setReachability(Reachability.getDefaultInstance());
  }
}
