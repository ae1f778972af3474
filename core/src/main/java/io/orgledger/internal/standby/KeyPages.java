package io.orgledger.internal.standby;

import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.head.KeyListing;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.BiConsumer;

/** Lists the keys of one cluster that are in the partitions of one process. */
final class KeyPages {
  private final ReplicationSettings settings;
  private final StoreClient store;
  private final KeyListing listing = new KeyListing(HashRange.ALL, /* cursor= */ null);

  KeyPages(ReplicationSettings settings, StoreClient store) {
    this.settings = settings;
    this.store = store;
  }

  /** Passes each page to {@code consumer}, with the task that reads the next. */
  void readPages(BiConsumer<List<String>, Runnable> consumer, Runnable onRead) {
    readPage(
        (keys, isLast) ->
            consumer.accept(keys, isLast ? onRead : () -> readPages(consumer, onRead)));
  }

  /** Passes on the keys of the next page, and whether it is the last. */
  void readPage(BiConsumer<List<String>, Boolean> callback) {
    listing.readPage(
        store,
        settings.getCopyBatchSize() * HistoryNames.PARTITION_COUNT / settings.partitions().size(),
        () -> {},
        page ->
            callback.accept(
                page.entries().stream()
                    .map(KeyListing.Entry::key)
                    .filter(settings::containsKey)
                    .toList(),
                page.nextCursor() == null));
  }
}
