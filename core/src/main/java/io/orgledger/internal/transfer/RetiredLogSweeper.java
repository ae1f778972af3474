package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.ErasureSweeps;
import io.orgledger.internal.log.RootRegister;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectNames.SweepMarker;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SegmentCollector;
import java.util.List;

/**
 * Repeats the deletions of retired logs. No erasure looks into such a log, where a delayed put of
 * its writer can still land. The last sweep is stored as a marker, so it survives the replica that
 * has retired the log, and a stop of the fleet. The replica on which a marker's name is placed runs
 * that sweep, and then deletes the marker. Release 0.2.0 ignores the markers.
 */
final class RetiredLogSweeper {
  private static final long POLL_INTERVAL_NANOS = MINUTES.toNanos(10);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final LocalPlacement placement;

  /** Polls while {@code store} is active. */
  RetiredLogSweeper(Scheduler scheduler, StoreClient store, LocalPlacement placement) {
    this.scheduler = scheduler;
    this.store = store;
    this.placement = placement;
    scheduleWhileActive(ErasureSweeps.FIRST_DELAY_NANOS, this::pollMarkers);
  }

  /** Schedules the sweeps of the retired log {@code logId}, whose objects have been deleted. */
  void addLog(long logId, Runnable onStored) {
    // The later clock here and the earlier one in the poll: one wrong clock shortens no delay.
    long dueMillis =
        Math.max(scheduler.getWallMillis(), getStoreMillis())
            + NANOSECONDS.toMillis(ErasureSweeps.LAST_DELAY_NANOS);
    store.put(new SweepMarker(logId, dueMillis).getName(), ByteString.EMPTY, onStored);
    scheduleWhileActive(ErasureSweeps.FIRST_DELAY_NANOS, () -> sweepLog(logId, () -> {}));
  }

  private void pollMarkers() {
    store.listAll(
        ObjectNames.SWEEP_MARKER_PREFIX,
        names -> {
          names.stream()
              .filter(placement::isTarget)
              .flatMap(name -> SweepMarker.parseName(name).stream())
              .forEach(this::scheduleLastSweep);
          scheduleWhileActive(POLL_INTERVAL_NANOS, this::pollMarkers);
        });
  }

  private void scheduleLastSweep(SweepMarker marker) {
    long nowMillis = Math.min(scheduler.getWallMillis(), getStoreMillis());
    long delayNanos = MILLISECONDS.toNanos(Math.max(0, marker.dueMillis() - nowMillis));
    if (delayNanos < POLL_INTERVAL_NANOS) {
      scheduleWhileActive(delayNanos, () -> runLastSweep(marker));
    }
  }

  /** A marker alone deletes nothing: a rollback or a copy can put it beside an earlier root. */
  private void runLastSweep(SweepMarker marker) {
    long logId = marker.logId();
    store.get(
        GetRequest.of(ObjectNames.getRootName(logId)),
        result -> {
          if (result instanceof Found root
              && RootRegister.hasState(logId, root, LogState.LOG_STATE_RETIRED)) {
            sweepLog(logId, () -> store.deleteGarbage(List.of(marker.getName())));
          }
        });
  }

  private void sweepLog(long logId, Runnable onSwept) {
    new SegmentCollector(store)
        .deleteRetiredObjects(logId, runId -> true, onSwept, /* onPinned= */ () -> {});
  }

  private long getStoreMillis() {
    return store.getClockMillis() == 0 ? scheduler.getWallMillis() : store.getClockMillis();
  }

  private void scheduleWhileActive(long delayNanos, Runnable task) {
    scheduler.schedule(
        delayNanos,
        () -> {
          if (store.isActive()) {
            task.run();
          }
        });
  }
}
