package io.orgledger.internal.history;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads the objects of large records, each within a reservation. */
final class LargeRecords {
  private static final int MAX_CONCURRENCY = 4;

  /** A record's object, and the record. */
  private static final int RETAINED_COPY_COUNT = 2;

  /** What the decompression of one record copies in addition. */
  private static final int TRANSIENT_COPY_COUNT = 2;

  private LargeRecords() {}

  /** Returns the encoded size of {@code record}, or of the one that it references. */
  static long getSizeBytes(ChangeRecord record) {
    return record.getIsReference() ? record.getReferencedLength() : record.getSerializedSize();
  }

  /** Passes on {@code records} with a length in each reference, which those of 0.3.0 lack. */
  static void measureReferences(
      ArchiveTask task, List<ChangeRecord> records, ArchiveTask.Callback<List<ChangeRecord>> next) {
    mapReferences(
        task,
        records,
        (reference, onMeasured) -> {
          if (reference.getReferencedLength() != 0) {
            onMeasured.accept(reference);
            return;
          }
          String name = HistoryNames.getLargeRecordName(reference);
          task.readContent(
              GetRequest.ofRange(name, 0, ChangeBlocks.HEADER_BYTES),
              header ->
                  onMeasured.accept(
                      reference.toBuilder()
                          .setReferencedLength(ChangeBlocks.parseRecordsLength(name, header))
                          .build()));
        },
        next);
  }

  /**
   * Passes on {@code records} with the large records in place of their references. Those stay
   * reserved until the task ends, or resolves further records.
   */
  static void resolveReferences(
      ArchiveTask task, List<ChangeRecord> records, ArchiveTask.Callback<List<ChangeRecord>> next) {
    task.releaseLargeRecords();
    measureReferences(
        task,
        records,
        measured ->
            task.reserveLargeRecords(
                estimateHeapBytes(measured),
                () ->
                    mapReferences(
                        task,
                        measured,
                        (reference, onRead) -> readRecord(task, reference, onRead),
                        next)));
  }

  private static long estimateHeapBytes(List<ChangeRecord> records) {
    long totalBytes = 0;
    long maxBytes = 0;
    for (ChangeRecord record : records) {
      long arrayBytes = MemoryBudget.getArrayBytes(record.getReferencedLength());
      totalBytes += arrayBytes;
      maxBytes = Math.max(maxBytes, arrayBytes);
    }
    return RETAINED_COPY_COUNT * totalBytes + TRANSIENT_COPY_COUNT * maxBytes;
  }

  private static void readRecord(
      ArchiveTask task, ChangeRecord reference, Consumer<ChangeRecord> onRead) {
    String name = HistoryNames.getLargeRecordName(reference);
    task.readContent(
        GetRequest.of(name),
        body ->
            task.compute(
                () -> PackedChanges.decodeRecord(ChangeBlocks.decodeFirstBlock(name, body), 0),
                onRead::accept));
  }

  /** Uploads the objects of {@code references} in {@code update}, from {@code sourceTask}. */
  static void copyObjects(
      ArchiveTask sourceTask,
      List<ChangeRecord> references,
      ManifestUpdate update,
      Runnable onCopied) {
    measureReferences(
        sourceTask,
        references,
        measured ->
            mapReferences(
                update.task,
                measured,
                (reference, onDone) ->
                    copyObject(sourceTask, reference, update, () -> onDone.accept(reference)),
                unused -> onCopied.run()));
  }

  private static void copyObject(
      ArchiveTask sourceTask, ChangeRecord reference, ManifestUpdate update, Runnable onCopied) {
    String name = HistoryNames.getLargeRecordName(reference);
    ArchiveTask subtask = update.task.createSubtask();
    Runnable onStored =
        () -> {
          subtask.finish();
          onCopied.run();
        };
    // An upload whose put is rejected reads the stored object.
    subtask.reserveLargeRecords(
        RETAINED_COPY_COUNT * MemoryBudget.getArrayBytes(reference.getReferencedLength()),
        () ->
            sourceTask.readContent(
                GetRequest.of(name), body -> update.uploadNamedObject(name, body, onStored)));
  }

  private static void mapReferences(
      ArchiveTask task,
      List<ChangeRecord> records,
      BiConsumer<ChangeRecord, Consumer<ChangeRecord>> action,
      ArchiveTask.Callback<List<ChangeRecord>> next) {
    if (records.stream().noneMatch(ChangeRecord::getIsReference)) {
      task.invoke(next, records);
      return;
    }
    task.<ChangeRecord, ChangeRecord>mapAll(
        records,
        MAX_CONCURRENCY,
        (record, onMapped) -> {
          if (record.getIsReference()) {
            action.accept(record, onMapped);
          } else {
            onMapped.accept(record);
          }
        },
        next);
  }
}
