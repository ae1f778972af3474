package io.orgledger.api;

import io.orgledger.internal.direct.DirectHistoryReader;
import io.orgledger.internal.direct.StoreWorkers;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Reads the change history from the bucket, on a thread of its own. It needs no holder, and writes
 * nothing. A read of one key sees every write that was saved before the call. Thread-safe.
 *
 * <p>No result has a gap. A future fails with a {@link RejectedException} whose code is {@link
 * ErrorCodes#HISTORY_UNAVAILABLE} if the read needs a record that is expired, erased or was never
 * recorded, and with an {@link OrgledgerException} on timeout, on corruption, or beyond 1,024
 * pending reads.
 */
public interface HistoryReader extends AutoCloseable {
  /**
   * Connects to the cluster at {@code location}, and blocks until it has verified the layout.
   *
   * @throws OrgledgerException if the store is unreachable or holds no cluster
   */
  static HistoryReader open(StoreLocation location) {
    return new DirectHistoryReader(
            () -> StoreWorkers.open(location, DirectHistoryReader.SETTINGS, /* writable= */ false))
        .openWorkers();
  }

  /**
   * Runs {@code query}, which needs no registration, on the state at {@code point}. The result has
   * that state's version, and the key's current round. The cost grows with the writes since then.
   */
  <I, R> CompletableFuture<QueryResult<R>> queryAt(
      String key, PastPoint point, Query<I, R> query, I input);

  /**
   * Passes the changes of {@code range} to {@code visitor} in the order of their versions, until it
   * returns false. The visitor runs on the reader's thread, and must not block. If it throws, the
   * future fails with that exception. Returns the key's position at the start of the scan.
   */
  CompletableFuture<KeyVersion> scanChanges(
      String key, ChangeRange range, Predicate<Change> visitor);

  /** Computes the write that returns {@code key} to its state at {@code point}. */
  CompletableFuture<RestorePlan> planRestore(String key, PastPoint point);

  /**
   * Reads the next changes of all keys. Each change appears once, and those of one key are in the
   * order of their versions. A change appears about 5 s after its write.
   *
   * @throws IllegalArgumentException if the cursor of {@code request} is malformed
   */
  CompletableFuture<FeedPage> readFeed(FeedRequest request);

  /** Fails the pending reads, and releases the thread and its connections. */
  @Override
  void close();
}
