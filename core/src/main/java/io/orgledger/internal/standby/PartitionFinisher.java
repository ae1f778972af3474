package io.orgledger.internal.standby;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.history.InboxWriter;
import io.orgledger.internal.store.Standbys;
import java.util.List;
import java.util.function.Consumer;

/** Brings the partitions of one process to a frozen cut, and closes their inboxes. */
final class PartitionFinisher {
  private final Replication replication;
  private final boolean allowsIncomplete;
  private final List<Integer> partitions;

  PartitionFinisher(Replication replication, boolean allowsIncomplete) {
    this.replication = replication;
    this.allowsIncomplete = allowsIncomplete;
    partitions =
        replication.settings.partitions().stream()
            .filter(partition -> !replication.getProgress().getPartitions(partition).getIsFinal())
            .toList();
  }

  void finishPartitions(Runnable onFinished) {
    boolean isLossless = Progress.isLossless(replication.getProgress());
    boolean copiesKeys = isLossless && replication.hasPrimary();
    if (!Standbys.isStandby(replication.getStandbyCluster())) {
      onFinished.run();
      return;
    }
    var keys = new StandbyKeys(replication);
    var metrics = new Metrics();
    var copies = new CopyQueue(replication, keys, copiesKeys, metrics);
    Runnable apply =
        () ->
            new InboxApplier(replication, keys, copies, metrics)
                .applyPartitions(partitions, () -> closeInboxes(onFinished));
    if (copiesKeys) {
      repeatStep(
          copies::seedNextPage,
          () ->
              copies.listImports(
                  () -> repeatStep(copies::copyNextImports, () -> copies.copyMissingKeys(apply))));
    } else if (!isLossless || partitions.isEmpty()) {
      apply.run();
    } else if (allowsIncomplete) {
      replication.updateProgress(
          progress -> progress.toBuilder().setMayLackImports(true).build(), apply);
    } else {
      replication.fail(
          "the primary was fenced, but is unreachable before its last imports are copied: repeat the"
              + " command once it is back, or add --allow-incomplete");
    }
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
    new InboxWriter(
            partition,
            replication.scheduler,
            replication.createInboxClient(),
            replication.settings.history(),
            replication.shippingMemory)
        .closeInbox(
            onClosed,
            failure ->
                replication.handleFailure(
                    "close partition " + partition,
                    /* time= */ 0,
                    failure,
                    () -> closeInbox(partition, onClosed)));
  }
}
