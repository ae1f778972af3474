package io.orgledger.internal.log;

import io.orgledger.internal.base.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds back what must not outlive a saved batch, until a root has the batches that only zonal
 * buckets have. An operator can accept the loss of those (safety rule 64).
 */
final class RegionalBarrier {
  private final Scheduler scheduler;
  private final Runnable requestRoot;
  private List<Runnable> callbacks = new ArrayList<>();
  private Scheduler.@Nullable Cancellable timer;
  private long deadlineNanos;
  private long lastZonalBatchNumber;
  private long lastRootBatchNumber;

  RegionalBarrier(Scheduler scheduler, Runnable requestRoot) {
    this.scheduler = scheduler;
    this.requestRoot = requestRoot;
  }

  void onZonalBatch(long batchNumber) {
    lastZonalBatchNumber = batchNumber;
  }

  void onRootSaved(long batchNumber) {
    lastRootBatchNumber = batchNumber;
  }

  boolean isOnlyZonal(long zonalBatchNumber) {
    return zonalBatchNumber > lastRootBatchNumber;
  }

  /** Requests a root unless one begins within {@code maxDelayNanos}. */
  void runAfterSave(long maxDelayNanos, Runnable callback) {
    if (lastZonalBatchNumber <= lastRootBatchNumber) {
      callback.run();
      return;
    }
    callbacks.add(callback);
    long requestNanos = scheduler.getNanos() + maxDelayNanos;
    if (timer == null || requestNanos - deadlineNanos < 0) {
      cancelTimer();
      deadlineNanos = requestNanos;
      timer = scheduler.schedule(maxDelayNanos, requestRoot);
    }
  }

  /** Returns the callbacks for the root that is being built. */
  List<Runnable> takeCallbacks() {
    cancelTimer();
    List<Runnable> taken = callbacks;
    callbacks = new ArrayList<>();
    return taken;
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
