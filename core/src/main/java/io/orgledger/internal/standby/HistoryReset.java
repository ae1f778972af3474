package io.orgledger.internal.standby;

import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Empties one partition of a standby's archive or inbox, whichever of its objects are damaged. */
final class HistoryReset {
  private final Replication replication;
  private final StoreClient store;
  private final int partition;
  private final long startTime;
  private final String manifestName;

  /** Readers take the records up to {@code startTime} for expired. */
  HistoryReset(Replication replication, StoreClient store, int partition, long startTime) {
    this.replication = replication;
    this.store = store;
    this.partition = partition;
    this.startTime = startTime;
    manifestName = HistoryNames.getManifestName(partition);
  }

  /** The role is read last, so no object or ETag of a promoted cluster's replica is used. */
  void resetPartition(Runnable onReset) {
    store.listAll(
        HistoryNames.getPartitionPrefix(partition),
        names ->
            store.get(
                GetRequest.of(manifestName),
                result ->
                    replication.updateStandbyCluster(
                        UnaryOperator.identity(),
                        () -> {
                          if (Standbys.isStandby(replication.getStandbyCluster())) {
                            replaceManifest(
                                result instanceof Found found ? found : null, names, onReset);
                          } else {
                            onReset.run();
                          }
                        })));
  }

  private void replaceManifest(@Nullable Found found, List<String> names, Runnable onReset) {
    HistoryManifest empty =
        HistoryManifest.newBuilder()
            .setSequence(readSequence(found) + 1)
            .setStartTime(startTime)
            .setEndTime(startTime)
            .build();
    store.compareAndSwap(
        manifestName,
        ObjectFormat.HISTORY_MANIFEST.encode(empty, FeatureLevel.LEVEL_3),
        found == null ? null : found.etag(),
        /* hedgeDelayNanos= */ 0,
        result -> {
          if (result instanceof StoreClient.Swapped) {
            store.deleteAll(
                names.stream().filter(name -> !name.equals(manifestName)).toList(), onReset);
          } else {
            resetPartition(onReset);
          }
        });
  }

  private long readSequence(@Nullable Found found) {
    try {
      return found == null
          ? 0
          : ObjectFormat.HISTORY_MANIFEST
              .decode(manifestName, found.body(), HistoryManifest.parser())
              .getSequence();
    } catch (CorruptObjectException replacedByReset) {
      return 0;
    }
  }
}
