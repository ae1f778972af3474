package io.orgledger;

/** One half of the cycle that {@link ClassStructureTest} must reject. */
interface CyclicChild {
  CyclicParent getParent();
}
