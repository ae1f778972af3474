package io.orgledger.internal.standby;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.history.ArchiveListing;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps some partitions of a standby current, until its cut is frozen. It has no state of its own
 * and no exclusive right, so it may stop at any time, and others may work on the same partitions.
 *
 * <p>One loop ships records and so decides the lag. Another applies them and copies keys, and
 * decides how much is left for a promotion.
 */
public final class Replicator {
  private final Replication replication;
  private final Runnable onFrozen;
  private final StoreClient primary;
  private final Shipper shipper;
  private final StandbyKeys keys;
  private final CopyQueue copies;
  private final StandbySweeper sweeper;
  private final StandbyIdExpirer idExpirer;
  private final InboxApplier applier;

  /** Only the process with the first partition has one. */
  private final @Nullable Registrar registrar;

  private boolean isRegistering;
  private long nextApplyNanos;

  /** At most one of {@code onFrozen} and {@code onFailure} runs, and ends the replicator. */
  public Replicator(
      Scheduler scheduler,
      ObjectStore primary,
      ObjectStore standby,
      ClusterLink standbyLink,
      ReplicationSettings settings,
      Metrics metrics,
      Runnable onFrozen,
      Consumer<String> onFailure) {
    this.onFrozen = onFrozen;
    replication = new Replication(scheduler, standby, primary, settings, onFailure);
    this.primary = replication.createPrimaryClient();
    shipper = new Shipper(replication, settings.partitions());
    keys = new StandbyKeys(replication);
    copies = new CopyQueue(replication, keys, /* copiesKeys= */ true, metrics);
    sweeper = new StandbySweeper(replication, keys);
    idExpirer = new StandbyIdExpirer(replication, keys);
    applier = new InboxApplier(replication, keys, copies, sweeper, metrics);
    registrar = settings.partitions().contains(0) ? new Registrar(replication, standbyLink) : null;
    nextApplyNanos = scheduler.getNanos();
  }

  public void start() {
    replication.updateStandbyCluster(
        UnaryOperator.identity(),
        () ->
            replication.reloadProgress(
                () -> new SettingsCopier(replication).copyClock(this::startLoops)));
  }

  public StandbyProgress getProgress() {
    return replication.getProgress();
  }

  private void startLoops() {
    keys.startClock();
    watchProgress();
    pollPrimary();
    runApplyStep();
  }

  /** Also runs while the primary is unreachable. */
  private void watchProgress() {
    if (Progress.isFrozen(replication.getProgress())) {
      replication.stop();
      onFrozen.run();
    } else {
      scheduleAfterPoll(() -> replication.reloadProgress(this::watchProgress));
    }
  }

  private void pollPrimary() {
    long nextNanos = replication.scheduler.getNanos() + replication.settings.getPollIntervalNanos();
    StandbyProgress.Phase phase = replication.getProgress().getPhase();
    ArchiveListing.load(
        primary,
        listing -> {
          shipper.startShipping(listing);
          if (registrar != null
              && !isRegistering
              && !Progress.isFrozen(replication.getProgress())) {
            isRegistering = true;
            registrar.runStep(phase, listing, () -> isRegistering = false);
          }
          replication.scheduler.schedule(
              Math.max(0, nextNanos - replication.scheduler.getNanos()), this::pollPrimary);
        });
  }

  private void runApplyStep() {
    long nowNanos = replication.scheduler.getNanos();
    boolean isDue = nowNanos - nextApplyNanos >= 0;
    if (isDue) {
      nextApplyNanos = nowNanos + replication.settings.applyIntervalNanos();
    }
    StandbyProgress progress = replication.getProgress();
    // The primary's erasures wait for the standby's, so those do not wait for the interval.
    List<Integer> duePartitions =
        replication.settings.partitions().stream()
            .filter(partition -> isDue || hasErasure(progress.getPartitions(partition)))
            .toList();
    applier.applyPartitions(
        duePartitions,
        () ->
            sweeper.runDueSweeps(
                () -> {
                  // A backlog of records lengthens each step, so the copies get as much time as it
                  // took.
                  long endNanos = replication.scheduler.getNanos();
                  copyKeys(isDue, endNanos + (endNanos - nowNanos));
                }));
  }

  private static boolean hasErasure(StandbyProgress.Partition partition) {
    return partition.getErasedTime() < partition.getShippedTime();
  }

  private void copyKeys(boolean retriesMissingKeys, long deadlineNanos) {
    if (!Progress.hasReached(replication.getProgress(), StandbyProgress.Phase.PHASE_FOLLOWING)) {
      scheduleAfterPoll(this::runApplyStep);
    } else if (retriesMissingKeys) {
      copies.copyMissingKeys(() -> copyKeys(/* retriesMissingKeys= */ false, deadlineNanos));
    } else {
      copies.seedNextPage(
          hasSeeded ->
              copies.copyNextImports(
                  shipper::replaceTruncatedImports,
                  hasImported -> {
                    if (!hasSeeded && !hasImported) {
                      idExpirer.checkNextPage(this::scheduleApplyStep);
                    } else if (replication.scheduler.getNanos() - deadlineNanos < 0) {
                      copyKeys(/* retriesMissingKeys= */ false, deadlineNanos);
                    } else {
                      runApplyStep();
                    }
                  }));
    }
  }

  private void scheduleApplyStep(boolean hasBacklog) {
    replication.scheduler.schedule(
        hasBacklog ? 0 : replication.settings.getPollIntervalNanos(),
        () -> copies.listImports(this::runApplyStep));
  }

  private void scheduleAfterPoll(Runnable task) {
    replication.scheduler.schedule(replication.settings.getPollIntervalNanos(), task);
  }
}
