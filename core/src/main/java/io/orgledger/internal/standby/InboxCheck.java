package io.orgledger.internal.standby;

import io.orgledger.internal.history.CopyFailure;
import io.orgledger.internal.history.InboxWindow;
import io.orgledger.internal.proto.StandbyProgress;
import java.util.function.Consumer;

/** Reads what the application of a standby's inbox needs, and changes nothing. */
final class InboxCheck {
  private final Replication replication;

  InboxCheck(Replication replication) {
    this.replication = replication;
  }

  /** Checks the partitions of this process, and ends its run if one is damaged. */
  void checkPartitions(Runnable onIntact) {
    ConcurrentTasks.runAll(
        replication.scheduler,
        replication.settings.partitions(),
        InboxApplier.PARTITION_CONCURRENCY,
        (partition, onDone) -> checkPartition(partition, onDone, replication::failOnHistory),
        onIntact);
  }

  /** Reads the archives of this process's partitions, and ends its run if one is damaged. */
  void checkArchives(Runnable onIntact) {
    long cutTime = Progress.getCutTime(replication.getProgress());
    ConcurrentTasks.runAll(
        replication.scheduler,
        replication.settings.partitions(),
        InboxApplier.PARTITION_CONCURRENCY,
        (partition, onDone) ->
            InboxApplier.createReader(replication)
                .createArchiveScan(partition, replication.settings.getPageBytes())
                .readRecords(
                    cutTime,
                    onDone,
                    damage ->
                        replication.failOnHistory("cannot read the standby's history: " + damage)),
        onIntact);
  }

  /** Checks that the inbox and the archive of {@code partition} are as far as its progress. */
  void checkManifests(int partition, Runnable onIntact, Consumer<String> onDamage) {
    InboxApplier.createReader(replication)
        .checkManifests(
            partition,
            replication.getProgress().getPartitions(partition),
            onIntact,
            failure -> onDamage.accept(failure.reason()));
  }

  /** Like {@link #checkManifests}, and reads the records that are not applied up to the cut. */
  void checkPartition(int partition, Runnable onIntact, Consumer<String> onDamage) {
    long cutTime = Progress.getCutTime(replication.getProgress());
    checkManifests(
        partition, () -> readRecords(partition, 0, cutTime, onIntact, onDamage), onDamage);
  }

  private void readRecords(
      int partition, long readTime, long cutTime, Runnable onIntact, Consumer<String> onDamage) {
    StandbyProgress.Partition own = replication.getProgress().getPartitions(partition);
    long afterTime = Math.max(readTime, own.getAppliedTime());
    if (afterTime >= cutTime) {
      onIntact.run();
      return;
    }
    Consumer<CopyFailure> onFailure =
        failure ->
            replication.handleFailure(
                "read partition " + partition + " of the inbox under " + StandbyNames.PREFIX,
                afterTime,
                failure,
                () -> readRecords(partition, readTime, cutTime, onIntact, onDamage),
                onDamage);
    InboxApplier.createReader(replication)
        .openWindow(
            partition,
            own.toBuilder().setAppliedTime(afterTime).build(),
            cutTime,
            window -> {
              if (window == null) {
                onIntact.run();
              } else {
                readWindow(
                    window,
                    () -> readRecords(partition, window.getEndTime(), cutTime, onIntact, onDamage));
              }
            },
            onFailure);
  }

  private void readWindow(InboxWindow window, Runnable onRead) {
    window.readPages(
        replication.settings.getPageBytes(),
        (page, readNext) -> readNext.run(),
        () -> {
          window.close();
          onRead.run();
        });
  }
}
