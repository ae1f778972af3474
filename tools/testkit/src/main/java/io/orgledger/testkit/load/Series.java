package io.orgledger.testkit.load;

/** The latency histograms of a run. Unless noted, a sample's time is its scheduled send time. */
public enum Series {
  /** All writes, including duplicates and failed writes. */
  WRITE,
  /** Acknowledged writes, by the time of the answer. */
  ACKNOWLEDGED,
  /** Single HTTP writes, from when their last attempt was written to an open connection. */
  LAST_ATTEMPT,
  /** Writes that ended without an acknowledgement. */
  FAILED_WRITE,
  READ,
  /** Attempts that were answered {@code unavailable}, from the attempt's own send time. */
  REFUSAL,
  /** See {@link HandoffClassifier}. */
  HANDOFF,
  BRACKETED_HANDOFF,
  /** The acknowledged writes that are not in {@link #HANDOFF}. */
  UNMOVED_KEY,
  HOT_KEY,
  /** Writes to the other keys of the hot key's replica. */
  HOT_KEY_NEIGHBOR,
  SMALL_KEY,
  LARGE_KEY,
  /** How late the generator's timer ran. Every other latency includes this delay. */
  GENERATOR_LAG;

  /** Some intervals are short enough to select the first second after a fault. */
  long getIntervalNanos() {
    return this == HANDOFF || this == UNMOVED_KEY
        ? EpochClock.NANOS_PER_SECOND / 10
        : EpochClock.NANOS_PER_SECOND;
  }
}
