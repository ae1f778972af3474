package io.orgledger.internal.direct;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Text;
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
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that a log lists although they have no head. A head is stored before its key's
 * first record and is never deleted, so each of them is damage.
 */
final class MissingHeadSearch {
  private static final int READ_CONCURRENCY = 32;

  /** The read of an attached log takes several round trips, during which all logs gain keys. */
  private static final int LOG_CONCURRENCY = 8;

  private final StoreOperation<List<String>> operation;
  private final StoreClient store;
  private final LongStream.Builder listedHashes = LongStream.builder();

  /** The keys of the logs whose heads have been neither listed nor read. */
  private final Set<String> missingKeys = new TreeSet<>();

  private int logReaderCount = LOG_CONCURRENCY;
  private int readerCount = READ_CONCURRENCY;
  private long[] sortedHeadHashes = {};

  MissingHeadSearch(StoreOperation<List<String>> operation) {
    this.operation = operation;
    store = operation.session.client.createScopedClient(operation::isActive);
  }

  /** Like {@link StoredKey#load}, but fails if {@code key} has no head and a log lists it. */
  static void loadCheckedKey(
      StoreOperation<?> operation, String key, Consumer<StoredKey> onLoaded) {
    // The key may have been created since the first read of its head.
    Consumer<StoredKey> onReloaded =
        stored -> {
          if (stored.loaded == null) {
            operation.failAsCorrupt(ListingSearch.describeMissingHead(key));
          } else {
            onLoaded.accept(stored);
          }
        };
    StoredKey.load(
        operation,
        key,
        stored -> {
          if (stored.loaded == null) {
            searchLogs(
                operation,
                key,
                () -> StoredKey.load(operation, key, onReloaded),
                () -> onLoaded.accept(stored));
          } else {
            onLoaded.accept(stored);
          }
        });
  }

  private static void searchLogs(
      StoreOperation<?> operation, String key, Runnable onListed, Runnable onUnlisted) {
    var search =
        new ListingSearch(
            operation.scheduler,
            operation.session.logs,
            operation.timeout.toNanos() / 2,
            operation::reportProgress);
    Consumer<Boolean> onSearched =
        isListed -> {
          if (operation.isActive()) {
            operation.reportProgress();
            (isListed ? onListed : onUnlisted).run();
          }
        };
    ListingSearch.listLogIds(
        operation.session.client, logIds -> search.searchLogs(logIds, key, onSearched));
  }

  void start() {
    listHeads(null);
  }

  private void listHeads(@Nullable String token) {
    store.listPage(
        ObjectNames.HEAD_PREFIX,
        token,
        page -> {
          operation.reportProgress();
          page.names().forEach(name -> listedHashes.add(Text.computeHash(name)));
          if (page.continuationToken() != null) {
            listHeads(page.continuationToken());
            return;
          }
          // A replica runs this search on its protocol thread.
          operation.scheduler.computeAsync(
              () -> listedHashes.build().sorted().toArray(), this::listLogs);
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
      if (--logReaderCount > 0) {
        return;
      }

      // Reading heads between the logs would give each later log more new keys.
      Iterator<String> keys = List.copyOf(missingKeys).iterator();
      for (int index = 0; index < READ_CONCURRENCY; index++) {
        checkHeads(keys);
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
        .filter(
            key ->
                Arrays.binarySearch(
                        sortedHeadHashes, Text.computeHash(ObjectNames.getHeadName(key)))
                    < 0)
        .toList();
  }

  /** Each of {@code keys} may have been created since the listing. */
  private void checkHeads(Iterator<String> keys) {
    operation.reportProgress();
    if (!keys.hasNext()) {
      if (--readerCount == 0) {
        operation.complete(List.copyOf(missingKeys));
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
