package io.orgledger.internal.standby;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.history.HistorySettings;
import io.orgledger.internal.history.InboxWindow;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.proto.StandbyProgress.MissingErasure;
import java.util.List;

/** Brings a standby's keys and archive to the cut, from the records in its inbox. */
final class InboxApplier {
  static final int PARTITION_CONCURRENCY = 4;

  private final Replication replication;
  private final StandbyKeys keys;
  private final RecordApplier records;
  private final CopyQueue copies;
  private final StandbySweeper sweeper;
  private final Metrics metrics;

  InboxApplier(
      Replication replication,
      StandbyKeys keys,
      CopyQueue copies,
      StandbySweeper sweeper,
      Metrics metrics) {
    this.sweeper = sweeper;
    this.keys = keys;
    this.copies = copies;
    this.replication = replication;
    this.metrics = metrics;
    records = new RecordApplier(replication.scheduler, keys, metrics);
  }

  /** Applies {@code partitions} up to the cut as this process knows it now, or further. */
  void applyPartitions(List<Integer> partitions, Runnable onApplied) {
    long cutTime = Progress.getCutTime(replication.getProgress());
    ConcurrentTasks.runAll(
        replication.scheduler,
        partitions,
        PARTITION_CONCURRENCY,
        (partition, onDone) -> applyPartition(partition, cutTime, onDone),
        onApplied);
  }

  private void applyPartition(int partition, long minTime, Runnable onApplied) {
    StandbyProgress progress = replication.getProgress();
    StandbyProgress.Partition own = progress.getPartitions(partition);
    if (own.getAppliedTime() >= minTime || own.getIsFinal()) {
      onApplied.run();
      return;
    }
    Runnable repeat = () -> applyPartition(partition, minTime, onApplied);
    createReader(replication)
        .openWindow(
            partition,
            own,
            Progress.getCutTime(progress),
            window -> {
              if (window == null) {
                onApplied.run();
              } else {
                applyWindow(
                    progress,
                    partition,
                    window,
                    () -> {
                      window.close();
                      repeat.run();
                    });
              }
            },
            failure ->
                replication.handleFailure(
                    "apply partition " + partition, own.getAppliedTime(), failure, repeat));
  }

  /** The archive loses the records before an erasure, so the keys get theirs first. */
  private void applyWindow(
      StandbyProgress progress, int partition, InboxWindow window, Runnable onApplied) {
    if (!Progress.hasReached(progress, StandbyProgress.Phase.PHASE_FOLLOWING)) {
      // No key has been copied yet, and each copy will have the writes up to this cut.
      archiveWindow(progress, partition, window, List.of(), onApplied);
      return;
    }
    records.applyWindow(
        window,
        replication.settings.getPageBytes(),
        progress.getPartitions(partition).getIsSeeded(),
        copies::copyKeys,
        () ->
            replication.getProgress().getPartitions(partition).getAppliedTime()
                >= window.getEndTime(),
        missingErasures -> archiveWindow(progress, partition, window, missingErasures, onApplied));
  }

  private void archiveWindow(
      StandbyProgress progress,
      int partition,
      InboxWindow window,
      List<MissingErasure> missingErasures,
      Runnable onArchived) {
    Runnable saveProgress =
        () ->
            replication.updateProgress(
                current ->
                    Progress.recordApplication(
                        current, partition, window.getEndTime(), missingErasures),
                onArchived);
    // The primary's retention can exceed the default, so nothing expires until it is known.
    long expiryMillis = progress.getRetentionMillis() == 0 ? 0 : keys.getExpiryMillis();
    // A promotion leaves the merges to the replicas. The heads report its erasures as complete.
    Runnable maintain =
        Progress.isFrozen(progress)
            ? () -> window.applyErasures(saveProgress)
            : () -> window.maintainArchive(expiryMillis, metrics, saveProgress);
    window.archiveRecords(erasures -> sweeper.addErasures(erasures, maintain));
  }

  static InboxWindow.Reader createReader(Replication replication) {
    StandbyProgress progress = replication.getProgress();
    HistorySettings history = replication.settings.history();
    return replication.createInboxReader(
        progress.getRetentionMillis() == 0
            ? history
            : history.withRetentionMillis(progress.getRetentionMillis()));
  }
}
