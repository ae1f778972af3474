package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.StoreClient;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Removes from a standby's archive the records of writes that their keys lack, whose versions the
 * promoted cluster assigns again (safety rule 63).
 *
 * @param cutTime bounds the removal, since another process may have finished the promotion
 */
public record LostRecordRemover(
    Scheduler scheduler, StoreClient store, HistorySettings settings, long cutTime) {
  /**
   * Removes the records above {@code versionsByKey}, whose keys must be of {@code partition}.
   *
   * @param beforeRemoval gets the earliest time of those records, if any, and the task that removes
   *     them
   */
  public void removeRecords(
      int partition,
      Map<String, Long> versionsByKey,
      BiConsumer<Long, Runnable> beforeRemoval,
      Runnable onRemoved,
      Consumer<CopyFailure> onFailure) {
    ArchiveTask task =
        CopyFailure.createTask(
            scheduler, store, ArchiveMemory.createStandalone(scheduler), onFailure);
    Consumer<ManifestUpdate> rewriteFiles =
        update ->
            PartitionEraser.removeLaterVersions(
                update,
                settings,
                versionsByKey,
                cutTime,
                minTime -> {
                  if (minTime == Long.MAX_VALUE) {
                    onRemoved.run();
                  } else {
                    beforeRemoval.accept(minTime, () -> update.commit(unused -> onRemoved.run()));
                  }
                });
    StoredManifest.ofAbsent(partition)
        .reload(
            task,
            archive ->
                archive.sweepGarbage(
                    task, () -> rewriteFiles.accept(new ManifestUpdate(task, archive, settings))));
  }
}
