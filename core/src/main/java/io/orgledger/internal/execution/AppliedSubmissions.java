package io.orgledger.internal.execution;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.internal.base.CpuCache;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The submissions that this replica has saved most recently below feature level 3, at which stored
 * id records have no submission tag. It tells the resend of a request whose answer is late or lost
 * from a caller's own retry. A forgotten submission only turns "saved" into "duplicate".
 *
 * <p>It is a queue of hash tables, so that it forgets without deleting, and an insertion touches
 * one cache line of a table that fits the processor's cache.
 */
final class AppliedSubmissions {
  private static final int MIN_SLOT_COUNT = 1 << 6;
  private static final int MAX_SLOT_COUNT = 1 << 17;
  private static final int FULL_SIZE_TABLE_COUNT = 8;

  /** Oldest first. Open addressing with linear probing; 0 is an empty slot. */
  private final Deque<long[]> tables = new ArrayDeque<>();

  /** Entries are inserted in groups, so that their cache misses overlap. */
  private final long[] group = new long[CpuCache.GROUP_SIZE];

  private int groupCount;
  private final int maxSlotCount;
  private long[] newestTable = new long[MIN_SLOT_COUNT];
  private int newestEntryCount;
  private long totalSlotCount = MIN_SLOT_COUNT;

  /** Uses at most {@code maxBytes}, or 8 MiB, and keeps at least one entry per 13 of them. */
  AppliedSubmissions(long maxBytes) {
    long slotCount = Long.highestOneBit(maxBytes / Long.BYTES / FULL_SIZE_TABLE_COUNT);
    maxSlotCount = (int) Math.max(MIN_SLOT_COUNT, Math.min(MAX_SLOT_COUNT, slotCount));
    tables.add(newestTable);
  }

  /** Records that {@code submissionId} has saved {@code version} of its key. */
  void add(long submissionId, long version) {
    if (submissionId == 0) {
      return;
    }
    group[groupCount++] = computeEntry(submissionId, version);
    if (groupCount == group.length) {
      insertGroup();
    }
  }

  private void insertGroup() {
    int sum = 0;
    for (int index = 0; index < groupCount; index++) {
      sum += (int) newestTable[(int) group[index] & (newestTable.length - 1)];
    }
    CpuCache.consumeValue(sum);
    for (int index = 0; index < groupCount; index++) {
      insertEntry(group[index]);
    }
    groupCount = 0;
  }

  private void insertEntry(long entry) {
    if (++newestEntryCount > newestTable.length / 4 * 3) {
      startTable();
    }
    newestTable[findSlot(newestTable, entry)] = entry;
  }

  boolean contains(long submissionId, long version) {
    insertGroup();
    long entry = computeEntry(submissionId, version);
    for (long[] table : tables) {
      if (table[findSlot(table, entry)] != 0) {
        return true;
      }
    }
    return false;
  }

  private void startTable() {
    newestTable = new long[Math.min(maxSlotCount, 2 * newestTable.length)];
    newestEntryCount = 1;
    tables.add(newestTable);
    totalSlotCount += newestTable.length;
    while (totalSlotCount > (long) FULL_SIZE_TABLE_COUNT * maxSlotCount) {
      totalSlotCount -= tables.remove().length;
    }
  }

  private static long computeEntry(long submissionId, long version) {
    long entry = Hashing.komihash5_0().hashLongLongToLong(submissionId, version);
    return entry == 0 ? 1 : entry;
  }

  /** Returns the slot that holds {@code entry}, or else the empty one where it belongs. */
  private static int findSlot(long[] table, long entry) {
    int mask = table.length - 1;
    int slot = (int) entry & mask;
    while (table[slot] != 0 && table[slot] != entry) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
