package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.WriterStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which writers one log asks for an attachment, from the statuses that the writers of its
 * zone announce. The oldest streams that suffice for the zone's load are retained, and the holders
 * of the others move to them. If all retained streams refuse, every holder asks the members in the
 * same rendezvous order, so they open one new stream together. See
 * journal/decisions/commit/writer-choice.md.
 */
final class WriterSelector {
  /** A killed writer is sealed within this time. */
  private static final long UNREACHABLE_NANOS = SECONDS.toNanos(2);

  /** In an overloaded fleet every member refuses. */
  private static final int MAX_MOVE_CANDIDATE_COUNT = 48;

  /** The log under which this replica writes its streams. */
  private final long logId;

  private final Scheduler scheduler;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final Map<Long, Entry> entriesByLogId = new HashMap<>();

  /**
   * A member to ask.
   *
   * @param requiresGroup whether it must refuse unless it has other attachments
   * @param requiresSpareCpu whether it must refuse if it is busy
   * @param leavesOwnStream whether the log is attached to the stream that it writes itself
   */
  record Candidate(
      long logId, boolean requiresGroup, boolean requiresSpareCpu, boolean leavesOwnStream) {
    Candidate requireSpareCpu() {
      return new Candidate(logId, requiresGroup, /* requiresSpareCpu= */ true, leavesOwnStream);
    }
  }

  private record Entry(WriterStatus status, long expiryNanos) {}

  WriterSelector(long logId, Scheduler scheduler, StreamPeers peers, StreamSettings settings) {
    this.logId = LogIds.getPrimaryId(logId);
    this.scheduler = scheduler;
    this.peers = peers;
    this.settings = settings;
  }

  void recordStatus(WriterStatus status) {
    if (status.getZone().equals(settings.zone())) {
      entriesByLogId.put(
          status.getLogId(), new Entry(status, scheduler.getNanos() + status.getValidNanos()));
    }
  }

  /** Treats {@code writerLogId} as unavailable for some seconds, or until its next status. */
  void recordUnreachable(long writerLogId) {
    recordStatus(
        WriterStatus.newBuilder()
            .setLogId(writerLogId)
            .setZone(settings.zone())
            .setUnavailable(true)
            .setValidNanos(UNREACHABLE_NANOS)
            .build());
  }

  /**
   * Returns whether {@code writerLogId} takes keys, and is not known to drain or to be unreachable.
   */
  boolean isAvailable(long writerLogId) {
    Member member = peers.getView().findMember(writerLogId);
    Entry entry = entriesByLogId.get(writerLogId);
    return member != null
        && StreamHost.mayGrant(member.state())
        && (entry == null || isExpired(entry) || !entry.status().getUnavailable());
  }

  /**
   * Returns the retained streams with capacity for {@code load}, least loaded first. The log's own
   * stream is last, since the seal of a crashed writer's log would have to scan its slots.
   */
  List<Candidate> listRetainedWriters(GroupLoad load) {
    return listRetainedWriters(load, /* leavesOwnStream= */ false);
  }

  private List<Candidate> listRetainedWriters(GroupLoad load, boolean leavesOwnStream) {
    return selectRetained(listGroups()).stream()
        .filter(status -> getLoad(status).add(load).isWithinGrantLimit(settings, leavesOwnStream))
        .sorted(
            Comparator.comparing((WriterStatus status) -> status.getLogId() == logId)
                .thenComparingDouble(status -> getLoad(status).computeUtilization(settings)))
        .map(
            status ->
                new Candidate(
                    status.getLogId(),
                    /* requiresGroup= */ true,
                    /* requiresSpareCpu= */ false,
                    leavesOwnStream))
        .toList();
  }

  /** Returns the retained streams, and then the members that could open a stream. */
  List<Candidate> listAllWriters(GroupLoad load) {
    List<Candidate> candidates = new ArrayList<>(listRetainedWriters(load));
    // The log's own writer accepts it at any load.
    rankMembers().stream()
        .filter(member -> member.logId() == logId || hasCapacity(member.logId(), load))
        .forEach(candidates::add);
    return candidates;
  }

