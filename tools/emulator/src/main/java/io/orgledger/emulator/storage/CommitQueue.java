package io.orgledger.emulator.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes that wait for the commit thread. While disk space is low, deletes and relocations pass
 * the puts, so that compaction can catch up with clients that write faster than it frees space.
 */
final class CommitQueue {
  private static final long POLL_TIMEOUT_MILLIS = 20;

  private enum DiskState {
    AVAILABLE,
    /** Puts wait. */
    LOW,
    /** Space has been low for the whole timeout. Puts fail. */
    FULL
  }

  private final BlockingQueue<Mutation> submitted = new LinkedBlockingQueue<>();
  private final Queue<Mutation> deferredPuts = new ArrayDeque<>();
  private final BooleanSupplier isSpaceLow;
  private final long lowSpaceTimeoutNanos;
  private DiskState diskState = DiskState.AVAILABLE;
  private long lowSinceNanos;

  CommitQueue(BooleanSupplier isSpaceLow, Duration lowSpaceTimeout) {
    this.isSpaceLow = isSpaceLow;
    lowSpaceTimeoutNanos = lowSpaceTimeout.toNanos();
  }

  /** The only method that other threads may call. */
  void submit(Mutation mutation) {
    submitted.add(mutation);
  }

  /** Checks the disk space and returns the first write of a batch, or null after a short wait. */
  @Nullable Mutation awaitFirst() throws InterruptedException {
    updateDiskState();
    Mutation first = pollNext();
    if (first != null) {
      return first;
    }
    first = submitted.poll(POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    return first != null && deferPut(first) ? null : first;
  }

  @Nullable Mutation pollNext() {
    if (diskState != DiskState.LOW && !deferredPuts.isEmpty()) {
      return deferredPuts.poll();
    }
    Mutation next = submitted.poll();
    while (next != null && deferPut(next)) {
      next = submitted.poll();
    }
    return next;
  }

  boolean isDiskFull() {
    return diskState == DiskState.FULL;
  }

  boolean isEmpty() {
    return submitted.isEmpty() && deferredPuts.isEmpty();
  }

  private boolean deferPut(Mutation mutation) {
    return diskState == DiskState.LOW
        && mutation instanceof Mutation.Put
        && deferredPuts.add(mutation);
  }

  private void updateDiskState() {
    if (!isSpaceLow.getAsBoolean()) {
      diskState = DiskState.AVAILABLE;
    } else if (diskState == DiskState.AVAILABLE) {
      diskState = DiskState.LOW;
      lowSinceNanos = System.nanoTime();
    } else if (System.nanoTime() - lowSinceNanos >= lowSpaceTimeoutNanos) {
      diskState = DiskState.FULL;
    }
  }
}
