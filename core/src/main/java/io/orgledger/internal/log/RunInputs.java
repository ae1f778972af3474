package io.orgledger.internal.log;

import io.orgledger.internal.log.LogKeyEntry.EncodedRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The distinct keys of the batches and segments that a run replaces. They are ordered by hash,
 * which lets a recoverer read the records of many keys with one ranged get.
 */
final class RunInputs {
  private final Segment keys;
  private final @Nullable EncodedRecord[] reusableRecords;
  private int reusableCount;

  /** Reads only final fields of the keys, so any thread may call it. */
  RunInputs(List<Batch> batches, List<Segment> segments) {
    List<EncodedRecord> records = new ArrayList<>();
    batches.forEach(batch -> records.addAll(batch.getRecords()));
    int entryCount = records.size();
    for (Segment segment : segments) {
      entryCount += segment.getKeyCount();
    }
    Segment entries = new Segment(entryCount);
    for (EncodedRecord record : records) {
      entries.addKey(record.key(), record.keyHash(), record.afterVersion());
    }
    segments.forEach(entries::addAll);

    int[] order = sortEntries(entries);
    keys = new Segment(entryCount);
    reusableRecords = new EncodedRecord[entryCount];
    for (int start = 0, end; start < entryCount; start = end) {
      int first = order[start];
      LogKeyEntry key = entries.getKey(first);
      long afterVersion = entries.getAfterVersion(first);
      for (end = start + 1; end < entryCount && entries.getKey(order[end]) == key; end++) {
        afterVersion = Math.min(afterVersion, entries.getAfterVersion(order[end]));
      }
      if (end == start + 1 && first < records.size()) {
        reusableRecords[keys.getKeyCount()] = records.get(first);
        reusableCount++;
      }
      keys.addKey(key, entries.getKeyHash(first), afterVersion);
    }
  }

  /** Returns each key with the lowest version after which any input has its writes. */
  Segment getKeys() {
    return keys;
  }

  /** Returns the record of the key at {@code index}, if one batch is its only input. */
  @Nullable EncodedRecord findReusableRecord(int index) {
    return reusableRecords[index];
  }

  boolean areAllRecordsReusable() {
    return reusableCount == keys.getKeyCount();
  }

  /** Returns the indexes of {@code entries}, ordered by hash, key and round. */
  private static int[] sortEntries(Segment entries) {
    // Sorting primitives is several times faster than sorting with a comparator, so the entry's
    // index replaces the low bits of its hash, and an insertion sort orders the ties.
    long indexMask = Long.highestOneBit(entries.getKeyCount()) * 2 - 1;
    long[] sortKeys = new long[entries.getKeyCount()];
    for (int index = 0; index < sortKeys.length; index++) {
      sortKeys[index] = (entries.getKeyHash(index) & ~indexMask) | index;
    }
    Arrays.sort(sortKeys);
    int[] order = new int[sortKeys.length];
    for (int position = 0; position < order.length; position++) {
      int index = (int) (sortKeys[position] & indexMask);
      int slot = position;
      for (; slot > 0 && compareEntries(entries, order[slot - 1], index) > 0; slot--) {
        order[slot] = order[slot - 1];
      }
      order[slot] = index;
    }
    return order;
  }

  private static int compareEntries(Segment entries, int left, int right) {
    int order = Long.compare(entries.getKeyHash(left), entries.getKeyHash(right));
    if (order != 0 || entries.getKey(left) == entries.getKey(right)) {
      return order;
    }
    order = entries.getKey(left).getKey().compareTo(entries.getKey(right).getKey());
    return order != 0
        ? order
        : Long.compare(entries.getKey(left).getRound(), entries.getKey(right).getRound());
  }
}
