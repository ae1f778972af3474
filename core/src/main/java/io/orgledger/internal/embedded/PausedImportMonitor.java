package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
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
import java.util.function.Consumer;

/**
 * Counts and logs the keys that were imported paused and have had no request since. No replica
 * holds them, so each has a marker object from its import until its first takeover.
 */
final class PausedImportMonitor {
  private static final long IDLE_POLL_NANOS = SECONDS.toNanos(60);
  private static final long POLL_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final StoreClient store;
  private int markerCount;
  private int pollCount;
  private boolean isCountTruncated;

  PausedImportMonitor(Scheduler scheduler, ObjectStore store, Metrics metrics) {
    this.scheduler = scheduler;
    this.store = new StoreClient(store, scheduler, () -> true);
    metrics.getProblems().setSource("paused imports", this::listProblems);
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
          isCountTruncated = page.continuationToken() != null;
          if (!names.isEmpty()) {
            deleteIfStale(names.get(Math.floorMod(pollCount++, names.size())));
          }
          scheduler.schedule(names.isEmpty() ? IDLE_POLL_NANOS : POLL_NANOS, this::pollMarkers);
        });
  }

  private void listProblems(Consumer<Problem> sink) {
    if (markerCount > 0) {
      String description =
          (isCountTruncated ? "over " : "")
              + markerCount
              + " imported keys are paused: their timers and outbox entries wait for"
              + " 'orgledger resume' or Pauses.resumeAll";
      sink.accept(new Problem(Problem.Kind.PAUSED_IMPORTS, null, description));
    }
  }

  /** A marker outlives its takeover if that replica crashed, or if the import had a conflict. */
  private void deleteIfStale(String markerName) {
    String key = ObjectNames.parsePauseMarkerName(markerName);
    store.get(
        GetRequest.of(ObjectNames.getHeadName(key)),
        result -> {
          if (hasHolder(key, result)) {
            store.deleteGarbage(List.of(markerName));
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
