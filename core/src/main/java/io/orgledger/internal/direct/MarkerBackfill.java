package io.orgledger.internal.direct;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.head.CreationMarkers;
import io.orgledger.internal.head.KeyListing;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gives creation markers to the keys from below feature level 3, whether or not they have a holder,
 * and to those whose head is already deleted. {@link ObjectNames#CREATION_MARKER_SCAN} has its
 * cursor, and is empty at the end. It may be interrupted, and run by several processes.
 */
public final class MarkerBackfill {
  private static final int PUT_CONCURRENCY = 32;

  private final StoreOperation<Boolean> operation;
  private final StoreClient store;
  private int runningPutCount;

  private MarkerBackfill(StoreOperation<Boolean> operation) {
    this.operation = operation;
    store = operation.session.client.createScopedClient(operation::isActive);
  }

  /**
   * Marks one page of keys, and reports whether all keys now have markers. Every replica must know
   * of feature level 3, since one that does not creates keys without markers behind the cursor.
   */
  public static CompletableFuture<Boolean> markNextPage(StoreWorkers workers) {
    return workers.submit(
        "put creation markers", operation -> new MarkerBackfill(operation).start());
  }

  private void start() {
    if (!CreationMarkers.isEnabled(store)) {
      operation.fail(new IllegalStateException("creation markers need feature level 3"));
      return;
    }
    operation.session.markerCoverage.readCoverage(
        isComplete -> {
          if (isComplete) {
            operation.complete(true);
          } else if (operation.session.markerCoverage.isUpgradePending()) {
            operation.failAsTimeout(
                "the rise of the feature level has not finished", /* limitedToKey= */ false);
          } else {
            store.get(
                GetRequest.of(ObjectNames.CREATION_MARKER_SCAN),
                cursor ->
                    openListing(cursor)
                        .readPage(
                            store,
                            KeyListing.STORE_PAGE_SIZE,
                            operation::reportProgress,
                            this::markPage));
          }
        });
  }

  private static KeyListing openListing(GetResult cursor) {
    try {
      return new KeyListing(
          HashRange.ALL, cursor instanceof Found found ? found.body().toStringUtf8() : null);
    } catch (IllegalArgumentException damagedCursor) {
      return new KeyListing(HashRange.ALL, null);
    }
  }

  private void markPage(KeyListing.Page page) {
    String cursor = page.nextCursor();
    putMarkers(
        page.entries().stream()
            .filter(entry -> !entry.hasMarker())
            .map(KeyListing.Entry::key)
            .toList(),
        cursor == null ? this::markKeysWithoutHead : () -> saveCursor(cursor));
  }

  private void markKeysWithoutHead() {
    new MissingHeadSearch(operation, HashRange.ALL, keys -> putMarkers(keys, () -> saveCursor("")))
        .start();
  }

  private void putMarkers(List<String> keys, Runnable onStored) {
    Iterator<String> remainingKeys = keys.iterator();
    runningPutCount = PUT_CONCURRENCY;
    for (int index = 0; index < PUT_CONCURRENCY; index++) {
      putNextMarker(remainingKeys, onStored);
    }
  }

  private void putNextMarker(Iterator<String> keys, Runnable onStored) {
    operation.reportProgress();
    if (keys.hasNext()) {
      CreationMarkers.putMarker(
          store, keys.next(), /* hedgeDelayNanos= */ 0, () -> putNextMarker(keys, onStored));
    } else if (--runningPutCount == 0) {
      onStored.run();
    }
  }

  private void saveCursor(String cursor) {
    store.put(
        ObjectNames.CREATION_MARKER_SCAN,
        ByteString.copyFromUtf8(cursor),
        () -> operation.complete(cursor.isEmpty()));
  }
}
