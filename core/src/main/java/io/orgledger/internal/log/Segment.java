package io.orgledger.internal.log;

import java.util.Arrays;

/**
 * What a run covers: for each key, the version after which its writes start. That is enough to
 * rewrite the segment from memory, so merging reads nothing from the store.
 */
final class Segment {
  private LogKeyEntry[] keys;
  // A copy of the keys' hashes, so that sorting does not miss the cache for each key.
  private long[] keyHashes;
  private long[] afterVersions;
  private int keyCount;

  Segment(int capacity) {
    keys = new LogKeyEntry[Math.max(1, capacity)];
    keyHashes = new long[keys.length];
    afterVersions = new long[keys.length];
  }

  void addKey(LogKeyEntry key, long afterVersion) {
    addKey(key, key.getKeyHash(), afterVersion);
  }

  void addKey(LogKeyEntry key, long keyHash, long afterVersion) {
    ensureCapacity(1);
    keys[keyCount] = key;
    keyHashes[keyCount] = keyHash;
    afterVersions[keyCount++] = afterVersion;
  }

  void addAll(Segment other) {
    ensureCapacity(other.keyCount);
    System.arraycopy(other.keys, 0, keys, keyCount, other.keyCount);
    System.arraycopy(other.keyHashes, 0, keyHashes, keyCount, other.keyCount);
    System.arraycopy(other.afterVersions, 0, afterVersions, keyCount, other.keyCount);
    keyCount += other.keyCount;
  }

  /** Returns the keys with indexes in {@code [start, end)}. */
  Segment copyRange(int start, int end) {
    Segment range = new Segment(end - start);
    for (int index = start; index < end; index++) {
      range.addKey(keys[index], keyHashes[index], afterVersions[index]);
    }
    return range;
  }

  private void ensureCapacity(int addedCount) {
    if (keyCount + addedCount > keys.length) {
      keys = Arrays.copyOf(keys, 2 * keyCount + addedCount);
      keyHashes = Arrays.copyOf(keyHashes, keys.length);
      afterVersions = Arrays.copyOf(afterVersions, keys.length);
    }
  }

  int getKeyCount() {
    return keyCount;
  }

  LogKeyEntry getKey(int index) {
    return keys[index];
  }

  long getKeyHash(int index) {
    return keyHashes[index];
  }

  long getAfterVersion(int index) {
    return afterVersions[index];
  }
}
