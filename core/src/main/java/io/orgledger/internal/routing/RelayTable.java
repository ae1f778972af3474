package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hot keys of the view, and their relays. In a large fleet each link has too few forwards of a
 * key to combine them, so they go through relays. The members that are not busy form one list, of
 * which each hot key takes the next range, so none relays for two keys while another is free.
 * Relays have no state, and views that differ cost only packets
 * (journal/decisions/ownership/hot-keys.md).
 */
final class RelayTable {
  /** A replica with more forwards of a key than one in this time combines the excess itself. */
  private static final long RELAYED_FORWARD_NANOS = MILLISECONDS.toNanos(8);

  private static final long MAX_BURST_NANOS = 8 * RELAYED_FORWARD_NANOS;

  /** Each link to the holder sends a packet at most this often, times the number of such links. */
  private static final long PACING_NANOS_PER_LINK = MICROSECONDS.toNanos(2500);

  private static final long MAX_PACING_NANOS = MILLISECONDS.toNanos(20);

  /** Overrides that maximum, since more packets would saturate the holder. */
  private static final long MIN_PACING_NANOS_PER_LINK = MICROSECONDS.toNanos(1500);

  private static final long MAX_BACKLOG_PACING_NANOS = MILLISECONDS.toNanos(150);

  /** Of all links together, so that an excess waits where queue limits can refuse it. */
  private static final int TOTAL_WINDOW_COUNT = 2048;

  private static final int MIN_WINDOW_COUNT = 48;

  /**
   * For the one link that carries all of a key's forwards while the key moves: from its successor
   * to its holder, and back after the release.
   */
  static final BulkLanes.Limits SOLE_LINK_LIMITS =
      new BulkLanes.Limits(PACING_NANOS_PER_LINK, TOTAL_WINDOW_COUNT);

  private final Scheduler scheduler;
  private final LongPredicate isSuspected;
  private final Map<Long, Entry> entriesByKeyHash = new HashMap<>();

  /** The smoothed queueing delays of the relays, from their answers. */
  private final Map<Long, Long> delaysByLogId = new HashMap<>();

  private View view = View.EMPTY;

  /** One hot key. */
  static final class Entry {
    private int relayCount;
    private long pinningLogId;
    private BulkLanes.Limits limits = BulkLanes.Limits.HEAVY_KEY;
    private long relayedUntilNanos;
    private List<Member> relays = List.of();

    /** The decaying maximum of the time from a forward to its answer. */
    private long roundTripNanos;

    /** The smoothed time that forwards to the holder and their answers spend in queues. */
    private long holderDelayNanos;

    /** A holder with a backlog gets fewer and larger packets, until it has CPU to spare. */
    BulkLanes.Limits getLimits() {
      long pacingNanos = Math.min(MAX_BACKLOG_PACING_NANOS, 2 * holderDelayNanos);
      return pacingNanos > limits.pacingNanos()
          ? new BulkLanes.Limits(pacingNanos, limits.windowCount())
          : limits;
    }
  }

  RelayTable(Scheduler scheduler, LongPredicate isSuspected) {
    this.scheduler = scheduler;
    this.isSuspected = isSuspected;
  }

  void onViewChanged(View newView) {
    view = newView;
    entriesByKeyHash.values().forEach(entry -> entry.relayCount = 0);
    delaysByLogId.keySet().removeIf(logId -> !view.isLive(logId));
    // A former holder's advertisement covers the time until the new holder has measured the key.
    for (Member member : view.getMembers()) {
      for (HotKey key : member.advertisement().hotKeys()) {
        if (member.state() != Member.State.RETIRED) {
          Entry entry = entriesByKeyHash.computeIfAbsent(key.keyHash(), unused -> new Entry());
          entry.relayCount = Math.max(entry.relayCount, key.relayCount());
        }
      }
    }
    entriesByKeyHash.values().removeIf(entry -> entry.relayCount == 0);
    entriesByKeyHash.forEach(this::updatePin);
    if (!entriesByKeyHash.isEmpty()) {
      assignRelays();
    }
  }

  private void updatePin(long keyHash, Entry entry) {
    Member target = view.findTarget(keyHash);
    long logId = target != null && target.advertisement().pinsKey(keyHash) ? target.logId() : 0;
    if (logId != entry.pinningLogId) {
      entry.pinningLogId = logId;
      entry.holderDelayNanos = 0;
    }
  }

  /** Returns the log to which a hot key is pinned, or 0. */
  long findPinningLogId(long keyHash) {
    Entry entry = findHotKey(keyHash);
    return entry == null ? 0 : entry.pinningLogId;
  }

