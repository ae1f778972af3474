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

  private PartitionEraser(ManifestUpdate update, HistorySettings settings) {
    this.update = update;
    this.settings = settings;
    task = update.task;
  }

  /** Applies the erasures up to {@code maxTime}. */
  static void applyErasures(
      ManifestUpdate update, HistorySettings settings, long maxTime, Runnable onApplied) {
    var eraser = new PartitionEraser(update, settings);
    update.next.clearPendingErasures();
    for (ChangeRecord erasure : update.base.manifest().getPendingErasuresList()) {
      if (erasure.getTime() > maxTime) {
        update.next.addPendingErasures(erasure);
      } else {
        eraser.addErasure(erasure);
      }
    }
    update.task.reserveStep(
        (long) HEAP_BYTES_PER_STEP_BYTE * settings.stepBytes(),
        () -> eraser.rewriteRuns(() -> eraser.deleteLargeRecords(onApplied)));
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
