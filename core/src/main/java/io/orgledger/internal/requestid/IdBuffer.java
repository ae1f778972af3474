package io.orgledger.internal.requestid;

import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Request;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The request ids that are not in runs, in order of arrival, with a hash index. */
public final class IdBuffer {
  private static final int MIN_SLOT_COUNT = 8;

  private IdRecords records;

  /**
   * Open addressing with linear probing. A slot is 0, or holds a record's index plus 1 below the
   * high bits of its hash, which spare a collision the cache miss of reading the record.
   */
  private int[] slots = new int[0];

  /** The size of the records up to the base version. */
  private long baseBytes;

  public IdBuffer(IdRecords records) {
    this.records = records;
    this.baseBytes = records.getSizeBytes();
    rebuildSlots();
  }

  /** Returns the records, of which those present now never change. */
  public IdRecords getRecords() {
    return records;
  }

  public void add(StoredRequest request, long version, boolean late) {
    records.append(request, version, late);
    indexLastRecord();
  }

  public void add(IdRecords source, int index) {
    records.append(source, index);
    indexLastRecord();
  }

  private void indexLastRecord() {
    if (records.getCount() > slots.length / 4 * 3) {
      rebuildSlots();
    } else {
      indexRecord(records.getCount() - 1);
    }
  }

  private void rebuildSlots() {
    slots = new int[Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(records.getCount() * 3))];
    for (int index = 0; index < records.getCount(); index++) {
      indexRecord(index);
    }
  }

  private void indexRecord(int index) {
    int hash = (int) records.getSortKey(index);
    int mask = getMask();
    int slot = hash & mask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = (hash & ~mask) | (index + 1);
  }

  private int getMask() {
    return slots.length - 1;
  }

  IdRecords.@Nullable Match find(Request request, LongPredicate isUndone) {
    long idHigh = request.getIdHigh();
    int idLow = request.getIdLow();
    int hash = (int) IdRecords.computeSortKey(idHigh, idLow);
    int mask = getMask();
    IdRecords.Match match = null;
    for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int index = (slots[slot] & mask) - 1;
      if (((slots[slot] ^ hash) & ~mask) == 0 && records.hasId(index, idHigh, idLow)) {
        match =
            IdMatcher.selectMatch(
                request,
                match,
                IdMatcher.filterUndone(request, records.get(index), isUndone),
                isUndone);
      }
    }
    return match;
  }

  public int touchLast(int depth) {
    if (depth == 1) {
      return (int) baseBytes;
    }
    return depth == 2 ? records.getCount() : records.touchLast();
  }

  public int touchSlot(long idHigh, int idLow) {
    return slots[(int) IdRecords.computeSortKey(idHigh, idLow) & getMask()];
  }

  /** Returns the index of the first record after {@code version}. */
  public int findFirstAfter(long version) {
    int index = records.getCount();
    while (index > 0 && records.getVersion(index - 1) > version) {
      index--;
    }
    return index;
  }

  /** Returns the last version of the consecutive rejections that follow {@code version}. */
  public long skipRejections(long version) {
    long lastVersion = version;
    for (int index = findFirstAfter(version); index < records.getCount(); index++) {
      if (!records.isRejected(index) || records.getVersion(index) != lastVersion + 1) {
        break;
      }
      lastVersion++;
    }
    return lastVersion;
  }

  /**
   * Moves the base version, and removes the first {@code flushedCount} records.
   *
   * @param newBaseBytes the size of the remaining records up to the new base version
   */
  public void rebase(int flushedCount, long newBaseBytes) {
    baseBytes = newBaseBytes;
    if (flushedCount > 0) {
      IdRecords remaining = new IdRecords(records.getCount() - flushedCount);
      for (int index = flushedCount; index < records.getCount(); index++) {
        remaining.append(records, index);
      }
      records = remaining;
      rebuildSlots();
    }
  }

  public long getBaseBytes() {
    return baseBytes;
  }

  public long getLogBytes() {
    return records.getSizeBytes() - baseBytes;
  }

  public long getHeapBytes() {
    return records.getHeapBytes() + (long) Integer.BYTES * slots.length;
  }
}