  /** A large fleet has more full streams than a move has candidates. */
  private boolean hasCapacity(long writerLogId, GroupLoad load) {
    Entry entry = entriesByLogId.get(writerLogId);
    return (entry == null ? load : getLoad(entry.status()).add(load))
        .isWithinGrantLimit(settings, /* leavesOwnStream= */ false);
  }

  /**
   * Returns the writers to which a log should move from {@code writerLogId}: any other if that is
   * busy, and a retained one if it is surplus or the log itself.
   */
  List<Candidate> listBetterWriters(long writerLogId, GroupLoad load) {
    List<WriterStatus> groups = listGroups();
    boolean isSurplus =
        groups.subList(selectRetained(groups).size(), groups.size()).stream()
            .anyMatch(status -> status.getLogId() == writerLogId);
    boolean isBusy =
        groups.stream().anyMatch(status -> status.getLogId() == writerLogId && status.getBusy());
    boolean isOwnStream = writerLogId == logId;
    List<Candidate> candidates =
        isBusy
            ? listAllWriters(load)
            : isSurplus || isOwnStream ? listRetainedWriters(load, isOwnStream) : List.of();
    return candidates.stream()
        .filter(candidate -> candidate.logId() != writerLogId)
        .limit(MAX_MOVE_CANDIDATE_COUNT)
        .map(Candidate::requireSpareCpu)
        .toList();
  }

  /**
   * Returns the members that precede {@code writerLogId} in the rendezvous order. At feature level
   * 2 no writer announces its status, and groups merge by filling the writers in that order.
   */
  List<Candidate> listPrecedingMembers(long writerLogId) {
    return rankMembers().stream().takeWhile(member -> member.logId() != writerLogId).toList();
  }

  /**
   * Overloaded members come last, after the joining ones, which compile code and take keys over. A
   * group takes about half of a slow core, so members with spare CPU come first.
   */
  private List<Candidate> rankMembers() {
    return peers.getView().getMembers().stream()
        .filter(member -> member.isPrimary() && isAvailable(member.logId()))
        .sorted(
            Comparator.comparing((Member member) -> member.advertisement().isReduced())
                .thenComparing(member -> member.state() != Member.State.JOINED)
                .thenComparing(member -> member.advertisement().loadClass())
                .thenComparingLong(
                    member -> Text.computeHash(settings.zone() + "/" + member.name())))
        .map(
            member ->
                new Candidate(
                    member.logId(),
                    /* requiresGroup= */ false,
                    /* requiresSpareCpu= */ false,
                    /* leavesOwnStream= */ false))
        .toList();
  }

  /** Returns the available writers that have attachments, oldest group first and busy ones last. */
  private List<WriterStatus> listGroups() {
    entriesByLogId.values().removeIf(this::isExpired);
    return entriesByLogId.values().stream()
        .map(Entry::status)
        .filter(status -> status.getMessageWeight() > 0 && isAvailable(status.getLogId()))
        .sorted(
            Comparator.comparing(WriterStatus::getBusy)
                .thenComparingLong(WriterStatus::getStartMillis)
                .thenComparingLong(WriterStatus::getLogId))
        .toList();
  }

  private List<WriterStatus> selectRetained(List<WriterStatus> groups) {
    GroupLoad total =
        groups.stream().map(WriterSelector::getLoad).reduce(GroupLoad.EMPTY, GroupLoad::add);
    return groups.subList(
        0, (int) Math.min(groups.size(), Math.ceil(total.computeUtilization(settings))));
  }

  private boolean isExpired(Entry entry) {
    return scheduler.getNanos() - entry.expiryNanos() > 0;
  }

  private static GroupLoad getLoad(WriterStatus status) {
    return new GroupLoad(status.getWritesPerSecond(), status.getMessageWeight());
  }
}
