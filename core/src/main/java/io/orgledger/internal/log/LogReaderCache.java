package io.orgledger.internal.log;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.StoreClient;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The readers of the most recently used logs, so that many keys share one read of the indexes. */
public final class LogReaderCache {
  /** Smaller indexes are read without a reservation, so that a takeover does not wait for one. */
  private static final int MAX_UNRESERVED_BYTES = 256 << 10;

  /** The stored indexes, and their parsed keys and entries. */
  private static final int COPY_COUNT = 3;

  private final StoreClient store;
  private final boolean requiresListing;
  private final long maxBytes;
  private final Map<Long, LogReader> readers = new LinkedHashMap<>(16, 0.75f, true);

  /** The readers that recoveries retain. An eviction would only cause a second copy. */
  private final Map<Long, LogReader> pinnedReaders = new LinkedHashMap<>();

  private LogReader.IndexMemory indexMemory = LogReader.IndexMemory.UNLIMITED;
  private @Nullable RunCache runCache;

  public LogReaderCache(StoreClient store, long maxBytes) {
    this(store, maxBytes, /* requiresListing= */ true);
  }

  /** Unless {@code requiresListing}, the read of an attached log continues without LISTs. */
  public LogReaderCache(StoreClient store, long maxBytes, boolean requiresListing) {
    this.store = store;
    this.requiresListing = requiresListing;
    this.maxBytes = maxBytes;
  }

  /**
   * Makes later readers wait for a reservation in {@code account} before they read large indexes.
   * The account and {@code scheduler} must end with the store client.
   */
  public void limitIndexReads(MemoryBudget.Account account, Scheduler scheduler) {
    indexMemory =
        (storedBytes, onReserved) -> {
          if (storedBytes <= MAX_UNRESERVED_BYTES) {
            onReserved.accept(() -> {});
            return;
          }
          account.reserveAsync(
              COPY_COUNT * storedBytes,
              scheduler::execute,
              reservation ->
                  onReserved.accept(
                      () -> {
                        evictImages();
                        reservation.release();
                      }));
        };
  }

  /**
   * Makes later readers fetch a run whole if many keys need it and {@code account} has the memory.
   * The account and {@code scheduler} must end with the store client.
   */
  public void cacheRuns(MemoryBudget.Account account, Scheduler scheduler) {
    runCache = new RunCache(scheduler, store, account);
  }

  /** Evicts the least recently used images beyond the limit, but no reader that is loading. */
  private void evictImages() {
    long totalBytes = getUnpinnedBytes();
    for (Iterator<LogReader> oldest = readers.values().iterator();
        totalBytes > maxBytes && oldest.hasNext(); ) {
      LogReader reader = oldest.next();
      if (reader.hasImage()) {
        totalBytes -= reader.getMemoryBytes();
        oldest.remove();
      }
    }
  }

  public LogReader getReader(long logId) {
    LogReader reader = findReader(logId);
    if (reader == null) {
      long totalBytes = getUnpinnedBytes();
      for (Iterator<LogReader> oldest = readers.values().iterator(); totalBytes > maxBytes; ) {
        totalBytes -= oldest.next().getMemoryBytes();
        oldest.remove();
      }
      reader = new LogReader(logId, store, requiresListing, indexMemory, runCache);
      readers.put(logId, reader);
    }
    return reader;
  }

  /** Returns a reader that is kept, and does not count, until {@link #removeReader}. */
  public LogReader pinReader(long logId) {
    LogReader reader = getReader(logId);
    readers.remove(logId);
    pinnedReaders.put(logId, reader);
    return reader;
  }

  /** Returns a reader that adds nothing to this cache. A new one reads while {@code isNeeded}. */
  public LogReader getTemporaryReader(long logId, BooleanSupplier isNeeded) {
    return hasImage(logId)
        ? getReader(logId)
        : new LogReader(logId, store.createScopedClient(isNeeded), requiresListing);
  }

  public void removeReader(long logId) {
    pinnedReaders.remove(logId);
  }

  public long getUnpinnedBytes() {
    return readers.values().stream().mapToLong(LogReader::getMemoryBytes).sum();
  }

  private @Nullable LogReader findReader(long logId) {
    LogReader pinned = pinnedReaders.get(logId);
    return pinned != null ? pinned : readers.get(logId);
  }

  public boolean hasImage(long logId) {
    LogReader reader = findReader(logId);
    return reader != null && reader.hasImage();
  }

  /** Returns the size of the records of {@code key} in runs, or 0 if that is not known. */
  public long getRunBytes(long logId, String key) {
    LogReader reader = findReader(logId);
    return reader == null ? 0 : reader.getRunBytes(key);
  }

  public int countOtherLogs(long logId) {
    return readers.size() + pinnedReaders.size() - (findReader(logId) != null ? 1 : 0);
  }

  public long countLoadingLogs() {
    return Stream.concat(readers.values().stream(), pinnedReaders.values().stream())
        .filter(LogReader::isRefreshing)
        .count();
  }

  public void clear() {
    readers.clear();
    pinnedReaders.clear();
  }
}
