package io.orgledger.internal.history;

import static java.util.stream.Collectors.toSet;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ShortListing;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The interval objects and members at one time, from which a reader computes the closed time
 * (safety rule 48). Manifests must be read after it, since they cover the deleted objects.
 *
 * @param awaitedLogIds the logs that bound the closed time until their end markers
 * @param maxTime bounds the closed time: a log that joins after the listing starts above it
 */
record IntervalListing(
    List<Interval> intervals, Set<Long> memberLogIds, Set<Long> awaitedLogIds, long maxTime) {
  private static final Logger LOGGER = LoggerFactory.getLogger(IntervalListing.class);

  /** Creates a listing whose caller knows that only {@code memberLogIds} can add records. */
  IntervalListing(List<Interval> intervals, Set<Long> memberLogIds, long maxTime) {
    this(intervals, memberLogIds, memberLogIds, maxTime);
  }

  /** Also awaits each log with an object, since its member object may be deleted from outside. */
  static IntervalListing ofAllLogs(List<Interval> intervals, Set<Long> memberLogIds, long maxTime) {
    Set<Long> logIds = new HashSet<>(memberLogIds);
    intervals.stream()
        .filter(interval -> interval.getKind() == Interval.Kind.KIND_OPEN)
        .forEach(interval -> logIds.add(interval.getLogId()));
    return new IntervalListing(intervals, memberLogIds, logIds, maxTime);
  }

  static void listIntervals(StoreClient store, Consumer<List<Interval>> callback) {
    store.listAll(ObjectNames.INTERVAL_PREFIX, names -> callback.accept(parseNames(names)));
  }

  /**
   * Passes on the first page that has an object, and so the latest one, and whether it is the last
   * page.
   */
  static void listLatestIntervals(StoreClient store, BiConsumer<List<Interval>, Boolean> callback) {
    listLatestIntervals(store, /* token= */ null, callback);
  }

  static void listLatestIntervals(
      StoreClient store, @Nullable String token, BiConsumer<List<Interval>, Boolean> callback) {
    store.listPage(
        ObjectNames.INTERVAL_PREFIX,
        token,
        page -> {
          List<Interval> intervals = parseNames(page.names());
          if (intervals.isEmpty() && page.continuationToken() != null) {
            listLatestIntervals(store, page.continuationToken(), callback);
          } else {
            callback.accept(intervals, page.continuationToken() == null);
          }
        });
  }

  static List<Interval> parseNames(List<String> names) {
    return names.stream().map(HistoryNames::parseIntervalName).filter(Objects::nonNull).toList();
  }

  static long findLatestTime(List<Interval> intervals) {
    return intervals.stream().mapToLong(Interval::getEndTime).max().orElse(0);
  }

  /** Passes on the latest end time of an interval object, or 0. That object is listed first. */
  static void listLatestTime(StoreClient store, LongConsumer callback) {
    listLatestIntervals(
        store,
        ShortListing.START_TOKEN,
        (intervals, isComplete) -> callback.accept(findLatestTime(intervals)));
  }

  /** Passes on a time that is at least every time that a reader has closed. */
  static void readLatestTime(Scheduler scheduler, StoreClient store, LongConsumer callback) {
    listLatestTime(
        store,
        listedTime -> {
          new ArchiveTask(scheduler, store, failure -> {})
              .<StoredManifest, Long>mapAll(
                  StoredManifest.listAbsent(),
                  (absent, onRead) -> readEndTime(scheduler, store, absent, onRead),
                  endTimes -> callback.accept(Math.max(listedTime, Collections.max(endTimes))));
        });
  }

  /** A damaged manifest stops the deletion of interval objects, so the listing covers its time. */
  private static void readEndTime(
      Scheduler scheduler, StoreClient store, StoredManifest absent, Consumer<Long> callback) {
    Consumer<ArchiveTask.Failure> onDamage =
        failure -> {
          LOGGER.error("cannot read the history's manifest: {}", failure.reason());
          callback.accept(0L);
        };
    absent.reload(
        new ArchiveTask(scheduler, store, onDamage),
        stored -> callback.accept(stored.manifest().getEndTime()));
  }

  static void load(StoreClient store, Consumer<IntervalListing> callback) {
    listLatestIntervals(store, (earlier, isComplete) -> load(store, earlier, callback));
  }

  /**
   * Lists the members and then the objects. A log that is retired by the first listing has its end
   * marker in the second, and one that joins after the first has seen the {@code earlier} objects.
   */
  static void load(StoreClient store, List<Interval> earlier, Consumer<IntervalListing> callback) {
    store.listAll(
        ObjectNames.MEMBER_PREFIX,
        names -> {
          Set<Long> logIds = new HashSet<>();
          names.forEach(name -> ObjectNames.parseMemberLogId(name).ifPresent(logIds::add));
          listIntervals(
              store,
              intervals -> callback.accept(ofAllLogs(intervals, logIds, findLatestTime(earlier))));
        });
  }

  /**
   * Returns the objects that may have records after {@code manifestTime}. An end marker stands for
   * its sealed object. Only saved writes are archived, so an object counts even if its log has
   * neither a member nor an end marker.
   */
  List<Interval> listUsableObjects(long manifestTime) {
    Set<Interval> markedObjects =
        intervals.stream()
            .filter(interval -> interval.getKind() == Interval.Kind.KIND_END)
            .map(marker -> marker.toBuilder().setKind(Interval.Kind.KIND_SEALED).build())
            .collect(toSet());
    return intervals.stream()
        .filter(interval -> interval.getEndTime() > manifestTime)
        .filter(
            interval ->
                interval.getKind() != Interval.Kind.KIND_SEALED
                    || !markedObjects.contains(interval))
        .toList();
  }

  private Set<Long> listLogIds() {
    Set<Long> logIds = new HashSet<>(awaitedLogIds);
    intervals.stream()
        .filter(interval -> interval.getKind() == Interval.Kind.KIND_END)
        .forEach(marker -> logIds.add(marker.getLogId()));
    return logIds;
  }

  /**
   * Returns the time up to which a manifest that ends at {@code manifestTime} and the listed
   * objects have all records. The objects in {@code placeholders} have no content yet.
   */
  long computeClosedTime(long manifestTime, Set<Interval> placeholders) {
    long closedTime =
        computeClosedTimesByLogId(manifestTime, placeholders).values().stream()
            .reduce(maxTime, Math::min);
    return Math.max(closedTime, manifestTime);
  }

  /** Returns the time that each log has closed, which is the maximum after its end marker. */
  Map<Long, Long> computeClosedTimesByLogId(long manifestTime, Set<Interval> placeholders) {
    Map<Long, List<Interval>> intervalsByLogId = new HashMap<>();
    for (Interval interval : intervals) {
      if (interval.getKind() != Interval.Kind.KIND_SEALED && !placeholders.contains(interval)) {
        intervalsByLogId
            .computeIfAbsent(interval.getLogId(), unused -> new ArrayList<>())
            .add(interval);
      }
    }
    Map<Long, Long> closedTimesByLogId = new HashMap<>();
    for (long logId : listLogIds()) {
      closedTimesByLogId.put(
          logId, followChain(intervalsByLogId.getOrDefault(logId, List.of()), manifestTime));
    }
    return closedTimesByLogId;
  }

  /**
   * Returns an object of {@code earlier} that follows records which neither this listing nor a
   * manifest that ends at {@code manifestTime} has, or null. Its predecessors were all stored
   * before this listing began.
   */
  @Nullable Interval findObjectAfterGap(List<Interval> earlier, long manifestTime) {
    Set<Interval> confirmed = new HashSet<>(earlier);
    Map<Long, Long> coveredTimesByLogId = new HashMap<>();
    for (Interval interval :
        listUsableObjects(manifestTime).stream()
            .sorted(Comparator.comparingLong(Interval::getStartTime))
            .toList()) {
      long coveredTime = coveredTimesByLogId.getOrDefault(interval.getLogId(), manifestTime);
      if (interval.getStartTime() <= coveredTime) {
        coveredTimesByLogId.put(
            interval.getLogId(),
            interval.getKind() == Interval.Kind.KIND_END
                ? Long.MAX_VALUE
                : Math.max(coveredTime, interval.getEndTime()));
      } else if (confirmed.contains(interval)) {
        return interval;
      }
    }
    return null;
  }

  /** Returns one of {@code objects} whose upload had ended before this listing did, or null. */
  @Nullable Interval findObjectWithSuccessor(Set<Interval> objects) {
    return objects.isEmpty()
        ? null
        : intervals.stream()
            .filter(object -> objects.contains(object) && hasSuccessor(object))
            .findFirst()
            .orElse(null);
  }

  private boolean hasSuccessor(Interval object) {
    return object.getKind() == Interval.Kind.KIND_OPEN
        && intervals.stream()
            .anyMatch(
                other ->
                    other.getLogId() == object.getLogId()
                        && other.getStartTime() >= object.getEndTime());
  }

  /** A listing is not atomic, so an object counts only if all its predecessors are covered. */
  private static long followChain(List<Interval> intervalsOfLog, long manifestTime) {
    long coveredTime = manifestTime;
    long closedTime = 0;
    for (Interval interval :
        intervalsOfLog.stream().sorted(Comparator.comparingLong(Interval::getStartTime)).toList()) {
      if (interval.getStartTime() > coveredTime) {
        break;
      }
      if (interval.getKind() == Interval.Kind.KIND_END) {
        return Long.MAX_VALUE;
      }
      coveredTime = Math.max(coveredTime, interval.getEndTime());
      closedTime = Math.max(closedTime, interval.getClosedTime());
    }
    return closedTime;
  }

  /**
   * Returns the longest retention of a member, so that one wrong setting deletes nothing. It is
   * empty while a member's retention is unknown, because that log has not ended and has no object.
   */
  OptionalLong findRetentionMillis() {
    Set<Long> unknownLogIds = new HashSet<>(memberLogIds);
    intervals.forEach(interval -> unknownLogIds.remove(interval.getLogId()));
    if (!unknownLogIds.isEmpty()) {
      return OptionalLong.empty();
    }
    return intervals.stream()
        .filter(
            interval ->
                interval.getKind() == Interval.Kind.KIND_OPEN
                    && memberLogIds.contains(interval.getLogId()))
        .mapToLong(Interval::getRetentionMillis)
        .max();
  }

  static int getSectionLength(Interval interval, int partition) {
    return interval.getSectionLengthsCount() == 0 ? 0 : interval.getSectionLengths(partition);
  }

  /** Returns whether the object itself has records, as opposed to an end marker. */
  static boolean hasContent(Interval interval) {
    return interval.getSectionLengthsCount() > 0 && interval.getKind() != Interval.Kind.KIND_END;
  }
}
