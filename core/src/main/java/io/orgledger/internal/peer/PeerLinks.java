package io.orgledger.internal.peer;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static io.orgledger.internal.peer.TickClock.PING_INTERVAL_TICKS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Ack;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.Ping;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends messages and pings to members, and routes them through a relay where a link is cut. */
public final class PeerLinks {
  private static final int RELAY_SEARCH_TICKS = 2;
  private static final int RELAYS_PER_SEARCH = 4;

  /** After this much silence the member is probably dead, and pings and searches slow down. */
  private static final int LONG_SILENCE_TICKS = 20;

  private static final int SLOW_INTERVAL_TICKS = 10;
  private static final int RELAY_CANDIDATE_TICKS = 15;

  /** A member that was only paused answers on all paths at about the same time. */
  private static final int ROUTE_SWITCH_TICKS = 2;

  public static final int RECENT_ACK_TICKS = 5;

  /**
   * More probed links than this indicate overload, which pinging them all through relays would
   * sustain across the fleet (journal/measurements/scale.md). They are then probed a few at a time.
   */
  private static final int MAX_FULL_RATE_PROBES = 16;

  private static final int THROTTLED_PROBES_PER_TICK = 2;

  /**
   * A member that answers only through a relay indicates a cut link, not overload. Each allows this
   * many more probes, so their rate grows for as long as they find relays.
   */
  private static final int PROBES_PER_FOUND_RELAY = 2;

  /** Every member may probe the same slow one, so probes are spaced by one tick per this many. */
  private static final int MEMBERS_PER_PROBE_TICK = 32;

  /** Fills a jumbo frame. */
  private static final ByteString MAX_PADDING = ByteString.copyFrom(new byte[10_000]);

  /** Bounds the padded pings of an overloaded fleet, in which every member is reported. */
  private static final int PADDING_INTERVAL_TICKS = 50;

  private static final int MAX_IMMEDIATE_PING_COUNT = 3;
  private static final int IDLE_LINK_TICKS = 300;
  private static final int WINNER_REPORT_TICKS = 20;

  private final TickClock clock;
  private final LocalMember localMember;
  private final MemberTable table;
  private final Network network;
  private final LongConsumer onMessagesLost;
  private final LongConsumer onRefused;
  private final Metrics.Counter relayedCounter;
  private final Metrics.Counter messageCounter;
  private final Metrics.Counter byteCounter;
  private final Map<Long, Link> links = new LinkedHashMap<>();

  /** Links that are pinged until they answer on the direct path. */
  private final Set<Link> probedLinks = new LinkedHashSet<>();

  private final List<String> relayCandidates = new ArrayList<>();
  private long relayCandidatesTick = NEVER;
  private String lastWorkingRelay = Link.DIRECT;
  private int foundRelayCount;
  private long sentMessageCount;
  private long ackCount;
  private long lastPartitionReportTick = NEVER;
  private long reportedWinnerLogId;
  private long winnerReportTick = NEVER;

  public PeerLinks(
      TickClock clock,
      LocalMember localMember,
      MemberTable table,
      Metrics metrics,
      Network network,
      LongConsumer onMessagesLost,
      LongConsumer onRefused) {
    this.clock = clock;
    this.localMember = localMember;
    this.table = table;
    this.network = network;
    this.onMessagesLost = onMessagesLost;
    this.onRefused = onRefused;
    relayedCounter = metrics.getCounter("peer_messages_relayed_total");
    messageCounter = metrics.getCounter("membership_messages_sent_total");
    byteCounter = metrics.getCounter("membership_bytes_sent_total");
  }

  public Link getLink(Member member) {
    Link link = links.get(member.logId());
    if (link == null) {
      // Starting above every earlier sequence number makes it safe to forget an idle link.
      link = new Link(member.logId(), member.address(), sentMessageCount + 1);
      links.put(member.logId(), link);
    }
    link.address = member.address();
    link.lastUseTick = clock.getTick();
    return link;
  }

