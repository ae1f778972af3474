package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Streams a range of one key's records in bounded memory. It takes the latest ones from the key's
 * log, so it waits for the closed time only if another log or a head has saved some of them.
 */
public final class KeyStream {
  /** Small enough for the decoded records to stay in the processor's cache. */
  private static final int PAGE_BYTES = 128 << 10;

  private static final long POLL_NANOS = MILLISECONDS.toNanos(500);

  /** Above an interval, the detection of a crash and the archival of the sealed log. */
  private static final int MAX_POLL_COUNT = 30;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final ArchiveMemory memory;
  private final KeyPosition latest;
  private final @Nullable Root root;
  private final Predicate<List<ChangeRecord>> visitor;
  private final Consumer<@Nullable ArchiveResult> onEnded;
  private KeyRange remainder;
  private int pollCount;

  /**
   * Creates a stream.
   *
   * @param root that of the key's log, as it was read for {@code latest}
   * @param visitor gets consecutive records, and returns whether the stream goes on
   * @param onEnded gets null after the last record, or {@code NotArchived}, {@code Gap} or {@code
   *     Corrupt}
   */
  public KeyStream(
      Scheduler scheduler,
      StoreClient store,
      ArchiveMemory memory,
      KeyPosition latest,
      @Nullable Root root,
      KeyRange range,
      Predicate<List<ChangeRecord>> visitor,
      Consumer<@Nullable ArchiveResult> onEnded) {
    this.scheduler = scheduler;
    this.store = store;
    this.memory = memory;
    this.latest = latest;
    this.root = root;
    this.visitor = visitor;
    this.onEnded = onEnded;
    remainder = range;
  }

  public void start() {
    if (root == null || remainder.isEmptyAt(latest)) {
      readClosedRecords();
      return;
    }
    Root logRoot = root;
    var task =
        new ArchiveTask(scheduler, store, memory.createChild(), failure -> readClosedRecords());
    KeyRead.Receiver onResult =
        result -> {
          if (result instanceof ArchiveResult.KeyRecords page) {
            return visitPage(page);
          }
          if (result instanceof ArchiveResult.Gap gap
              && gap.cause() != ArchiveResult.Cause.NOT_RECORDED) {
            onEnded.accept(gap);
          } else {
            readClosedRecords();
          }
          return false;
        };
    // The manifest comes last, since it covers the objects that were deleted before the listing.
    IntervalListing.listIntervals(
        task.store,
        intervals ->
            StoredManifest.ofAbsent(HistoryNames.getPartition(latest.key()))
                .reload(
                    task,
                    stored -> {
                      var listing = new IntervalListing(intervals, Set.of(), 0);
                      new KeyRead(task, latest, remainder, PAGE_BYTES, listing, stored, onResult)
                          .startWithLog(logRoot);
                    }));
  }

  private void readClosedRecords() {
    new ArchiveReader(scheduler, store, memory)
        .readKeyPages(latest, () -> remainder, PAGE_BYTES, this::handleClosedResult);
  }

  private boolean handleClosedResult(ArchiveResult result) {
    if (result instanceof ArchiveResult.KeyRecords page) {
      return visitPage(page);
    }
    if (result instanceof ArchiveResult.NotArchived && pollCount < MAX_POLL_COUNT) {
      scheduler.schedule(pollCount++ == 0 ? 0 : POLL_NANOS, this::start);
    } else {
      onEnded.accept(result);
    }
    return false;
  }

  private boolean visitPage(ArchiveResult.KeyRecords page) {
    List<ChangeRecord> records = page.records();
    if (!records.isEmpty()) {
      remainder = remainder.skipRecord(records.get(records.size() - 1));
      pollCount = 0;
    }
    if (visitor.test(records) && !page.isComplete()) {
      return true;
    }
    onEnded.accept(null);
    return false;
  }
}
