package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.store.ObjectNames;
import java.util.List;
import java.util.function.Consumer;

/**
 * Counts and logs the keys that were imported paused and have had no request since. No replica
 * holds them, so each has a marker object from its import until its first takeover.
 */
final class PausedImportMonitor {
  private static final long IDLE_POLL_NANOS = SECONDS.toNanos(60);
  private static final long POLL_NANOS = SECONDS.toNanos(10);

  private int markerCount;
  private int pollCount;
  private boolean isCountTruncated;
  private boolean isDeleting;

  PausedImportMonitor(Metrics metrics) {
    metrics.getProblems().setSource("paused imports", this::listProblems);
    metrics.setGauge("paused_imported_keys", () -> markerCount);
  }

  /** Lists one page, so the count stops at its size. Repeats until the event loop closes. */
  void pollMarkers(ImportMarkers markers) {
    markers
        .store()
        .listPage(
            ObjectNames.PAUSE_MARKER_PREFIX,
            null,
            page -> {
              List<String> keys =
                  ObjectNames.parseMarkerNames(ObjectNames.PAUSE_MARKER_PREFIX, page.names());
              markerCount = keys.size();
              isCountTruncated = page.continuationToken() != null;
              markers
                  .scheduler()
                  .schedule(
                      keys.isEmpty() ? IDLE_POLL_NANOS : POLL_NANOS, () -> pollMarkers(markers));
              if (!keys.isEmpty() && !isDeleting) {
                isDeleting = true;
                deleteStaleMarkers(
                    markers,
                    keys,
                    Math.floorMod(pollCount++, keys.size()),
                    () -> isDeleting = false);
              }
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

  /**
   * A marker outlives its takeover if that replica crashed, if the import had a conflict, or if
   * format 1 paused the key. Stops at the first marker that is needed.
   */
  private static void deleteStaleMarkers(
      ImportMarkers markers, List<String> keys, int index, Runnable onDone) {
    if (index == keys.size()) {
      onDone.run();
      return;
    }
    markers.deleteStalePauseMarker(
        keys.get(index),
        deleted -> deleteStaleMarkers(markers, keys, deleted ? index + 1 : keys.size(), onDone));
  }
}
