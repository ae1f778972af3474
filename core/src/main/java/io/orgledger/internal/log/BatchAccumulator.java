package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.log.RunBuilder.DeferredWrites;
import io.orgledger.internal.log.UnsavedBatch.LoggedKey;
import io.orgledger.internal.log.UnsavedBatch.PendingWrite;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.RunReference;
import java.util.ArrayList;
import java.util.List;

/** Collects the changed keys and their waiting writes, and turns them into numbered batches. */
final class BatchAccumulator {
  /** Beyond this size of the root's batches, all new writes wait for a spill. */
  private static final int MAX_ROOT_BYTES = 8 << 20;

  /**
   * Beyond this size, records above {@link #SMALL_RECORD_BYTES} wait for a spill. That limit falls
   * with the square of the root's size, to 64 bytes at {@link #MAX_ROOT_BYTES}.
   */
  private static final int LARGE_ROOT_BYTES = 1 << 20;

  private static final int SMALL_RECORD_BYTES = 4 << 10;

  private final Scheduler scheduler;
  private final LogSettings settings;
  private final RunSet runSet;
  private final Runnable onKeyChanged;
  private final List<DeferredWrites> storedDeferredWrites = new ArrayList<>();
  private WireBuffer recordCache = new WireBuffer(0);
  private List<LogKeyEntry> dirtyKeys = new ArrayList<>();
  private List<PendingWrite> pendingWrites = new ArrayList<>();
  private long lastBatchNumber;

  /**
   * A batch that the next root includes.
   *
   * @param runs the runs that a reader needs besides the saved root; empty without large writes
   */
  record BuiltBatch(ByteString records, List<RunReference> runs, UnsavedBatch unsaved) {}

  BatchAccumulator(
      Scheduler scheduler, LogSettings settings, RunSet runSet, Runnable onKeyChanged) {
    this.scheduler = scheduler;
    this.settings = settings;
    this.runSet = runSet;
    this.onKeyChanged = onKeyChanged;
  }

  /**
   * Has the next batch run {@code onSaved} for the key's latest write. {@link #markDirty} must
   * follow.
   */
  void addWrite(LogKeyEntry key, Runnable onSaved) {
    pendingWrites.add(new PendingWrite(key, key.getVersion(), onSaved));
    key.pendingWriteCount++;
    key.cacheRecord(recordCache);
  }

  /** Has the next batch reference the large {@code writes} that a spill has stored. */
  void addStoredWrites(List<DeferredWrites> writes) {
    storedDeferredWrites.addAll(writes);
  }

  void markDirty(LogKeyEntry key) {
    if (!key.dirty) {
      key.dirty = true;
      dirtyKeys.add(key);
    }
    onKeyChanged.run();
  }

  boolean hasNewRecords() {
    return !dirtyKeys.isEmpty() || !storedDeferredWrites.isEmpty();
  }

  int getWriteCount() {
    return pendingWrites.size();
  }

  /** Adds the dirty keys' records to the root's batches, under the next batch number. */
  BuiltBatch buildBatch() {
    List<LoggedKey> advancedKeys = new ArrayList<>(dirtyKeys.size());
    for (DeferredWrites writes : storedDeferredWrites) {
      LogKeyEntry key = writes.key();
      if (key.deferred && writes.lastVersion() > key.getLoggedVersion()) {
        key.deferred = false;
        key.markLogged(Listing.LISTING_ACQUIRED, writes.lastVersion());
        advancedKeys.add(new LoggedKey(key));
        markDirty(key);
      }
    }
    storedDeferredWrites.clear();
    // Only runs have the large writes, and the saved root may not reference them (rule 13).
    List<RunReference> runs = advancedKeys.isEmpty() ? List.of() : runSet.getReferences();
    List<LogKeyEntry> keys = dirtyKeys;
    dirtyKeys = new ArrayList<>();
    Batch batch = new Batch(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      if (i % CpuCache.GROUP_SIZE == 0) {
        int end = Math.min(keys.size(), i + CpuCache.GROUP_SIZE);
        LogKeyEntry.touchRecords(keys.subList(i, end).toArray(LogKeyEntry[]::new));
      }
      LogKeyEntry key = keys.get(i);
      key.dirty = false;
      boolean wasDeferred = key.deferred;
      int maxRecordBytes = computeMaxRecordBytes(runSet.getBatchBytes() + batch.getSizeBytes());
      if (batch.addKey(key, maxRecordBytes, recordCache)) {
        advancedKeys.add(new LoggedKey(key));
      }
      if (key.deferred && !wasDeferred) {
        runSet.deferKey(key);
      }
    }
    recordCache = new WireBuffer(recordCache.getLength());
    if (batch.getSizeBytes() > 0) {
      batch.trimCapacity();
      runSet.addBatch(batch);
    }
    UnsavedBatch unsaved =
        new UnsavedBatch(++lastBatchNumber, scheduler.getNanos(), advancedKeys, pendingWrites);
    pendingWrites = new ArrayList<>();
    return new BuiltBatch(batch.getBytes(), runs, unsaved);
  }

  /** Large records wait for a spill first, so that they cannot fill the root for small ones. */
  private int computeMaxRecordBytes(long rootBytes) {
    if (rootBytes > MAX_ROOT_BYTES) {
      return 0;
    }
    if (rootBytes <= LARGE_ROOT_BYTES) {
      return settings.maxRootRecordBytes();
    }
    double excessRatio = (double) rootBytes / LARGE_ROOT_BYTES;
    return Math.min(
        (int) (SMALL_RECORD_BYTES / (excessRatio * excessRatio)), settings.maxRootRecordBytes());
  }
}
