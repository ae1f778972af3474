package io.orgledger.internal.history;

import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Decodes the records of one page of a read. A reference without a length ends the page. */
final class RecordCollector implements ChangeMerge.Sink {
  /** The decoded records of a page take about this multiple of their encoding. */
  static final int HEAP_FACTOR = 4;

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
          record.getIsReference()
              ? record.getReferencedLength()
              : PackedChanges.getLength(packed, offset);
      remainingBytes = isLast.test(record) || sizeBytes == 0 ? 0 : remainingBytes - sizeBytes;
    }
  }

  @Override
  public boolean isFull() {
    return remainingBytes <= 0;
  }
}
