package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.ChangeBounds;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The update that removes the records before a partition's pending erasures (safety rule 52). */
final class PartitionEraser {
  /** The files that are rewritten at a time fill a step: inputs, open blocks, and outputs. */
  private static final int HEAP_BYTES_PER_STEP_BYTE = 3;

  /** An update starts no further run once it has read this many steps. */
  private static final int MAX_STEP_COUNT = 16;

  private final ManifestUpdate update;
  private final ArchiveTask task;
  private final HistorySettings settings;

  /** The latest pending erasure of each key. */
  private final Map<ByteString, ChangeRecord> erasuresByKey = new LinkedHashMap<>();

  /** The latest time of an erasure of a key with each hash. */
  private final NavigableMap<Long, Long> timesByKeyHash = new TreeMap<>();

  /** For a key whose first records stay: the last version of those. */
  private final Map<ByteString, Long> keptVersionsByKey = new HashMap<>();

  private long minDroppedTime = Long.MAX_VALUE;
  private long remainingBytes = Long.MAX_VALUE;

  /** The end of the last run that this update or an earlier one rewrites. */
  private long finishedTime;

  private boolean hasSkippedRun;

  private PartitionEraser(ManifestUpdate update, HistorySettings settings) {
    this.update = update;
    this.settings = settings;
    task = update.task;
  }

  /**
   * Applies the erasures up to {@code maxTime}, or continues those of the previous update. If
   * {@code maySplit}, a long rewrite ends early, and no merge may run until {@code erasure_step} is
   * unset.
   */
  static void applyErasures(
      ManifestUpdate update,
      HistorySettings settings,
      long maxTime,
      boolean maySplit,
      Runnable onApplied) {
    var eraser = new PartitionEraser(update, settings);
    HistoryManifest base = update.base.manifest();
    long batchTime =
        base.hasErasureStep()
            ? base.getErasureStep().getMaxTime()
            : base.getPendingErasuresList().stream()
                .mapToLong(ChangeRecord::getTime)
                .filter(time -> time <= maxTime)
                .max()
                .orElse(0);
    eraser.finishedTime = base.getErasureStep().getRunEndTime();
    eraser.remainingBytes =
        maySplit ? (long) MAX_STEP_COUNT * settings.stepBytes() : Long.MAX_VALUE;
    update.next.clearPendingErasures().clearErasureStep();
    for (ChangeRecord erasure : base.getPendingErasuresList()) {
      if (erasure.getTime() > batchTime) {
        update.next.addPendingErasures(erasure);
      } else {
        eraser.addErasure(erasure);
      }
    }
    Runnable onRewritten =
        () -> {
          if (eraser.hasSkippedRun) {
            update.next.clearPendingErasures().addAllPendingErasures(base.getPendingErasuresList());
            update
                .next
                .getErasureStepBuilder()
                .setMaxTime(batchTime)
                .setRunEndTime(eraser.finishedTime);
            onApplied.run();
          } else {
            eraser.deleteLargeRecords(onApplied);
          }
        };
    update.task.reserveStep(
        (long) HEAP_BYTES_PER_STEP_BYTE * settings.stepBytes(),
        () -> eraser.rewriteRuns(onRewritten));
  }

  /**
   * Removes the records up to {@code maxTime} that are above {@code versionsByKey}.
   *
   * @param onRewritten gets the earliest time of those records, or the maximum without any
   */
  static void removeLaterVersions(
      ManifestUpdate update,
      HistorySettings settings,
      Map<String, Long> versionsByKey,
      long maxTime,
      LongConsumer onRewritten) {
    var eraser = new PartitionEraser(update, settings);
    versionsByKey.forEach(
        (key, version) -> {
          eraser.addErasure(ChangeRecord.newBuilder().setKey(key).setTime(maxTime + 1).build());
          eraser.keptVersionsByKey.put(ByteString.copyFromUtf8(key), version);
        });
    eraser.rewriteRuns(() -> onRewritten.accept(eraser.minDroppedTime));
  }

  private void addErasure(ChangeRecord erasure) {
    erasuresByKey.put(erasure.getKeyBytes(), erasure);
    timesByKeyHash.merge(Text.computeHash(erasure.getKey()), erasure.getTime(), Math::max);
  }

  private void rewriteRuns(Runnable onRewritten) {
    HistoryManifest manifest = update.base.manifest();
    List<ChangeRun> runs = new ArrayList<>(manifest.getRunsList());
    if (manifest.hasMerge()) {
      runs.add(manifest.getMerge().getOutput());
    }
    task.<Integer, ChangeRun>mapAll(
        IntStream.range(0, runs.size()).boxed().toList(),
        settings.stepBytes() / settings.fileBytes(),
        (index, onDone) -> rewriteRun(runs.get(index), index == manifest.getRunsCount(), onDone),
        rewritten -> {
          update.next.clearRuns().addAllRuns(rewritten.subList(0, manifest.getRunsCount()));
          if (manifest.hasMerge()) {
            update.next.getMergeBuilder().setOutput(rewritten.get(manifest.getRunsCount()));
          }
          onRewritten.run();
        });
  }

