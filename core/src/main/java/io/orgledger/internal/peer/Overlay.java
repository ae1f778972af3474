package io.orgledger.internal.peer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.internal.placement.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The few peers that a replica keeps in contact with. Live members form a ring by log id. The
 * neighbors on the ring monitor each other, and pseudo-random fingers give gossip a logarithmic
 * diameter. One membership change alters the peers of only a few replicas.
 */
public final class Overlay {
  public static final int NEIGHBORS_PER_SIDE = 2;
  private static final int FINGER_COUNT = 4;

  private final LocalMember localMember;
  private final MemberTable table;
  private @Nullable Peers peers;

  private record Peers(long selfLogId, List<Member> neighbors, List<Member> all) {}

  public Overlay(LocalMember localMember, MemberTable table) {
    this.localMember = localMember;
    this.table = table;
    table.addListener((member, source) -> peers = null);
  }

  /** Returns the ring neighbors, nearest first, alternating between the two sides. */
  public List<Member> getNeighbors() {
    return getCurrentPeers().neighbors();
  }

  /** Returns the ring neighbors, followed by the fingers. */
  public List<Member> getPeers() {
    return getCurrentPeers().all();
  }

  /** Returns the next live member after {@code logId} on the ring, or null if there is none. */
  public @Nullable Member findNextMember(long logId, boolean ascending) {
    NavigableMap<Long, Member> ring = table.getRing();
    Map.Entry<Long, Member> entry = ascending ? ring.higherEntry(logId) : ring.lowerEntry(logId);
    if (entry == null) {
      entry = ascending ? ring.firstEntry() : ring.lastEntry();
    }
    return entry == null ? null : entry.getValue();
  }

  /** Returns up to {@code limit} other live members, in ring order after this replica. */
  public List<Member> listSuccessors(int limit) {
    long selfLogId = localMember.getMember().logId();
    NavigableMap<Long, Member> ring = table.getRing();
    return Stream.concat(
            ring.tailMap(selfLogId, false).values().stream(),
            ring.headMap(selfLogId).values().stream())
        .limit(limit)
        .toList();
  }

  private Peers getCurrentPeers() {
    long selfLogId = localMember.getMember().logId();
    if (peers == null || peers.selfLogId() != selfLogId) {
      List<Member> selected = new ArrayList<>();
      long successorId = selfLogId;
      long predecessorId = selfLogId;
      for (int distance = 0; distance < NEIGHBORS_PER_SIDE; distance++) {
        successorId = selectNextMember(selected, successorId, /* ascending= */ true);
        predecessorId = selectNextMember(selected, predecessorId, /* ascending= */ false);
      }
      List<Member> neighbors = List.copyOf(selected);
      for (int index = 0; index < FINGER_COUNT; index++) {
        // Log ids are positive, so every negative position would select the same, lowest member.
        long position = Hashing.xxh3_64().hashLongLongToLong(selfLogId, index) & Long.MAX_VALUE;
        selectNextMember(selected, position, /* ascending= */ true);
      }
      peers = new Peers(selfLogId, neighbors, List.copyOf(selected));
    }
    return peers;
  }

  private long selectNextMember(List<Member> selected, long logId, boolean ascending) {
    Member member = findNextMember(logId, ascending);
    if (member == null) {
      return logId;
    }
    if (member.logId() != localMember.getMember().logId() && !selected.contains(member)) {
      selected.add(member);
    }
    return member.logId();
  }
}
