package io.orgledger.internal.history;

import io.orgledger.internal.base.PooledReservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Stores each large change record as its own object, so that commits and the archive carry only a
 * reference. Its write is saved by a run, which waits for the object (safety rule 45).
 */
final class LargeRecordWriter {
  /** The record, and at most as much for its compression. */
  private static final int COPY_COUNT = 2;

  private final Scheduler scheduler;
  private final Uploader uploader;
  private final PooledReservation memory;
  private final NavigableSet<Long> runningNumbers = new TreeSet<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long lastNumber;

  private record Waiter(long number, Runnable callback) {}

  LargeRecordWriter(Scheduler scheduler, Uploader uploader, PooledReservation memory) {
    this.scheduler = scheduler;
    this.uploader = uploader;
    this.memory = memory;
  }

  void uploadRecord(String name, WireBuffer record) {
    long number = ++lastNumber;
    long heapBytes = (long) COPY_COUNT * record.getLength();
    runningNumbers.add(number);
    memory.addBytes(heapBytes);
    Consumer<Boolean> onStored =
        isStored -> {
          memory.removeBytes(heapBytes);
          runningNumbers.remove(number);
          runWaiters();
        };
    scheduler.computeAsync(
        () -> ChangeBlocks.encodeBlock(record),
        body -> uploader.uploadObject(name, body, () -> false, onStored));
  }

  /** Runs {@code callback} once all records so far are stored. */
  void runAfterUploads(Runnable callback) {
    waiters.add(new Waiter(lastNumber, callback));
    runWaiters();
  }

  private void runWaiters() {
    while (!waiters.isEmpty() && runningNumbers.floor(waiters.element().number()) == null) {
      waiters.remove().callback().run();
    }
  }
}
