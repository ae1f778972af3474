package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads change records from the store alone, on a protocol thread. It needs no replica and no
 * holder. Times are causal times, in epoch microseconds.
 */
public final class ArchiveReader {

  /** An update of the partition can delete an object during an attempt. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final ArchiveMemory memory;

  private interface Attempt {
    void start(ArchiveTask task, IntervalListing listing, StoredManifest stored);
  }

  /** Creates a reader with a memory budget of its own. */
  public ArchiveReader(Scheduler scheduler, StoreClient store) {
    this(scheduler, store, ArchiveMemory.createStandalone(scheduler));
  }

  ArchiveReader(Scheduler scheduler, StoreClient store, ArchiveMemory memory) {
    this.memory = memory;
    this.scheduler = scheduler;
    this.store = store;
  }

  /**
   * Reads the first records of {@code range}, up to {@code latest} and about {@code maxBytes}. The
   * result is {@code KeyRecords}, {@code NotArchived}, {@code Gap} or {@code Corrupt}.
   */
  public void readKey(
      KeyPosition latest, KeyRange range, long maxBytes, Consumer<ArchiveResult> callback) {
    readKeyPages(
        latest,
        () -> range,
        maxBytes,
        result -> {
          callback.accept(result);
          return false;
        });
  }

  /**
   * Like {@link #readKey}, but goes on while {@code callback} returns true for an incomplete page.
   * {@code remainder} returns the range after the pages so far.
   */
  void readKeyPages(
      KeyPosition latest, Supplier<KeyRange> remainder, long pageBytes, KeyRead.Receiver callback) {
    if (remainder.get().isEmptyAt(latest)) {
      scheduler.execute(
          () -> callback.receiveResult(new ArchiveResult.KeyRecords(List.of(), true)));
      return;
    }
    startAttempt(
        HistoryNames.getPartition(latest.key()),
        manifest -> latest.getMaxTime() > manifest.getEndTime(),
        1,
        (task, listing, stored) ->
            new KeyRead(task, latest, remainder.get(), pageBytes, listing, stored, callback)
                .start(),
        callback::receiveResult);
  }

  /**
   * Reads about {@code maxBytes} of the closed records of {@code partition} after {@code cursor},
   * up to {@code maxTime}. The result is {@code PartitionRecords}, {@code Gap} or {@code Corrupt}.
   * A record with {@code cleared} is an erasure, and the key's earlier records may be absent.
   */
  public void readPartition(
      int partition,
      PartitionCursor cursor,
      long maxTime,
      long maxBytes,
      Consumer<ArchiveResult> callback) {
    startAttempt(
        partition,
        manifest -> PartitionRead.findWindowEnd(manifest, cursor) >= manifest.getEndTime(),
        1,
        (task, listing, stored) ->
            new PartitionRead(
                    task,
                    cursor,
                    maxTime,
                    maxBytes,
                    listing,
                    stored,
                    result -> finishPage(task, result, callback))
                .start(),
        callback);
  }

  private static void finishPage(
      ArchiveTask task, ArchiveResult result, Consumer<ArchiveResult> callback) {
    if (result instanceof ArchiveResult.PartitionRecords page) {
      LargeRecords.resolveReferences(
          task,
          page.records(),
          records -> {
            task.finish();
            callback.accept(
                new ArchiveResult.PartitionRecords(records, page.cursor(), page.hasMore()));
          });
    } else {
      task.finish();
      callback.accept(result);
    }
  }

  /** Lists the interval objects only if the manifest satisfies {@code needsIntervals}. */
  private void startAttempt(
      int partition,
      Predicate<HistoryManifest> needsIntervals,
      int attemptNumber,
      Attempt attempt,
      Consumer<ArchiveResult> callback) {
    var task =
        new ArchiveTask(
            scheduler,
            store,
            memory.createChild(),
            failure -> {
              if (failure.isStale() && attemptNumber < MAX_ATTEMPT_COUNT) {
                startAttempt(partition, needsIntervals, attemptNumber + 1, attempt, callback);
              } else {
                callback.accept(new ArchiveResult.Corrupt(failure.reason()));
              }
            });
    StoredManifest.ofAbsent(partition)
        .reload(
            task,
            first -> {
              if (needsIntervals.test(first.manifest())) {
                IntervalListing.load(
                    task.store,
                    listing -> first.reload(task, stored -> attempt.start(task, listing, stored)));
              } else {
                attempt.start(task, new IntervalListing(List.of(), Set.of(), 0), first);
              }
            });
  }
}
