package io.orgledger.internal.placement;

/**
 * A member's CPU load relative to its peers'. It selects members for work that any member can do,
 * and places no key. Declared from the lowest load to the highest.
 */
public enum LoadClass {
  SPARE,
  NORMAL,
  BUSY,
  /** It has had a backlog, and gets no requests from a load balancer, so its load says little. */
  WITHDRAWN,
  /** It intends to give up keys that it still serves. Release 0.3.0 reads this as WITHDRAWN. */
  IMPAIRED,
  /** It lacks the CPU time for its load, and has withdrawn or intends to seal. Read likewise. */
  STARVED
}
