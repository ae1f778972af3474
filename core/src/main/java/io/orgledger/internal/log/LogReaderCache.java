package io.orgledger.internal.log;

import io.orgledger.internal.store.StoreClient;
import java.util.LinkedHashMap;
import java.util.Map;

/** The readers of the most recently used logs, so that many keys share one read of the indexes. */
public final class LogReaderCache {
  private final StoreClient store;
  private final int capacity;
  private final Map<Long, LogReader> readers = new LinkedHashMap<>(16, 0.75f, true);

  public LogReaderCache(StoreClient store, int capacity) {
    this.store = store;
    this.capacity = capacity;
  }

  public LogReader getReader(long logId) {
    LogReader reader = readers.computeIfAbsent(logId, unused -> new LogReader(logId, store));
    if (readers.size() > capacity) {
      readers.remove(readers.keySet().iterator().next());
    }
    return reader;
  }

  public void clear() {
    readers.clear();
  }
}
