package io.orgledger.internal.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.history.ArchiveListing;
import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.proto.StandbyOrigin.Role;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.proto.StandbyProgress.Phase;
import io.orgledger.internal.store.LossEpoch;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.Standbys;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to make a standby the primary (safety rule 56). Any attempt continues an earlier one,
 * and those of several processes divide the work on keys by their partitions.
 *
 * <ol>
 *   <li>Checks that it can finish.
 *   <li>Marks the standby as promoting, which the primary's replicas poll.
 *   <li>If it has the primary: fences it, and ships its last records.
 *   <li>Freezes the cut.
 *   <li>Applies the inbox up to the cut, compares the keys with the fenced primary's, and closes
 *       the inbox.
 *   <li>Marks the standby as promoted, which lets replicas start.
 * </ol>
 */
public final class Promotion {
  private static final long FINAL_POLL_NANOS = MILLISECONDS.toNanos(250);

  private final Replication replication;
  private final ClusterLink standby;
  private final PromotionLosses losses;
  private final Consumer<Report> onPromoted;
  private boolean isChecking;
  private @Nullable Set<String> damagedKeys;
  private List<String> repairedKeys = List.of();

  /**
   * The outcome of a promotion.
   *
   * @param cutTime the cluster has the writes of the primary up to this causal time
   * @param incompleteKeys the keys that may lack some of those writes
   * @param repairedKeys the first keys that this attempt has copied after their comparison
   */
  public record Report(
      long clusterId,
      StandbyOrigin origin,
      long cutTime,
      List<String> incompleteKeys,
      boolean isHistoryDiscarded,
      List<String> repairedKeys) {}

  /**
   * At most one of {@code onPromoted} and {@code onFailure} runs.
   *
   * @param primary null if the operator has declared it lost
   */
  public Promotion(
      Scheduler scheduler,
      @Nullable ObjectStore primary,
      ObjectStore standby,
      ClusterLink standbyLink,
      ReplicationSettings settings,
      PromotionLosses losses,
      Consumer<Report> onPromoted,
      Consumer<String> onFailure) {
    replication =
        new Replication(
            scheduler,
            standby,
            primary,
            settings,
            reason ->
                onFailure.accept(isChecking ? reason + ". The primary was not fenced" : reason));
    this.standby = standbyLink;
    this.losses = losses;
    this.onPromoted = onPromoted;
  }

  public void start() {
    replication.updateStandbyCluster(
        UnaryOperator.identity(), () -> replication.reloadProgress(this::checkStandby));
  }

  private void checkStandby() {
    StandbyProgress progress = replication.getProgress();
    if (replication.getStandbyCluster().getOrigin().getIsDetached()) {
      replication.fail(Registrar.DETACHED_REFUSAL);
    } else if (replication.hasPrimary()) {
      replication.updatePrimaryCluster(
          UnaryOperator.identity(), primary -> checkPrimary(primary, progress));
    } else if (!Progress.isSeeded(progress)) {
      replication.fail("the primary is lost, and the standby has not had a copy of all keys yet");
    } else {
      // The mark stops the replicas of a primary that still runs.
      Runnable freeze =
          () -> markPromoting(() -> freezeCut(Phase.PHASE_FROZEN_LOSSY, /* latestTime= */ 0));
      if (losses.discardsHistory()
          || replication.getStandbyCluster().getOrigin().getRole() != Role.ROLE_FOLLOWING) {
        freeze.run();
      } else {
        new InboxCheck(replication).checkPartitions(freeze);
      }
    }
  }