  public boolean isRotatingKeys() {
    return network.isRotatingKeys();
  }

  public boolean isConnecting(Member member) {
    return network.isConnecting(member.address());
  }

  /** See {@link Network#openTestConnection}. */
  public BooleanSupplier openTestConnection(Link link) {
    return network.openTestConnection(link.address);
  }

  public long getAckCount() {
    return ackCount;
  }

  public long getLastPartitionReportTick() {
    return lastPartitionReportTick;
  }

  /** Returns the live member that a peer has lately named as the winner of a partition, or null. */
  public @Nullable Member findReportedWinner() {
    return clock.getTicksSince(winnerReportTick) > WINNER_REPORT_TICKS
        ? null
        : table.getRing().get(reportedWinnerLogId);
  }

  public boolean isReportedWinner(Link link) {
    return link.logId == reportedWinnerLogId && findReportedWinner() != null;
  }

  public long getWinnerReportAgeTicks() {
    return clock.getTicksSince(winnerReportTick);
  }

  public void reportWinner(Link link, long winnerLogId) {
    Ping.Builder ping =
        Ping.newBuilder().setRelayAddress(link.relayAddress).setWinnerLogId(winnerLogId);
    send(link, PeerMessage.newBuilder().setPing(ping));
  }

  public Collection<Link> getProbedLinks() {
    return probedLinks;
  }

  public void sendOwnershipMessage(Member target, OwnershipMessage message) {
    Link link = getLink(target);
    link.mayHaveMessagesInFlight = true;
    if (link.refused && probedLinks.contains(link)) {
      // Each attempt would be refused and resent at once. The next ack reports the loss.
      return;
    }
    sentMessageCount++;
    link.maxMessageBytes = Math.max(link.maxMessageBytes, message.getSerializedSize());
    send(link, PeerMessage.newBuilder().setOwnership(message).setSequence(link.nextSequence++));
  }

  public void send(Link link, PeerMessage.Builder message) {
    transmit(link.address, link.relayAddress, message.setTargetLogId(link.logId));
  }

  /** Passes on a message for which this replica is the relay. */
  public void relay(PeerMessage message) {
    relayedCounter.increment();
    sendToAddress(
        message.getDestinationAddress(),
        message.toBuilder().clearDestinationAddress().setRelayed(true).build());
  }

  /** Answers on the current route, and on the path of the ping, since either may be cut. */
  public void answerPing(PeerMessage message, Member sender, Ack.Builder ack) {
    Link link = getLink(sender);
    String pingRelay = message.getPing().getRelayAddress();
    if (!sender.isLive()) {
      // It still forwards requests, but only the routes to live members are probed.
      link.relayAddress = pingRelay;
    }
    ack.setLogId(message.getTargetLogId()).setRelayAddress(pingRelay);
    if (!message.getPing().getPadding().isEmpty()) {
      ack.setPadding(createPadding(link));
    }
    send(link, PeerMessage.newBuilder().setAck(ack));
    if (!pingRelay.equals(link.relayAddress)) {
      transmit(link.address, pingRelay, PeerMessage.newBuilder().setAck(ack));
    }
    if (ack.getWrongProcess()) {
      return;
    }
    if (message.getPing().getReportsPartition()) {
      lastPartitionReportTick = clock.getTick();
    }
    long winnerLogId = message.getPing().getWinnerLogId();
    if (winnerLogId != 0
        && winnerLogId != localMember.getMember().logId()
        && findReportedWinner() == null) {
      reportedWinnerLogId = winnerLogId;
      winnerReportTick = clock.getTick();
    }
    if (message.getPing().getFromNeighbor()) {
      link.lastNeighborPingTick = clock.getTick();
    }
    if (message.getRelayed()) {
      link.inboundRelay = pingRelay;
      if (!link.isRelayed()) {
        // The sender may be using a relay because the direct path from here to it is cut.
        probe(link);
      }
    }
  }

