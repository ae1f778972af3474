package io.orgledger.internal.balance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Counts the requests for a holder's keys, and finds its busiest keys without an allocation for
 * each request. Keys share a slot by hash, which a majority vote gives to the busiest of them.
 */
public final class RequestCounter {
  private static final int SLOT_COUNT = 1024;

  private final long[] keyHashes = new long[SLOT_COUNT];
  private final int[] counts = new int[SLOT_COUNT];
  private long totalCount;

  /** A lower bound of one key's rate. */
  record KeyRate(long keyHash, double requestsPerSecond) {}

  /** The rates of one period, with the busiest key first. */
  record Rates(double requestsPerSecond, List<KeyRate> busiestKeys) {}

  public void countRequest(long keyHash) {
    totalCount++;
    int slot = (int) keyHash & (SLOT_COUNT - 1);
    if (counts[slot] == 0) {
      keyHashes[slot] = keyHash;
    }
    counts[slot] += keyHashes[slot] == keyHash ? 1 : -1;
  }

  /** Ends a period of {@code seconds}, and returns its keys of at least {@code minRate}. */
  Rates finishPeriod(double seconds, double minRate) {
    List<KeyRate> keys = new ArrayList<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      if (counts[slot] >= minRate * seconds) {
        keys.add(new KeyRate(keyHashes[slot], counts[slot] / seconds));
      }
    }
    keys.sort(Comparator.comparingDouble(KeyRate::requestsPerSecond).reversed());
    Rates rates = new Rates(totalCount / seconds, keys);
    Arrays.fill(counts, 0);
    totalCount = 0;
    return rates;
  }
}
