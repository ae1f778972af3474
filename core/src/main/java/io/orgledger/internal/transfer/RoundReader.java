package io.orgledger.internal.transfer;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Consumer;

/** The store reads of a takeover: the key's head, and the log that the head names. */
final class RoundReader {
  /** The outcome of {@link #readHead}. */
  sealed interface HeadResult {}

  record Present(StoredHead stored) implements HeadResult {}

  record Absent() implements HeadResult {}

  record Damaged(String reason) implements HeadResult {}

  private final StoreClient store;
  private final LogReaderCache logReaders;
  private final SealedLogs sealedLogs;
  private final TakeoverPrefetches prefetches;
  private final Metrics.Counter lateOfferCount;

  RoundReader(
      StoreClient store,
      LogReaderCache logReaders,
      SealedLogs sealedLogs,
      TakeoverPrefetches prefetches,
      Metrics metrics) {
    this.store = store;
    this.logReaders = logReaders;
    this.sealedLogs = sealedLogs;
    this.prefetches = prefetches;
    lateOfferCount = metrics.getCounter("late_offers_total");
  }

  /** A prefetched head is passed to {@code callback} inside this call. */
  void readHead(String key, Consumer<HeadResult> callback) {
    StoredHead prefetched = prefetches.takeHead(key);
    if (prefetched != null) {
      callback.accept(new Present(prefetched));
      return;
    }
    store.get(
        GetRequest.of(ObjectNames.getHeadName(key)),
        result ->
            callback.accept(result instanceof Found found ? decodeHead(key, found) : new Absent()));
  }

  private static HeadResult decodeHead(String key, Found found) {
    try {
      return new Present(StoredHead.decode(key, found));
    } catch (CorruptObjectException e) {
      return new Damaged(String.valueOf(e.getMessage()));
    }
  }

  boolean mayReadLog(long logId, boolean isOfferLate) {
    return sealedLogs.mayReadLog(logId, isOfferLate);
  }

  void readLog(StoredHead stored, Consumer<LogReader.Result> callback) {
    long logId = stored.head().getLogId();
    lateOfferCount.add(sealedLogs.expectsOffers(logId) ? 1 : 0);
    logReaders.getReader(logId).readRecords(List.of(stored.getRecordQuery()), callback);
  }
}
