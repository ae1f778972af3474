package io.orgledger.internal.base;

/** The callback of a request that has waited in a queue before it reached the protocol thread. */
public interface QueuedCallback {
  long getQueuedNanos();
}
