package io.orgledger.internal.state;

/** Bounds the merges of request ids that the states of one replica run at once. */
final class MergePermits {
  /** Each merge holds up to eight input pages and one output page in the heap. */
  private static final int MAX_MERGE_COUNT = 3;

  private int mergeCount;

  boolean tryAcquire() {
    if (mergeCount == MAX_MERGE_COUNT) {
      return false;
    }
    mergeCount++;
    return true;
  }

  void release() {
    mergeCount--;
  }

  int getMergeCount() {
    return mergeCount;
  }
}
