package io.orgledger.testkit.load;

/** One worker's share of one phase of a run. */
interface OperationSource {
  /** Submits the operations that are due. Returns false once there will be no more. */
  boolean submitOperations(LoadWorker worker, long nowNanos);
}
