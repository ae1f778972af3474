package io.orgledger.internal.direct;

import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.head.KeyListing;
import io.orgledger.internal.log.ListingSearch;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Finds the keys that have a creation marker but no head. While older keys may lack their markers,
 * it also finds those that a log lists. A head precedes both, so each of them is damage.
 */
final class MissingHeadSearch {
  private static final int READ_CONCURRENCY = 32;

  /** The read of an attached log takes several round trips, during which all logs gain keys. */
  private static final int LOG_CONCURRENCY = 8;

  private final StoreOperation<?> operation;
  private final Consumer<List<String>> callback;
  private final HashRange range;
  private final StoreClient store;
  private final LongStream.Builder listedHashes = LongStream.builder();

  /** The keys of markers and logs whose heads have been neither listed nor read. */
  private final Set<String> missingKeys = new TreeSet<>();

  private int logReaderCount = LOG_CONCURRENCY;
  private int readerCount = READ_CONCURRENCY;
  private long[] sortedHeadHashes = {};

  MissingHeadSearch(StoreOperation<?> operation, HashRange range, Consumer<List<String>> callback) {
    this.range = range;
    this.operation = operation;
    this.callback = callback;
    store = operation.session.client.createScopedClient(operation::isActive);
  }

  void start() {
    operation.session.markerCoverage.readCoverage(
        isComplete -> listKeys(new KeyListing(range, null), !isComplete));
  }

  private void listKeys(KeyListing listing, boolean searchesLogs) {
    listing.readPage(
        store,
        KeyListing.STORE_PAGE_SIZE,
        operation::reportProgress,
        page -> {
          for (KeyListing.Entry entry : page.entries()) {
            if (!entry.hasHead()) {
              missingKeys.add(entry.key());
            } else if (searchesLogs) {
              listedHashes.add(Text.computeHash(entry.key()));
            }
          }
          if (page.nextCursor() != null) {
            listKeys(listing, searchesLogs);
          } else if (searchesLogs) {
            // A replica runs this search on its protocol thread.
            operation.scheduler.computeAsync(
                () -> listedHashes.build().sorted().toArray(), this::listLogs);
          } else {
            checkMissingKeys();
          }
        });
  }

  private void listLogs(long[] headHashes) {
    sortedHeadHashes = headHashes;
    ListingSearch.listLogIds(
        store,
        logIds -> {
          Iterator<Long> remainingLogIds = logIds.iterator();
          for (int index = 0; index < LOG_CONCURRENCY; index++) {
            checkLogs(remainingLogIds);
          }
        });
  }

  private void checkLogs(Iterator<Long> logIds) {
    if (!logIds.hasNext()) {
      // Reading heads between the logs would give each later log more new keys.
      if (--logReaderCount == 0) {
        checkMissingKeys();
      }
      return;
    }
    // The reads of its keys report a log that is damaged, or that the store does not serve.
    Lifetime read = new Lifetime();
    Consumer<List<String>> onRead =
        keys -> {
          read.close();
          operation.reportProgress();
          missingKeys.addAll(keys);
          checkLogs(logIds);
        };
    operation.scheduler.schedule(
        operation.timeout.toNanos() / 2, read.bindTask(() -> onRead.accept(List.of())));
    new LogReader(logIds.next(), store.createScopedClient(read::isActive))
        .readRecords(
            List.of(),
            result -> {
              read.close();
              if (result instanceof LogReader.Records records) {
                operation.scheduler.computeAsync(() -> listUnseenKeys(records.image()), onRead);
              } else {
                onRead.accept(List.of());
              }
            });
  }

  private List<String> listUnseenKeys(LogImage image) {
    return image.getListings(image.getKeys()).stream()
        .map(LogImage.KeyListing::key)
        .filter(range::containsKey)
        .filter(key -> Arrays.binarySearch(sortedHeadHashes, Text.computeHash(key)) < 0)
        .toList();
  }

  private void checkMissingKeys() {
    Iterator<String> keys = List.copyOf(missingKeys).iterator();
    for (int index = 0; index < READ_CONCURRENCY; index++) {
      checkHeads(keys);
    }
  }

  /** Each of {@code keys} may have been created since the listing. */
  private void checkHeads(Iterator<String> keys) {
    operation.reportProgress();
    if (!keys.hasNext()) {
      if (--readerCount == 0) {
        callback.accept(List.copyOf(missingKeys));
      }
      return;
    }
    String key = keys.next();
    store.get(
        GetRequest.ofRange(ObjectNames.getHeadName(key), 0, 1),
        result -> {
          if (!(result instanceof Absent)) {
            missingKeys.remove(key);
          }
          checkHeads(keys);
        });
  }
}
