package io.orgledger.internal.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Epoch times between which the true time lies, provided that the replica's clock or the store's is
 * right. Ids are stamped with the latest and expire by the earliest, so one wrong clock shortens no
 * window. See journal/id-expiry.md.
 */
record TimeBounds(long earliestMillis, long latestMillis) {
  /** No id expires while {@code storeMillis} is 0, which means unknown. */
  static TimeBounds ofClocks(long wallMillis, long storeMillis) {
    return new TimeBounds(Math.min(wallMillis, storeMillis), Math.max(wallMillis, storeMillis));
  }

  long getEarliestSeconds() {
    return MILLISECONDS.toSeconds(earliestMillis);
  }

  long getLatestSeconds() {
    return MILLISECONDS.toSeconds(latestMillis);
  }
}
