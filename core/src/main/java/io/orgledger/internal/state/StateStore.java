package io.orgledger.internal.state;

import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.store.CorruptObjectException;

/** Opens the states of one replica or reader, which share a page cache. */
public interface StateStore {
  /** Opens {@code snapshot} without I/O; the default instance is the empty state at version 0. */
  KeyState openState(String key, Snapshot snapshot) throws CorruptObjectException;

  /** Caches the pages of {@code hint} as far as they exist, then runs {@code onDone}. */
  void warmCache(String key, WarmHint hint, Runnable onDone);
}
