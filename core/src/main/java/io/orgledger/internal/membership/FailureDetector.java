package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static io.orgledger.internal.peer.TickClock.PING_INTERVAL_TICKS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides, for the life of one open log, which members are pinged, suspected and sealed. */
final class FailureDetector implements RootWatch.Policy {
  private static final int FINGER_PING_INTERVAL_TICKS = 10;

  /** Each member that is presumed dead extends the monitored part of the ring by this many. */
  private static final int EXPANSION_FACTOR = 4;

  /** Time for a relayed ping. The root's read and a fence take about as long. */
  private static final long REFUSAL_WAIT_NANOS = MILLISECONDS.toNanos(40);

  /**
   * Each further monitor of a refusing member waits this much longer. That covers a fence with
   * tombstones, whose 100 reads all monitors would otherwise repeat.
   */
  private static final long REFUSAL_RANK_TICKS = 3;

  /**
   * Time for a fence with tombstones. It ends the stream of a writer that stalls almost too long.
   */
  private static final int FENCE_LEAD_TICKS = 2;

  /** Members other than ring monitors wait for 1 to 2 times this, so that few read the root. */
  private static final int NON_MONITOR_DELAY_TICKS = 15;

  /** Far above the longest run of one side's members that a random ring has in an even split. */
  private static final int PARTITION_DISTANCE_LIMIT = 16;

  /**
   * No write waits for the seal of a standby, which has no keys. Its cold JVM can stall before the
   * first ack, which would have asked for an extension.
   */
  private static final int STANDBY_EXTENSION_TICKS = 50;

  private static final int MUTUAL_PING_TICKS = 10;
  private static final int MAX_CONCURRENT_READ_COUNT = 64;

  private final Scheduler scheduler;
  private final TickClock clock;
  private final LocalMember localMember;
  private final MemberTable table;
  private final Metrics metrics;
  private final LogSealer sealer;
  private final HeartbeatRequest challenge;
  private final Overlay overlay;
  private final PeerLinks links;
  private final RootHeartbeat heartbeat;
  private final MonitorRanks ranks;
  private final Map<Long, RootWatch> watches = new LinkedHashMap<>();

  /** For each refused neighbor whose short wait is over, the ack count at the refusal. */
  private final Map<Long, Long> refusalAckCounts = new HashMap<>();

  private final long nonMonitorDelayTicks;
  private long lastExtensionTick = NEVER;

