package io.orgledger.internal.upgrade;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the {@code cluster} object to the latest feature level. Any number of processes may run
 * these steps, and any process finishes them after a crash.
 *
 * <ol>
 *   <li>One compare-and-swap sets the level and {@code upgrade_pending}. No earlier release can
 *       open the cluster from then on, or decode what a process of that level writes.
 *   <li>The {@link ReplicaFence} stops the replicas of earlier releases that remain.
 *   <li>Another compare-and-swap clears {@code upgrade_pending}.
 * </ol>
 */
public final class FeatureLevelRise {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeatureLevelRise.class);

  private final StoreClient store;

  public FeatureLevelRise(StoreClient store) {
    this.store = store;
  }

  /** Returns {@code record} after the first step. */
  public static ClusterRecord raiseLevel(ClusterRecord record) {
    if (FeatureLevelStore.getLevel(record) == FeatureLevel.LATEST) {
      return record;
    }
    return record.toBuilder()
        .setFeatureLevel(FeatureLevel.LATEST.getNumber())
        .setUpgradePending(true)
        .clearRiseAllowedSinceMillis()
        .clearPeerSecret()
        .build();
  }

  /**
   * Applies the idempotent {@code change} to the {@code cluster} object, and then finishes a
   * pending rise. {@code onDone} also runs if the object is absent or damaged.
   */
  public void updateRecord(UnaryOperator<ClusterRecord> change, Runnable onDone) {
    swapRecord(
        change,
        record -> {
          if (record == null || !record.getUpgradePending()) {
            onDone.run();
            return;
          }
          FeatureLevel level = FeatureLevelStore.getLevel(record);
          new ReplicaFence(store).fenceAll(level, () -> clearPendingMark(level, onDone));
        });
  }

  /** The mark of a later rise stays, because the fence of {@code level} has omitted a release. */
  private void clearPendingMark(FeatureLevel level, Runnable onDone) {
    swapRecord(
        record ->
            FeatureLevelStore.getLevel(record) == level
                ? record.toBuilder().clearUpgradePending().build()
                : record,
        record -> {
          LOGGER.info("the cluster has feature level {}", level.getNumber());
          onDone.run();
        });
  }

  private void swapRecord(
      UnaryOperator<ClusterRecord> change, Consumer<@Nullable ClusterRecord> callback) {
    store.get(
        GetRequest.of(ObjectNames.CLUSTER),
        result -> {
          if (!(result instanceof Found found)) {
            callback.accept(null);
            return;
          }
          ClusterRecord record;
          try {
            record =
                ObjectFormat.CLUSTER.decode(
                    ObjectNames.CLUSTER, found.body(), ClusterRecord.parser());
          } catch (CorruptObjectException reportedByThePeerKeyPoll) {
            callback.accept(null);
            return;
          }
          ClusterRecord changed = change.apply(record);
          if (changed.equals(record)) {
            callback.accept(record);
            return;
          }
          // The read that follows every outcome also gives this process the new level.
          store.compareAndSwap(
              ObjectNames.CLUSTER,
              FeatureLevelStore.encodeRecord(changed),
              found.etag(),
              /* hedgeDelayNanos= */ 0,
              swap -> swapRecord(change, callback));
        });
  }
}
