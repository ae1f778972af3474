package io.orgledger.acceptance.history;

/** The part of a run in which a call was made. */
public enum Phase {
  /** Faults may be active, or may have ended less than 10 s ago. */
  LOAD,
  /** Membership has been stable for 10 s, so the first attempt must succeed. */
  PROBE,
  /** Open outcomes are resolved, and jobs and webhooks finish. */
  SETTLE,
  /** Nothing changes any more. */
  FINAL
}
