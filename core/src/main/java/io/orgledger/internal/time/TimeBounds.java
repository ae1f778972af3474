package io.orgledger.internal.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A reading of the {@link ClusterClock}, in epoch times. Ids are stamped with the latest and expire
 * by the earliest, so a wrong clock shortens no window.
 *
 * @param retentionMillis ends the window of 35 days; at most {@code earliestMillis}
 * @param earliestMillis ends the window of 24 hours; 0 in a process that has not read the clock
 * @param retentionProvisionalMillis for how long {@code retentionMillis} stays provisional, or 0
 * @param earliestProvisionalMillis for how long {@code earliestMillis} stays provisional, or 0
 */
public record TimeBounds(
    long retentionMillis,
    long earliestMillis,
    long latestMillis,
    long retentionProvisionalMillis,
    long earliestProvisionalMillis) {
  public TimeBounds(long retentionMillis, long earliestMillis, long latestMillis) {
    this(retentionMillis, earliestMillis, latestMillis, 0, 0);
  }

  /** Returns the delay until the next provisional time is confirmed, or 0 if there is none. */
  public long getConfirmationDelayMillis() {
    return earliestProvisionalMillis != 0 ? earliestProvisionalMillis : retentionProvisionalMillis;
  }

  public boolean isKnown() {
    return earliestMillis != 0;
  }

  public long getEarliestSeconds() {
    return MILLISECONDS.toSeconds(earliestMillis);
  }

  public long getLatestSeconds() {
    return MILLISECONDS.toSeconds(latestMillis);
  }
}
