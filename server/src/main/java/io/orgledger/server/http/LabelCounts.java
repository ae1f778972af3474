package io.orgledger.server.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;

/** A counter for each value of one label. Thread-safe. */
public final class LabelCounts<T> {
  private final Map<T, LongAdder> counts = new ConcurrentHashMap<>();

  /** {@code knownValues} start at zero, so that an alert sees their first increase. */
  public LabelCounts(Iterable<T> knownValues) {
    knownValues.forEach(value -> counts.put(value, new LongAdder()));
  }

  public void incrementCount(T value) {
    LongAdder count = counts.get(value);
    (count != null ? count : counts.computeIfAbsent(value, unused -> new LongAdder())).increment();
  }

  public void forEachCount(ObjLongConsumer<T> action) {
    counts.forEach((value, count) -> action.accept(value, count.sum()));
  }
}
