package io.orgledger.api;

import java.time.Instant;

/**
 * Receives the whole content of one version of a key, in the order of these methods. Calls are made
 * one at a time on a thread of the reader's callback executor, and may block.
 */
public interface KeyVisitor {
  /**
   * Starts a version. If a checkpoint deletes its pages during the scan, this is called again with
   * a newer version, and everything received so far must be discarded.
   *
   * @param requestFloorMillis the timestamp below which request ids may have been dropped, or 0
   */
  void onStart(long round, long version, boolean paused, long requestFloorMillis);

  /**
   * Receives the {@linkplain Transaction#findLossyRestoreTime time of the loss} with which a
   * restore has created the key, or {@link Instant#EPOCH} if that lost nothing. Not called for
   * other keys.
   */
  default void onRestoreMark(Instant lossTime) {}

  /**
   * Receives the writes that restores have undone, if there are any. Returns whether {@link
   * #onRequest} gets their ids, on which {@linkplain Command#asIrreversible irreversible} commands
   * and {@link Transaction#listUndoneRequestVersions} depend. An import of these needs {@link
   * ImportTransaction#restoreUndoneVersions}.
   */
  default boolean onUndoneVersions(UndoneVersions undone) {
    return false;
  }

  /** Receives the latest erasure, if there is one. The requests before it have no results. */
  default void onErasure(Erasure erasure) {}

  /**
   * Receives the entries, those of the application by name. The name of an entry in a namespace is
   * {@linkplain Namespace#qualifyName qualified}, and {@link ImportTransaction#put} accepts it.
   */
  void onEntry(Entry entry);

  /** Receives the timers, by id. The id of one in a namespace is qualified. */
  void onTimer(Timer timer);

  /** Receives the outbox entries, by id. The id of one in a namespace is qualified. */
  void onOutboxEntry(OutboxEntry entry);

  /** Receives the request ids, in no particular order. */
  void onRequest(SavedRequest request);

  /** Follows the last item, while the scan still has its memory reservation. */
  default void onEnd() {}
}
