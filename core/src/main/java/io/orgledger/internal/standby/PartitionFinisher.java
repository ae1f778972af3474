package io.orgledger.internal.standby;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.history.InboxWriter;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the partitions of one process to a frozen cut, and closes their inboxes. After a lossless
 * cut, a partition is final only once its keys have been compared with the primary's.
 */
final class PartitionFinisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionFinisher.class);
  private static final int HEAD_CONCURRENCY = 8;

  private final Replication replication;
  private final boolean allowsIncomplete;
  private final boolean copiesKeys;
  private final long historyStartTime;
  private final List<Integer> partitions;
  private final CopyQueue copies;
  private final StandbySweeper sweeper;
  private final InboxApplier applier;
  private final InboxCheck inbox;

  PartitionFinisher(Replication replication, boolean allowsIncomplete) {
    this.replication = replication;
    this.allowsIncomplete = allowsIncomplete;
    copiesKeys = Progress.isLossless(replication.getProgress()) && replication.hasPrimary();
    historyStartTime = replication.getProgress().getHistoryStartTime();
    partitions =
        replication.settings.partitions().stream()
            .filter(partition -> !replication.getProgress().getPartitions(partition).getIsFinal())
            .toList();
    var keys = new StandbyKeys(replication);
    var metrics = new Metrics();
    copies = new CopyQueue(replication, keys, copiesKeys, metrics);
    sweeper = new StandbySweeper(replication, keys);
    applier = new InboxApplier(replication, keys, copies, sweeper, metrics);
    inbox = new InboxCheck(replication);
  }

  List<String> getRepairedKeys() {
    return copies.getRepairedKeys();
  }

  /** {@code damagedKeys} are those of the standby, or null if they have not been searched for. */
  void finishPartitions(@Nullable Set<String> damagedKeys, Runnable onFinished) {
    if (!Standbys.isStandby(replication.getStandbyCluster())) {
      onFinished.run();
      return;
    }
    Runnable close = () -> sweeper.transferSweeps(() -> closeInboxes(onFinished));
    if (copiesKeys && damagedKeys == null) {
      new StandbyKeyCheck(replication).findDamagedKeys(found -> copyKeys(found, close));
    } else if (copiesKeys && damagedKeys != null) {
      copyKeys(damagedKeys, close);
    } else if (partitions.isEmpty()) {
      applyInboxes(close);
    } else if (!Progress.isLossless(replication.getProgress())) {
      checkUnnamedImports(() -> applyInboxes(() -> storeUncopiedImports(close)));
    } else if (allowsIncomplete) {
      replication.updateProgress(
          progress -> progress.toBuilder().setMayLackImports(true).build(),
          () -> applyInboxes(close));
    } else {
      replication.fail(
          "the primary was fenced, but its keys have not been compared with the standby's: repeat"
              + " the command without --primary-lost once it is back, or add --allow-incomplete");
    }
  }

  private void checkUnnamedImports(Runnable onAllowed) {
    if (!replication.getProgress().getPendingImports().getIsTruncated()) {
      onAllowed.run();
    } else if (allowsIncomplete) {
      replication.updateProgress(
          progress -> progress.toBuilder().setMayLackImports(true).build(), onAllowed);
    } else {
      replication.fail(
          "the standby was still copying an import of over %d keys from before the cut: add --allow-incomplete, and repeat that import afterwards"
              .formatted(replication.getProgress().getPendingImports().getRequestsCount()));
    }
  }

  /** Stores the pending imports that the heads lack as missing (safety rule 54). */
  private void storeUncopiedImports(Runnable onStored) {
    List<CopyRequest> requests =
        replication.getProgress().getPendingImports().getRequestsList().stream()
            .filter(request -> replication.settings.containsKey(request.getKey()))
            .map(request -> new CopyRequest(request.getKey(), request.getVersion()))
            .toList();
    List<CopyRequest> uncopied = new ArrayList<>();
    StoreClient standby = replication.createStandbyClient();
    ConcurrentTasks.runAll(
        replication.scheduler,
        requests,
        HEAD_CONCURRENCY,
        (request, onRead) ->
            standby.get(
                GetRequest.of(ObjectNames.getHeadName(request.key())),
                result -> {
                  long version =
                      result instanceof Found head
                          ? KeyComparison.decodeVersion(request.key(), head)
                          : 0;
                  if (version < request.version()) {
                    uncopied.add(request);
                  }
                  onRead.run();
                }),
        () -> copies.copyKeys(uncopied, missing -> onStored.run()));
  }

  private void copyKeys(Set<String> damagedKeys, Runnable onCopied) {
    Runnable apply = () -> applyInboxes(() -> copies.copyOutdatedKeys(onCopied));
    Runnable copyImports =
        () ->
            copies.listImports(
                () ->
                    repeatStep(
                        callback -> copies.copyNextImports(Runnable::run, callback),
                        () -> copies.copyMissingKeys(apply)));
    copies.replaceDamagedKeys(damagedKeys, () -> repeatStep(copies::seedNextPage, copyImports));
  }

  /** Runs {@code step} until it reports that it had no work. */
  private static void repeatStep(Consumer<Consumer<Boolean>> step, Runnable onDone) {
    step.accept(
        hadWork -> {
          if (hadWork) {
            repeatStep(step, onDone);
          } else {
            onDone.run();
          }
        });
  }

  private void applyInboxes(Runnable onApplied) {
    runForEach(
        historyStartTime == 0
            ? (partition, onDone) ->
                inbox.checkManifests(partition, onDone, replication::failOnHistory)
            : this::discardArchive,
        () -> applier.applyPartitions(partitions, onApplied));
  }

  private void discardArchive(int partition, Runnable onDiscarded) {
    new HistoryReset(replication, replication.createStandbyClient(), partition, historyStartTime)
        .resetPartition(
            () ->
                inbox.checkPartition(
                    partition, onDiscarded, damage -> skipInbox(partition, damage, onDiscarded)));
  }

  private void skipInbox(int partition, String damage, Runnable onSkipped) {
    if (!copiesKeys) {
      long appliedTime = replication.getProgress().getPartitions(partition).getAppliedTime();
      String loss =
          "the keys of partition %d lack the writes after %s: %s"
              .formatted(partition, Instant.EPOCH.plus(appliedTime, ChronoUnit.MICROS), damage);
      if (!allowsIncomplete) {
        replication.fail(loss + "; add --allow-incomplete to promote without those writes");
        return;
      }
      LOGGER.warn("{}", loss);
    }
    replication.updateProgress(
        progress ->
            Progress.recordApplication(
                progress.toBuilder()
                    .setMayLackImports(progress.getMayLackImports() || !copiesKeys)
                    .build(),
                partition,
                Progress.getCutTime(progress),
                List.of()),
        onSkipped);
  }

  private void closeInboxes(Runnable onClosed) {
    ConcurrentTasks.runAll(
        replication.scheduler,
        partitions,
        partitions.size(),
        this::closeInbox,
        () ->
            replication.updateProgress(
                progress ->
                    Progress.changePartitions(progress, partitions, next -> next.setIsFinal(true)),
                onClosed));
  }

  private void closeInbox(int partition, Runnable onClosed) {
    StoreClient store = replication.createInboxClient();
    if (historyStartTime != 0) {
      new HistoryReset(replication, store, partition, InboxWriter.CLOSED_TIME)
          .resetPartition(onClosed);
      return;
    }
    replication
        .createInboxWriter(partition, store)
        .closeInbox(
            onClosed,
            failure ->
                replication.handleFailure(
                    "close partition " + partition,
                    /* time= */ 0,
                    failure,
                    () -> closeInbox(partition, onClosed)));
  }

  private void runForEach(BiConsumer<Integer, Runnable> task, Runnable onDone) {
    ConcurrentTasks.runAll(
        replication.scheduler, partitions, InboxApplier.PARTITION_CONCURRENCY, task, onDone);
  }
}
