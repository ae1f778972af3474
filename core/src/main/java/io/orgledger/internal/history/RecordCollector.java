package io.orgledger.internal.history;

import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Decodes the records of one page of a read. */
final class RecordCollector implements ChangeMerge.Sink {
  /** What a reference counts toward the size of a page. */
  private static final int LARGE_RECORD_BYTES = 1 << 20;

  private static final int MAX_READ_CONCURRENCY = 4;

  final List<ChangeRecord> records = new ArrayList<>();
  private final Predicate<ChangeRecord> filter;
  private final Predicate<ChangeRecord> isLast;
  private long remainingBytes;

  /** Collects the records that match {@code filter}, up to one that matches {@code isLast}. */
  RecordCollector(long maxBytes, Predicate<ChangeRecord> filter, Predicate<ChangeRecord> isLast) {
    remainingBytes = Math.max(1, maxBytes);
    this.filter = filter;
    this.isLast = isLast;
  }

  @Override
  public void addRecord(byte[] packed, int offset) throws CorruptObjectException {
    ChangeRecord record = PackedChanges.decodeRecord(packed, offset);
    if (filter.test(record)) {
      records.add(record);
      long sizeBytes =
          record.getIsReference() ? LARGE_RECORD_BYTES : PackedChanges.getLength(packed, offset);
      remainingBytes = isLast.test(record) ? 0 : remainingBytes - sizeBytes;
    }
  }

  @Override
  public boolean isFull() {
    return remainingBytes <= 0;
  }

  /** Passes on {@code records} with the large records in place of their references. */
  static void resolveReferences(
      ArchiveTask task,
      List<ChangeRecord> records,
      ArchiveTask.Callback<List<ChangeRecord>> callback) {
    if (records.stream().noneMatch(ChangeRecord::getIsReference)) {
      task.invoke(callback, records);
      return;
    }
    task.<ChangeRecord, ChangeRecord>mapAll(
        records,
        MAX_READ_CONCURRENCY,
        (record, onResolved) -> {
          if (!record.getIsReference()) {
            onResolved.accept(record);
            return;
          }
          String name = HistoryNames.getLargeRecordName(record);
          task.readContent(
              GetRequest.of(name),
              body ->
                  task.compute(
                      () ->
                          PackedChanges.decodeRecord(ChangeBlocks.decodeFirstBlock(name, body), 0),
                      onResolved::accept));
        },
        callback);
  }
}
