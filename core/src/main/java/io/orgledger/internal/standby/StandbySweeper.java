package io.orgledger.internal.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.orgledger.internal.history.ArchiveSweeper;
import io.orgledger.internal.history.ErasureMarkers;
import io.orgledger.internal.history.ErasureMarkers.Marker;
import io.orgledger.internal.log.ErasureSweeps;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Deletes what delayed puts have stored again after an erasure in a standby (safety rule 55). An
 * empty object names each erasure until its last sweep. The delays count from the time at which
 * this process has seen the erasure complete, so a restart only postpones a sweep.
 */
final class StandbySweeper {
  private static final long LIST_INTERVAL_NANOS = MINUTES.toNanos(1);

  /** A sweep that has not finished starts again after this time. */
  private static final long RETRY_NANOS = MINUTES.toNanos(10);

  private static final int CONCURRENCY = 32;

  private final Replication replication;
  private final StandbyKeys keys;
  private final StoreClient store;
  private final ArchiveSweeper archive;
  private final ArchiveSweeper inbox;
  private final Map<Marker, Schedule> schedules = new HashMap<>();
  private long nextListNanos;

  private record Schedule(long dueNanos, long lastDueNanos) {}

  StandbySweeper(Replication replication, StandbyKeys keys) {
    this.replication = replication;
    this.keys = keys;
    store = replication.createStandbyClient();
    archive = new ArchiveSweeper(replication.scheduler, store, () -> false);
    inbox = new ArchiveSweeper(replication.scheduler, replication.createInboxClient(), () -> false);
    nextListNanos = replication.scheduler.getNanos();
  }

  /** Must precede the removal of {@code erasures} from the pending ones of the archive. */
  void addErasures(List<ChangeRecord> erasures, Runnable onAdded) {
    if (erasures.isEmpty()
        || !FeatureLevelStore.getLevel(replication.getStandbyCluster())
            .isAtLeast(FeatureLevel.LEVEL_4)) {
      onAdded.run();
      return;
    }
    putEmptyObjects(
        erasures.stream()
            .map(erasure -> getObjectName(new Marker(erasure.getKey(), erasure.getTime())))
            .toList(),
        onAdded);
  }

  /** For a promotion: gets each key a holder, which derives the remaining sweeps from its head. */
  void transferSweeps(Runnable onTransferred) {
    listOwnMarkers(
        markers ->
            putEmptyObjects(
                markers.stream()
                    .map(marker -> ObjectNames.getDueMarkerName(marker.key()))
                    .distinct()
                    .toList(),
                () ->
                    store.deleteAll(
                        markers.stream().map(StandbySweeper::getObjectName).toList(),
                        onTransferred)));
  }

  /** No other work on the standby's keys may run until {@code onDone}. */
  void runDueSweeps(Runnable onDone) {
    if (replication.scheduler.getNanos() - nextListNanos < 0) {
      onDone.run();
      return;
    }
    nextListNanos = replication.scheduler.getNanos() + LIST_INTERVAL_NANOS;
    listOwnMarkers(
        markers ->
            ConcurrentTasks.runAll(
                replication.scheduler,
                selectDueMarkers(markers).entrySet(),
                CONCURRENCY,
                (entry, onKeyDone) -> sweepKey(entry.getKey(), entry.getValue(), onKeyDone),
                onDone));
  }

  private Map<String, List<Marker>> selectDueMarkers(List<Marker> markers) {
    long nowNanos = replication.scheduler.getNanos();
    long erasedTime = Progress.getErasedTime(replication.getProgress());
    schedules.keySet().retainAll(new HashSet<>(markers));
    Map<String, List<Marker>> dueMarkersByKey = new LinkedHashMap<>();
    for (Marker marker : markers) {
      Schedule schedule = schedules.get(marker);
      if (schedule == null && marker.time() <= erasedTime) {
        schedules.put(
            marker,
            new Schedule(
                nowNanos + ErasureSweeps.FIRST_DELAY_NANOS,
                nowNanos + ErasureSweeps.LAST_DELAY_NANOS));
      } else if (schedule != null && nowNanos - schedule.dueNanos() >= 0) {
        dueMarkersByKey.computeIfAbsent(marker.key(), unused -> new ArrayList<>()).add(marker);
      }
    }
    return dueMarkersByKey;
  }

  /** The sweeps of the archive and the inbox continue after {@code onPagesSwept}. */
  private void sweepKey(String key, List<Marker> markers, Runnable onPagesSwept) {
    long nowNanos = replication.scheduler.getNanos();
    List<String> finishedNames = new ArrayList<>();
    for (Marker marker : markers) {
      long lastDueNanos = requireNonNull(schedules.get(marker)).lastDueNanos();
      boolean isLast = nowNanos - lastDueNanos >= 0;
      schedules.put(
          marker, new Schedule(isLast ? nowNanos + RETRY_NANOS : lastDueNanos, lastDueNanos));
      if (isLast) {
        finishedNames.add(getObjectName(marker));
      }
    }
    ErasureMark erasure =
        ErasureMark.newBuilder()
            .setChangeTime(markers.stream().mapToLong(Marker::time).max().orElseThrow())
            .build();
    keys.updateKeyInNewRound(
        key,
        KeyRound::sweepPages,
        outcome -> {
          Runnable onSwept =
              outcome instanceof KeyRound.Saved
                  ? () -> store.deleteGarbage(finishedNames)
                  : () -> {};
          archive.sweepArchive(key, erasure, () -> inbox.sweepArchive(key, erasure, onSwept));
          onPagesSwept.run();
        });
  }

  private void listOwnMarkers(Consumer<List<Marker>> callback) {
    ErasureMarkers.listMarkers(
        store,
        StandbyNames.SWEEP_PREFIX,
        markers ->
            callback.accept(
                markers.stream()
                    .filter(marker -> replication.settings.containsKey(marker.key()))
                    .toList()));
  }

  private void putEmptyObjects(List<String> names, Runnable onStored) {
    ConcurrentTasks.runAll(
        replication.scheduler,
        names,
        CONCURRENCY,
        (name, onDone) -> store.put(name, ByteString.EMPTY, onDone),
        onStored);
  }

  private static String getObjectName(Marker marker) {
    return marker.getObjectName(StandbyNames.SWEEP_PREFIX);
  }
}
