package io.orgledger.internal.history;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.StoredChange;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt to read a range of one key's records. It verifies that they form a chain. */
final class KeyRead {
  /** Bounds the catalogs and indexes in memory, and their reads beyond a full page. */
  private static final int GROUP_SIZE = 32;

  private static final int RANGE_BYTES = 256 << 10;

  private final ArchiveTask task;
  private final KeyRange range;
  private final KeyPosition latest;
  private final IntervalListing listing;
  private final StoredManifest stored;
  private final long pageBytes;
  private final Receiver callback;
  private final ChangeFilter filter;
  private final RangePrefetcher ranges;
  private RecordCollector collector;

  /** The last record of the previous page. */
  private @Nullable ChangeRecord previous;

  /** The read has seen all records up to this time, unless its page is full. */
  private long scannedTime;

  interface Receiver {
    /** Returns whether the read goes on, if {@code result} is an incomplete page. */
    boolean receiveResult(ArchiveResult result);
  }

  KeyRead(
      ArchiveTask task,
      KeyPosition latest,
      KeyRange range,
      long pageBytes,
      IntervalListing listing,
      StoredManifest stored,
      Receiver callback) {
    this.task = task;
    this.latest = latest;
    this.range = range;
    this.pageBytes = pageBytes;
    this.listing = listing;
    this.stored = stored;
    this.callback =
        result -> {
          boolean continues =
              callback.receiveResult(result)
                  && result instanceof ArchiveResult.KeyRecords page
                  && !page.isComplete();
          if (!continues) {
            task.finish();
          }
          return continues;
        };
    long keyHash = Text.computeHash(latest.key());
    filter =
        new ChangeFilter(
            range.afterTime(), latest.getMaxTime(), range.afterVersion(), keyHash, 0, keyHash);
    ranges = new RangePrefetcher(task);
    collector = createCollector(latest, range, pageBytes);
    scannedTime = Math.max(range.afterTime(), stored.manifest().getEndTime());
  }

  private static RecordCollector createCollector(
      KeyPosition latest, KeyRange range, long pageBytes) {
    return new RecordCollector(
        pageBytes,
        record -> record.getKey().equals(latest.key()) && record.getVersion() <= latest.version(),
        record -> isLastRecord(latest, range, record));
  }

  private static boolean isLastRecord(KeyPosition latest, KeyRange range, ChangeRecord record) {
    return record.getVersion() >= Math.min(range.lastVersion(), latest.version())
        || StoredChange.getWriteTime(record) >= range.endTime();
  }

  /** Reads the runs, and then the closed records of all logs. */
  void start() {
    scanRuns(listRuns(), this::scanTail);
  }

  /**
   * Reads the runs, and then all records of the log of {@code root}. Another log may have what this
   * reports as not recorded or not archived.
   */
  void startWithLog(Root root) {
    scanRuns(listRuns(), () -> scanLog(root));
  }

  private List<ChangeRun> listRuns() {
    return stored.manifest().getRunsList().stream().filter(filter::overlapsRun).toList();
  }

  private void scanRuns(List<ChangeRun> runs, Runnable next) {
    if (runs.isEmpty()) {
      next.run();
      return;
    }
    int count = Math.min(runs.size(), GROUP_SIZE);
    task.<ChangeRun, List<ChangeFile>>mapAll(
        runs.subList(0, count),
        (run, onRead) -> stored.readFiles(task, run, onRead::accept),
        fileLists ->
            scanFiles(
                fileLists.stream()
                    .flatMap(List::stream)
                    .filter(file -> filter.overlapsBounds(file.getBounds()))
                    .toList(),
                () -> scanRuns(runs.subList(count, runs.size()), next)));
  }

  /** The times of runs are disjoint, so one key's records are in order without a merge. */
  private void scanFiles(List<ChangeFile> files, Runnable next) {
    if (files.isEmpty()) {
      next.run();
      return;
    }
    int count = Math.min(files.size(), GROUP_SIZE);
    task.<ChangeFile, List<GetRequest>>mapAll(
        files.subList(0, count),
        (file, onListed) ->
            ChangeSource.ofFiles(stored.partition(), List.of(), filter, RANGE_BYTES)
                .listRanges(task, file, onListed),
        rangeLists -> {
          rangeLists.forEach(ranges::addRanges);
          task.releaseStep();
          task.reserveStep(
              ranges.hasRanges() ? ranges.estimateHeapBytes() + task.getOpenBytes(1) : 0,
              () -> scanRanges(() -> scanFiles(files.subList(count, files.size()), next)));
        });
  }

  private void scanRanges(Runnable next) {
    if (ranges.hasRanges()) {
      ranges.takeRange(
          blocks ->
              mergePages(List.of(ChangeSource.ofSection(blocks, filter)), () -> scanRanges(next)));
    } else {
      next.run();
    }
  }

  /** Runs {@code next} once {@code sources} have ended within a page. */
  private void mergePages(List<ChangeSource> sources, Runnable next) {
    ChangeMerge.mergeSources(
        task,
        sources,
        collector,
        unused -> {
          if (collector.isFull()) {
            finishPage(() -> mergePages(sources, next));
          } else {
            next.run();
          }
        });
  }

