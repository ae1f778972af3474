package io.orgledger.api;

/**
 * Learns which keys a replica holds, for example to keep a cache. Calls are made one at a time, in
 * order, on the callback executor.
 *
 * <p>A notification is not a lease: a paused replica can lose a key long before it learns that. Use
 * the round as a fencing token: store it in the external system <em>before or while reading</em>
 * from it, and make each write conditional on that round. If only writes store it, the previous
 * holder can write after the read, and its write is lost. A round needs 64 bits.
 */
public interface OwnershipListener {
  /** The replica has become the holder of {@code key} for {@code round}. */
  void onKeyAcquired(String key, long round);

  /** The replica has released {@code key}, was fenced, or has stopped. */
  void onKeyLost(String key, long round);
}
