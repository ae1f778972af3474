package io.orgledger.internal.standby;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.history.ArchiveListing;
import io.orgledger.internal.proto.StandbyOrigin.Role;
import io.orgledger.internal.proto.StandbyProgress.Partition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what a promotion needs while the primary still serves, and fails the promotion if it could
 * not finish. It changes only what a replica or a replicator could change too.
 */
final class PromotionCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(PromotionCheck.class);
  private static final int POLLS_PER_WARNING = 20;

  private final Replication replication;
  private final PrimaryLogs logs;
  private final PromotionLosses losses;
  private long pollCount;

  PromotionCheck(Replication replication, PrimaryLogs logs, PromotionLosses losses) {
    this.replication = replication;
    this.logs = logs;
    this.losses = losses;
  }

  /** Passes on the keys that are damaged in the standby, which the promotion copies again. */
  void runChecks(Consumer<Set<String>> onPassed) {
    // The marks can be those of an earlier attempt. A process that still waits sets its own again.
    markChecked(
        ReplicationSettings.ALL_PARTITIONS, /* isChecked= */ false, () -> checkStandby(onPassed));
  }

  private void checkStandby(Consumer<Set<String>> onPassed) {
    new StandbyKeyCheck(replication)
        .findDamagedKeys(
            replacedKeys -> {
              // The history comes last, so that few records are left for the time of the fence.
              Runnable next = () -> checkHistory(() -> onPassed.accept(replacedKeys));
              if (losses.allowsIncomplete()) {
                next.run();
              } else {
                checkKeys(replacedKeys, next);
              }
            });
  }

  private void checkHistory(Runnable next) {
    if (losses.discardsHistory()) {
      waitForPartitions(next);
    } else {
      new InboxCheck(replication).checkArchives(() -> waitForPartitions(() -> checkMembers(next)));
    }
  }

  private void markChecked(List<Integer> partitions, boolean isChecked, Runnable onMarked) {
    replication.updateProgress(
        progress ->
            Progress.changePartitions(
                progress, partitions, partition -> partition.setIsChecked(isChecked)),
        onMarked);
  }

  /** Another process may still read its partitions, or have found damage in them. */
  private void waitForPartitions(Runnable onChecked) {
    markChecked(
        replication.settings.partitions(), /* isChecked= */ true, () -> inspectMarks(onChecked));
  }

  private void inspectMarks(Runnable onChecked) {
    if (replication.getProgress().getPartitionsList().stream().allMatch(Partition::getIsChecked)
        || replication.getStandbyCluster().getOrigin().getRole() != Role.ROLE_FOLLOWING) {
      onChecked.run();
      return;
    }
    if (pollCount++ % POLLS_PER_WARNING == 0) {
      LOGGER.warn(
          "waiting until the other 'promote --partition' processes have checked the partitions {}:"
              + " start each one that is not running. The primary is not fenced yet",
          ReplicationSettings.ALL_PARTITIONS.stream()
              .filter(index -> !replication.getProgress().getPartitions(index).getIsChecked())
              .toList());
    }
    replication.scheduler.schedule(
        replication.settings.getPollIntervalNanos(),
        () ->
            replication.updateStandbyCluster(
                UnaryOperator.identity(), () -> waitForPartitions(onChecked)));
  }

  private void checkMembers(Runnable next) {
    logs.listAllLogs(
        (memberLogIds, orphanIds) -> {
          if (orphanIds.isEmpty()) {
            checkLogs(memberLogIds, next);
          } else {
            logs.failOnDeletedMember(orphanIds.get(0));
          }
        });
  }

  private void checkLogs(List<Long> logIds, Runnable next) {
    logs.archiveLogs(
        logIds,
        archivedTimes ->
            ArchiveListing.load(
                replication.createPrimaryClient(),
                listing ->
                    new Shipper(replication, ReplicationSettings.ALL_PARTITIONS)
                        .shipClosed(() -> checkIntervals(listing, archivedTimes, next))));
  }

  /** The closed time stands still while a log has no holder, so this does not wait for it. */
  private void checkIntervals(
      ArchiveListing listing, Map<Long, Long> archivedTimesByLogId, Runnable onPassed) {
    long cutTime = Progress.getCutTime(replication.getProgress());
    if (!listing.hasAllIntervals(archivedTimesByLogId, cutTime)) {
      replication.failOnHistory("the primary's changes/ lacks an interval object");
      return;
    }
    new InboxCheck(replication).checkPartitions(onPassed);
  }

  private void checkKeys(Set<String> replacedKeys, Runnable onPassed) {
    Set<String> damagedKeys = new TreeSet<>();
    new KeyComparison(replication)
        .compareKeys(
            (page, readNext) -> {
              for (KeyComparison.Versions versions : page) {
                if (versions.damage() != null) {
                  LOGGER.error(
                      "cannot compare key \"{}\": {}",
                      Text.escapeForLog(versions.key()),
                      versions.damage());
                  damagedKeys.add(versions.key());
                }
              }
              readNext.run();
            },
            () -> checkMissingKeys(damagedKeys, replacedKeys, onPassed));
  }

  private void checkMissingKeys(
      Set<String> damagedKeys, Set<String> replacedKeys, Runnable onPassed) {
    CopyRequest.listRequests(
        replication.createStandbyClient(),
        StandbyNames.MISSING_PREFIX,
        requests -> {
          requests.stream()
              .map(CopyRequest::key)
              .filter(key -> replication.settings.containsKey(key) && !replacedKeys.contains(key))
              .forEach(damagedKeys::add);
          if (damagedKeys.isEmpty()) {
            onPassed.run();
          } else {
            replication.fail(PromotionLosses.describeIncompleteKeys(List.copyOf(damagedKeys)));
          }
        });
  }
}
