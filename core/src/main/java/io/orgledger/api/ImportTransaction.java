package io.orgledger.api;

import java.time.Instant;
import java.util.function.Consumer;

/**
 * The initially empty state of an imported key. {@link Limits#MAX_WRITE_BYTES} does not apply. What
 * the {@code restore} methods add does not count toward {@link Limits#MAX_STATE_BYTES} either,
 * because a key records failed attempts even beyond that limit.
 */
public interface ImportTransaction extends Transaction {
  /** Sets the key's version, which is 1 by default. The next write gets {@code version + 1}. */
  void setVersion(long version);

  /**
   * Restores the version of {@link KeyVisitor#onStart}, which may exceed the limit of {@link
   * #setVersion}.
   */
  void restoreVersion(long version);

  /**
   * Sets the value by which a repeated import is recognized. The default is a hash of the content,
   * so set it if the content depends on the time of the import.
   */
  void setContentHash(long contentHash);

  /**
   * Also recognizes a key that has {@code contentHash}, which an earlier hash function gave the
   * same content.
   */
  void setPreviousContentHash(long contentHash);

  /**
   * Marks {@code requestId} as used: any request with it is a duplicate without a result, or a
   * conflict if it has another timestamp.
   */
  void addRequestId(RequestId requestId);

  /**
   * Restores the floor of {@link KeyVisitor#onStart}: older timestamps are outside the window. The
   * highest of several calls applies.
   */
  void setRequestFloorMillis(long requestFloorMillis);

  /** Restores an exported request id. Its 24 hours start again. */
  void restoreRequest(SavedRequest request);

  /**
   * Like {@link #restoreRequest}, for all ids from an export of format 1. That format kept erased
   * results, so the import omits those that precede an erasure, and their retries get {@link
   * ErrorCodes#ERASED}.
   *
   * @param isErased whether the result shows that the key was erased after this request
   */
  void restoreFormat1Request(SavedRequest request, boolean isErased);

  /** Restores an entry of {@link KeyVisitor#onEntry}. */
  void restoreEntry(Entry entry);

  /**
   * Restores an entry from an export of format 1, which does not say whether the entry is the
   * ledger's or the application's. {@link #restoreEntry} restores the entries of a {@link
   * KeyVisitor}.
   */
  void restoreFormat1Entry(Entry entry);

  /** Passes the entries written so far to {@code consumer}, as a {@link KeyVisitor} gets them. */
  void forEachEntry(Consumer<Entry> consumer);

  /**
   * Restores the erasure of {@link KeyVisitor#onErasure}, so that retries of earlier requests are
   * answered as erased. It is complete in the new bucket, which has never had their content.
   */
  void restoreErasure(Erasure erasure);

  /** In a restore, keeps the time that {@link KeyVisitor#onRestoreMark} has received. */
  default void restoreLossTime(Instant lossTime) {
    // Only implementations outside this library, such as test doubles, use this body.
  }

  /** Restores what {@link KeyVisitor#onUndoneVersions} has received. */
  default void restoreUndoneVersions(UndoneVersions undone) {
    // Only implementations outside this library, such as test doubles, use this body.
    throw new UnsupportedOperationException("restoreUndoneVersions");
  }

  /** Restores an exported timer. */
  void restoreTimer(Timer timer);

  /** Restores an exported outbox entry. */
  void restoreOutboxEntry(OutboxEntry entry);
}
