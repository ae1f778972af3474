package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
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

  /** One block has an erasure's record. */
  private static final int RANGE_BYTES = 64 << 10;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final BooleanSupplier hasClosedInbox;
  private final Map<Integer, List<Sweep>> sweepsByPartition = new LinkedHashMap<>();
  private boolean isSweeping;

  private record Sweep(String key, ErasureMark erasure, Runnable onSwept) {}

  /**
   * {@code scheduler} must end with {@code store}.
   *
   * @param hasClosedInbox returns whether the cluster is a promoted standby
   */
  public ArchiveSweeper(Scheduler scheduler, StoreClient store, BooleanSupplier hasClosedInbox) {
    this.hasClosedInbox = hasClosedInbox;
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
        unused ->
            clearClosedInbox(
                task, partition, () -> deleteUnreferencedFiles(task, partition, onSwept)));
  }

  /** A closed inbox references no object, and no {@code replicate} sweeps it (safety rule 56). */
  private void clearClosedInbox(ArchiveTask task, int partition, Runnable onCleared) {
    if (!hasClosedInbox.getAsBoolean()) {
      onCleared.run();
      return;
    }
    String prefix = ObjectNames.STANDBY_PREFIX + HistoryNames.getPartitionPrefix(partition);
    task.store.listAll(
        prefix,
        names ->
            task.store.deleteAll(
                // The manifest and its copy are in no subdirectory.
                names.stream().filter(name -> name.indexOf('/', prefix.length()) >= 0).toList(),
                onCleared));
  }

  /**
   * An unsaved write of an earlier round can have left a large record with any version and time.
   */
  private static void deleteLargeRecords(ArchiveTask task, Sweep sweep, Runnable onDeleted) {
    ErasureMark erasure = sweep.erasure();
    Runnable deleteMarkers =
        () ->
            ErasureMarkers.deleteMarkers(
                task.store, sweep.key(), erasure.getChangeTime(), onDeleted);
    task.store.listAll(
        HistoryNames.getLargeRecordPrefix(sweep.key()),
        names -> {
          LongConsumer deleteRecords =
              round ->
                  task.store.deleteAll(
                      names.stream().filter(name -> isErased(name, erasure, round)).toList(),
                      deleteMarkers);
          if (names.stream().allMatch(name -> isErased(name, erasure, /* erasureRound= */ 0))) {
            deleteRecords.accept(0);
          } else {
            readErasureRound(task.createSubtask(), sweep, deleteRecords);
          }
        });
  }

  private static boolean isErased(String name, ErasureMark erasure, long erasureRound) {
    ChangeRecord record = HistoryNames.parseLargeRecordName(name);
    return record != null
        && (record.getVersion() < erasure.getVersion()
            || record.getTime() < erasure.getChangeTime()
            || record.getRound() < erasureRound);
  }

  /** Passes on the round in the erasure's own record, or 0 once that has left the archive. */
  private static void readErasureRound(ArchiveTask task, Sweep sweep, LongConsumer callback) {
    long keyHash = Text.computeHash(sweep.key());
    long time = sweep.erasure().getChangeTime();
    var filter =
        new ChangeFilter(
            time - 1, time, /* afterVersion= */ 0, keyHash, /* positionTime= */ 0, keyHash);
    var collector =
        new RecordCollector(
            Long.MAX_VALUE, record -> record.getKey().equals(sweep.key()), record -> true);
    ArchiveTask.Callback<ChangeMerge.Result> onRead =
        unused -> {
          task.finish();
          callback.accept(collector.records.isEmpty() ? 0 : collector.records.get(0).getRound());
        };
    StoredManifest.ofAbsent(HistoryNames.getPartition(keyHash))
        .reload(
            task,
            stored ->
                ChangeSource.openRemainingRecords(
                    task,
                    stored,
                    stored.manifest().getRunsList(),
                    filter,
                    RANGE_BYTES,
                    sources -> ChangeMerge.mergeSources(task, sources, collector, onRead)));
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