  private void scanTail() {
    if (scannedTime >= latest.getMaxTime()) {
      finishLastPage();
      return;
    }
    task.releaseStep();
    var tailRange =
        new PartitionTail.Range(scannedTime, latest.getMaxTime(), PartitionTail.MAX_TAIL_BYTES);
    PartitionTail.load(
        task,
        listing,
        stored,
        tailRange,
        tail -> {
          if (tail.endTime() <= scannedTime) {
            finishLastPage();
            return;
          }
          List<ChangeSource> sources =
              tail.openSources(filter.withTimes(scannedTime, tail.endTime()));
          scannedTime = tail.endTime();
          mergePages(sources, this::scanTail);
        });
  }

  private void scanLog(Root root) {
    task.releaseStep();
    LogTail.openSources(
        task,
        listing.intervals(),
        root,
        stored.partition(),
        filter.withTimes(scannedTime, latest.getMaxTime()),
        sources -> mergePages(sources, this::finishLastPage));
  }

  private void finishLastPage() {
    finishPage(() -> callback.receiveResult(new ArchiveResult.NotArchived(scannedTime)));
  }

  private void finishPage(Runnable next) {
    List<ChangeRecord> records = new ArrayList<>(collector.records.size());
    for (ChangeRecord record : collector.records) {
      if (!followsChain(record)) {
        reportGapAfter(records, record.getVersion(), record.getPreviousTime());
        return;
      }
      previous = record;
      if (range.includesRecord(record)) {
        records.add(record);
      }
    }
    ChangeRecord last = collector.records.isEmpty() ? null : previous;
    boolean isComplete = last != null && isLastRecord(latest, range, last);
    if (!records.isEmpty() && records.get(0).getVersion() < latest.erasedVersion()) {
      reportGap(latest.erasedVersion(), latest.time());
    } else if (last != null
        && last.getVersion() >= latest.version()
        && (last.getTime() < latest.time() || last.getTime() > latest.getMaxTime())) {
      // An import has replaced a vacant key.
      reportGap(latest.version() + 1, latest.time());
    } else if (isComplete || (last != null && (collector.isFull() || mayArriveLater()))) {
      collector = createCollector(latest, range, pageBytes);
      if (records.isEmpty() && !isComplete) {
        // The page has only carried records whose writes precede the range.
        next.run();
      } else {
        sendPage(records, isComplete, next);
      }
    } else if (mayArriveLater()) {
      callback.receiveResult(new ArchiveResult.NotArchived(scannedTime));
    } else {
      reportGapAfter(records, latest.version() + 1, latest.time());
    }
  }

  /** A receiver that skips a missing start must get {@code records}, or it would skip them too. */
  private void reportGapAfter(List<ChangeRecord> records, long nextVersion, long gapTime) {
    if (records.isEmpty() || records.get(0).getVersion() < latest.erasedVersion()) {
      reportGap(nextVersion, gapTime);
    } else {
      sendPage(records, /* isComplete= */ false, () -> reportGap(nextVersion, gapTime));
    }
  }

  private void sendPage(List<ChangeRecord> records, boolean isComplete, Runnable next) {
    LargeRecords.resolveReferences(
        task,
        records,
        resolved -> {
          if (callback.receiveResult(new ArchiveResult.KeyRecords(resolved, isComplete))
              && !isComplete) {
            task.releaseLargeRecords();
            next.run();
          }
        });
  }

  private boolean mayArriveLater() {
    return scannedTime < latest.getMaxTime() && latest.time() > stored.manifest().getStartTime();
  }

  private boolean followsChain(ChangeRecord record) {
    if (previous == null) {
      return record.getVersion() == range.afterVersion() + 1
          || record.getPreviousTime() <= range.afterTime();
    }
    return record.getVersion() == previous.getVersion() + 1
        && record.getPreviousTime() == previous.getTime();
  }

  /**
   * The last version of the gap is {@code nextVersion - 1}, with a time of at most {@code gapTime}.
   */
  private void reportGap(long nextVersion, long gapTime) {
    callback.receiveResult(describeGap(nextVersion, gapTime));
  }

  private ArchiveResult.Gap describeGap(long nextVersion, long gapTime) {
    String missing =
        "key \"%s\" has no record of version %d: "
            .formatted(Text.escapeForLog(latest.key()), nextVersion - 1);
    if (nextVersion <= latest.erasedVersion()) {
      return new ArchiveResult.Gap(
          ArchiveResult.Cause.ERASED,
          latest.erasedVersion(),
          missing + "the key was erased at version " + latest.erasedVersion());
    }
    return gapTime <= stored.manifest().getStartTime() && gapTime > 0
        ? new ArchiveResult.Gap(
            ArchiveResult.Cause.EXPIRED, nextVersion, missing + stored.describeRetention())
        : new ArchiveResult.Gap(
            ArchiveResult.Cause.NOT_RECORDED,
            nextVersion,
            missing + "it was imported, or written without a history");
  }
}