  /** Pings {@code link} if it is due. The caller repeats this on every tick. */
  public void monitor(Link link, int intervalTicks, boolean isNeighbor) {
    long silentTicks = link.getRouteSilentTicks(clock.getTick());
    int retryTicks = silentTicks < LONG_SILENCE_TICKS ? PING_INTERVAL_TICKS : SLOW_INTERVAL_TICKS;
    if (clock.getTicksSince(link.lastPingTick) >= (silentTicks == 0 ? intervalTicks : retryTicks)) {
      pingRoutes(link, isNeighbor);
    }
    if (link.alternativeRoute != null) {
      switchRouteIfDue(link);
    } else if (silentTicks >= RELAY_SEARCH_TICKS
        && clock.getTicksSince(link.lastRelaySearchTick) >= retryTicks) {
      // Every member may probe the same slow one, but it has only four neighbors.
      searchRelays(link, isNeighbor ? RELAYS_PER_SEARCH : 1);
    }
  }

  /** Monitors {@code link} until it answers directly or its log is sealed. Cheap to repeat. */
  public void probe(Link link) {
    if (!link.padsPings && clock.getTicksSince(link.paddingStartTick) >= PADDING_INTERVAL_TICKS) {
      link.padsPings = true;
      link.paddingStartTick = clock.getTick();
    }
    if (clock.getTicksSince(link.lastAckTick) < RECENT_ACK_TICKS) {
      // Under overload every member is reported many times a second.
      return;
    }
    link.isRouteSuspected = true;
    if (probedLinks.add(link) && link.routeSilenceStartTick == NEVER && !isProbingThrottled()) {
      pingRoutes(link, /* isNeighbor= */ false);
    }
  }

  /** Sends one ping on the current route, whose loss starts no suspicion. */
  public void pingOnce(Link link, boolean reportsPartition) {
    Ping.Builder ping =
        Ping.newBuilder().setRelayAddress(link.relayAddress).setReportsPartition(reportsPartition);
    send(link, PeerMessage.newBuilder().setPing(ping));
  }

  public void onTick() {
    probedLinks.removeIf(link -> !table.isLive(link.logId));
    if (clock.getTick() % IDLE_LINK_TICKS == 0) {
      links.values().removeIf(link -> clock.getTicksSince(link.lastUseTick) > IDLE_LINK_TICKS);
      probedLinks.removeIf(link -> !links.containsKey(link.logId));
    }
    int spacingTicks =
        Math.min(2 * SLOW_INTERVAL_TICKS, table.getRing().size() / MEMBERS_PER_PROBE_TICK);
    Predicate<Link> isDue =
        link ->
            clock.getTicksSince(Math.max(link.lastPingTick, link.lastFailureTick)) >= spacingTicks;
    List.copyOf(probedLinks).forEach(this::switchRouteIfDue);
    if (isProbingThrottled()) {
      for (Link link :
          selectProbes(isDue.and(Link::needsRoute), PROBES_PER_FOUND_RELAY * foundRelayCount)) {
        pingRoutes(link, /* isNeighbor= */ false);
        searchRelays(link, 1);
      }
    }
    foundRelayCount = 0;
    int probeCount = isProbingThrottled() ? THROTTLED_PROBES_PER_TICK : probedLinks.size();
    for (Link link : selectProbes(isDue, probeCount)) {
      monitor(link, SLOW_INTERVAL_TICKS, /* isNeighbor= */ false);
    }
  }

  /** Returns up to {@code maxCount} probed links. Those of equal priority take turns. */
  private List<Link> selectProbes(Predicate<Link> filter, int maxCount) {
    List<Link> selected =
        probedLinks.stream()
            .filter(filter)
            .sorted(Comparator.comparingInt(this::getProbePriority).reversed())
            .limit(maxCount)
            .toList();
    selected.forEach(probedLinks::remove);
    probedLinks.addAll(selected);
    return selected;
  }

