package io.orgledger.internal.direct;

import io.orgledger.internal.history.UnarchivedErasures;
import io.orgledger.internal.history.UnarchivedErasures.SavedLog;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.StreamReader;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads what the regional bucket has of a log. An accepted loss can drop an erasure that only zonal
 * buckets have (safety rule 64), so that one must hide no record.
 */
final class StoredLogSource implements UnarchivedErasures.LogSource {
  @Override
  public void readRoot(
      StoreClient store, long logId, Consumer<Root> onRead, Runnable onUnreadable) {
    var stream = new StreamReader(logId, store, /* requiresListing= */ true);
    store.get(
        GetRequest.of(ObjectNames.getRootName(logId)),
        result -> {
          if (!(result instanceof Found found)) {
            onUnreadable.run();
            return;
          }
          BiConsumer<Root, String> onDecoded =
              (root, etag) -> {
                if (hasRegionalStream(root)) {
                  stream.extendRoot(
                      found,
                      createCallback((extended, unused) -> onRead.accept(extended), onUnreadable));
                } else {
                  onRead.accept(root);
                }
              };
          stream.decodeRoot(found, createCallback(onDecoded, onUnreadable));
        });
  }

  private static StreamReader.Callback createCallback(
      BiConsumer<Root, String> onRoot, Runnable onUnreadable) {
    return new StreamReader.Callback(
        onRoot, reason -> onUnreadable.run(), reason -> onUnreadable.run());
  }

  private static boolean hasRegionalStream(Root root) {
    return root.hasAttachment() && root.getAttachment().getZonalSetId() == 0;
  }

  @Override
  public void readSavedLog(
      StoreClient store, Root earlier, Consumer<SavedLog> onRead, Runnable onUnreadable) {
    boolean readsStream = hasRegionalStream(earlier);
    Consumer<LogReader.Result> onResult =
        result -> {
          if (!(result instanceof LogReader.Records records)) {
            onUnreadable.run();
            return;
          }
          LogImage image = records.image();
          Root root = image.getRoot();
          if (readsStream && root.hasAttachment() && !hasRegionalStream(root)) {
            readSavedLog(store, root, onRead, onUnreadable);
          } else {
            onRead.accept(new SavedLog(root, image::hasSavedWrite, image.getMemoryBytes()));
          }
        };
    var reader = new LogReader(earlier.getLogId(), store);
    if (readsStream) {
      reader.readRecords(List.of(), onResult);
    } else {
      reader.readPrefixWhile(() -> true, List.of(), Long.MAX_VALUE, onResult);
    }
  }
}
