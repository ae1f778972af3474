package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * One listing of a primary's interval objects and members, which all partitions of a standby share.
 */
public final class ArchiveListing {
  final IntervalListing listing;

  private ArchiveListing(IntervalListing listing) {
    this.listing = listing;
  }

  public static void load(StoreClient store, Consumer<ArchiveListing> callback) {
    IntervalListing.load(store, listing -> callback.accept(new ArchiveListing(listing)));
  }

  /** Passes on a time that follows every record of the logs that are complete in the archive. */
  public static void readLatestTime(Scheduler scheduler, StoreClient store, LongConsumer callback) {
    IntervalListing.readLatestTime(scheduler, store, callback);
  }

  /**
   * Like {@link #load}, with the result of {@link #readLatestTime} after all logs were complete.
   */
  public static void loadFinal(
      StoreClient store, long latestTime, Consumer<ArchiveListing> callback) {
    IntervalListing.load(
        store,
        List.of(Interval.newBuilder().setEndTime(latestTime).build()),
        listing -> callback.accept(new ArchiveListing(listing)));
  }

  /** Returns this listing without the members whose logs are not in {@code logIds}. */
  public ArchiveListing retainMembers(List<Long> logIds) {
    Set<Long> memberLogIds = new TreeSet<>(logIds);
    memberLogIds.retainAll(listing.memberLogIds());
    return new ArchiveListing(
        new IntervalListing(listing.intervals(), memberLogIds, listing.maxTime()));
  }

  /** Returns the latest time of an interval object, or 0. */
  public long getLatestTime() {
    return listing.maxTime();
  }

  /** Returns the longest retention of a member, or 0. */
  public long getRetentionMillis() {
    return listing.findRetentionMillis().orElse(0);
  }

  /** Returns whether a member's log has a retention of 0, and so saves writes without records. */
  public boolean hasUnrecordedWrites() {
    return streamOpenIntervals().anyMatch(interval -> interval.getRetentionMillis() == 0);
  }

  /** Returns the members' logs that have not stated that they know of {@code standbyId}. */
  public List<Long> listUnacknowledgedLogs(long standbyId) {
    Set<Long> logIds = new TreeSet<>(listing.memberLogIds());
    streamOpenIntervals()
        .filter(interval -> interval.getStandbyIdsList().contains(standbyId))
        .forEach(interval -> logIds.remove(interval.getLogId()));
    return List.copyOf(logIds);
  }

  /** Returns whether the archival of the sealed log {@code logId} has stored an object. */
  public boolean hasSealedObject(long logId) {
    return listing.intervals().stream()
        .anyMatch(
            interval ->
                interval.getLogId() == logId && interval.getKind() != Interval.Kind.KIND_OPEN);
  }

  /**
   * Returns whether the logs' records after {@code coveredTime} would be complete once those logs
   * were sealed and archived.
   *
   * @param archivedTimesByLogId from roots that were read before this listing
   */
  public boolean hasAllIntervals(Map<Long, Long> archivedTimesByLogId, long coveredTime) {
    List<Interval> intervals = new ArrayList<>(listing.intervals());
    archivedTimesByLogId.forEach(
        (logId, time) ->
            intervals.add(
                Interval.newBuilder()
                    .setLogId(logId)
                    .setKind(Interval.Kind.KIND_END)
                    .setStartTime(time)
                    .build()));
    return new IntervalListing(intervals, Set.of(), Long.MAX_VALUE)
            .computeClosedTime(coveredTime, Set.of())
        == Long.MAX_VALUE;
  }

  private Stream<Interval> streamOpenIntervals() {
    return listing.intervals().stream()
        .filter(
            interval ->
                interval.getKind() == Interval.Kind.KIND_OPEN
                    && listing.memberLogIds().contains(interval.getLogId()));
  }
}
