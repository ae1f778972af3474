package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reports the logs whose closed time does not advance, and ends those that lack only a marker. */
final class ClosedTimeMonitor {
  /** The intervals without progress after which a log's root is read, and then read again. */
  private static final int CHECK_INTERVAL_COUNT = 3;

  /** The intervals without progress after which a log is reported. */
  private static final int REPORT_INTERVAL_COUNT = 12;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final long intervalNanos;
  private final LongConsumer onUnknownLog;
  private final Map<Long, LogProgress> progressByLogId = new TreeMap<>();

  private static final class LogProgress {
    final long closedTime;
    final long startNanos;
    long lastCheckNanos;
    long stallNanos;
    boolean isChecking;
    String cause = "its root is being read";

    LogProgress(long closedTime, long startNanos) {
      this.closedTime = closedTime;
      this.startNanos = startNanos;
      lastCheckNanos = startNanos;
    }
  }

  ClosedTimeMonitor(
      Scheduler scheduler, StoreClient store, long intervalNanos, LongConsumer onUnknownLog) {
    this.scheduler = scheduler;
    this.store = store;
    this.intervalNanos = intervalNanos;
    this.onUnknownLog = onUnknownLog;
  }

  /** Compares the logs of {@code listing}, whose members may be approximate, with the last call. */
  void observeLogs(IntervalListing listing, long ingestedTime) {
    long nowNanos = scheduler.getNanos();
    Map<Long, Long> timesByLogId = listing.computeClosedTimesByLogId(ingestedTime, Set.of());
    timesByLogId.values().removeIf(time -> time == Long.MAX_VALUE);
    progressByLogId.keySet().retainAll(timesByLogId.keySet());
    timesByLogId.forEach(
        (logId, time) ->
            progressByLogId.merge(
                logId,
                new LogProgress(time, nowNanos),
                (previous, current) -> previous.closedTime == time ? previous : current));
    progressByLogId.forEach(
        (logId, progress) -> {
          progress.stallNanos = nowNanos - progress.startNanos;
          boolean isMember = listing.memberLogIds().contains(logId);
          if (!progress.isChecking
              && (!isMember
                  || nowNanos - progress.lastCheckNanos >= CHECK_INTERVAL_COUNT * intervalNanos)) {
            checkRoot(logId, isMember, progress);
          }
        });
  }

  /** Forgets all logs, once another replica observes them. */
  void clearLogs() {
    progressByLogId.clear();
  }

  void listProblems(Consumer<Problem> sink) {
    progressByLogId.forEach(
        (logId, progress) -> {
          if (progress.stallNanos >= REPORT_INTERVAL_COUNT * intervalNanos) {
            String description =
                "erasures, the change feed and standbys wait for log %s, whose closed time does not advance: %s"
                    .formatted(ObjectNames.formatLogId(logId), progress.cause);
            sink.accept(new Problem(Problem.Kind.HISTORY, null, description));
          }
        });
  }

  private void checkRoot(long logId, boolean isMember, LogProgress progress) {
    progress.isChecking = true;
    Consumer<String> onChecked =
        cause -> {
          progress.isChecking = false;
          progress.lastCheckNanos = scheduler.getNanos();
          progress.cause = cause;
        };
    store.get(
        GetRequest.of(ObjectNames.getRootName(logId)),
        result -> {
          if (!(result instanceof Found found)) {
            onChecked.accept("its root is absent");
            return;
          }
          try {
            Root root = ObjectFormat.decodeRoot(logId, found.body());
            if (hasNoRecords(root)) {
              restoreEndMarker(root, () -> onChecked.accept(describeState(root)));
            } else if (!isMember && progress.stallNanos >= CHECK_INTERVAL_COUNT * intervalNanos) {
              // A log that has just joined can be absent from the view, but its time advances.
              onUnknownLog.accept(logId);
              onChecked.accept("it has no object under " + ObjectNames.MEMBER_PREFIX);
            } else {
              onChecked.accept(describeState(root));
            }
          } catch (CorruptObjectException e) {
            onChecked.accept(String.valueOf(e.getMessage()));
          }
        });
  }

  /**
   * A trim below feature level 3 has stored no end marker (safety rule 50), and a paused holder can
   * put an object after the marker of its retired log is deleted.
   */
  private static boolean hasNoRecords(Root root) {
    return root.getState() != LogState.LOG_STATE_OPEN && root.getBatchesCount() == 0;
  }

  private static String describeState(Root root) {
    return root.getState() == LogState.LOG_STATE_OPEN
        ? "its holder cannot store a change record, or an object of it under "
            + ObjectNames.INTERVAL_PREFIX
            + " was deleted"
        : "it cannot be archived, or an object of it under "
            + ObjectNames.INTERVAL_PREFIX
            + " was deleted";
  }

  /** The listing follows any trim, so it has the log's sealed object unless that is ingested. */
  private void restoreEndMarker(Root sealed, Runnable onStored) {
    IntervalListing.listIntervals(
        store,
        intervals -> {
          List<Interval> endings =
              intervals.stream()
                  .filter(interval -> interval.getLogId() == sealed.getLogId())
                  .filter(interval -> interval.getKind() != Interval.Kind.KIND_OPEN)
                  .toList();
          if (endings.stream().anyMatch(interval -> interval.getKind() == Interval.Kind.KIND_END)) {
            onStored.run();
            return;
          }
          Interval.Builder marker =
              endings.isEmpty()
                  ? Interval.newBuilder()
                      .setLogId(sealed.getLogId())
                      .setStartTime(sealed.getArchivedTime())
                      .setEndTime(sealed.getArchivedTime())
                  : endings.get(0).toBuilder();
          store.put(
              HistoryNames.getIntervalName(marker.setKind(Interval.Kind.KIND_END).build()),
              ByteString.EMPTY,
              onStored);
        });
  }
}
