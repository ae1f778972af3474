package io.orgledger.internal.membership;

import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The addresses whose logs ended last. A replica that cannot list the members finds the new logs of
 * those processes by pinging them, since every ack names its sender's current log.
 */
final class FormerMembers {
  private static final int MAX_ADDRESS_COUNT = 16;
  private static final int PING_INTERVAL_TICKS = 5;

  private final TickClock clock;
  private final LocalMember localMember;
  private final PeerLinks links;
  private final Map<String, Member> membersByAddress = new LinkedHashMap<>();

  FormerMembers(TickClock clock, LocalMember localMember, MemberTable table, PeerLinks links) {
    this.clock = clock;
    this.localMember = localMember;
    this.links = links;
    table.addListener((member, source) -> onMemberChanged(member));
  }

  /** Runs at most once per tick. */
  void pingIfDue() {
    if (clock.getTick() % PING_INTERVAL_TICKS == 0) {
      for (Member member : membersByAddress.values()) {
        links.pingOnce(links.getLink(member), /* reportsPartition= */ false);
      }
    }
  }

  private void onMemberChanged(Member member) {
    String address = member.address();
    if (member.isLive() || address.isEmpty() || address.equals(localMember.getMember().address())) {
      return;
    }
    membersByAddress.remove(address);
    membersByAddress.put(address, member);
    if (membersByAddress.size() > MAX_ADDRESS_COUNT) {
      membersByAddress.remove(membersByAddress.keySet().iterator().next());
    }
  }
}