  private void assignRelays() {
    List<Member> members =
        isFleetSmall()
            ? List.of()
            : view.getCandidates().stream().filter(RelayTable::mayRelay).toList();
    int startIndex = 0;
    for (Entry entry : new TreeMap<>(entriesByKeyHash).values()) {
      entry.limits = computeLimits(entry.relayCount);
      entry.relayedUntilNanos = scheduler.getNanos();
      entry.relays =
          IntStream.range(startIndex, startIndex + Math.min(entry.relayCount, members.size()))
              .mapToObj(index -> members.get(index % members.size()))
              .toList();
      startIndex += entry.relays.size();
    }
  }

  private BulkLanes.Limits computeLimits(int relayCount) {
    int peerCount = view.getCandidateReplicas().size() - 1;
    int linkCount = isFleetSmall() ? peerCount : Math.min(relayCount, peerCount);
    long pacingNanos =
        Math.max(
            linkCount * MIN_PACING_NANOS_PER_LINK,
            Math.min(MAX_PACING_NANOS, linkCount * PACING_NANOS_PER_LINK));
    return new BulkLanes.Limits(
        pacingNanos, Math.max(MIN_WINDOW_COUNT, TOTAL_WINDOW_COUNT / Math.max(1, linkCount)));
  }

  /** Returns whether pacing every link saves as many packets as relays would. */
  private boolean isFleetSmall() {
    return (view.getCandidateReplicas().size() - 1) * PACING_NANOS_PER_LINK <= MAX_PACING_NANOS;
  }

  /** Returns null unless the key is hot. */
  @Nullable Entry findHotKey(long keyHash) {
    return entriesByKeyHash.isEmpty() ? null : entriesByKeyHash.get(keyHash);
  }

  /** Returns the relay for an attempt on its way to {@code route}, or null for none. */
  @Nullable Member selectRelay(long keyHash, Member route, long localLogId) {
    Entry entry = findHotKey(keyHash);
    long nowNanos = scheduler.getEventNanos();
    if (entry == null
        || entry.relays.isEmpty()
        || entry.relayedUntilNanos - nowNanos > MAX_BURST_NANOS
        || entry.relays.stream().anyMatch(member -> member.logId() == localLogId)) {
      return null;
    }
    entry.relayedUntilNanos =
        nowNanos + Math.max(0, entry.relayedUntilNanos - nowNanos) + RELAYED_FORWARD_NANOS;
    Member relay = selectFasterOfTwo(entry.relays);
    return relay.logId() == route.logId() || isSuspected.test(relay.logId()) ? null : relay;
  }

  private static boolean mayRelay(Member member) {
    return member.state() == Member.State.JOINED
        && member.advertisement().loadClass().compareTo(LoadClass.BUSY) < 0
        && member.advertisement().pinnedKeyHashes().isEmpty()
        && !member.advertisement().isReduced()
        && member.advertisement().hotKeys().isEmpty();
  }

  /** The delay of the slower one decays, so that it is tried again. */
  private Member selectFasterOfTwo(List<Member> relays) {
    Member first = relays.get(scheduler.getRandom().nextInt(relays.size()));
    Member second = relays.get(scheduler.getRandom().nextInt(relays.size()));
    boolean isFirstFaster =
        delaysByLogId.getOrDefault(first.logId(), 0L)
            <= delaysByLogId.getOrDefault(second.logId(), 0L);
    delaysByLogId.computeIfPresent(
        (isFirstFaster ? second : first).logId(), (logId, nanos) -> nanos - nanos / 16);
    return isFirstFaster ? first : second;
  }

  /**
   * Records the answer to the latest attempt of {@code call}, which the peer served in {@code
   * serviceNanos}.
   */
  void recordAnswer(Call call, long serviceNanos, long nowNanos) {
    Entry entry = findHotKey(call.keyHash);
    if (entry == null) {
      return;
    }
    long delayNanos = nowNanos - call.sentNanos - serviceNanos;
    if (call.hop == Call.Hop.RELAY) {
      delaysByLogId.merge(
          call.targetLogId, delayNanos, (previous, latest) -> (previous + latest) / 2);
    } else {
      entry.holderDelayNanos += (delayNanos - entry.holderDelayNanos) / 16;
    }
    entry.roundTripNanos =
        Math.max(nowNanos - call.routedNanos, entry.roundTripNanos - entry.roundTripNanos / 16);
  }

  /** Returns the time for which a hot key's recent forwards have waited, or 0 for another key. */
  long getRoundTripNanos(long keyHash) {
    Entry entry = findHotKey(keyHash);
    return entry == null ? 0 : entry.roundTripNanos;
  }
}
