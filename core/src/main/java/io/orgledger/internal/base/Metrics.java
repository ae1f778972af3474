package io.orgledger.internal.base;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * One replica's counters and gauges, confined to the protocol thread. A series has a Prometheus
 * name without the product prefix, such as {@code seals_total{reason="suspected"}}.
 */
public final class Metrics {
  private final Map<String, Counter> counters = new TreeMap<>();
  private final Map<String, LongSupplier> gauges = new TreeMap<>();

  /** A value that only grows. */
  public static final class Counter {
    private long value;

    public void increment() {
      value++;
    }

    public void add(long amount) {
      value += amount;
    }
  }

  /** Returns the counter of {@code series}, whose name ends in {@code _total}. */
  public Counter getCounter(String series) {
    return counters.computeIfAbsent(series, unused -> new Counter());
  }

  /** Adds or replaces a gauge. */
  public void setGauge(String series, LongSupplier source) {
    gauges.put(series, source);
  }

  public SortedMap<String, Long> getValues() {
    SortedMap<String, Long> values = new TreeMap<>();
    counters.forEach((series, counter) -> values.put(series, counter.value));
    gauges.forEach((series, source) -> values.put(series, source.getAsLong()));
    return values;
  }
}
