package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.Throttle;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.AdvertisementUpdate;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.MemberUpdates;
import io.orgledger.internal.proto.PeerMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Floods each change over the overlay, and exchanges whole tables with a peer that differs. */
final class Gossip {
  private static final long FLUSH_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** When the fleet's load rises, a third of the members change their load classes. */
  private static final long LOAD_CLASS_FLUSH_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Tables differ for a moment while a change spreads, which needs no repair. */
  private static final int QUIET_TICKS = 3;

  private static final int MIN_SYNC_INTERVAL_TICKS = 10;
  private static final int MAX_MISMATCH_TICKS = 20;

  private final TickClock clock;
  private final LocalMember localMember;
  private final MemberTable table;
  private final Overlay overlay;
  private final PeerLinks links;
  private final Throttle flushThrottle;
  private final Throttle loadClassThrottle;
  private final Metrics.Counter syncCounter;
  private final Map<Long, Member> pendingChanges = new LinkedHashMap<>();
  private final Map<Long, Advertisement> pendingLoadClasses = new LinkedHashMap<>();

  /** Members known only from a listing; their announcement must still be passed on. */
  private final Set<Long> unannouncedLogIds = new HashSet<>();

  private long lastChangeTick = NEVER;
  private long lastMatchTick = NEVER;
  private long lastSyncTick = NEVER;
  private boolean hasStatesOfFleet;

  Gossip(
      Scheduler scheduler,
      TickClock clock,
      LocalMember localMember,
      MemberTable table,
      Metrics metrics,
      Overlay overlay,
      PeerLinks links) {
    this.clock = clock;
    this.localMember = localMember;
    this.table = table;
    this.overlay = overlay;
    this.links = links;
    flushThrottle = new Throttle(scheduler, FLUSH_INTERVAL_NANOS, this::flushChanges);
    loadClassThrottle =
        new Throttle(scheduler, LOAD_CLASS_FLUSH_INTERVAL_NANOS, this::flushChanges);
    syncCounter = metrics.getCounter("member_syncs_total");
    table.addListener(this::onMemberChanged);
  }

  /** Announces this replica's new log, and asks the first peer that answers for the states. */
  void announceSelf() {
    spreadChange(localMember.getMember());
    lastChangeTick = NEVER;
    lastSyncTick = NEVER;
    lastMatchTick = NEVER;
    hasStatesOfFleet = false;
  }

  /** Returns whether a joining or joined peer has shown its table since {@link #announceSelf}. */
  boolean hasStatesOfFleet() {
    return hasStatesOfFleet;
  }

  void flushChanges() {
    if (pendingChanges.isEmpty() && pendingLoadClasses.isEmpty()) {
      return;
    }
    MemberUpdates.Builder builder =
        buildUpdates(MemberUpdates.Kind.GOSSIP, pendingChanges.values()).toBuilder();
    pendingLoadClasses.forEach(
        (logId, advertisement) ->
            builder.addAdvertisements(
                AdvertisementUpdate.newBuilder()
                    .setLogId(logId)
                    .setAdvertisement(MemberCodec.toRecord(advertisement))));
    MemberUpdates updates = builder.build();
    pendingChanges.clear();
    pendingLoadClasses.clear();
    for (Member peer : overlay.getPeers()) {
      // While its log opens, a replica may know that log as another member.
      if (!peer.address().equals(localMember.getMember().address())) {
        sendUpdates(peer, updates);
      }
    }
  }

  /** Tells the process that wrote a sealed log about the seal, at most once per tick. */
  void notifySealedMember(Member member) {
    Link link = links.getLink(member);
    if (link.lastCorrectionTick != clock.getTick()) {
      link.lastCorrectionTick = clock.getTick();
      sendUpdates(member, buildUpdates(MemberUpdates.Kind.GOSSIP, List.of(member)));
    }
  }

