package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and logs the keys that were imported paused and have had no request since. No replica
 * holds them, so each has a marker object from its import until its first takeover.
 */
final class PausedImportMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PausedImportMonitor.class);
  private static final long IDLE_POLL_NANOS = SECONDS.toNanos(60);
  private static final long POLL_NANOS = SECONDS.toNanos(10);
  private static final long LOG_INTERVAL_NANOS = MINUTES.toNanos(10);

  private final Scheduler scheduler;
  private final StoreClient store;
  private int markerCount;
  private int pollCount;
  private long nextLogNanos;

  PausedImportMonitor(Scheduler scheduler, ObjectStore store, Metrics metrics) {
    this.scheduler = scheduler;
    this.store = new StoreClient(store, scheduler, () -> true);
    nextLogNanos = scheduler.getNanos();
    metrics.setGauge("paused_imported_keys", () -> markerCount);
  }

  /** Lists one page, so the count stops at its size. Repeats until the event loop closes. */
  void pollMarkers() {
    store.listPage(
        ObjectNames.PAUSE_MARKER_PREFIX,
        null,
        page -> {
          List<String> names =
              page.names().stream().filter(ObjectNames::isPauseMarkerName).toList();
          markerCount = names.size();
          if (!names.isEmpty()) {
            logCount(/* truncated= */ page.continuationToken() != null);
            deleteIfStale(names.get(Math.floorMod(pollCount++, names.size())));
          }
          scheduler.schedule(names.isEmpty() ? IDLE_POLL_NANOS : POLL_NANOS, this::pollMarkers);
        });
  }

  private void logCount(boolean truncated) {
    if (scheduler.getNanos() - nextLogNanos >= 0) {
      nextLogNanos = scheduler.getNanos() + LOG_INTERVAL_NANOS;
      LOG.warn(
          "{}{} imported keys are paused: their timers and outbox entries wait for"
              + " 'orgledger resume' or Pauses.resumeAll",
          truncated ? "over " : "",
          markerCount);
    }
  }

  /** A marker outlives its takeover if that replica crashed, or if the import had a conflict. */
  private void deleteIfStale(String markerName) {
    String key = ObjectNames.parsePauseMarkerName(markerName);
    store.get(
        GetRequest.of(ObjectNames.getHeadName(key)),
        result -> {
          if (hasHolder(key, result)) {
            store.deleteAll(List.of(markerName), () -> {});
          }
        });
  }

  private static boolean hasHolder(String key, GetResult head) {
    try {
      return head instanceof Found found && StoredHead.decode(key, found).head().getLogId() != 0;
    } catch (CorruptObjectException reportedByTakeoverAndFsck) {
      return false;
    }
  }
}
