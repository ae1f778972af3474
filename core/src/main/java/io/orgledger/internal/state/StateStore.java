package io.orgledger.internal.state;

import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.time.ClusterClock;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Opens the states of one replica or reader, which share a page cache. */
public interface StateStore {
  /** Opens {@code snapshot} without I/O; the default instance is the empty state at version 0. */
  KeyState openState(String key, Snapshot snapshot) throws CorruptObjectException;

  /** Gets the outcome of {@link #replayState}, which stops once {@code isActive} is false. */
  record ReplayCallback(
      BooleanSupplier isActive, Consumer<KeyState> onReplayed, Consumer<String> onCorrupt) {}

  /**
   * Opens {@code snapshot} with {@code deltas} applied in order; the last version becomes the base
   * version. A small state is complete within this call, and a large one takes several events.
   */
  void replayState(String key, Snapshot snapshot, List<Delta> deltas, ReplayCallback callback);

  default KeyState openEmptyState(String key) {
    try {
      return openState(key, Snapshot.getDefaultInstance());
    } catch (CorruptObjectException e) {
      throw new IllegalStateException("the empty snapshot must be valid", e);
    }
  }

  ClusterClock getClock();

  /** Caches the pages of {@code hint} as far as they exist, then runs {@code onDone}. */
  void warmCache(String key, WarmHint hint, Runnable onDone);

  /**
   * Writes the pages of {@code image}, named with {@code round}, and passes {@code onBuilt} the
   * snapshot for a new head of that round. Consumes the image in batches, so memory does not grow
   * with its size. Checks no size limit. Runs {@code onProgress} for each page read or stored.
   */
  void buildSnapshot(
      String key,
      long round,
      StateImage image,
      Runnable onProgress,
      Consumer<Snapshot> onBuilt,
      Consumer<PageFailure> onFailure);

  /** Deletes the pages of earlier rounds that the head of {@code key} does not reach. */
  void collectPages(String key, Runnable onDone);

  /**
   * Deletes those {@code listedNames} up to {@code round} that the head of {@code key} does not
   * reach. Since the listing, the holder of {@code round} must have been without a checkpoint and a
   * merge.
   */
  void collectListedPages(String key, long round, List<String> listedNames, Runnable onCollected);
}
