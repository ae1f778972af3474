package io.orgledger.testkit.load;

import java.time.Duration;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How one generator process sends.
 *
 * @param meter the meter of all events, or with {@code meterCount} the prefix of their meters
 * @param meterCount if positive, an event's meter ends in a random index below it
 * @param retryTimeout the time after its scheduled send time at which an operation has failed
 * @param keyGroups returns an additional latency series for the writes to a key index
 */
public record LoadSettings(
    KeySpace keys,
    String meter,
    int meterCount,
    int threadCount,
    int batchSize,
    Duration retryTimeout,
    IntFunction<@Nullable Series> keyGroups) {
  /** Creates settings with a single meter. */
  public LoadSettings(
      KeySpace keys,
      String meter,
      int threadCount,
      int batchSize,
      Duration retryTimeout,
      IntFunction<@Nullable Series> keyGroups) {
    this(keys, meter, /* meterCount= */ 0, threadCount, batchSize, retryTimeout, keyGroups);
  }

  /** Returns these settings with events spread over {@code count} meters. */
  public LoadSettings withMeters(String prefix, int count) {
    return new LoadSettings(keys, prefix, count, threadCount, batchSize, retryTimeout, keyGroups);
  }

  /** Returns these settings with a {@linkplain Debits debit} in place of each event. */
  public LoadSettings withDebits() {
    return withMeters(Debits.ENTRY_PREFIX + meter, /* count= */ 0);
  }

  /** Returns a new meter, whose totals start at zero whatever earlier runs wrote to the keys. */
  public static String createMeterName() {
    return "bench-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  }
}
