package io.orgledger.internal.state;

import org.jspecify.annotations.Nullable;

/** The request ids that are not in runs, in order of arrival, with a hash index. */
final class IdBuffer {
  private static final int MIN_SLOT_COUNT = 8;

  private IdRecords records;

  /**
   * Open addressing with linear probing. A slot is 0, or holds a record's index plus 1 below the
   * high bits of its hash, which spare a collision the cache miss of reading the record.
   */
  private int[] slots = new int[0];

  /** The size of the records up to the base version. */
  private long baseBytes;

  IdBuffer(IdRecords records) {
    this.records = records;
    this.baseBytes = records.getSizeBytes();
    rebuildSlots();
  }

  /** Returns the records, of which those present now never change. */
  IdRecords getRecords() {
    return records;
  }

  void add(StoredRequest request, long version, boolean late) {
    records.append(request, version, late);
    indexLastRecord();
  }

  void add(IdRecords source, int index) {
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
    slots[findSlot(hash, records.getIdHigh(index), records.getIdLow(index))] =
        (hash & ~getMask()) | (index + 1);
  }

  private int getMask() {
    return slots.length - 1;
  }

  private int findSlot(int hash, long idHigh, int idLow) {
    int mask = getMask();
    int slot = hash & mask;
    for (int entry = slots[slot]; entry != 0; entry = slots[slot]) {
      if (((entry ^ hash) & ~mask) == 0 && records.hasId((entry & mask) - 1, idHigh, idLow)) {
        break;
      }
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  IdRecords.@Nullable Match find(long idHigh, int idLow) {
    int entry = slots[findSlot((int) IdRecords.computeSortKey(idHigh, idLow), idHigh, idLow)];
    return entry == 0 ? null : records.get((entry & getMask()) - 1);
  }

  int prefetchLast(int depth) {
    if (depth == 1) {
      return (int) baseBytes;
    }
    return depth == 2 ? records.getCount() : records.prefetchLast();
  }

  int prefetchSlot(long idHigh, int idLow) {
    return slots[(int) IdRecords.computeSortKey(idHigh, idLow) & getMask()];
  }

  /** Returns the index of the first record after {@code version}. */
  int findFirstAfter(long version) {
    int index = records.getCount();
    while (index > 0 && records.getVersion(index - 1) > version) {
      index--;
    }
    return index;
  }

  /**
   * Moves the base version, and removes the first {@code flushedCount} records.
   *
   * @param newBaseBytes the size of the remaining records up to the new base version
   */
  void rebase(int flushedCount, long newBaseBytes) {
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

  long getLogBytes() {
    return records.getSizeBytes() - baseBytes;
  }

  long getHeapBytes() {
    return records.getHeapBytes() + (long) Integer.BYTES * slots.length;
  }
}
