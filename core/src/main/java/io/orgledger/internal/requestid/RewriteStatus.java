package io.orgledger.internal.requestid;

/** The progress of the removal of expired results. A checkpoint publishes the rewritten runs. */
public enum RewriteStatus {
  RUNNING,
  /** A run waits for the cluster's clock or the search for collisions, or could not be read. */
  DEFERRED,
  FINISHED
}