  FailureDetector(
      Scheduler scheduler,
      TickClock clock,
      LocalMember localMember,
      MemberTable table,
      Metrics metrics,
      Overlay overlay,
      PeerLinks links,
      LogSealer sealer,
      HeartbeatRequest challenge,
      RootHeartbeat heartbeat) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.localMember = localMember;
    this.table = table;
    this.metrics = metrics;
    this.overlay = overlay;
    this.links = links;
    this.sealer = sealer;
    this.challenge = challenge;
    this.heartbeat = heartbeat;
    ranks = new MonitorRanks(localMember, overlay, links);
    nonMonitorDelayTicks =
        scheduler.getRandom().nextLong(NON_MONITOR_DELAY_TICKS, 2 * NON_MONITOR_DELAY_TICKS);
  }

  Collection<RootWatch> getWatches() {
    return watches.values();
  }

  void stop() {
    watches.values().forEach(RootWatch::cancel);
    watches.clear();
  }

  boolean isSilent(Link link) {
    return link.isSilent(clock);
  }

  /** See {@link Membership#isSuspected}. A tick earlier than a watch, since it seals nothing. */
  boolean isSuspected(long logId) {
    Member member = table.getRing().get(logId);
    if (member == null) {
      return false;
    }
    Link link = links.getLink(member);
    return link.getSilentTicks(clock.getTick()) >= clock.suspicionTicks - 1
        || link.refused
        || link.storeLost;
  }

  /** Monitors past the members of a losing side, so that all their seals are seen at once. */
  void extendMonitoring() {
    lastExtensionTick = clock.getTick();
  }

  /**
   * Returns whether a peer, or one of the next members of the ring, may run beyond a partition.
   * Probes those members once all peers are reached, since all peers may be starting too.
   */
  boolean probeUnreachedMembers() {
    if (overlay.getPeers().stream().anyMatch(this::isUnreached)) {
      return true;
    }
    List<Member> unreachedMembers =
        overlay.listSuccessors(ReachabilityCounter.SAMPLE_SIZE).stream()
            .filter(this::isUnreached)
            .toList();
    unreachedMembers.forEach(member -> links.probe(links.getLink(member)));
    return !unreachedMembers.isEmpty();
  }

  /** Returns whether it has never answered, and its root is neither stalled nor unreadable. */
  private boolean isUnreached(Member member) {
    RootWatch watch = watches.get(member.logId());
    boolean isDead =
        watch != null
            && (watch.isUnreadable()
                || watch.hasReadTimedOut()
                || watch.getStalledTicks() >= challenge.getAnswerTicks());
    return !isDead && links.getLink(member).lastAckTick == NEVER;
  }

  void onTick() {
    Set<Link> suspects = new LinkedHashSet<>();
    monitorRingSide(suspects, /* ascending= */ true);
    monitorRingSide(suspects, /* ascending= */ false);
    suspects.addAll(watchRefusingMembers());
    for (Member peer : overlay.getPeers()) {
      Link link = links.getLink(peer);
      links.monitor(link, FINGER_PING_INTERVAL_TICKS, /* isNeighbor= */ false);
      suspectAfterDelay(suspects, link);
    }
    Member reportedWinner = links.findReportedWinner();
    if (reportedWinner != null) {
      Link link = links.getLink(reportedWinner);
      links.monitor(link, PING_INTERVAL_TICKS, /* isNeighbor= */ false);
      if (link.getSilentTicks(clock.getTick()) > 0) {
        suspects.add(link);
      }
    }
    links.getProbedLinks().forEach(link -> suspectAfterDelay(suspects, link));
    updateWatches(suspects);
  }

  /** Notes that the process of {@code logId} seems to be gone, which can also lower other ranks. */
  void onRefused(long logId) {
    refusalAckCounts.remove(logId);
    RootWatch watch = watches.get(logId);
    if (watch != null) {
      watch.refusalTick = NEVER;
    }
    watchRefusingMembers().forEach(link -> startWatch(link).sealIfDue());
  }

  /** Returns the monitored members that refuse connections, each with its short wait started. */
  private List<Link> watchRefusingMembers() {
    List<Link> refusingLinks = new ArrayList<>();
    for (Link link : ranks.computeRanks().keySet()) {
      // The first ping to a member behind a dead one shows whether that run continues.
      if (overlay.getNeighbors().stream().noneMatch(member -> member.logId() == link.logId)) {
        links.monitor(link, PING_INTERVAL_TICKS, /* isNeighbor= */ false);
      }
      if (link.refused) {
        refusingLinks.add(link);
        startRefusalWait(startWatch(link));
      }
    }
    return refusingLinks;
  }

  private void startRefusalWait(RootWatch watch) {
    if (watch.refusalTick != NEVER) {
      return;
    }
    watch.refusalTick = clock.getTick();
    watch.readRoot();
    links.searchRelays(watch.link);
    long ackCount = links.getAckCount();
    pingMembers(overlay.getPeers());
    scheduleWhileRefused(
        watch,
        REFUSAL_WAIT_NANOS / 2,
        () -> {
          if (!reachesHalfOf(overlay.getPeers(), ackCount)) {
            pingMembers(listSample());
          }
        });
    scheduleWhileRefused(
        watch,
        REFUSAL_WAIT_NANOS,
        () -> {
          refusalAckCounts.put(watch.link.logId, ackCount);
          watch.sealIfDue();
        });
    // Busy peers may answer later, and the next tick can be further away.
    scheduleWhileRefused(watch, 2 * REFUSAL_WAIT_NANOS, watch::sealIfDue);
  }

  /** After the loss of a third of a fleet, one monitor in six has lost half of its eight peers. */
  private List<Member> listSample() {
    return overlay.listSuccessors(ReachabilityCounter.SAMPLE_SIZE);
  }

  private void pingMembers(List<Member> members) {
    members.forEach(member -> links.pingOnce(links.getLink(member), /* reportsPartition= */ false));
  }

  private void scheduleWhileRefused(RootWatch watch, long delayNanos, Runnable task) {
    long logId = watch.link.logId;
    scheduler.schedule(
        delayNanos,
        () -> {
          if (watch.equals(watches.get(logId)) && watch.link.refused && table.isLive(logId)) {
            task.run();
          }
        });
  }

  /** Pings the nearest members, and goes past dead ones, so that a mass failure takes one wave. */
  private void monitorRingSide(Set<Link> suspects, boolean ascending) {
    long selfLogId = localMember.getMember().logId();
    long position = selfLogId;
    int aliveCount = 0;
    boolean isExtended = clock.getTicksSince(lastExtensionTick) <= PeerLinks.RECENT_ACK_TICKS;
    int distanceLimit = isExtended ? PARTITION_DISTANCE_LIMIT : Overlay.NEIGHBORS_PER_SIDE;
    for (int distance = 0;
        distance < distanceLimit && aliveCount < Overlay.NEIGHBORS_PER_SIDE;
        distance++) {
      Member member = overlay.findNextMember(position, ascending);
      if (member == null || member.logId() == selfLogId) {
        return;
      }
      position = member.logId();
      Link link = links.getLink(member);
      links.monitor(
          link, getPingIntervalTicks(ascending, distance), distance < Overlay.NEIGHBORS_PER_SIDE);
      if (isSilent(link)) {
        suspects.add(link);
      }
      RootWatch watch = watches.get(position);
      if (isExtended) {
        aliveCount += clock.getTicksSince(link.lastAckTick) <= PeerLinks.RECENT_ACK_TICKS ? 1 : 0;
      } else if (!isSilent(link) && link.storeLost) {
        // A member without the store cannot seal its own neighbors.
        distanceLimit++;
      } else if (!isSilent(link)) {
        aliveCount += link.lastAckTick == NEVER ? 0 : 1;
      } else if (watch != null && watch.isAdvancing()) {
        aliveCount++;
      } else if (watch != null && watch.isPresumedDead()) {
        distanceLimit += EXPANSION_FACTOR;
      }
    }
  }

  /**
   * Silence counts from the first unanswered ping, so the monitor that seals first pings twice as
   * often, and the two that seal last half as often.
   */
  private static int getPingIntervalTicks(boolean ascending, int distance) {
    if (distance == 0 && ascending) {
      return PING_INTERVAL_TICKS / 2;
    }
    return distance == Overlay.NEIGHBORS_PER_SIDE - 1
        ? 2 * PING_INTERVAL_TICKS
        : PING_INTERVAL_TICKS;
  }

  private void suspectAfterDelay(Set<Link> suspects, Link link) {
    if (link.getSilentTicks(clock.getTick()) >= nonMonitorDelayTicks) {
      suspects.add(link);
    }
  }

  private void updateWatches(Set<Link> suspects) {
    int readCount = 0;
    for (Iterator<RootWatch> iterator = watches.values().iterator(); iterator.hasNext(); ) {
      RootWatch watch = iterator.next();
      if (!suspects.contains(watch.link)) {
        watch.cancel();
        iterator.remove();
        refusalAckCounts.remove(watch.link.logId);
      } else if (watch.isRequestInFlight()) {
        readCount++;
      }
    }
    for (Link link : suspects) {
      RootWatch watch = startWatch(link);
      if (!watch.isUnreadable()) {
        // This is both the proof that the store works and the defense against the suspect, which
        // may be alive and watching this replica's root.
        heartbeat.requestCommit();
      }
      watch.sealIfDue();
      if (readCount < MAX_CONCURRENT_READ_COUNT && watch.isReadDue()) {
        readCount++;
        watch.readRoot();
      }
    }
  }

  private RootWatch startWatch(Link link) {
    RootWatch watch = watches.get(link.logId);
    if (watch == null) {
      long silenceStartTick = clock.getTick() - link.getSilentTicks(clock.getTick());
      boolean isMutual = silenceStartTick - link.lastNeighborPingTick <= MUTUAL_PING_TICKS;
      watch = new RootWatch(clock, sealer, challenge, heartbeat, this, link, isMutual);
      watches.put(link.logId, watch);
      metrics.getCounter("suspicions_total").increment();
    }
    return watch;
  }

  @Override
  public LogSealer.@Nullable Reason findSealReason(RootWatch watch) {
    Link link = watch.link;
    Long refusalAckCount = refusalAckCounts.get(link.logId);
    if (link.refused
        && refusalAckCount != null
        && !watch.hasAdvancedTwice()
        && isRefusalConclusive(link)
        && clock.getTicksSince(watch.refusalTick) >= REFUSAL_RANK_TICKS * ranks.findRank(link)
        && (reachesHalfOf(overlay.getPeers(), refusalAckCount)
            || reachesHalfOf(listSample(), refusalAckCount))) {
      return LogSealer.Reason.REFUSED;
    }
    return isSilent(link) && getRemainingTicks(watch) <= 0 ? LogSealer.Reason.SUSPECTED : null;
  }

  @Override
  public boolean expectsSeal(RootWatch watch) {
    Link link = watch.link;
    return ranks.findRank(link) == 0
        && ((link.refused && !watch.hasAdvancedTwice() && isRefusalConclusive(link))
            || (isSilent(link) && getRemainingTicks(watch) <= FENCE_LEAD_TICKS));
  }

  /** Returns for how many more healthy ticks the root of a silent member must stay unchanged. */
  private long getRemainingTicks(RootWatch watch) {
    Link link = watch.link;
    // Monitors act one after another, so that one put usually suffices.
    long extensionTicks =
        Math.max(link.sealWaitExtensionTicks, isStandby(link) ? STANDBY_EXTENSION_TICKS : 0);
    long stalledTicks = watch.getStalledTicks() - extensionTicks - ranks.findRank(link);
    long waitTicks = watch.isMutual ? clock.sealWaitTicks : challenge.getAnswerTicks();
    return waitTicks - stalledTicks;
  }

  /** A listing gives every member that state, but no start time. */
  private boolean isStandby(Link link) {
    Member member = table.getRing().get(link.logId);
    return member != null
        && member.state() == Member.State.STANDBY
        && member.targetPeriod().startMillis() != 0;
  }

  /** Returns false if the refusal may come from a firewall, or from an outdated DNS record. */
  private boolean isRefusalConclusive(Link link) {
    boolean mayHaveOtherAddress =
        link.lastAckTick == NEVER
            && clock.getTicksSince(link.lastNeighborPingTick) <= MUTUAL_PING_TICKS;
    return !mayHaveOtherAddress
        && overlay.getPeers().stream().map(links::getLink).noneMatch(Link::isFirewalled);
  }

  /** A replica behind a rejecting firewall sees every peer refuse, and must not seal them all. */
  private boolean reachesHalfOf(List<Member> members, long sinceAckCount) {
    int reachedCount = 1;
    for (Member member : members) {
      reachedCount += links.getLink(member).lastAckNumber > sinceAckCount ? 1 : 0;
    }
    return 2 * reachedCount >= members.size() + 1;
  }
}