  /** A first search for a relay precedes other probes, and a link that has a relay comes last. */
  private int getProbePriority(Link link) {
    if (!link.needsRoute() || link.alternativeRoute != null) {
      return 0;
    }
    boolean awaitsSearch =
        link.getRouteSilentTicks(clock.getTick()) >= RELAY_SEARCH_TICKS
            && link.lastRelaySearchTick < link.routeSilenceStartTick;
    return awaitsSearch ? 2 : 1;
  }

  private boolean isProbingThrottled() {
    return probedLinks.size() > MAX_FULL_RATE_PROBES;
  }

  public void onAck(Ack ack, boolean relayed) {
    Link link = links.get(ack.getLogId());
    if (link == null) {
      return;
    }
    if (ack.getWrongProcess()) {
      markRefused(link);
      return;
    }
    link.lastAckTick = clock.getTick();
    link.lastAckNumber = ++ackCount;
    link.silenceStartTick = NEVER;
    boolean wasRefused = link.refused;
    link.refused = false;
    if (wasRefused) {
      reportLoss(link);
    }
    link.storeLost = ack.getStoreLost();
    link.load = ack.hasLoad() ? ack.getLoad() : null;
    link.hasPreciseClock = ack.getPreciseClock();
    link.sealWaitExtensionTicks =
        clock.toTicks(MILLISECONDS.toNanos(ack.getSealWaitExtensionMillis()));
    String route = ack.getRelayAddress();
    if (route.isEmpty()) {
      boolean wasSilent = link.getRouteSilentTicks(clock.getTick()) >= RELAY_SEARCH_TICKS;
      link.lastDirectAckTick = clock.getTick();
      // Earlier releases pad no ack, and an early ack may be that of a previous ping.
      if (link.padsPings
          && (!ack.getPadding().isEmpty()
              || clock.getTicksSince(link.paddingStartTick) >= RECENT_ACK_TICKS)) {
        link.padsPings = false;
        link.maxMessageBytes = 0;
      }
      link.connectionFailureCount = 0;
      link.directRefused = false;
      switchRoute(link, Link.DIRECT);
      if (wasSilent && relayed) {
        // Only the way back is cut, so the answers to earlier messages are lost.
        reportLoss(link);
      }
    } else if (route.equals(link.relayAddress) || wasRefused) {
      switchRoute(link, route);
    } else if (link.routeSilenceStartTick != NEVER && link.alternativeRoute == null) {
      link.alternativeRoute = route;
      link.alternativeRouteTick = clock.getTick();
    }
  }

  public void onConnectionFailure(String address, boolean refused) {
    for (Link link : List.copyOf(links.values())) {
      boolean isTarget = link.address.equals(address);
      if (!isTarget && !link.relayAddress.equals(address)) {
        continue;
      }
      boolean isMonitored = clock.getTicksSince(link.lastPingTick) <= SLOW_INTERVAL_TICKS;
      boolean isInUse = link.mayHaveMessagesInFlight || isMonitored;
      link.directRefused |= refused && isTarget;
      if (isTarget && link.isRelayed()) {
        // The direct path is known to be cut, and a ping through the relay tests the member.
        continue;
      }
      reportLoss(link);
      if (!isInUse || !table.isLive(link.logId)) {
        continue;
      }
      probedLinks.add(link);
      link.lastFailureTick = clock.getTick();
      if (refused && isTarget) {
        markRefused(link);
      } else if ((isMonitored || !isProbingThrottled())
          && link.connectionFailureCount++ < MAX_IMMEDIATE_PING_COUNT) {
        // Reconnecting at once tells a killed process, which refuses, from a lost connection. After
        // a mass failure, connecting to all dead members would delay the seals of the monitored
        // ones.
        pingRoutes(link, /* isNeighbor= */ false);
      }
    }
  }

  /** Pings {@code link} through the next few members that answer directly. */
  public void searchRelays(Link link) {
    searchRelays(link, RELAYS_PER_SEARCH);
  }

