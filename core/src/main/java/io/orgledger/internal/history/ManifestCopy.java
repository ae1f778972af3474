package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The second copy of a partition's manifest, which replaces a deleted, damaged or rolled back one.
 * It has each version before that version's sweep, and before the deletion of the interval objects
 * that the version has ingested. It never returns to an earlier one (safety rule 51).
 */
record ManifestCopy(StoreClient store, int partition) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestCopy.class);

  /** Runs {@code onStored} once the copy has {@code manifest} or a later version. */
  void storeVersion(HistoryManifest manifest, Runnable onStored) {
    if (!manifest.getHasCopy()) {
      onStored.run();
      return;
    }
    String name = HistoryNames.getManifestCopyName(partition);
    store.get(
        GetRequest.of(name),
        result -> {
          Found copy = result instanceof Found found ? found : null;
          long sequence = decodeSequence(name, copy);
          if (sequence == manifest.getSequence()) {
            onStored.run();
          } else if (sequence > manifest.getSequence()) {
            restoreManifest(onStored);
          } else {
            store.compareAndSwap(
                name,
                ObjectFormat.HISTORY_MANIFEST.encode(manifest, FeatureLevel.LEVEL_3),
                copy == null ? null : copy.etag(),
                /* hedgeDelayNanos= */ 0,
                swap -> {
                  if (swap instanceof StoreClient.Swapped) {
                    onStored.run();
                  } else {
                    storeVersion(manifest, onStored);
                  }
                });
          }
        });
  }

  /** Passes on the version of the copy, or -1. */
  void readSequence(LongConsumer callback) {
    String name = HistoryNames.getManifestCopyName(partition);
    store.get(
        GetRequest.of(name),
        result ->
            callback.accept(decodeSequence(name, result instanceof Found copy ? copy : null)));
  }

  /** Replaces the manifest if the copy, which is read first, has a later version. */
  void restoreManifest(Runnable onDone) {
    String copyName = HistoryNames.getManifestCopyName(partition);
    store.get(
        GetRequest.of(copyName),
        result -> {
          if (result instanceof Found copy) {
            replaceEarlierVersion(copy.body(), decodeSequence(copyName, copy), onDone);
          } else {
            onDone.run();
          }
        });
  }

  private void replaceEarlierVersion(ByteString body, long sequence, Runnable onDone) {
    String name = HistoryNames.getManifestName(partition);
    store.get(
        GetRequest.of(name),
        result -> {
          Found current = result instanceof Found found ? found : null;
          // An absent manifest is version 0.
          if ((current == null ? 0 : decodeSequence(name, current)) >= sequence) {
            onDone.run();
            return;
          }
          LOGGER.error(
              "object {} is deleted, damaged or rolled back; restoring version {} from its copy",
              name,
              sequence);
          store.compareAndSwap(
              name,
              body,
              current == null ? null : current.etag(),
              /* hedgeDelayNanos= */ 0,
              unused -> onDone.run());
        });
  }

  /** Returns -1 for an absent or damaged object. */
  private static long decodeSequence(String name, @Nullable Found stored) {
    try {
      return stored == null
          ? -1
          : ObjectFormat.HISTORY_MANIFEST
              .decode(name, stored.body(), HistoryManifest.parser())
              .getSequence();
    } catch (CorruptObjectException replacedByTheOtherObject) {
      return -1;
    }
  }
}
