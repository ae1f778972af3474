package io.orgledger.internal.membership;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.OwnershipMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a new log stops being a standby. Until then no key is placed on it, so its JVM
 * compiles and it connects to every member while no write waits for either.
 */
final class WarmUpPhase {
  /** Members that answer pings, but send no states in this time, are starting too. */
  private static final int MAX_ANSWER_TICKS = 10;

  /**
   * The handshakes that may be in progress. They share a thread with pings, and this many take it
   * for about 40 ms.
   */
  private static final int MAX_HANDSHAKE_COUNT = 32;

  /** A member that is probed has one connection attempt after another. */
  private static final int HANDSHAKE_TIMEOUT_TICKS = 10;

  private final TickClock clock;
  private final MemberTable table;
  private final Gossip gossip;
  private final PeerLinks links;
  private final FailureDetector detector;
  private final long standbyTicks;
  private final long startTick;

  /** A member that has taken keys since before this time has not started with this replica. */
  private final long coldStartMillis;

  private final Queue<Long> unconnectedLogIds;
  private final Queue<Long> unpingedLogIds;
  private final List<Handshake> handshakes = new ArrayList<>();

  private record Handshake(Member member, long startTick) {}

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
    coldStartMillis =
        localMember.getMember().targetPeriod().startMillis() - NANOSECONDS.toMillis(standbyNanos);
    standbyTicks = standbyNanos == 0 ? 0 : clock.toTicks(standbyNanos);
    // Starting after its own position keeps the replicas of one deploy from meeting the same peers.
    long logId = localMember.getMember().logId();
    unconnectedLogIds = new ArrayDeque<>(table.getRing().tailMap(logId, false).keySet());
    unconnectedLogIds.addAll(table.getRing().headMap(logId).keySet());
    unpingedLogIds = new ArrayDeque<>(unconnectedLogIds);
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
    return clock.getTicksSince(startTick) >= standbyTicks && isConnected()
        ? Member.State.JOINING
        : null;
  }

  /** Returns whether the handshake with each member has succeeded, failed or timed out. */
  boolean isConnected() {
    return unconnectedLogIds.isEmpty() && handshakes.isEmpty();
  }

  /**
   * Too few members hold keys to serve the fleet's requests. Joiners count among those, or a quick
   * deploy would end their joins early and give each its whole load without its keys. The sealed
   * logs show the size of a fleet that has restarted. Without them its later half would be
   * standbys, while the earlier half takes over all keys and then has to hand half of them off. The
   * standbys show the size of a new fleet, unless a member has served for longer than a standby
   * lasts: that member holds keys, whose requests must reach it first.
   */
  private boolean isColdStart() {
    long targetCount = countMembers(Member.State.JOINING) + countMembers(Member.State.JOINED);
    return countMembers(Member.State.SEALED) >= targetCount
        || (countMembers(Member.State.STANDBY) >= targetCount && !hasEstablishedMember());
  }

  private boolean hasEstablishedMember() {
    return table.getRing().values().stream()
        .anyMatch(
            member ->
                (member.state() == Member.State.JOINING || member.state() == Member.State.JOINED)
                    && member.targetPeriod().startMillis() < coldStartMillis);
  }

  private long countMembers(Member.State state) {
    return table.getMembers().stream()
        .filter(member -> member.isPrimary() && member.state() == state)
        .count();
  }

  /**
   * Opens this tick's share of the connections. A standby opens one to each member, which carries
   * the ownership messages of both sides. Afterwards a ping on every second tick has each member
   * open the connection for its own pings and acks. A log that has skipped its standby only pings,
   * since the survivors of a crash have no CPU to spare for handshakes.
   */
  void connectToMembers(Member.State state) {
    if (state == Member.State.STANDBY) {
      startHandshakes();
    } else if (clock.getTick() % 2 == 1 && !unpingedLogIds.isEmpty()) {
      Member member = table.getRing().get(unpingedLogIds.remove());
      if (member != null) {
        links.pingOnce(links.getLink(member), /* reportsPartition= */ false);
      }
    }
  }

  private void startHandshakes() {
    handshakes.removeIf(
        handshake ->
            !links.isConnecting(handshake.member())
                || clock.getTicksSince(handshake.startTick()) >= HANDSHAKE_TIMEOUT_TICKS);
    while (handshakes.size() < MAX_HANDSHAKE_COUNT && !unconnectedLogIds.isEmpty()) {
      Member member = table.getRing().get(unconnectedLogIds.remove());
      if (member != null) {
        links.sendOwnershipMessage(member, OwnershipMessage.getDefaultInstance());
        handshakes.add(new Handshake(member, clock.getTick()));
      }
    }
  }
}
