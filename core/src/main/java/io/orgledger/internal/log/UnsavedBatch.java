package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.orgledger.internal.base.CommitTiming;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.proto.BatchTiming;
import io.orgledger.internal.proto.Listing;
import java.util.ArrayList;
import java.util.List;

/** What becomes saved with one batch. With a stream, several batches are in flight at a time. */
final class UnsavedBatch {
  /** Consecutive within a log, from 1. */
  final long number;

  final long startNanos;

  /** The reads that arrived before the batch was numbered (rule 17). */
  final List<Runnable> confirmCallbacks = new ArrayList<>();

  private final List<LoggedKey> keys;
  private final List<PendingWrite> writes;

  /** Listed for each commit: a reference from the long-lived key would dirty a card per write. */
  record PendingWrite(LogKeyEntry key, long version, Runnable onSaved) {}

  /** The listing and version to which the batch advances {@code key}. */
  record LoggedKey(LogKeyEntry key, Listing listing, long version) {
    LoggedKey(LogKeyEntry key) {
      this(key, key.getLoggedListing(), key.getLoggedVersion());
    }
  }

  UnsavedBatch(long number, long startNanos, List<LoggedKey> keys, List<PendingWrite> writes) {
    this.number = number;
    this.startNanos = startNanos;
    this.keys = keys;
    this.writes = writes;
  }

  void markZonalKeys() {
    keys.forEach(logged -> logged.key().zonalBatchNumber = number);
  }

  int getWriteCount() {
    return writes.size();
  }

  CommitTiming describeRootCommit(long putStartNanos, long savedNanos) {
    return new CommitTiming(startNanos, savedNanos, 0, 0, savedNanos - putStartNanos);
  }

  /** Without an entry in {@code timings}, as after a lost message, all time counts as the put. */
  CommitTiming describeStreamCommit(long savedNanos, long writerLogId, List<BatchTiming> timings) {
    for (BatchTiming timing : timings) {
      if (timing.getLastBatch() >= number) {
        return new CommitTiming(
            startNanos,
            savedNanos,
            writerLogId,
            MICROSECONDS.toNanos(timing.getSlotWaitMicros()),
            MICROSECONDS.toNanos(timing.getPutMicros()));
      }
    }
    return new CommitTiming(startNanos, savedNanos, writerLogId, 0, savedNanos - startNanos);
  }

  /** Answers the writes in order of arrival, and before the callback of their round's release. */
  void completeWrites(Lifetime lifetime) {
    keys.forEach(logged -> logged.key().markSaved(logged.listing(), logged.version()));
    for (int i = 0; i < writes.size() && lifetime.isActive(); i++) {
      if (i % CpuCache.GROUP_SIZE == 0) {
        touchWrites(i);
      }
      PendingWrite write = writes.get(i);
      write.key().pendingWriteCount--;
      // The write of a deferred key goes on waiting, for a run.
      write.key().runAfterSave(write.version(), write.onSaved());
    }
    for (int i = 0; i < keys.size() && lifetime.isActive(); i++) {
      keys.get(i).key().runSavedCallbacks();
    }
  }

  private void touchWrites(int startIndex) {
    int endIndex = Math.min(writes.size(), startIndex + CpuCache.GROUP_SIZE);
    int sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      PendingWrite write = writes.get(index);
      // A callback has no accessible field, but getClass reads its header.
      sum += write.key().touchFields() + write.onSaved().getClass().getModifiers();
    }
    CpuCache.consumeValue(sum);
  }
}