  private void checkPrimary(ClusterRecord primary, StandbyProgress progress) {
    boolean wasRegistered =
        progress.getPhase() == Phase.PHASE_REGISTERED
            || progress.getPhase() == Phase.PHASE_FOLLOWING;
    String refusal = Registrar.findRefusal(primary, standby, wasRegistered);
    if (refusal != null) {
      Registrar.failOnRefusal(replication, refusal);
      return;
    }
    var logs = new PrimaryLogs(replication);
    Runnable fence = () -> markPromoting(() -> fencePrimary(logs));
    if (primary.hasSuccessor()
        || replication.getStandbyCluster().getOrigin().getRole() != Role.ROLE_FOLLOWING) {
      // The primary's replicas have stopped, so a refusal would gain nothing.
      fence.run();
      return;
    }
    isChecking = true;
    logs.listLogs(
        logIds ->
            logs.findOpenLogs(
                logIds,
                openLogIds -> {
                  if (openLogIds.isEmpty() || Progress.isSeeded(progress)) {
                    new PromotionCheck(replication, logs, losses)
                        .runChecks(
                            found -> {
                              damagedKeys = found;
                              fence.run();
                            });
                  } else {
                    refuseUnseededStandby(logs, logIds);
                  }
                }));
  }

  /** The fleet would be down for the whole copy. */
  private void refuseUnseededStandby(PrimaryLogs logs, List<Long> logIds) {
    // A sealed log without an end marker would keep the replicator from ever following.
    logs.archiveLogs(
        logIds,
        archivedTimes ->
            replication.fail(
                "the standby has not had a copy of all keys yet: run a replica of the primary until"
                    + " 'orgledger replicate' reports 'following', or drain its replicas"));
  }

  /** This CAS and that of a detachment exclude each other. */
  private void markPromoting(Runnable onMarked) {
    updateOrigin(
        origin -> {
          if (origin.getRole() == Role.ROLE_FOLLOWING && !origin.getIsDetached()) {
            origin.setRole(Role.ROLE_PROMOTING);
          }
        },
        () -> {
          if (replication.getStandbyCluster().getOrigin().getIsDetached()) {
            replication.fail(Registrar.DETACHED_REFUSAL);
          } else {
            isChecking = false;
            onMarked.run();
          }
        });
  }

  private void fencePrimary(PrimaryLogs logs) {
    replication.updatePrimaryCluster(
        primary ->
            primary.hasSuccessor() ? primary : primary.toBuilder().setSuccessor(standby).build(),
        primary -> {
          String refusal = Registrar.findRefusal(primary, standby, /* wasRegistered= */ false);
          if (refusal != null) {
            replication.fail(refusal);
            return;
          }
          logs.sealLogs(
              losses,
              logIds ->
                  updateOrigin(
                      origin -> origin.setIsPrimaryFenced(true),
                      () -> shipLastRecords(logs, logIds)));
        });
  }

  private void shipLastRecords(PrimaryLogs logs, List<Long> logIds) {
    if (Progress.isFrozen(replication.getProgress())) {
      freezeCut(Phase.PHASE_FROZEN_LOSSLESS, /* latestTime= */ 0);
      return;
    }
    var settings = new SettingsCopier(replication);
    // An accepted zonal loss may have raised the epoch while the seals waited (safety rule 63).
    LongConsumer freeze =
        latestTime ->
            replication.updatePrimaryCluster(
                UnaryOperator.identity(),
                primary ->
                    settings.copySettings(
                        primary,
                        () ->
                            settings.copyClock(
                                () -> freezeCut(Phase.PHASE_FROZEN_LOSSLESS, latestTime))));
    if (losses.discardsHistory()) {
      readLatestTime(freeze);
      return;
    }
    logs.archiveLogs(
        logIds,
        archivedTimes ->
            readLatestTime(
                latestTime ->
                    new Shipper(replication, ReplicationSettings.ALL_PARTITIONS)
                        .shipAll(logIds, latestTime, () -> freeze.accept(latestTime))));
  }

  private void readLatestTime(LongConsumer callback) {
    ArchiveListing.readLatestTime(
        replication.scheduler, replication.createPrimaryClient(), callback);
  }

  /** Leaves a frozen cut as it is. */
  private void freezeCut(Phase frozen, long latestTime) {
    boolean discardsHistory =
        losses.discardsHistory() && Standbys.isStandby(replication.getStandbyCluster());
    replication.updateProgress(
        progress ->
            discardsHistory
                ? Progress.freezeWithoutHistory(progress, frozen, latestTime)
                : Progress.advancePhase(progress, frozen),
        this::finishPartitions);
  }

