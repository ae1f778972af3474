package io.orgledger.internal.embedded;

import com.google.protobuf.ByteString;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.store.ObjectNames;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes over this replica's share of the keys that were imported with timers or outbox entries and
 * without a pause, or that {@link UnmarkedImportScan} could not read. Each has a marker until then.
 */
record DueImportMonitor(ImportMarkers markers) {
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int BATCH_SIZE = 32;

  /** Repeats until the event loop closes. */
  void pollMarkers() {
    listMarkers(null);
  }

  private void listMarkers(@Nullable String token) {
    markers
        .store()
        .listPage(
            ObjectNames.DUE_MARKER_PREFIX,
            token,
            page ->
                acquireKeys(
                    ObjectNames.parseMarkerNames(ObjectNames.DUE_MARKER_PREFIX, page.names())
                        .stream()
                        .filter(markers::isTarget)
                        .toList(),
                    page.continuationToken()));
  }

  private void acquireKeys(List<String> keys, @Nullable String nextToken) {
    if (keys.isEmpty() && nextToken == null) {
      markers.scheduler().schedule(POLL_NANOS, this::pollMarkers);
    } else if (keys.isEmpty()) {
      listMarkers(nextToken);
    }
    int batchSize = Math.min(BATCH_SIZE, keys.size());
    int[] pendingCount = {batchSize};
    for (String key : keys.subList(0, batchSize)) {
      markers.acquireKey(
          key,
          status -> {
            deleteMarkerIfHeld(key, status);
            if (--pendingCount[0] == 0) {
              acquireKeys(keys.subList(batchSize, keys.size()), nextToken);
            }
          });
    }
  }

  private void deleteMarkerIfHeld(String key, @Nullable ScheduleStatus status) {
    Runnable deleteMarker =
        () -> markers.store().deleteGarbage(List.of(ObjectNames.getDueMarkerName(key)));
    if (status == ScheduleStatus.PAUSED_UNCOUNTED) {
      markers.store().put(ObjectNames.getPauseMarkerName(key), ByteString.EMPTY, deleteMarker);
    } else if (status != null && status != ScheduleStatus.EMPTY) {
      // An empty key keeps the marker, which precedes the imported head.
      deleteMarker.run();
    }
  }
}
