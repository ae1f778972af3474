package io.orgledger.internal.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A reading of the {@link ClusterClock}, in epoch times. Ids are stamped with the latest and expire
 * by the earliest, so a wrong clock shortens no window.
 *
 * @param retentionMillis ends the window of 35 days; at most {@code earliestMillis}
 * @param earliestMillis ends the window of 24 hours; 0 in a process that has not read the clock
 */
record TimeBounds(long retentionMillis, long earliestMillis, long latestMillis) {
  boolean isKnown() {
    return earliestMillis != 0;
  }

  long getEarliestSeconds() {
    return MILLISECONDS.toSeconds(earliestMillis);
  }

  long getLatestSeconds() {
    return MILLISECONDS.toSeconds(latestMillis);
  }
}
