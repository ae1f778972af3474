package io.orgledger.internal.state;

import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.function.Consumer;

/**
 * One key's state in memory, including writes that are not saved yet. Confined to the protocol
 * thread. The base version is that of the snapshot it was opened from, or of its last completed
 * checkpoint.
 */
public interface KeyState {
  long getVersion();

  /** Returns the time of the earliest timer in epoch milliseconds, or 0 if there is none. */
  long getNextDueMillis();

  /**
   * Returns the merged writes after {@code afterVersion}, which is at least the base version, in
   * time proportional to the size of the result.
   */
  Delta encodeDelta(long afterVersion);

  /**
   * Advances to {@code delta.lastVersion}. The delta may overlap what is applied: {@code
   * delta.afterVersion <= getVersion() < delta.lastVersion}. Reads no page.
   */
  void applyDelta(Delta delta) throws CorruptObjectException;

  /** Returns the whole state at the current version, however large its buffer. Writes no page. */
  Snapshot encodeSnapshot();

  /** Estimates the encoded size of the writes after the base version, in constant time. */
  long getLogBytes();

  /** Estimates the heap that this object retains outside the page cache, in constant time. */
  long getMemoryBytes();

  /** Estimates the total size of the entries, in constant time. */
  long getStateBytes();

  WarmHint getWarmHint();

  /** Loads the pages whose absence aborted the last read with {@code pins}, and pins them. */
  void loadPages(PagePins pins, Consumer<LoadResult> callback);

  /**
   * Captures the state at the current version. If its buffer is too large for a head, first writes
   * pages named with {@code round}. Reads and writes continue meanwhile. One at a time.
   */
  void prepareCheckpoint(long round, Consumer<CheckpointResult> callback);

  /** The outcome of {@link #loadPages}. */
  sealed interface LoadResult permits Loaded, PageFailure {}

  /** The outcome of {@link #prepareCheckpoint}. */
  sealed interface CheckpointResult permits Checkpoint, PageFailure {}

  /** The read can run again, and may then need further pages. */
  record Loaded() implements LoadResult {}

  /** A page that the current state references is absent, or else corrupt. */
  record PageFailure(String reason, boolean absent) implements LoadResult, CheckpointResult {}

  /**
   * A snapshot whose pages are all stored. Run {@code onSaved} once the head is known to hold it:
   * that moves the base version and deletes the dropped pages. If that never happens, discard the
   * state.
   */
  record Checkpoint(Snapshot snapshot, Runnable onSaved) implements CheckpointResult {}
}
