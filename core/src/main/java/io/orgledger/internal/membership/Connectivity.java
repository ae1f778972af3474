package io.orgledger.internal.membership;

/** Whether a replica is worse off than its peers, so that callers should prefer another. */
public enum Connectivity {
  /** This includes a store outage, in which another replica would do no better. */
  NORMAL,
  /** The store answers the peers and not this replica, which can still forward requests. */
  STORE_LOST,
  /** The replica can neither commit nor forward. */
  CUT_OFF
}
