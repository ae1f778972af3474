package io.orgledger.internal.state;

/** The order of a scan. */
public enum Direction {
  ASCENDING,
  DESCENDING
}
