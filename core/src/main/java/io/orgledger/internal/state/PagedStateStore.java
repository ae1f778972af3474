package io.orgledger.internal.state;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.StoreClient;
import java.util.function.Consumer;

/** Keeps states in immutable pages of the object store. */
public final class PagedStateStore implements StateStore {
  /**
   * Creates a store with an empty cache.
   *
   * @param foreground for reads that a request waits for
   * @param background for checkpoints, merges, cache warming and garbage collection
   */
  public PagedStateStore(
      Scheduler scheduler,
      StoreClient foreground,
      StoreClient background,
      Metrics metrics,
      StateSettings settings) {}

  @Override
  public KeyState openState(String key, Snapshot snapshot) throws CorruptObjectException {
    throw new UnsupportedOperationException();
  }

  @Override
  public void warmCache(String key, WarmHint hint, Runnable onDone) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void buildSnapshot(
      String key, long round, StateImage image, Consumer<BuildResult> callback) {
    throw new UnsupportedOperationException();
  }
}
