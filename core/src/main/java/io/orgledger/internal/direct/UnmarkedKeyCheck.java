package io.orgledger.internal.direct;

import io.orgledger.internal.log.ListingSearch;
import java.util.function.Consumer;

/**
 * Searches the logs for a key that has neither a head nor a creation marker, as long as the keys
 * from below feature level 3 may lack their markers.
 */
final class UnmarkedKeyCheck {
  private UnmarkedKeyCheck() {}

  /**
   * Like {@link StoredKey#load}, but fails if {@code key} has no head and a log lists it.
   *
   * @param requiresAllLogs whether it also fails if a log is damaged or not served
   */
  static void loadCheckedKey(
      StoreOperation<?> operation,
      String key,
      boolean requiresAllLogs,
      Consumer<StoredKey> onLoaded) {
    StoredKey.load(
        operation,
        key,
        stored -> {
          if (stored.loaded != null) {
            onLoaded.accept(stored);
            return;
          }
          searchLogs(
              operation,
              key,
              result -> {
                if (result.isListed()) {
                  reloadKey(operation, key, ListingSearch.describeMissingHead(key), onLoaded);
                } else if (requiresAllLogs && result.skipReason() != null) {
                  String problem = "it has no head, but an unreadable log may have its writes: ";
                  reloadKey(operation, key, problem + result.skipReason(), onLoaded);
                } else {
                  onLoaded.accept(stored);
                }
              });
        });
  }

  private static void searchLogs(
      StoreOperation<?> operation, String key, Consumer<ListingSearch.Result> callback) {
    var search =
        new ListingSearch(
            operation.scheduler,
            operation.session.logs,
            operation.timeout.toNanos() / 2,
            operation::reportProgress);
    Consumer<ListingSearch.Result> onSearched =
        result -> {
          if (operation.isActive()) {
            operation.reportProgress();
            callback.accept(result);
          }
        };
    operation.session.markerCoverage.readCoverage(
        isComplete -> {
          if (isComplete) {
            onSearched.accept(new ListingSearch.Result(false, null));
          } else {
            ListingSearch.listLogIds(
                operation.session.client, logIds -> search.searchLogs(logIds, key, onSearched));
          }
        });
  }

  /** The key may have been created since the first read of its head. */
  private static void reloadKey(
      StoreOperation<?> operation, String key, String problem, Consumer<StoredKey> onLoaded) {
    StoredKey.load(
        operation,
        key,
        stored -> {
          if (stored.loaded == null) {
            operation.failAsCorrupt(problem);
          } else {
            onLoaded.accept(stored);
          }
        });
  }
}
