package io.orgledger.api;

/**
 * Learns which keys a replica holds, for example to keep a cache. Calls are made one at a time, in
 * order, on the callback executor.
 *
 * <p>A notification is not a lease: a paused replica can lose a key long before it learns that.
 * Pass the round to external systems as a fencing token.
 */
public interface OwnershipListener {
  /** The replica has become the holder of {@code key} for {@code round}. */
  void onKeyAcquired(String key, long round);

  /** The replica has released {@code key}, or was fenced. */
  void onKeyLost(String key, long round);
}
