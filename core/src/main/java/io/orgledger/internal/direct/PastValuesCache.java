package io.orgledger.internal.direct;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.PastValues;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The past values of recent reads. The next page of a listing, or the next plan of a restore, then
 * scans only the writes since. They expire soon, since an erasure cannot reach them. Confined to
 * the thread of the reads.
 */
final class PastValuesCache {
  private static final long LIFETIME_NANOS = SECONDS.toNanos(30);

  private final long maxBytes;
  private final Map<Key, Item> valuesByKey = new LinkedHashMap<>();
  private long totalBytes;

  record Key(String key, @Nullable Instant time, long version) {}

  private record Item(PastValues values, Scheduler.Cancellable expiry) {}

  PastValuesCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Removes the values of {@code key}, so that one read at a time uses them. */
  @Nullable PastValues takeValues(Key key) {
    Item item = valuesByKey.remove(key);
    if (item == null) {
      return null;
    }
    item.expiry.cancel();
    totalBytes -= item.values.getHeapBytes();
    return item.values;
  }

  void putValues(Key key, PastValues values, Scheduler scheduler) {
    takeValues(key);
    valuesByKey.put(
        key, new Item(values, scheduler.schedule(LIFETIME_NANOS, () -> takeValues(key))));
    totalBytes += values.getHeapBytes();
    while (totalBytes > maxBytes) {
      takeValues(valuesByKey.keySet().iterator().next());
    }
  }
}
