package io.orgledger.internal.log;

import io.orgledger.internal.base.Text;
import java.util.Arrays;
import java.util.Map;

/** Recognizes the log records that have writes from before their key's erasure. */
final class ErasedWrites {
  private final Map<String, Long> versionsByKey;

  /** Spares a scan the cache miss of reading each key. */
  private final long[] sortedKeyHashes;

  ErasedWrites(Map<String, Long> versionsByKey) {
    this.versionsByKey = versionsByKey;
    sortedKeyHashes =
        versionsByKey.keySet().stream().mapToLong(Text::computeHash).sorted().toArray();
  }

  boolean occurIn(Batch batch) {
    return batch.getRecords().stream()
        .anyMatch(
            record ->
                hasKeyHash(record.keyHash()) && occurAfter(record.key(), record.afterVersion()));
  }

  boolean occurIn(Segment segment) {
    return occurIn(segment, /* afterRewrite= */ false);
  }

  /** Returns whether {@code segment} has erased writes of a round that is still in custody. */
  boolean surviveRewrite(Segment segment) {
    return occurIn(segment, /* afterRewrite= */ true);
  }

  private boolean occurIn(Segment segment, boolean afterRewrite) {
    for (int index = 0; index < segment.getKeyCount(); index++) {
      if (hasKeyHash(segment.getKeyHash(index))) {
        LogKeyEntry key = segment.getKey(index);
        long afterVersion = segment.getAfterVersion(index);
        if (occurAfter(key, afterRewrite ? key.clampAfterVersion(afterVersion) : afterVersion)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasKeyHash(long keyHash) {
    return Arrays.binarySearch(sortedKeyHashes, keyHash) >= 0;
  }

  private boolean occurAfter(LogKeyEntry key, long afterVersion) {
    return afterVersion < Math.min(key.getVersion(), versionsByKey.getOrDefault(key.getKey(), 0L));
  }
}