  private void searchRelays(Link link, int relayCount) {
    link.lastRelaySearchTick = clock.getTick();
    if (relayCandidatesTick != clock.getTick()) {
      relayCandidatesTick = clock.getTick();
      relayCandidates.clear();
      for (Link candidate : links.values()) {
        if (clock.getTicksSince(candidate.lastDirectAckTick) <= RELAY_CANDIDATE_TICKS
            && candidate.getRouteSilentTicks(clock.getTick()) == 0) {
          relayCandidates.add(candidate.address);
        }
      }
    }
    Set<String> relays = new LinkedHashSet<>(List.of(lastWorkingRelay, link.inboundRelay));
    for (int count = 0; count < Math.min(relayCount, relayCandidates.size()); count++) {
      relays.add(relayCandidates.get(Math.floorMod(link.relayCursor++, relayCandidates.size())));
    }
    for (String relay : relays) {
      if (!relay.isEmpty() && !relay.equals(link.address)) {
        sendPing(link, relay, /* isNeighbor= */ false);
      }
    }
  }

  private void markRefused(Link link) {
    if (!link.refused) {
      link.refused = true;
      onRefused.accept(link.logId);
    }
  }

  private void switchRouteIfDue(Link link) {
    if (link.alternativeRoute != null
        && clock.getTicksSince(link.alternativeRouteTick) >= ROUTE_SWITCH_TICKS) {
      switchRoute(link, link.alternativeRoute);
      reportLoss(link);
      foundRelayCount++;
    }
  }

  private void switchRoute(Link link, String relayAddress) {
    link.isRouteSuspected = false;
    link.relayAddress = relayAddress;
    link.alternativeRoute = null;
    link.routeSilenceStartTick = NEVER;
    if (link.isRelayed()) {
      lastWorkingRelay = relayAddress;
      probedLinks.add(link);
    } else {
      probedLinks.remove(link);
    }
  }

  private void reportLoss(Link link) {
    if (link.mayHaveMessagesInFlight) {
      link.mayHaveMessagesInFlight = false;
      onMessagesLost.accept(link.logId);
    }
  }

  private void pingRoutes(Link link, boolean isNeighbor) {
    if (clock.getTicksSince(link.lastPingTick) > 2 * SLOW_INTERVAL_TICKS) {
      // Silence from an earlier period of monitoring says nothing about the member now.
      link.silenceStartTick = NEVER;
      link.routeSilenceStartTick = NEVER;
      link.refused = false;
    }
    link.lastPingTick = clock.getTick();
    if (link.silenceStartTick == NEVER) {
      link.silenceStartTick = clock.getTick();
    }
    if (link.routeSilenceStartTick == NEVER) {
      link.routeSilenceStartTick = clock.getTick();
    }
    sendPing(link, Link.DIRECT, isNeighbor);
    if (link.isRelayed()) {
      sendPing(link, link.relayAddress, isNeighbor);
    }
  }

  private void sendPing(Link link, String relayAddress, boolean isNeighbor) {
    Ping.Builder ping = Ping.newBuilder().setRelayAddress(relayAddress).setFromNeighbor(isNeighbor);
    if (link.padsPings && relayAddress.isEmpty()) {
      ping.setPadding(createPadding(link));
    }
    transmit(
        link.address,
        relayAddress,
        PeerMessage.newBuilder().setTargetLogId(link.logId).setPing(ping));
  }

  /**
   * Is no larger than an earlier message, so it blocks no connection that the traffic would not.
   */
  private static ByteString createPadding(Link link) {
    return MAX_PADDING.substring(0, Math.min(MAX_PADDING.size(), 1 + link.maxMessageBytes));
  }

  private void transmit(String address, String relayAddress, PeerMessage.Builder message) {
    if (address.isEmpty()) {
      return;
    }
    message.setSender(localMember.getRecord());
    if (relayAddress.isEmpty()) {
      sendToAddress(address, message.build());
    } else {
      sendToAddress(relayAddress, message.setDestinationAddress(address).build());
    }
  }

  private void sendToAddress(String address, PeerMessage message) {
    if (!message.hasOwnership()) {
      messageCounter.increment();
      byteCounter.add(message.getSerializedSize());
    }
    network.send(address, message);
  }
}
