package io.orgledger.internal.log;

import io.orgledger.internal.store.StoreClient;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** The readers of the most recently used logs, so that many keys share one read of the indexes. */
public final class LogReaderCache {
  private final StoreClient store;
  private final long maxBytes;
  private final Map<Long, LogReader> readers = new LinkedHashMap<>(16, 0.75f, true);

  public LogReaderCache(StoreClient store, long maxBytes) {
    this.store = store;
    this.maxBytes = maxBytes;
  }

  public LogReader getReader(long logId) {
    LogReader reader = readers.get(logId);
    if (reader == null) {
      long totalBytes = readers.values().stream().mapToLong(LogReader::getMemoryBytes).sum();
      for (Iterator<LogReader> oldest = readers.values().iterator(); totalBytes > maxBytes; ) {
        totalBytes -= oldest.next().getMemoryBytes();
        oldest.remove();
      }
      reader = new LogReader(logId, store);
      readers.put(logId, reader);
    }
    return reader;
  }

  public boolean hasImage(long logId) {
    LogReader reader = readers.get(logId);
    return reader != null && reader.hasImage();
  }

  public int countOtherLogs(long logId) {
    return readers.size() - (readers.containsKey(logId) ? 1 : 0);
  }

  public long countLoadingLogs() {
    return readers.values().stream().filter(LogReader::isRefreshing).count();
  }

  public void clear() {
    readers.clear();
  }
}
