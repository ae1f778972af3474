package io.orgledger.testkit.load;

import java.time.Duration;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How one generator process sends.
 *
 * @param meter a meter that no earlier run has used on these keys
 * @param retryTimeout the time after its scheduled send time at which an operation has failed
 * @param keyGroups returns an additional latency series for the writes to a key index
 */
public record LoadSettings(
    KeySpace keys,
    String meter,
    int threadCount,
    int batchSize,
    Duration retryTimeout,
    IntFunction<@Nullable Series> keyGroups) {
  /** Returns a new meter, whose totals start at zero whatever earlier runs wrote to the keys. */
  public static String createMeterName() {
    return "bench-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  }
}
