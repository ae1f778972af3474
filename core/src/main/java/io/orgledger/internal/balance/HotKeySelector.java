package io.orgledger.internal.balance;

import io.orgledger.internal.balance.RequestCounter.KeyRate;
import io.orgledger.internal.placement.HotKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Selects the held keys whose forwards should be combined. Each change is a new view for the whole
 * fleet, so a key keeps its number of relays until its rate has changed by about a factor of two
 * (journal/decisions/ownership/hot-keys.md).
 */
final class HotKeySelector {
  /** Below this, the packets that remain are nearly as many as the forwards. */
  static final double MIN_REQUESTS_PER_SECOND = 400;

  static final double MIN_RETAINED_REQUESTS_PER_SECOND = MIN_REQUESTS_PER_SECOND / 2;

  /** A tenth of a reference core. */
  private static final double REQUESTS_PER_RELAY_SECOND = 250;

  /** A holder with spare CPU answers sooner without the hop. */
  private static final int MIN_CPU_PERCENT = 60;

  /**
   * A holder that packets saturate reads a sixth of its requests. Too few relays would each be
   * saturated in turn, while too many only add to the pacing until their number falls.
   */
  private static final int SATURATED_RATE_FACTOR = 4;

  private static final int MAX_KEY_COUNT = 4;

  /** Each relay adds 1.5 ms to the pacing of all. */
  private static final int MAX_RELAY_COUNT = 32;

  /** Also covers a move of the key, until its new holder advertises it. */
  private static final int RETENTION_PERIOD_COUNT = 10;

  private final Map<Long, Entry> entriesByKeyHash = new LinkedHashMap<>();

  private static final class Entry {
    int relayCount;

    /** The consecutive periods in which half of the relays would have sufficed. */
    int lowPeriodCount;
  }

  /** Returns the hot keys after one more period. {@code isHot} knows those of other members. */
  List<HotKey> selectKeys(
      List<KeyRate> busiestKeys, LoadSampler.Period period, LongPredicate isHot) {
    // The load of a machine that several replicas share says little unless this one is delayed.
    int cpuPercent = period.isDelayed() ? period.loadPercent() : period.cpuPercent();
    Map<Long, Integer> relayCountsByKeyHash = new LinkedHashMap<>();
    for (KeyRate key : busiestKeys) {
      boolean isNew =
          key.requestsPerSecond() >= MIN_REQUESTS_PER_SECOND && cpuPercent >= MIN_CPU_PERCENT;
      boolean isUnderestimated =
          period.isSaturated() && !entriesByKeyHash.containsKey(key.keyHash());
      if (entriesByKeyHash.size() < MAX_KEY_COUNT && (isNew || isHot.test(key.keyHash()))) {
        entriesByKeyHash.putIfAbsent(key.keyHash(), new Entry());
      }
      double rate = key.requestsPerSecond() * (isUnderestimated ? SATURATED_RATE_FACTOR : 1);
      relayCountsByKeyHash.put(
          key.keyHash(),
          (int) Math.min(MAX_RELAY_COUNT, Math.ceil(rate / REQUESTS_PER_RELAY_SECOND)));
    }
    entriesByKeyHash.forEach(
        (keyHash, entry) -> updateEntry(entry, relayCountsByKeyHash.getOrDefault(keyHash, 0)));
    entriesByKeyHash.values().removeIf(entry -> entry.relayCount == 0);
    return entriesByKeyHash.entrySet().stream()
        .map(entry -> new HotKey(entry.getKey(), entry.getValue().relayCount))
        .toList();
  }

  private static void updateEntry(Entry entry, int requiredCount) {
    entry.lowPeriodCount = 2 * requiredCount < entry.relayCount ? entry.lowPeriodCount + 1 : 0;
    if (requiredCount > 1.25 * entry.relayCount || entry.lowPeriodCount >= RETENTION_PERIOD_COUNT) {
      entry.relayCount = requiredCount;
      entry.lowPeriodCount = 0;
    }
  }
}
