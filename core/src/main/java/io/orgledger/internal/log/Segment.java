package io.orgledger.internal.log;

import java.util.Arrays;

/**
 * What a run or a batch of the root covers: for each key, the version after which its writes start.
 * That is enough to rewrite the segment from memory, so merging reads nothing from the store.
 */
final class Segment {
  private ListedKey[] keys;
  private long[] afterVersions;
  private int keyCount;

  Segment(int capacity) {
    keys = new ListedKey[Math.max(1, capacity)];
    afterVersions = new long[keys.length];
  }

  void addKey(ListedKey key, long afterVersion) {
    if (keyCount == keys.length) {
      keys = Arrays.copyOf(keys, 2 * keyCount);
      afterVersions = Arrays.copyOf(afterVersions, 2 * keyCount);
    }
    keys[keyCount] = key;
    afterVersions[keyCount++] = afterVersion;
  }

  int getKeyCount() {
    return keyCount;
  }

  ListedKey getKey(int index) {
    return keys[index];
  }

  long getAfterVersion(int index) {
    return afterVersions[index];
  }
}
