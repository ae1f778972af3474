package io.orgledger.internal.membership;

import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.placement.Member;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The order in which the ring monitors of a member seal its log: its predecessor has rank 0, its
 * successor rank 1, and so on. Members that refuse connections have no rank. After a mass failure
 * each dead log therefore still has one first monitor, also in the middle of a run of dead members.
 */
final class MonitorRanks {
  /** The rank of a replica that is no monitor of a member. */
  static final int NO_RANK = 2 * Overlay.NEIGHBORS_PER_SIDE;

  /** Bounds the work of a replica to which all members refuse connections. */
  private static final int MAX_DISTANCE = 8;

  private final LocalMember localMember;
  private final Overlay overlay;
  private final PeerLinks links;

  MonitorRanks(LocalMember localMember, Overlay overlay, PeerLinks links) {
    this.localMember = localMember;
    this.overlay = overlay;
    this.links = links;
  }

  /** Returns the rank of this replica among the monitors of {@code link}, or {@link #NO_RANK}. */
  int findRank(Link link) {
    return computeRanks().getOrDefault(link, NO_RANK);
  }

  /** Returns the rank of this replica for each member that it monitors. */
  Map<Link, Integer> computeRanks() {
    Map<Link, Integer> ranks = new LinkedHashMap<>();
    addRingSide(ranks, /* ascending= */ true);
    addRingSide(ranks, /* ascending= */ false);
    return ranks;
  }

  private void addRingSide(Map<Link, Integer> ranks, boolean ascending) {
    long selfLogId = localMember.getMember().logId();
    long position = selfLogId;
    int rank = ascending ? 0 : 1;
    for (int distance = 0; distance < MAX_DISTANCE && rank < NO_RANK; distance++) {
      Member member = overlay.findNextMember(position, ascending);
      if (member == null || member.logId() == selfLogId) {
        return;
      }
      position = member.logId();
      Link link = links.getLink(member);
      ranks.merge(link, rank, Math::min);
      rank += link.refused ? 0 : 2;
    }
  }
}
