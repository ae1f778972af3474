package io.orgledger.internal.history;

import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.HistoryManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One attempt to read a page of a partition. A page lies in a window of time, which is one run or
 * some interval objects, and has that window's records in the order of key hash and time. Large
 * records are references with their lengths.
 */
final class PartitionRead {
  private static final int MAX_READ_AHEAD_BYTES = 2 << 20;

  private final ArchiveTask task;
  private final PartitionCursor cursor;
  private final long maxTime;
  private final long maxBytes;
  private final IntervalListing listing;
  private final StoredManifest stored;
  private final HistoryManifest manifest;
  private final Consumer<ArchiveResult> callback;
  private int remainingCount;
  private Map<String, Long> markedTimesByKey = Map.of();
  private LongConsumer onOmitted = erasureTime -> {};

  PartitionRead(
      ArchiveTask task,
      PartitionCursor cursor,
      long maxTime,
      long maxBytes,
      IntervalListing listing,
      StoredManifest stored,
      Consumer<ArchiveResult> callback) {
    this.task = task;
    this.cursor = cursor;
    this.maxTime = maxTime;
    this.maxBytes = maxBytes;
    this.listing = listing;
    this.stored = stored;
    this.callback = callback;
    manifest = stored.manifest();
  }

  void start() {
    start(Integer.MAX_VALUE, Map.of(), erasureTime -> {});
  }

  /**
   * Ends the page after {@code recordCount} records. Omits each key's records before its time in
   * {@code markedTimesByKey}, as it does for the manifest's pending erasures.
   *
   * @param onOmitted gets the time of each erasure that hides a record. One that has removed
   *     records is in every standby (safety rule 55)
   */
  void start(int recordCount, Map<String, Long> markedTimesByKey, LongConsumer onOmitted) {
    this.onOmitted = onOmitted;
    this.markedTimesByKey = markedTimesByKey;
    remainingCount = recordCount;
    long afterTime =
        cursor.equals(PartitionCursor.OLDEST) ? manifest.getStartTime() : cursor.time();
    if (afterTime < manifest.getStartTime()) {
      callback.accept(
          new ArchiveResult.Gap(ArchiveResult.Cause.EXPIRED, 0, stored.describeRetention()));
      return;
    }
    boolean isResumed = cursor.windowEndTime() > cursor.time();
    long maxEndTime =
        isResumed ? cursor.windowEndTime() : Math.min(maxTime, findWindowEnd(manifest, cursor));
    var range =
        new PartitionTail.Range(
            Math.max(afterTime, manifest.getEndTime()),
            maxEndTime,
            PartitionTail.MAX_TAIL_BYTES,
            isResumed);
    PartitionTail.load(
        task,
        listing,
        stored,
        range,
        tail -> {
          if (tail.endTime() <= afterTime || (isResumed && tail.endTime() < maxEndTime)) {
            callback.accept(
                new ArchiveResult.PartitionRecords(List.of(), cursor, /* hasMore= */ false));
          } else {
            readWindow(afterTime, tail);
          }
        });
  }

  /** Returns the end of the cursor's window, or else of the next run, or else the latest time. */
  static long findWindowEnd(HistoryManifest manifest, PartitionCursor cursor) {
    if (cursor.windowEndTime() > cursor.time()) {
      return cursor.windowEndTime();
    }
    return manifest.getRunsList().stream()
        .mapToLong(ChangeRun::getEndTime)
        .filter(endTime -> endTime > cursor.time())
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private void readWindow(long afterTime, PartitionTail tail) {
    ChangeFilter filter =
        ChangeFilter.ofTimes(afterTime, tail.endTime())
            .withPosition(cursor.positionKeyHash(), cursor.positionTime());
    Map<String, Long> erasureTimesByKey = new HashMap<>();
    manifest
        .getPendingErasuresList()
        .forEach(erasure -> erasureTimesByKey.put(erasure.getKey(), erasure.getTime()));
    var collector =
        new RecordCollector(
            maxBytes,
            record -> {
              long erasureTime =
                  Math.max(
                      erasureTimesByKey.getOrDefault(record.getKey(), 0L),
                      markedTimesByKey.getOrDefault(record.getKey(), 0L));
              if (record.getTime() < erasureTime) {
                onOmitted.accept(erasureTime);
              }
              return record.getTime() >= erasureTime;
            },
            record -> --remainingCount <= 0);
    ChangeSource.openRuns(
        task,
        stored,
        manifest.getRunsList(),
        filter,
        (int) Math.min(maxBytes, MAX_READ_AHEAD_BYTES),
        runSources -> {
          List<ChangeSource> sources = new ArrayList<>(runSources);
          // Interval objects repeat the records that the manifest has, also erased ones.
          sources.addAll(
              tail.openSources(
                  filter.withTimes(Math.max(afterTime, manifest.getEndTime()), tail.endTime())));
          task.reserveStep(
              sources.isEmpty()
                  ? 0
                  : RecordCollector.HEAP_FACTOR * Math.min(maxBytes, Integer.MAX_VALUE),
              () ->
                  ChangeMerge.mergeSources(
                      task,
                      sources,
                      collector,
                      result -> finishPage(afterTime, tail, collector.records, result)));
        });
  }

  private void finishPage(
      long afterTime, PartitionTail tail, List<ChangeRecord> records, ChangeMerge.Result result) {
    PartitionCursor next =
        result.isComplete()
            ? PartitionCursor.afterTime(tail.endTime())
            : new PartitionCursor(afterTime, tail.endTime(), result.keyHash(), result.time());
    boolean hasMore = next.time() < Math.min(maxTime, tail.closedTime());
    LargeRecords.measureReferences(
        task,
        records,
        measured -> callback.accept(new ArchiveResult.PartitionRecords(measured, next, hasMore)));
  }
}
