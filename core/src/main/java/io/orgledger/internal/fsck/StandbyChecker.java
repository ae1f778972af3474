package io.orgledger.internal.fsck;

import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.standby.StandbyNames;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;

/** Checks a standby's progress, the manifests that it describes, and the inbox. */
final class StandbyChecker {
  private final CheckRun run;

  StandbyChecker(CheckRun run) {
    this.run = run;
  }

  void checkAll(Runnable onDone) {
    run.getObject(
        StandbyNames.PROGRESS,
        found -> {
          if (found == null) {
            onDone.run();
            return;
          }
          Runnable checkInbox = () -> checkInbox(onDone);
          StandbyProgress progress;
          try {
            progress =
                ObjectFormat.STANDBY_PROGRESS.decode(
                    StandbyNames.PROGRESS, found.body(), StandbyProgress.parser());
          } catch (CorruptObjectException e) {
            if (run.isFirstPartition()) {
              run.reportCorruption(StandbyNames.PROGRESS, e);
            }
            checkInbox.run();
            return;
          }
          run.runAll(
              HistoryChecker.listPartitions(run),
              HistoryNames.PARTITION_COUNT,
              (partition, next) ->
                  checkManifests(partition, progress.getPartitions(partition), next),
              checkInbox);
        });
  }

  private void checkManifests(int partition, StandbyProgress.Partition progress, Runnable onDone) {
    String name = HistoryNames.getManifestName(partition);
    checkEndTime(
        name,
        progress.getAppliedTime(),
        () -> checkEndTime(StandbyNames.PREFIX + name, progress.getInboxEndTime(), onDone));
  }

  private void checkEndTime(String name, long knownTime, Runnable onDone) {
    run.getObject(
        name,
        found -> {
          try {
            long endTime =
                found == null
                    ? 0
                    : ObjectFormat.HISTORY_MANIFEST
                        .decode(name, found.body(), HistoryManifest.parser())
                        .getEndTime();
            if (endTime < knownTime) {
              run.report(
                  found == null ? Finding.Kind.MISSING : Finding.Kind.CORRUPT,
                  name,
                  StandbyNames.PROGRESS + " describes a later version");
            }
          } catch (CorruptObjectException reportedByHistoryChecker) {
            // One finding for each object.
          }
          onDone.run();
        });
  }

  private void checkInbox(Runnable onDone) {
    new HistoryChecker(run, run.createInboxClient(), StandbyNames.PREFIX).checkAll(onDone);
  }
}
