package io.orgledger.internal.history;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt to read a range of one key's records. It verifies that they form a chain. */
final class KeyRead {
  /** Bounds the catalogs and blocks in memory, and the reads beyond a full page. */
  private static final int RUN_GROUP_SIZE = 32;

  private static final int READ_AHEAD_BYTES = 2 << 20;

  private final ArchiveTask task;
  private final KeyRange range;
  private final KeyPosition latest;
  private final IntervalListing listing;
  private final StoredManifest stored;
  private final Consumer<ArchiveResult> callback;
  private final ChangeFilter filter;
  private final RecordCollector collector;

  /** The read has seen all records up to this time, unless its page is full. */
  private long scannedTime;

  KeyRead(
      ArchiveTask task,
      KeyPosition latest,
      KeyRange range,
      long maxBytes,
      IntervalListing listing,
      StoredManifest stored,
      Consumer<ArchiveResult> callback) {
    this.task = task;
    this.latest = latest;
    this.range = range;
    this.listing = listing;
    this.stored = stored;
    this.callback = callback;
    long keyHash = Text.computeHash(latest.key());
    filter =
        new ChangeFilter(
            range.afterTime(), latest.getMaxTime(), range.afterVersion(), keyHash, 0, keyHash);
    collector =
        new RecordCollector(
            maxBytes,
            record ->
                record.getKey().equals(latest.key()) && record.getVersion() <= latest.version(),
            record ->
                record.getVersion() >= Math.min(range.lastVersion(), latest.version())
                    || record.getTime() >= range.endTime());
    scannedTime = Math.max(range.afterTime(), stored.manifest().getEndTime());
  }

  void start() {
    scanRuns(stored.manifest().getRunsList().stream().filter(filter::overlapsRun).toList());
  }

  private void scanRuns(List<ChangeRun> runs) {
    if (runs.isEmpty() || collector.isFull()) {
      scanTail();
      return;
    }
    int count = Math.min(runs.size(), RUN_GROUP_SIZE);
    ChangeSource.openRuns(
        task,
        stored,
        runs.subList(0, count),
        filter,
        READ_AHEAD_BYTES,
        sources ->
            ChangeMerge.mergeSources(
                task, sources, collector, unused -> scanRuns(runs.subList(count, runs.size()))));
  }

  private void scanTail() {
    if (collector.isFull() || scannedTime >= latest.getMaxTime()) {
      finish();
      return;
    }
    var tailRange =
        new PartitionTail.Range(scannedTime, latest.getMaxTime(), PartitionTail.MAX_TAIL_BYTES);
    PartitionTail.load(
        task,
        listing,
        stored,
        tailRange,
        tail -> {
          if (tail.endTime() <= scannedTime) {
            finish();
            return;
          }
          List<ChangeSource> sources =
              tail.openSources(filter.withTimes(scannedTime, tail.endTime()));
          scannedTime = tail.endTime();
          ChangeMerge.mergeSources(task, sources, collector, unused -> scanTail());
        });
  }

  private void finish() {
    List<ChangeRecord> records = new ArrayList<>();
    ChangeRecord previous = null;
    for (ChangeRecord record : collector.records) {
      if (!followsChain(previous, record)) {
        reportGap(record.getVersion(), record.getPreviousTime());
        return;
      }
      previous = record;
      if (record.getVersion() <= range.lastVersion() && record.getTime() <= range.endTime()) {
        records.add(record);
      }
    }
    boolean isComplete =
        previous != null
            && (previous.getVersion() >= Math.min(range.lastVersion(), latest.version())
                || previous.getTime() >= range.endTime());
    if (!records.isEmpty() && records.get(0).getVersion() < latest.erasedVersion()) {
      reportGap(latest.erasedVersion(), latest.time());
    } else if (previous != null
        && previous.getVersion() >= latest.version()
        && (previous.getTime() < latest.time() || previous.getTime() > latest.getMaxTime())) {
      // An import has replaced a vacant key.
      reportGap(latest.version() + 1, latest.time());
    } else if (isComplete || (previous != null && (collector.isFull() || mayArriveLater()))) {
      RecordCollector.resolveReferences(
          task,
          records,
          resolved -> callback.accept(new ArchiveResult.KeyRecords(resolved, isComplete)));
    } else if (mayArriveLater()) {
      callback.accept(new ArchiveResult.NotArchived(scannedTime));
    } else {
      reportGap(latest.version() + 1, latest.time());
    }
  }

  private boolean mayArriveLater() {
    return scannedTime < latest.getMaxTime() && latest.time() > stored.manifest().getStartTime();
  }

  private boolean followsChain(@Nullable ChangeRecord previous, ChangeRecord record) {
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
    String missing = "key \"" + Text.escapeForLog(latest.key()) + "\" has no record of version ";
    long startTime = stored.manifest().getStartTime();
    if (nextVersion <= latest.erasedVersion()) {
      callback.accept(
          new ArchiveResult.Gap(
              ArchiveResult.Cause.ERASED,
              latest.erasedVersion(),
              missing
                  + (nextVersion - 1)
                  + ": the key was erased at version "
                  + latest.erasedVersion()));
    } else if (gapTime <= startTime && gapTime > 0) {
      callback.accept(
          new ArchiveResult.Gap(
              ArchiveResult.Cause.EXPIRED,
              nextVersion,
              missing + (nextVersion - 1) + ": " + stored.describeRetention()));
    } else {
      callback.accept(
          new ArchiveResult.Gap(
              ArchiveResult.Cause.NOT_RECORDED,
              nextVersion,
              missing + (nextVersion - 1) + ": it was imported, or written without a history"));
    }
  }
}
