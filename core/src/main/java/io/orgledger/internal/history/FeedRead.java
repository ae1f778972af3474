package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Reads one page of several partitions, with one listing of the interval objects. */
public final class FeedRead {
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** The partitions that are read at a time, if the memory budget has room for them. */
  private static final int MAX_CONCURRENCY = 8;

  /** A step reads one window of each partition. Bounds the duration of a sparse page. */
  private static final int MAX_STEP_COUNT = 8;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final ArchiveMemory memory;
  private final LongConsumer onPageGrown;
  private final FeedCursor start;
  private final Limits limits;
  private final Consumer<Page> onPage;
  private final Consumer<ArchiveResult> onFailure;

  /** The bounds of a page, which one large record and a small one of each partition can exceed. */
  public record Limits(int maxCount, long maxBytes, long maxTime) {}

  /** Records in the order of versions for each key, and the position after them. */
  public record Page(List<ChangeRecord> records, FeedCursor cursor, boolean hasMore) {}

  /**
   * Creates a read.
   *
   * @param onPageGrown gets the heap of the page's records, which the caller must count
   * @param onFailure gets a {@code Gap} or {@code Corrupt}
   */
  public FeedRead(
      Scheduler scheduler,
      StoreClient store,
      ArchiveMemory memory,
      FeedCursor start,
      Limits limits,
      LongConsumer onPageGrown,
      Consumer<Page> onPage,
      Consumer<ArchiveResult> onFailure) {
    this.scheduler = scheduler;
    this.store = store;
    this.memory = memory;
    this.onPageGrown = onPageGrown;
    this.start = start;
    this.limits = limits;
    this.onPage = onPage;
    this.onFailure = onFailure;
  }

  public void start() {
    startAttempt(1);
  }

  private void startAttempt(int attemptNumber) {
    var task =
        new ArchiveTask(
            scheduler,
            store,
            memory.createChild(),
            failure -> {
              if (failure.isStale() && attemptNumber < MAX_ATTEMPT_COUNT) {
                startAttempt(attemptNumber + 1);
              } else {
                onFailure.accept(new ArchiveResult.Corrupt(failure.reason()));
              }
            });
    int first = start.firstPartition();
    // A marker is deleted after the records, so it is listed before the manifests are read.
    ErasureMarkers.listMarkers(
        task.store,
        ObjectNames.ERASURE_MARKER_PREFIX,
        markers ->
            IntervalListing.load(
                task.store,
                listing ->
                    StoredManifest.reloadAll(
                        task,
                        StoredManifest.listAbsent()
                            .subList(first, first + start.positions().size()),
                        manifests -> new Attempt(task, markers, listing, manifests).readStep(1))));
  }

  private final class Attempt {
    private final ArchiveTask task;
    private final Map<String, Long> erasureTimesByKey = new HashMap<>();
    private final IntervalListing listing;
    private final List<StoredManifest> manifests;
    private final List<PartitionCursor> positions = new ArrayList<>(start.positions());
    private final List<ChangeRecord> records = new ArrayList<>();

    /** The indexes of the partitions that may have further closed records. */
    private final List<Integer> openIndexes = new ArrayList<>();

    private long remainingBytes = limits.maxBytes;
    private long heapBytes;
    private long erasureTime = start.erasureTime();

    Attempt(
        ArchiveTask task,
        List<ErasureMarkers.Marker> markers,
        IntervalListing listing,
        List<StoredManifest> manifests) {
      markers.forEach(marker -> erasureTimesByKey.merge(marker.key(), marker.time(), Math::max));
      this.task = task;
      this.listing = listing;
      this.manifests = manifests;
      IntStream.range(0, positions.size()).forEach(openIndexes::add);
    }

    /** The partitions that are furthest behind come first, so a small page starves none. */
    void readStep(int stepNumber) {
      int remainingCount = limits.maxCount - records.size();
      if (openIndexes.isEmpty()
          || remainingCount <= 0
          || remainingBytes <= 0
          || (stepNumber > MAX_STEP_COUNT && !positions.equals(start.positions()))) {
        finishPage();
        return;
      }
      List<Integer> indexes =
          openIndexes.stream()
              .sorted(Comparator.comparingLong(index -> positions.get(index).time()))
              .limit(remainingCount)
              .toList();
      long maxBytes = remainingBytes / indexes.size();
      task.<Integer, ArchiveResult>mapAll(
          indexes,
          MAX_CONCURRENCY,
          (index, onRead) ->
              readPartition(index, maxBytes, remainingCount / indexes.size(), onRead),
          results -> finishStep(stepNumber, indexes, results));
    }

    private void readPartition(
        int index, long maxBytes, int maxCount, Consumer<ArchiveResult> onRead) {
      ArchiveTask subtask = task.createSubtask();
      new PartitionRead(
              subtask,
              positions.get(index),
              limits.maxTime,
              maxBytes,
              listing,
              manifests.get(index),
              result -> {
                if (result instanceof ArchiveResult.PartitionRecords page) {
                  page.records()
                      .forEach(
                          record ->
                              heapBytes +=
                                  (long) RecordCollector.HEAP_FACTOR * record.getSerializedSize());
                  onPageGrown.accept(heapBytes);
                }
                subtask.finish();
                onRead.accept(result);
              })
          .start(maxCount, erasureTimesByKey, this::addErasureTime);
    }

    private void addErasureTime(long time) {
      erasureTime = Math.max(erasureTime, time);
    }

    private void finishPage() {
      LargeRecords.resolveReferences(
          task,
          records,
          resolved -> {
            onPageGrown.accept(
                heapBytes + records.stream().mapToLong(ChangeRecord::getReferencedLength).sum());
            // The reader deletes its copy of the records before each erasure that it gets.
            resolved.stream()
                .filter(ChangeRecord::getCleared)
                .forEach(erasure -> addErasureTime(erasure.getTime()));
            var cursor = new FeedCursor(start.firstPartition(), positions, erasureTime);
            // The receiver reserves a large page before another read gets this one's memory.
            onPage.accept(new Page(resolved, cursor, !openIndexes.isEmpty()));
            task.finish();
          });
    }

    private void finishStep(int stepNumber, List<Integer> indexes, List<ArchiveResult> results) {
      for (int resultIndex = 0; resultIndex < results.size(); resultIndex++) {
        if (!(results.get(resultIndex) instanceof ArchiveResult.PartitionRecords page)) {
          task.finish();
          onFailure.accept(results.get(resultIndex));
          return;
        }
        if (remainingBytes <= 0 && page.records().stream().anyMatch(ChangeRecord::getIsReference)) {
          // The partition keeps its position for the next page.
          continue;
        }
        records.addAll(page.records());
        page.records().forEach(record -> remainingBytes -= LargeRecords.getSizeBytes(record));
        positions.set(indexes.get(resultIndex), page.cursor());
        if (!page.hasMore()) {
          openIndexes.remove(indexes.get(resultIndex));
        }
      }
      readStep(stepNumber + 1);
    }
  }
}
