package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.List;

/**
 * Deletes the pages that a delayed put has stored again after an erasure, as it can on a store that
 * accepts {@code If-Match} for an absent object. It needs no loaded state and no checkpoint.
 *
 * <p>Safety rule 12: at a moment after the listing, the key has no checkpoint and no merge. Each
 * listed page of its round is then either in the head or garbage.
 */
final class PageSweeper {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final StateStore stateStore;

  /** {@code store} must end with the log of the swept keys. */
  PageSweeper(Scheduler scheduler, StoreClient store, StateStore stateStore) {
    this.scheduler = scheduler;
    this.store = store;
    this.stateStore = stateStore;
  }

  /** {@code onSwept} does not run if the key is released first, or its pages are unreadable. */
  void sweepPages(HeldKey held, Runnable onSwept) {
    store.listAll(
        ObjectNames.getPagePrefix(held.getKey()), names -> collectWhenIdle(held, names, onSwept));
  }

  /** The next holder of a released key continues its sweeps. */
  private void collectWhenIdle(HeldKey held, List<String> listedNames, Runnable onSwept) {
    if (held.isReleaseRequested() || !store.isActive()) {
      return;
    }
    KeyState state = held.getListing().getState();
    if (listedNames.isEmpty()) {
      onSwept.run();
    } else if (held.isCheckpointing() || (state != null && state.hasMerges())) {
      scheduler.schedule(POLL_NANOS, () -> collectWhenIdle(held, listedNames, onSwept));
    } else {
      stateStore.collectListedPages(held.getKey(), held.getRound(), listedNames, onSwept);
    }
  }
}
