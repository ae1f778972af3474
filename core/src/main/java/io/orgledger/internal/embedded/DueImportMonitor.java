package io.orgledger.internal.embedded;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Listed;
import io.orgledger.internal.store.RangeListing;
import io.orgledger.internal.transfer.DueIndexClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the due markers of this replica's range of key hashes. A key that was imported idle gets
 * its entry in the due index. Any other is taken over: one that was imported below feature level 3,
 * has had a holder since, or that {@link UnmarkedImportScan} could not read.
 */
final class DueImportMonitor {
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int READ_CONCURRENCY = 64;
  private static final int TAKEOVER_CONCURRENCY = 32;

  private final ImportMarkers markers;
  private final DueIndexClient index;
  private final ConcurrencyLimiter<String> reads;
  private final ConcurrencyLimiter<String> takeovers;

  private HashRange range = HashRange.ALL;

  // The current page of the listing.
  private final List<String> indexedMarkerNames = new ArrayList<>();
  private int pendingCount;
  private @Nullable String nextToken;

  DueImportMonitor(ImportMarkers markers, DueIndexClient index) {
    this.markers = markers;
    this.index = index;
    reads = new ConcurrencyLimiter<>(markers.scheduler(), READ_CONCURRENCY, this::readHead);
    takeovers =
        new ConcurrencyLimiter<>(markers.scheduler(), TAKEOVER_CONCURRENCY, this::acquireKey);
  }

  /** Repeats until the event loop closes. */
  void pollMarkers() {
    range = markers.findHashRange();
    if (range.start() == range.end()) {
      markers.scheduler().schedule(POLL_NANOS, this::pollMarkers);
      return;
    }
    // A range needs up to 30 listings, and one of all markers usually finds none.
    markers
        .store()
        .listPage(
            ObjectNames.DUE_MARKER_PREFIX,
            null,
            page -> {
              if (page.continuationToken() == null) {
                replaceMarkers(page);
              } else {
                listRange();
              }
            });
  }

  private void listRange() {
    new RangeListing(markers.store(), range)
        .listPage(ObjectNames.DUE_MARKER_PREFIX, nextToken, this::replaceMarkers);
  }

  private void replaceMarkers(Listed page) {
    List<String> keys =
        ObjectNames.parseMarkerNames(ObjectNames.DUE_MARKER_PREFIX, page.names()).stream()
            .filter(range::containsKey)
            .toList();
    nextToken = page.continuationToken();
    pendingCount = keys.size() + 1;
    keys.forEach(reads::submitTask);
    finishKey();
  }

  private void finishKey() {
    if (--pendingCount == 0) {
      markers.store().deleteGarbage(List.copyOf(indexedMarkerNames));
      indexedMarkerNames.clear();
      if (nextToken == null) {
        markers.scheduler().schedule(POLL_NANOS, this::pollMarkers);
      } else {
        listRange();
      }
    }
  }

  private void readHead(String key) {
    markers
        .store()
        .getWhile(
            () -> false,
            HeadPrefix.createRequest(key),
            result -> {
              reads.finishTask();
              Head head = ImportMarkers.findSmallHead(key, result);
              // The marker of a key without a due time is that of an import which will replace the
              // head.
              if (head != null
                  && head.getIdle().getWakeMillis() != 0
                  && head.getSnapshot().getBuffer().getNextDueMillis() != 0) {
                addEntry(key, head);
              } else {
                takeovers.submitTask(key);
              }
            });
  }

  private void addEntry(String key, Head head) {
    index.addEntry(
        DueIndex.createEntry(key, head.getIdle()),
        isSaved -> {
          if (isSaved) {
            indexedMarkerNames.add(ObjectNames.getDueMarkerName(key));
          }
          finishKey();
        });
  }

  private void acquireKey(String key) {
    markers.acquireKey(
        key,
        status -> {
          takeovers.finishTask();
          deleteMarkerIfHeld(key, status);
          finishKey();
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
