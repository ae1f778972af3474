package io.orgledger.internal.standby;

import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.LostRecordRemover;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.LossEpoch;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the archive of a standby agree with the keys that lack writes before the frozen cut. The
 * history that it shares with its primary then ends before the first of those writes.
 */
final class IncompleteKeys {
  private static final int HEAD_CONCURRENCY = 32;

  private final Replication replication;
  private final StoreClient store;
  private final Map<Integer, Map<String, Long>> versionsByPartition = new TreeMap<>();

  IncompleteKeys(Replication replication) {
    this.replication = replication;
    store = replication.createStandbyClient();
  }

  /** Every inbox must be closed. */
  void removeLostRecords(List<String> keys, Runnable onRemoved) {
    if (!Standbys.isStandby(replication.getStandbyCluster())) {
      onRemoved.run();
      return;
    }
    ConcurrentTasks.runAll(
        replication.scheduler,
        keys,
        HEAD_CONCURRENCY,
        this::readFinalVersion,
        () ->
            ConcurrentTasks.runAll(
                replication.scheduler,
                versionsByPartition.keySet(),
                /* concurrency= */ 1,
                this::rewritePartition,
                onRemoved));
  }

  /** Records the version of {@code key} once no replicator can change it. */
  private void readFinalVersion(String key, Runnable onRead) {
    store.get(
        GetRequest.of(ObjectNames.getHeadName(key)),
        result -> {
          StoredHead stored;
          try {
            stored = result instanceof Found found ? StoredHead.decode(key, found) : null;
          } catch (CorruptObjectException reportedByFsck) {
            // The key accepts no write, and so repeats no version.
            onRead.run();
            return;
          }
          if (stored == null || (stored.head().getIsReplicated() && !stored.head().getIsFinal())) {
            putFinalHead(key, stored, () -> readFinalVersion(key, onRead));
            return;
          }
          versionsByPartition
              .computeIfAbsent(HistoryNames.getPartition(key), unused -> new TreeMap<>())
              .put(key, stored.getBaseVersion());
          onRead.run();
        });
  }

  /** Fences delayed puts and running replicators. An absent key gets a head without a state. */
  private void putFinalHead(String key, @Nullable StoredHead stored, Runnable onAnswered) {
    Head previous =
        stored == null ? Head.newBuilder().setIdsHaveRounds(true).build() : stored.head();
    RandomGenerator random = replication.scheduler.getRandom();
    new HeadStore(store, random)
        .replicateKey(
            stored,
            previous,
            Head.newBuilder()
                .setKey(key)
                .setRound(Math.max(previous.getRound() + 1, replication.scheduler.getWallMillis()))
                .setNonce(random.nextLong())
                .setHasMarker(previous.getHasMarker())
                .setSnapshot(previous.getSnapshot())
                .setIsFinal(true),
            previous.getIdle().getWakeMillis(),
            unused -> onAnswered.run());
  }

  private void rewritePartition(int partition, Runnable onRewritten) {
    new LostRecordRemover(
            replication.scheduler,
            store,
            replication.settings.history(),
            Progress.getCutTime(replication.getProgress()))
        .removeRecords(
            partition,
            versionsByPartition.getOrDefault(partition, Map.of()),
            (minTime, remove) ->
                replication.updateStandbyCluster(record -> endBefore(record, minTime), remove),
            onRewritten,
            failure ->
                replication.handleFailure(
                    "remove the lost records of partition " + partition,
                    /* time= */ 0,
                    failure,
                    () -> rewritePartition(partition, onRewritten)));
  }

  private static ClusterRecord endBefore(ClusterRecord record, long time) {
    ClusterRecord.Builder next = record.toBuilder();
    LossEpoch.endSharedHistory(next, time - 1);
    return next.build();
  }
}