  private void finishPartitions() {
    if (replication.hasPrimary()
        && !Progress.isLossless(replication.getProgress())
        && Standbys.isStandby(replication.getStandbyCluster())) {
      replication.fail(
          "an unfinished promotion without the primary has frozen the cut, so the standby lacks the"
              + " later writes: finish it with --primary-lost. The primary is now fenced, and"
              + " 'orgledger export --allow-replaced' can read those writes there");
      return;
    }
    var finisher = new PartitionFinisher(replication, losses.allowsIncomplete());
    finisher.finishPartitions(
        damagedKeys,
        () -> {
          repairedKeys = finisher.getRepairedKeys();
          waitForPartitions();
        });
  }

  private void waitForPartitions() {
    if (!Progress.isFinal(replication.getProgress())) {
      replication.scheduler.schedule(
          FINAL_POLL_NANOS, () -> replication.reloadProgress(this::waitForPartitions));
      return;
    }
    CopyRequest.listRequests(
        replication.createStandbyClient(),
        StandbyNames.MISSING_PREFIX,
        requests -> openCluster(requests.stream().map(CopyRequest::key).distinct().toList()));
  }

  private void openCluster(List<String> incompleteKeys) {
    if (!incompleteKeys.isEmpty()
        && !losses.allowsIncomplete()
        && Standbys.isStandby(replication.getStandbyCluster())) {
      replication.fail(PromotionLosses.describeIncompleteKeys(incompleteKeys));
      return;
    }
    new IncompleteKeys(replication)
        .removeLostRecords(incompleteKeys, () -> finishPromotion(incompleteKeys));
  }

  private void finishPromotion(List<String> incompleteKeys) {
    StandbyProgress progress = replication.getProgress();
    long nowMillis = replication.scheduler.getWallMillis();
    replication.updateStandbyCluster(
        record ->
            Standbys.isStandby(record)
                ? markPromoted(record, progress, !incompleteKeys.isEmpty(), nowMillis)
                : record,
        () -> {
          replication.stop();
          onPromoted.accept(
              new Report(
                  standby.getClusterId(),
                  replication.getStandbyCluster().getOrigin(),
                  Math.max(Progress.getCutTime(progress), progress.getHistoryStartTime()),
                  incompleteKeys,
                  progress.getHistoryStartTime() != 0,
                  repairedKeys));
        });
  }

  private static ClusterRecord markPromoted(
      ClusterRecord record, StandbyProgress progress, boolean hasIncompleteKeys, long nowMillis) {
    boolean isLossy =
        !Progress.isLossless(progress) || progress.getMayLackImports() || hasIncompleteKeys;
    ClusterRecord.Builder next = record.toBuilder();
    next.getOriginBuilder()
        .setRole(Role.ROLE_PROMOTED)
        .setPromotionMillis(nowMillis)
        .setCutTime(Progress.getCutTime(progress))
        .setIsLossy(isLossy);
    if (!Progress.isLossless(progress) || progress.getMayLackImports()) {
      // No pass over the heads has restored deleted due markers, so the replicas run one.
      next.clearImportsMarked();
    }
    LossEpoch.endSharedHistory(next, Progress.getCutTime(progress));
    if (isLossy) {
      LossEpoch.raiseEpoch(
          next,
          LossEpoch.computeNextEpoch(record, nowMillis),
          /* mayHaveDelivered= */ hasIncompleteKeys || progress.getMayLackImports());
    }
    return next.build();
  }

  private void updateOrigin(Consumer<StandbyOrigin.Builder> change, Runnable onUpdated) {
    replication.updateStandbyCluster(
        record -> {
          ClusterRecord.Builder next = record.toBuilder();
          change.accept(next.getOriginBuilder());
          return next.build();
        },
        onUpdated);
  }
}
