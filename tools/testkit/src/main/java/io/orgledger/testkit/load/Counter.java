package io.orgledger.testkit.load;

/** The counts of a run, in all of its phases. */
public enum Counter {
  /** Writes that ended without an acknowledgement. */
  FAILED_WRITES,
  FAILED_READS,
  /** Writes that were never sent, because the generator had too many outstanding. */
  DROPPED_WRITES,
  DUPLICATE_ANSWERS,
  UNAVAILABLE_ANSWERS,
  UNKNOWN_ANSWERS,
  CONNECTION_FAILURES,
  /** The sum over all keys of the increase in the round since the key's first answer. */
  ROUND_CHANGES,
  /** A valid request rejected, a stale read, or one event saved at two versions. */
  WRONG_ANSWERS
}
