package io.orgledger.internal.time;

import java.util.List;

/**
 * The clocks of the peers that have answered lately. The membership replaces them, and the {@link
 * TimeSource} of each engine reads them. Thread-safe.
 */
public final class PeerClocks {
  private volatile List<Reading> readings = List.of();
  private volatile boolean hasDispute;

  /**
   * The clock of one peer.
   *
   * @param isSteady whether the peer's host clock is {@linkplain TimeSource#getSteadyHostMillis
   *     steady}. If not, {@code offsetMillis} has no meaning
   * @param offsetMillis the peer's epoch time minus this process's monotonic time
   * @param disputesStore whether the peer's clock and the store's disagree
   */
  public record Reading(boolean isSteady, long offsetMillis, boolean disputesStore) {}

  public void setReadings(List<Reading> newReadings) {
    readings = newReadings;
    hasDispute = newReadings.stream().anyMatch(Reading::disputesStore);
  }

  List<Reading> getReadings() {
    return readings;
  }

  boolean hasDispute() {
    return hasDispute;
  }
}