  private void rewriteRun(ChangeRun run, boolean isMergeOutput, Consumer<ChangeRun> callback) {
    // The runs start in the order of their times, and the output of a merge starts last.
    boolean isFinished = !isMergeOutput && run.getEndTime() <= finishedTime;
    hasSkippedRun |= !isFinished && remainingBytes <= 0;
    if (isFinished || hasSkippedRun) {
      callback.accept(run);
      return;
    }
    if (!isMergeOutput) {
      finishedTime = run.getEndTime();
    }
    update.base.readFiles(
        task,
        run,
        files ->
            task.<ChangeFile, List<ChangeFile>>mapAll(
                files,
                /* maxConcurrency= */ 1,
                this::rewriteFile,
                replacements -> {
                  List<ChangeFile> remaining = replacements.stream().flatMap(List::stream).toList();
                  if (remaining.equals(files)) {
                    callback.accept(run);
                  } else if (isMergeOutput) {
                    callback.accept(run.toBuilder().clearFiles().addAllFiles(remaining).build());
                  } else {
                    update.replaceFiles(run, remaining, callback);
                  }
                }));
  }

  private void rewriteFile(ChangeFile file, Consumer<List<ChangeFile>> callback) {
    ChangeBounds bounds = file.getBounds();
    if (timesByKeyHash
        .subMap(bounds.getMinKeyHash(), true, bounds.getMaxKeyHash(), true)
        .values()
        .stream()
        .noneMatch(time -> bounds.getMinTime() < time)) {
      callback.accept(List.of(file));
      return;
    }
    if (keptVersionsByKey.isEmpty() && isErased(file.getOnlyKeyBytes(), bounds.getMaxTime())) {
      update.next.addDroppedNames(file.getName());
      callback.accept(List.of());
      return;
    }
    remainingBytes -= file.getBlocksLength();
    var sink = new ErasingSink();
    ChangeMerge.mergeSources(
        new ArchiveTask(task.scheduler, task.store, failure -> salvageFile(file, callback)),
        List.of(
            ChangeSource.ofFiles(
                update.base.partition(), List.of(file), ChangeFilter.ALL, Integer.MAX_VALUE)),
        sink,
        unused -> {
          if (sink.hasDroppedRecord) {
            update.next.addDroppedNames(file.getName());
            update.uploadFiles(sink.builder, callback::accept);
          } else {
            callback.accept(List.of(file));
          }
        });
  }

  /**
   * Replaces a file that cannot be read, since its damaged blocks may have erased records. If
   * another update has deleted the file, this one is not committed.
   */
  private void salvageFile(ChangeFile file, Consumer<List<ChangeFile>> callback) {
    var sink = new ErasingSink();
    task.store.get(
        GetRequest.of(update.base.getObjectName(file.getName())),
        result ->
            task.compute(
                () ->
                    FileSalvage.readIntactRecords(
                        file,
                        result instanceof Found found ? found.body() : ByteString.EMPTY,
                        sink),
                lostRanges -> {
                  update.next.addAllLostRanges(lostRanges).addDroppedNames(file.getName());
                  update.uploadFiles(sink.builder, callback::accept);
                }));
  }

  private boolean isErased(ByteString key, long time) {
    ChangeRecord erasure = erasuresByKey.get(key);
    return erasure != null && time < erasure.getTime();
  }

  private final class ErasingSink implements ChangeMerge.Sink {
    final FileBuilder builder = new FileBuilder(settings, Long.MAX_VALUE);
    boolean hasDroppedRecord;

    @Override
    public void addRecord(byte[] records, int offset) throws CorruptObjectException {
      ByteString key = PackedChanges.getKeyBytes(records, offset);
      long time = PackedChanges.getTime(records, offset);
      if (isErased(key, time)
          && PackedChanges.getVersion(records, offset) > keptVersionsByKey.getOrDefault(key, 0L)) {
        hasDroppedRecord = true;
        minDroppedTime = Math.min(minDroppedTime, time);
      } else {
        builder.addRecord(records, offset);
      }
    }

    @Override
    public boolean isFull() {
      return false;
    }
  }

  /** An unsaved write of an earlier round can have left a large record with any version. */
  private void deleteLargeRecords(Runnable onDeleted) {
    task.<ChangeRecord, Boolean>mapAll(
        List.copyOf(erasuresByKey.values()),
        (erasure, onDone) ->
            StoredManifest.deleteLargeRecords(
                task,
                HistoryNames.getLargeRecordPrefix(erasure.getKey()),
                record ->
                    record.getRound() < erasure.getRound()
                        || record.getVersion() < erasure.getVersion(),
                () -> onDone.accept(true)),
        unused -> onDeleted.run());
  }
}
