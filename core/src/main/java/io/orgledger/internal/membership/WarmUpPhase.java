package io.orgledger.internal.membership;

import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a new log stops being a standby. Until then no key is placed on it, so its JVM
 * compiles and it connects to every member while no write waits for either.
 */
final class WarmUpPhase {
  /** Members that answer pings, but send no states in this time, are starting too. */
  private static final int MAX_ANSWER_TICKS = 10;

  /** The last quarter of the standby is for the handshakes that the last pings start. */
  private static final double CONNECT_FRACTION = 0.75;

  /** Twice as many handshakes saturate a cold core, so a large fleet has a longer standby. */
  private static final int MAX_PINGS_PER_TICK = 5;

  private final TickClock clock;

  private final MemberTable table;
  private final Gossip gossip;
  private final PeerLinks links;
  private final FailureDetector detector;
  private final long standbyTicks;
  private final long startTick;
  private final Queue<Long> unconnectedLogIds;
  private final long pingsPerTick;

  WarmUpPhase(
      TickClock clock,
      LocalMember localMember,
      MemberTable table,
      Gossip gossip,
      PeerLinks links,
      FailureDetector detector,
      long standbyNanos) {
    this.clock = clock;

    this.table = table;
    this.gossip = gossip;
    this.links = links;
    this.detector = detector;

    startTick = clock.getTick();
    // Starting after its own position keeps the replicas of one deploy from meeting the same peers.
    long logId = localMember.getMember().logId();
    unconnectedLogIds = new ArrayDeque<>(table.getRing().tailMap(logId, false).keySet());
    unconnectedLogIds.addAll(table.getRing().headMap(logId).keySet());
    int peerCount = unconnectedLogIds.size();
    long connectTicks = (long) (peerCount / (MAX_PINGS_PER_TICK * CONNECT_FRACTION));
    standbyTicks = standbyNanos == 0 ? 0 : Math.max(clock.toTicks(standbyNanos), connectTicks);
    pingsPerTick = 1 + (long) (peerCount / (1 + standbyTicks * CONNECT_FRACTION));
  }

  /** Returns whether the table has the members' states, which a listing does not give. */
  boolean knowsStates() {
    return gossip.hasStatesOfFleet()
        || table.getRing().size() == 1
        || (clock.getTicksSince(startTick) >= MAX_ANSWER_TICKS
            && !detector.probeUnreachedMembers());
  }

  /** Returns the state that this log should advance to now, or null if it stays. */
  Member.@Nullable State findNextState() {
    if (!knowsStates()) {
      return null;
    }
    if (standbyTicks == 0 || isColdStart()) {
      return Member.State.JOINED;
    }
    return clock.getTicksSince(startTick) >= standbyTicks ? Member.State.JOINING : null;
  }

  /**
   * Too few members take keys to serve the fleet's requests. Joiners count among those, or a quick
   * deploy would end their joins early and give each its whole load without its keys. The sealed
   * logs show the size of a fleet that has restarted. Without them its later half would be
   * standbys, while the earlier half takes over all keys and then has to hand half of them off.
   */
  private boolean isColdStart() {
    return Math.max(countMembers(Member.State.STANDBY), countMembers(Member.State.SEALED))
        >= countMembers(Member.State.JOINING) + countMembers(Member.State.JOINED);
  }

  private long countMembers(Member.State state) {
    return table.getMembers().stream()
        .filter(member -> member.isPrimary() && member.state() == state)
        .count();
  }

  /**
   * Opens this tick's share of the connections. A log that has skipped its standby opens them on
   * every second tick, since the survivors of a crash have no CPU to spare for handshakes.
   */
  void connectToMembers(Member.State state) {
    long pingCount = state == Member.State.STANDBY ? pingsPerTick : clock.getTick() % 2;
    for (int count = 0; count < pingCount && !unconnectedLogIds.isEmpty(); count++) {
      Member member = table.getRing().get(unconnectedLogIds.remove());
      if (member != null) {
        links.pingOnce(links.getLink(member), /* reportsPartition= */ false);
      }
    }
  }
}
