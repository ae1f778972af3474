package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files and large records that a delayed put has stored again after an erasure (safety
 * rule 52), and its markers. It sweeps one partition at a time, for all of its waiting keys.
 */
public final class ArchiveSweeper {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveSweeper.class);

  /** A concurrent update can delete a catalog, but not in this many attempts in a row. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final Map<Integer, List<Sweep>> sweepsByPartition = new LinkedHashMap<>();
  private boolean isSweeping;

  private record Sweep(String key, ErasureMark erasure, Runnable onSwept) {}

  /** {@code scheduler} must end with {@code store}. */
  public ArchiveSweeper(Scheduler scheduler, StoreClient store) {
    this.scheduler = scheduler;
    this.store = store;
  }

  /**
   * Sweeps for the completed {@code erasure} of {@code key}. {@code onSwept} does not run if the
   * partition is damaged.
   */
  public void sweepArchive(String key, ErasureMark erasure, Runnable onSwept) {
    if (erasure.getChangeTime() == 0) {
      onSwept.run();
      return;
    }
    sweepsByPartition
        .computeIfAbsent(HistoryNames.getPartition(key), unused -> new ArrayList<>())
        .add(new Sweep(key, erasure, onSwept));
    if (!isSweeping) {
      isSweeping = true;
      scheduler.execute(this::sweepNextPartition);
    }
  }

  private void sweepNextPartition() {
    isSweeping = !sweepsByPartition.isEmpty();
    if (isSweeping) {
      var next = sweepsByPartition.entrySet().iterator().next();
      sweepsByPartition.remove(next.getKey());
      sweepPartition(next.getKey(), next.getValue(), /* attemptCount= */ 1);
    }
  }

  private void sweepPartition(int partition, List<Sweep> sweeps, int attemptCount) {
    Consumer<ArchiveTask.Failure> onFailure =
        failure -> {
          if (failure.isStale() && attemptCount < MAX_ATTEMPT_COUNT) {
            sweepPartition(partition, sweeps, attemptCount + 1);
          } else {
            LOGGER.warn(
                "cannot sweep partition {} of the history: {}", partition, failure.reason());
            sweepNextPartition();
          }
        };
    var task = new ArchiveTask(scheduler, store, onFailure);
    Runnable onSwept =
        () -> {
          sweeps.forEach(sweep -> sweep.onSwept().run());
          sweepNextPartition();
        };
    task.<Sweep, Boolean>mapAll(
        sweeps,
        (sweep, onDone) -> deleteLargeRecords(task, sweep, () -> onDone.accept(true)),
        unused -> deleteUnreferencedFiles(task, partition, onSwept));
  }

  /** An unsaved write of an earlier round can have left a large record with a later version. */
  private static void deleteLargeRecords(ArchiveTask task, Sweep sweep, Runnable onDeleted) {
    StoredManifest.deleteLargeRecords(
        task,
        HistoryNames.getLargeRecordPrefix(sweep.key()),
        record ->
            record.getVersion() < sweep.erasure().getVersion()
                || record.getTime() < sweep.erasure().getChangeTime(),
        () ->
            ErasureMarkers.deleteMarkers(
                task.store, sweep.key(), sweep.erasure().getChangeTime(), onDeleted));
  }

  private static void deleteUnreferencedFiles(ArchiveTask task, int partition, Runnable onDeleted) {
    task.store.listAll(
        HistoryNames.getPartitionPrefix(partition),
        names ->
            StoredManifest.ofAbsent(partition)
                .reload(
                    task,
                    stored ->
                        stored.findGarbage(
                            task, names, garbage -> task.store.deleteAll(garbage, onDeleted))));
  }
}
