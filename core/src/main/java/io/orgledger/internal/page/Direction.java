package io.orgledger.internal.page;

/** The order of a scan. */
public enum Direction {
  ASCENDING,
  DESCENDING
}
