package io.orgledger.internal.health;

import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ShardProbe;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreProbe;
import io.orgledger.internal.store.TransferProbe;
import java.util.random.RandomGenerator;

/**
 * The requests that a trial compares.
 *
 * @param objectName the failing object whose name the probe extends, or empty
 * @param isTransfer whether the probe is a {@link TransferProbe}
 */
record ProbeTarget(int shardIndex, String objectName, boolean isTransfer) {
  static ProbeTarget ofShard(int shardIndex) {
    return new ProbeTarget(shardIndex, "", /* isTransfer= */ false);
  }

  boolean isWholeShard() {
    return objectName.isEmpty() && !isTransfer;
  }

  /** This replica's own transfer probes come from {@link BackgroundProbes} instead. */
  StoreProbe createProbe(
      ObjectStore store, StoreClient retryingStore, RandomGenerator random, Runnable onSuccess) {
    return isTransfer
        ? new TransferProbe(
            store, retryingStore, shardIndex, /* isForPeer= */ true, random, onSuccess)
        : new ShardProbe(store, shardIndex, objectName, random, onSuccess);
  }

  String describeRequests(int shardCount) {
    return "requests%s to store shard %d of %d%s"
        .formatted(
            isTransfer ? " for " + TransferProbe.BODY_BYTES + " bytes" : "",
            shardIndex + 1,
            shardCount,
            objectName.isEmpty()
                ? ""
                : " under " + objectName.substring(0, objectName.indexOf('/') + 1));
  }
}
