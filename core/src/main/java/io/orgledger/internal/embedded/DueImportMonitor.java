package io.orgledger.internal.embedded;

import com.google.protobuf.ByteString;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.transfer.DueIndexClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the due markers of this replica's share of the keys. A key that was imported idle gets
 * its entry in the due index. Any other is taken over: one that was imported below feature level 3,
 * has had a holder since, or that {@link UnmarkedImportScan} could not read.
 */
record DueImportMonitor(ImportMarkers markers, DueIndexClient index) {
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int BATCH_SIZE = 64;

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
                replaceMarkers(
                    ObjectNames.parseMarkerNames(ObjectNames.DUE_MARKER_PREFIX, page.names())
                        .stream()
                        .filter(markers::isTarget)
                        .toList(),
                    page.continuationToken()));
  }

  private void replaceMarkers(List<String> keys, @Nullable String nextToken) {
    if (keys.isEmpty() && nextToken == null) {
      markers.scheduler().schedule(POLL_NANOS, this::pollMarkers);
    } else if (keys.isEmpty()) {
      listMarkers(nextToken);
    }
    int batchSize = Math.min(BATCH_SIZE, keys.size());
    int[] pendingCount = {batchSize};
    List<String> indexedMarkerNames = new ArrayList<>();
    for (String key : keys.subList(0, batchSize)) {
      replaceMarker(
          key,
          isIndexed -> {
            if (isIndexed) {
              indexedMarkerNames.add(ObjectNames.getDueMarkerName(key));
            }
            if (--pendingCount[0] == 0) {
              markers.store().deleteGarbage(indexedMarkerNames);
              replaceMarkers(keys.subList(batchSize, keys.size()), nextToken);
            }
          });
    }
  }

  /** Reports whether the key's entry is saved, so that the caller must delete the marker. */
  private void replaceMarker(String key, Consumer<Boolean> callback) {
    markers
        .store()
        .getWhile(
            () -> false,
            HeadPrefix.createRequest(key),
            result -> {
              Head head = ImportMarkers.findSmallHead(key, result);
              // The marker of a key without a due time is that of an import which will replace the
              // head.
              if (head != null
                  && head.getIdle().getWakeMillis() != 0
                  && head.getSnapshot().getBuffer().getNextDueMillis() != 0) {
                index.addEntry(DueIndex.createEntry(key, head.getIdle()), callback);
              } else {
                markers.acquireKey(
                    key,
                    status -> {
                      deleteMarkerIfHeld(key, status);
                      callback.accept(false);
                    });
              }
            });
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
