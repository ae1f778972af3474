package io.orgledger.internal.balance;

import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LoadReport;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The load of the other members, from their advertisements and the acks of the overlay peers. */
final class FleetObserver {
  private final TickClock clock;
  private final ObjectStore store;
  private final MembershipSettings settings;
  private final LocalMember localMember;
  private final MemberTable table;
  private final Overlay overlay;
  private final PeerLinks links;

  FleetObserver(
      TickClock clock,
      ObjectStore store,
      MembershipSettings settings,
      LocalMember localMember,
      MemberTable table,
      Overlay overlay,
      PeerLinks links) {
    this.clock = clock;
    this.store = store;
    this.settings = settings;
    this.localMember = localMember;
    this.table = table;
    this.overlay = overlay;
    this.links = links;
  }

  /**
   * Returns the members up to {@code maxClass} that could take a dominant key, by their classes.
   * Only the overlay peers report their loads, so other members count only if they are spare.
   */
  List<Long> rankSuccessors(LoadClass maxClass) {
    return Stream.concat(
            overlay.getPeers().stream().sorted(Comparator.comparingInt(this::estimateLoadPercent)),
            overlay.listSuccessors(Integer.MAX_VALUE).stream()
                .filter(peer -> peer.advertisement().loadClass() == LoadClass.SPARE))
        .filter(
            peer ->
                peer.isPrimary()
                    && hasWholeShare(peer)
                    && peer.advertisement().pinnedKeyHashes().isEmpty())
        .filter(peer -> peer.advertisement().loadClass().compareTo(maxClass) <= 0)
        .sorted(Comparator.comparing(peer -> peer.advertisement().loadClass()))
        .map(Member::logId)
        .distinct()
        .limit(KeyPins.MAX_PIN_COUNT)
        .toList();
  }

  private int estimateLoadPercent(Member peer) {
    LoadReport load = links.getLink(peer).load;
    return load == null || load.getHasBacklog()
        ? Integer.MAX_VALUE
        : YieldRule.estimateLoadPercent(load);
  }

  private boolean hasBacklog(Member peer) {
    Link link = links.getLink(peer);
    return (link.load != null && link.load.getHasBacklog())
        || link.getSilentTicks(clock.getTick()) > 0;
  }

  /** Returns whether the load of {@code peer} includes its share of all work. */
  private static boolean hasWholeShare(Member peer) {
    return peer.state() == Member.State.JOINED && !isYielding(peer);
  }

  private static boolean isYielding(Member peer) {
    return peer.advertisement().isReduced()
        || peer.advertisement().loadClass() == LoadClass.WITHDRAWN;
  }

  /** The ring neighbors are pinged often enough to show a backlog that is not advertised yet. */
  long countNeighborsWithBacklog() {
    return overlay.getNeighbors().stream()
        .filter(peer -> !peer.advertisement().isShedding() && hasBacklog(peer))
        .count();
  }

  YieldRule createYieldRule() {
    long logId = localMember.getMember().logId();
    return new YieldRule(
        logId,
        settings.weight().configured(),
        table.getMembers().stream()
            .filter(member -> member.isPrimary() && member.logId() != logId)
            .toList(),
        listLoads(
            peer ->
                hasWholeShare(peer) || (peer.state() == Member.State.JOINING && !isYielding(peer))),
        /* hasClaims= */ store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4));
  }

  /** Returns the loads that this replica compares its own with. */
  List<LoadReport> listJoinedLoads() {
    return listLoads(FleetObserver::hasWholeShare);
  }

  private List<LoadReport> listLoads(Predicate<Member> filter) {
    return overlay.getPeers().stream()
        .filter(filter)
        .map(peer -> links.getLink(peer).load)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean isHotElsewhere(long keyHash) {
    return table.getMembers().stream()
        .flatMap(member -> member.advertisement().hotKeys().stream())
        .anyMatch(key -> key.keyHash() == keyHash);
  }
}
