package io.orgledger.internal.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Bounds the merges of request ids that the states of one replica run at once. */
final class MergePermits {
  /** Each merge holds up to eight input pages and one output page in the heap. */
  private static final int MAX_MERGE_COUNT = 3;

  /** Includes the merges that wait for a failing object, which the lower bound does not count. */
  private static final int MAX_TOTAL_COUNT = 24;

  private final Predicate<String> isKeyFailing;
  private final List<String> mergingKeys = new ArrayList<>();

  MergePermits(Predicate<String> isKeyFailing) {
    this.isKeyFailing = isKeyFailing;
  }

  boolean tryAcquire(String key) {
    long countedMergeCount =
        isKeyFailing.test(key)
            ? mergingKeys.size()
            : mergingKeys.stream().filter(isKeyFailing.negate()).count();
    if (countedMergeCount >= MAX_MERGE_COUNT || mergingKeys.size() == MAX_TOTAL_COUNT) {
      return false;
    }
    mergingKeys.add(key);
    return true;
  }

  void release(String key) {
    mergingKeys.remove(key);
  }

  int getMergeCount() {
    return mergingKeys.size();
  }
}
