package io.orgledger.internal.bucket;

import io.orgledger.internal.bucket.BlockingShard.StoredRecord;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevel;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates and verifies the {@code cluster} objects of a store.
 *
 * <p>Creation writes the first shard's record, then the later shards', and then adds their ids to
 * the first by compare-and-swap. That last put decides the layout, so processes that start together
 * with different settings cannot both succeed, and any process can finish an interrupted creation.
 */
final class ClusterLayout {
  private final List<BlockingShard> shards;
  private final FeatureLevel initialLevel;
  private final SecureRandom random = new SecureRandom();

  /** Creates the layout of {@code shards}; a new cluster gets {@code initialLevel}. */
  ClusterLayout(List<BlockingShard> shards, FeatureLevel initialLevel) {
    this.shards = shards;
    this.initialLevel = initialLevel;
  }

  /** Returns the first shard's record, or null if no creation has finished. Writes nothing. */
  @Nullable StoredRecord findLayout() {
    StoredRecord first = shards.get(0).readRecord();
    if (first == null) {
      return null;
    }
    checkPosition(0, first.record());
    return isComplete(first.record()) ? verifyLaterShards(first) : null;
  }

  /** Returns the first shard's record, after creating what a new cluster lacks. */
  StoredRecord createLayout() {
    StoredRecord first = shards.get(0).readRecord();
    if (first == null) {
      first = createFirstRecord();
    }
    checkPosition(0, first.record());
    if (!isComplete(first.record())) {
      ClusterRecord.Builder complete = first.record().toBuilder().clearPeerSecret();
      for (int index = 1; index < shards.size(); index++) {
        ClusterRecord proposal = newRecord(first.record().getClusterId(), index).build();
        ClusterRecord record = shards.get(index).swapRecord(proposal, null).record();
        checkMembership(index, record.getClusterId() == first.record().getClusterId());
        checkPosition(index, record);
        complete.addLaterShardIds(record.getShardId());
      }
      first = shards.get(0).swapRecord(complete.build(), first.etag());
    }
    return verifyLaterShards(first);
  }

  private StoredRecord createFirstRecord() {
    for (int index = 0; index < shards.size(); index++) {
      boolean hasRecord = index > 0 && shards.get(index).readRecord() != null;
      if (hasRecord || shards.get(index).hasClusterData()) {
        // Either another process has created the cluster since the first read, or this is an error.
        StoredRecord first = shards.get(0).readRecord();
        if (first != null) {
          return first;
        }
        throw hasRecord
            ? newLayoutFailure(index, "belongs to a cluster, but " + shards.get(0) + " is empty")
            : Futures.newFailure(
                shards.get(index)
                    + " has keys or logs, but no object 'cluster', and a new one could repeat"
                    + " invoice numbers: restore that object as docs/recovery.md describes, or use"
                    + " an empty location");
      }
    }
    return shards
        .get(0)
        .swapRecord(
            newRecord(random.nextLong(), 0)
                .setFeatureLevel(initialLevel.getNumber())
                .setKeysMarked(initialLevel.isAtLeast(FeatureLevel.LEVEL_3))
                .build(),
            null);
  }

  private StoredRecord verifyLaterShards(StoredRecord first) {
    Futures.runConcurrently(1, shards.size(), index -> verifyShard(index, first.record()));
    return first;
  }

  private void verifyShard(int index, ClusterRecord first) {
    StoredRecord stored = shards.get(index).readRecord();
    if (stored == null) {
      throw newLayoutFailure(index, "has no cluster object");
    }
    checkPosition(index, stored.record());
    checkMembership(index, stored.record().getShardId() == first.getLaterShardIds(index - 1));
  }

  private ClusterRecord.Builder newRecord(long clusterId, int index) {
    return ClusterRecord.newBuilder()
        .setClusterId(clusterId)
        .setShardIndex(index)
        .setShardCount(shards.size())
        .setImportsMarked(true)
        .setShardId(random.nextLong());
  }

  private static boolean isComplete(ClusterRecord first) {
    return first.getLaterShardIdsCount() == first.getShardCount() - 1;
  }

  private void checkPosition(int index, ClusterRecord record) {
    if (record.getShardIndex() != index || record.getShardCount() != shards.size()) {
      throw newLayoutFailure(
          index,
          "was created as shard " + (record.getShardIndex() + 1) + " of " + record.getShardCount());
    }
  }

  private void checkMembership(int index, boolean isMember) {
    if (!isMember) {
      throw newLayoutFailure(index, "does not belong to the cluster of " + shards.get(0));
    }
  }

  private RuntimeException newLayoutFailure(int index, String problem) {
    return Futures.newFailure(
        "wrong store layout: "
            + shards.get(index)
            + " is configured as shard "
            + (index + 1)
            + " of "
            + shards.size()
            + " and "
            + problem);
  }
}
