package io.orgledger.internal.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to make a standby the primary (safety rule 56). Any attempt continues an earlier one,
 * and those of several processes divide the fourth step by their partitions.
 *
 * <ol>
 *   <li>Marks the standby as promoting, which the primary's replicas poll.
 *   <li>If it has the primary: fences it, requests copies of the writes that only heads have, and
 *       ships its last records.
 *   <li>Freezes the cut.
 *   <li>Applies the inbox up to the cut, and closes it.
 *   <li>Marks the standby as promoted, which lets replicas start.
 * </ol>
 */
public final class Promotion {
  private static final long FINAL_POLL_NANOS = MILLISECONDS.toNanos(250);
  private static final int MAX_NAMED_KEY_COUNT = 20;

  private final Replication replication;
  private final ClusterLink standby;
  private final boolean allowsIncomplete;
  private final Consumer<Report> onPromoted;

  /**
   * The outcome of a promotion.
   *
   * @param cutTime the cluster has the writes of the primary up to this causal time
   * @param incompleteKeys the keys that lack some of those writes
   */
  public record Report(
      long clusterId, StandbyOrigin origin, long cutTime, List<String> incompleteKeys) {}

  /**
   * At most one of {@code onPromoted} and {@code onFailure} runs.
   *
   * @param primary null if it is lost
   * @param allowsIncomplete whether keys may lack writes before the cut
   */
  public Promotion(
      Scheduler scheduler,
      @Nullable ObjectStore primary,
      ObjectStore standby,
      ClusterLink standbyLink,
      ReplicationSettings settings,
      boolean allowsIncomplete,
      Consumer<Report> onPromoted,
      Consumer<String> onFailure) {
    replication = new Replication(scheduler, standby, primary, settings, onFailure);
    this.standby = standbyLink;
    this.allowsIncomplete = allowsIncomplete;
    this.onPromoted = onPromoted;
  }

  public void start() {
    replication.updateStandbyCluster(
        UnaryOperator.identity(), () -> replication.reloadProgress(this::checkStandby));
  }

  /** Ends this attempt without a callback, as when the primary stops responding. */
  public void stop() {
    replication.stop();
  }

  private void checkStandby() {
    StandbyProgress progress = replication.getProgress();
    if (replication.hasPrimary()) {
      replication.updatePrimaryCluster(
          UnaryOperator.identity(), primary -> checkPrimary(primary, progress));
    } else if (!Progress.isSeeded(progress)) {
      replication.fail(
          "the primary is unreachable, and the standby has not had a copy of all keys yet");
    } else {
      markPromoting(() -> freezeCut(Phase.PHASE_FROZEN_LOSSY));
    }
  }

  private void checkPrimary(ClusterRecord primary, StandbyProgress progress) {
    boolean wasRegistered =
        progress.getPhase() == Phase.PHASE_REGISTERED
            || progress.getPhase() == Phase.PHASE_FOLLOWING;
    String refusal = Registrar.findRefusal(primary, standby, wasRegistered);
    if (refusal != null) {
      replication.fail(refusal);
      return;
    }
    var logs = new PrimaryLogs(replication);
    logs.listLogs(
        logIds ->
            logs.findOpenLogs(
                logIds,
                openLogIds -> {
                  if (openLogIds.isEmpty()
                      || Progress.isSeeded(progress)
                      || primary.hasSuccessor()) {
                    markPromoting(() -> fencePrimary(logs, openLogIds));
                  } else {
                    // The fleet would be down for the whole copy, and its heads could still save
                    // writes.
                    replication.fail(
                        "the standby has not had a copy of all keys yet: wait until 'orgledger replicate' reports"
                            + " 'following', or drain the primary's replicas");
                  }
                }));
  }

  private void markPromoting(Runnable onMarked) {
    updateOrigin(
        origin -> {
          if (origin.getRole() == Role.ROLE_FOLLOWING) {
            origin.setRole(Role.ROLE_PROMOTING);
          }
        },
        onMarked);
  }

  private void fencePrimary(PrimaryLogs logs, Set<Long> openLogIds) {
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
              logIds ->
                  updateOrigin(
                      origin -> origin.setIsPrimaryFenced(true),
                      () -> shipLastRecords(primary, logs, logIds, openLogIds)));
        });
  }

  private void shipLastRecords(
      ClusterRecord primary, PrimaryLogs logs, List<Long> logIds, Set<Long> openLogIds) {
    if (Progress.isFrozen(replication.getProgress())) {
      finishPartitions();
      return;
    }
    var settings = new SettingsCopier(replication);
    Runnable freeze =
        () ->
            settings.copySettings(
                primary, () -> settings.copyClock(() -> freezeCut(Phase.PHASE_FROZEN_LOSSLESS)));
    logs.archiveLogs(
        logIds,
        new HeadWriteSearch(replication, openLogIds),
        () ->
            ArchiveListing.readLatestTime(
                replication.scheduler,
                replication.createPrimaryClient(),
                latestTime ->
                    new Shipper(replication, ReplicationSettings.ALL_PARTITIONS)
                        .shipAll(latestTime, freeze)));
  }

  private void freezeCut(Phase frozen) {
    replication.updateProgress(
        progress -> Progress.advancePhase(progress, frozen), this::finishPartitions);
  }

  private void finishPartitions() {
    new PartitionFinisher(replication, allowsIncomplete).finishPartitions(this::waitForPartitions);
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
        && !allowsIncomplete
        && Standbys.isStandby(replication.getStandbyCluster())) {
      replication.fail(
          "%d keys lack writes before the cut, since they were imported shortly before it or are damaged: %s; add --allow-incomplete to promote without those writes"
              .formatted(
                  incompleteKeys.size(),
                  incompleteKeys.stream()
                      .limit(MAX_NAMED_KEY_COUNT)
                      .map(Text::escapeForLog)
                      .toList()));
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
                  Progress.getCutTime(progress),
                  incompleteKeys));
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
    LossEpoch.endSharedHistory(next, Progress.getCutTime(progress));
    if (isLossy) {
      LossEpoch.raiseEpoch(
          next,
          LossEpoch.computeNextEpoch(record, nowMillis),
          /* mayHaveDelivered= */ hasIncompleteKeys);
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