  /** Only overlay peers count, or all who probe a slow member would send it their whole tables. */
  void compareDigest(Member peer, long digest) {
    if (overlay.getPeers().stream().noneMatch(member -> member.logId() == peer.logId())) {
      return;
    }
    if (digest == table.getDigest()) {
      lastMatchTick = clock.getTick();
      hasStatesOfFleet |= provesKnownStates(peer);
    } else if (clock.getTicksSince(lastSyncTick) >= MIN_SYNC_INTERVAL_TICKS
        && (clock.getTicksSince(lastChangeTick) >= QUIET_TICKS
            || clock.getTicksSince(lastMatchTick) >= MAX_MISMATCH_TICKS)) {
      lastSyncTick = clock.getTick();
      syncCounter.increment();
      sendUpdates(peer, buildUpdates(MemberUpdates.Kind.SYNC_REQUEST, table.getMembers()));
    }
  }

  void onUpdates(Member sender, MemberUpdates updates) {
    boolean isFirstTable =
        updates.getKind() == MemberUpdates.Kind.SYNC_RESPONSE && !hasStatesOfFleet;
    List<Member> facts = new ArrayList<>(updates.getMembersCount());
    for (MemberRecord record : updates.getMembersList()) {
      Member fact = MemberCodec.fromRecord(record);
      facts.add(fact);
      table.merge(fact, isFirstTable ? MemberTable.Source.FIRST_TABLE : MemberTable.Source.PEER);
      if (updates.getKind() == MemberUpdates.Kind.GOSSIP
          && unannouncedLogIds.contains(fact.logId())) {
        spreadChange(fact);
      }
    }
    for (AdvertisementUpdate update : updates.getAdvertisementsList()) {
      Member known = table.findMember(update.getLogId());
      // Each change arrives from about eight peers.
      if (known != null
          && update.getAdvertisement().getRevision() > known.advertisement().revision()) {
        table.merge(
            known.withAdvertisement(MemberCodec.fromRecord(update.getAdvertisement())),
            MemberTable.Source.PEER);
      }
    }
    if (updates.getKind() != MemberUpdates.Kind.GOSSIP) {
      hasStatesOfFleet |= provesKnownStates(sender);
    }
    if (updates.getKind() == MemberUpdates.Kind.SYNC_REQUEST) {
      answerSyncRequest(sender, facts);
    }
  }

  /** A log also reaches the later states if it drains or is sealed while it starts. */
  private static boolean provesKnownStates(Member peer) {
    return peer.state() == Member.State.JOINING || peer.state() == Member.State.JOINED;
  }

  private void answerSyncRequest(Member sender, List<Member> facts) {
    List<Member> missing = new ArrayList<>();
    Set<Long> mentionedLogIds = new HashSet<>();
    for (Member fact : facts) {
      mentionedLogIds.add(fact.logId());
      Member known = table.findMember(fact.logId());
      if (known != null && known.isLaterThan(fact)) {
        missing.add(known);
      }
    }
    for (Member known : table.getMembers()) {
      if (!mentionedLogIds.contains(known.logId())) {
        missing.add(known);
      }
    }
    sendUpdates(sender, buildUpdates(MemberUpdates.Kind.SYNC_RESPONSE, missing));
  }

  private void onMemberChanged(Member member, MemberTable.Source source) {
    lastChangeTick = clock.getTick();
    if (source == MemberTable.Source.FIRST_TABLE) {
      // The fleet has these states already.
      unannouncedLogIds.remove(member.logId());
    } else if (source == MemberTable.Source.PEER_LOAD_CLASS) {
      pendingLoadClasses.put(member.logId(), member.advertisement());
      loadClassThrottle.requestRun();
    } else if (source != MemberTable.Source.LISTING) {
      spreadChange(member);
    } else if (member.state() == Member.State.STANDBY) {
      unannouncedLogIds.add(member.logId());
    }
  }

  private void spreadChange(Member member) {
    unannouncedLogIds.remove(member.logId());
    pendingChanges.put(member.logId(), member);
    flushThrottle.requestRun();
  }

  private void sendUpdates(Member target, MemberUpdates updates) {
    links.send(links.getLink(target), PeerMessage.newBuilder().setUpdates(updates));
  }

  private static MemberUpdates buildUpdates(MemberUpdates.Kind kind, Collection<Member> members) {
    MemberUpdates.Builder updates = MemberUpdates.newBuilder().setKind(kind);
    members.forEach(member -> updates.addMembers(MemberCodec.toRecord(member)));
    return updates.build();
  }
}
