package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.requestid.RewriteStatus;
import io.orgledger.internal.state.KeyState;

/**
 * Removes the expired results that an unknown erasure of format 1 may have left. It rewrites one
 * run at a time, which leaves the other merge permits to erasures and ordinary merges.
 */
final class ExpiredResultRemover {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final long RETRY_NANOS = MINUTES.toNanos(10);

  private final Scheduler scheduler;
  private final StateLoader loader;
  private final Checkpointer checkpointer;

  /** Repeats the search of a state that was unloaded while its key waited. */
  private final Format1ErasureQueue queue;

  /** The tasks of {@code scheduler} must end with the log. */
  ExpiredResultRemover(Scheduler scheduler, StateLoader loader, Checkpointer checkpointer) {
    this.scheduler = scheduler;
    this.loader = loader;
    this.checkpointer = checkpointer;
    queue = new Format1ErasureQueue(scheduler, loader, /* maxConcurrency= */ 1, this::rewriteRuns);
  }

  /** Queues {@code held} if the search that has just ended found expired results. */
  void addKey(HeldKey held) {
    KeyState state = held.getListing().getState();
    if (state != null && state.hasExpiredResults()) {
      queue.addKey(held);
    }
  }

  private void rewriteRuns(HeldKey held, Runnable onDone) {
    if (held.isReleaseRequested()) {
      onDone.run();
      return;
    }
    KeyState state = held.getListing().getState();
    RewriteStatus status =
        state == null
                || state.needsFormat1ErasureSearch()
                || loader.getStoreHealth().isKeyFailing(held.getKey())
            ? RewriteStatus.DEFERRED
            : state.removeExpiredResults(held.getRound());
    if (status == RewriteStatus.RUNNING) {
      scheduler.schedule(POLL_NANOS, () -> rewriteRuns(held, onDone));
      return;
    }
    if (status == RewriteStatus.DEFERRED) {
      scheduler.schedule(RETRY_NANOS, () -> queue.addKey(held));
    }
    if (state != null && state.hasMerges()) {
      checkpointer.forceCheckpoint(held);
    }
    onDone.run();
  }
}
