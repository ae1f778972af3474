package io.orgledger.internal.state;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;

/** What the states of one replica share. */
final class StateContext {
  /** Each merge holds up to eight input pages and one output page in the heap. */
  private static final int MAX_MERGE_COUNT = 3;

  final Scheduler scheduler;
  final StateSettings settings;
  final PageStore pages;
  final Metrics.Counter collisionCount;
  private int mergeCount;

  StateContext(Scheduler scheduler, StateSettings settings, PageStore pages, Metrics metrics) {
    this.scheduler = scheduler;
    this.settings = settings;
    this.pages = pages;
    collisionCount = metrics.getCounter("id_collisions_total");
  }

  boolean tryAcquireMergePermit() {
    if (mergeCount == MAX_MERGE_COUNT) {
      return false;
    }
    mergeCount++;
    return true;
  }

  void releaseMergePermit() {
    mergeCount--;
  }

  int getMergeCount() {
    return mergeCount;
  }
}
