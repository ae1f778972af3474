package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads one page of several partitions, with one listing of the interval objects. */
public final class FeedRead {
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** Each partition that is read holds up to {@link PartitionTail#MAX_TAIL_BYTES}. */
  private static final int MAX_CONCURRENCY = 8;

  /** A step reads one window of each partition. Bounds the duration of a sparse page. */
  private static final int MAX_STEP_COUNT = 8;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final FeedCursor start;
  private final Limits limits;
  private final Consumer<Page> onPage;
  private final Consumer<ArchiveResult> onFailure;

  /** The bounds of a page. It can exceed {@code maxBytes} by one record of each partition. */
  public record Limits(int maxCount, long maxBytes, long maxTime) {}

  /** Records in the order of versions for each key, and the position after them. */
  public record Page(List<ChangeRecord> records, FeedCursor cursor, boolean hasMore) {}

  /** {@code onFailure} gets a {@code Gap} or {@code Corrupt}. */
  public FeedRead(
      Scheduler scheduler,
      StoreClient store,
      FeedCursor start,
      Limits limits,
      Consumer<Page> onPage,
      Consumer<ArchiveResult> onFailure) {
    this.scheduler = scheduler;
    this.store = store;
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
            failure -> {
              if (failure.isStale() && attemptNumber < MAX_ATTEMPT_COUNT) {
                startAttempt(attemptNumber + 1);
              } else {
                onFailure.accept(new ArchiveResult.Corrupt(failure.reason()));
              }
            });
    int first = start.firstPartition();
    IntervalListing.load(
        task.store,
        listing ->
            StoredManifest.reloadAll(
                task,
                StoredManifest.listAbsent().subList(first, first + start.positions().size()),
                manifests -> new Attempt(task, listing, manifests).readStep(1)));
  }

  private final class Attempt {
    private final ArchiveTask task;
    private final IntervalListing listing;
    private final List<StoredManifest> manifests;
    private final List<PartitionCursor> positions = new ArrayList<>(start.positions());
    private final List<ChangeRecord> records = new ArrayList<>();

    /** The indexes of the partitions that may have further closed records. */
    private final List<Integer> openIndexes = new ArrayList<>();

    private long remainingBytes = limits.maxBytes;

    Attempt(ArchiveTask task, IntervalListing listing, List<StoredManifest> manifests) {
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
        var cursor = new FeedCursor(start.firstPartition(), positions);
        onPage.accept(new Page(records, cursor, !openIndexes.isEmpty()));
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
              new PartitionRead(
                      task,
                      positions.get(index),
                      limits.maxTime,
                      maxBytes,
                      listing,
                      manifests.get(index),
                      onRead)
                  .start(remainingCount / indexes.size()),
          results -> finishStep(stepNumber, indexes, results));
    }

    private void finishStep(int stepNumber, List<Integer> indexes, List<ArchiveResult> results) {
      for (int resultIndex = 0; resultIndex < results.size(); resultIndex++) {
        if (!(results.get(resultIndex) instanceof ArchiveResult.PartitionRecords page)) {
          onFailure.accept(results.get(resultIndex));
          return;
        }
        records.addAll(page.records());
        page.records().forEach(record -> remainingBytes -= record.getSerializedSize());
        positions.set(indexes.get(resultIndex), page.cursor());
        if (!page.hasMore()) {
          openIndexes.remove(indexes.get(resultIndex));
        }
      }
      readStep(stepNumber + 1);
    }
  }
}
