package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.head.MarkerCoverage;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.log.ListingSearch;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.log.RecordQuery;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreHealth;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The store reads of a takeover: the key's head, and the log that the head names. Reading a log
 * depends on no peer, but the heap has room for the indexes of only a few. With more failed logs
 * than that, takeovers wait for the recoverers to send the records.
 */
final class RoundReader {
  /** A slow replica sees all offers come late, and must not load the indexes of all logs. */
  private static final int MAX_LOADING_LOG_COUNT = 2;

  /** A log that cannot be read must not keep new keys from being created. */
  private static final long SEARCH_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final ListingSearch listingSearch;
  private final MarkerCoverage coverage;
  private final MarkerReader markerReader;
  private final StoreClient store;
  private final LogReaderCache logReaders;
  private final Membership membership;
  private final int maxDirectlyReadLogs;
  private final Metrics.Counter lateOfferCount;

  RoundReader(
      Scheduler scheduler,
      StoreClient store,
      LogReaderCache logReaders,
      Membership membership,
      int maxDirectlyReadLogs,
      Metrics metrics) {
    markerReader = new MarkerReader(store);
    coverage = new MarkerCoverage(store);
    listingSearch = new ListingSearch(scheduler, logReaders, SEARCH_TIMEOUT_NANOS, () -> {});
    this.store = store;
    this.logReaders = logReaders;
    this.membership = membership;
    this.maxDirectlyReadLogs = maxDirectlyReadLogs;
    lateOfferCount = metrics.getCounter("late_offers_total");
  }

  void readHeadPrefix(String key, BooleanSupplier shouldRetry, Consumer<GetResult> callback) {
    store.getWhile(shouldRetry, HeadPrefix.createRequest(key), callback);
  }

  MarkerReader getMarkerReader() {
    return markerReader;
  }

  /** Reports a failure once failures last, since the caller holds memory for the head. */
  void readHead(String key, Consumer<GetResult> callback) {
    store.getWhile(
        () -> !getStoreHealth().isKeyFailing(key),
        GetRequest.of(ObjectNames.getHeadName(key)),
        callback);
  }

  StoreHealth getStoreHealth() {
    return store.getHealth();
  }

  /**
   * Reports whether a sealed log lists {@code key}, whose offer may not have arrived yet. Skips the
   * logs that a takeover may not read itself, and all logs once every key has a creation marker.
   */
  void searchSealedLogs(String key, Consumer<Boolean> callback) {
    List<Long> logIds =
        membership.getView().getSealedLogIds().stream()
            .filter(logId -> !expectsOffers(logId) && !getStoreHealth().isLogFailing(logId))
            .toList();
    if (logIds.isEmpty() || coverage.pollCoverage()) {
      callback.accept(false);
    } else {
      listingSearch.searchLogs(logIds, key, result -> callback.accept(result.isListed()));
    }
  }

  private boolean expectsOffers(long logId) {
    return membership.getView().getSealedLogIds().contains(logId) && exceedsLogLimit(logId);
  }

  private boolean exceedsLogLimit(long logId) {
    return !logReaders.hasImage(logId) && exceedsLogLimit();
  }

  /**
   * Returns whether takeovers wait for offers. Suspects count, since the seals of a mass failure
   * arrive one by one. Each survivor would otherwise load the indexes of the first logs, for a few
   * keys of each.
   */
  boolean exceedsLogLimit() {
    View view = membership.getView();
    int freeCount = maxDirectlyReadLogs - view.getSealedLogIds().size();
    return freeCount < 0
        || view.getMembers().stream()
            .filter(member -> member.isLive() && membership.isSuspected(member.logId()))
            .skip(freeCount)
            .findAny()
            .isPresent();
  }

  /** Returns whether a takeover may read the log; {@code isOfferLate} if its wait has ended. */
  boolean mayReadLog(long logId, boolean isOfferLate) {
    return !expectsOffers(logId)
        || (isOfferLate && logReaders.countLoadingLogs() < MAX_LOADING_LOG_COUNT);
  }

  long getRunBytes(long logId, String key) {
    return logReaders.getRunBytes(logId, key);
  }

  boolean mayPrefetchLog(long logId) {
    return logReaders.countOtherLogs(logId) < maxDirectlyReadLogs && !exceedsLogLimit(logId);
  }

  /** Starts to load the indexes of {@code logId}, which a hint says that the head will name. */
  void prefetchIndexes(long logId) {
    if (mayPrefetchLog(logId)) {
      logReaders.getReader(logId).readPrefixWhile(() -> false, List.of(), 0, unused -> {});
    }
  }

  /**
   * Reads the records after {@code stored}, and reports what the view lacks to the membership. If
   * {@code isPrefetch}, the latest records of an open log may be absent.
   */
  void readLog(
      StoredHead stored,
      boolean isPrefetch,
      long maxBytes,
      BooleanSupplier isNeeded,
      Consumer<LogReader.Result> callback) {
    long logId = stored.head().getLogId();
    lateOfferCount.add(expectsOffers(logId) ? 1 : 0);
    LogReader logReader = logReaders.getReader(logId);
    List<RecordQuery> queries = List.of(stored.getRecordQuery());
    Consumer<LogReader.Result> onRead =
        result -> {
          if (result instanceof LogReader.Records records && !records.image().isOpen()) {
            membership.reportSealed(logId);
          } else if (membership.getView().findMember(logId) == null) {
            membership.reportUnresponsive(logId);
          }
          callback.accept(result);
        };
    if (isPrefetch) {
      logReader.readPrefixWhile(isNeeded, queries, maxBytes, onRead);
    } else {
      logReader.readRecordsWhile(isNeeded, queries, maxBytes, onRead);
    }
  }
}
