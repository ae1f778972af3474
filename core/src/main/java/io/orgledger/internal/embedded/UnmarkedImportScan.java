package io.orgledger.internal.embedded;

import com.google.protobuf.ByteString;
import io.orgledger.api.Empty;
import io.orgledger.api.KeyPage;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads every key of a cluster that an earlier release created, or that was promoted without its
 * primary, once, to find the imported keys that lack a marker, or need a holder for an erasure. One
 * replica runs it. {@link ObjectNames#IMPORT_SCAN} has its cursor, and is empty at the end.
 */
record UnmarkedImportScan(ImportMarkers markers) {
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int PAGE_SIZE = 100;

  void continueScan() {
    if (!markers.isTarget(ObjectNames.IMPORT_SCAN)) {
      markers.scheduler().schedule(RETRY_NANOS, this::continueScan);
      return;
    }
    markers
        .store()
        .get(
            GetRequest.of(ObjectNames.IMPORT_SCAN),
            result -> {
              String cursor = result instanceof Found found ? found.body().toStringUtf8() : null;
              if (cursor == null || !cursor.isEmpty()) {
                scanPage(cursor);
              }
            });
  }

  private void scanPage(@Nullable String cursor) {
    CompletableFuture<KeyPage> listing;
    try {
      listing = markers.replica().getStoreReader().listKeys(cursor, PAGE_SIZE);
    } catch (IllegalArgumentException damagedCursor) {
      scanPage(null);
      return;
    }
    var unused =
        listing
            .thenCompose(
                page ->
                    CompletableFuture.allOf(
                        page.keys().stream()
                            .map(this::inspectKey)
                            .toArray(CompletableFuture<?>[]::new)))
            .whenComplete(
                (none, failure) ->
                    markers
                        .scheduler()
                        .execute(
                            () -> {
                              if (failure == null) {
                                markers
                                    .store()
                                    .put(
                                        ObjectNames.IMPORT_SCAN,
                                        ByteString.copyFromUtf8(
                                            Objects.requireNonNullElse(
                                                listing.join().nextCursor(), "")),
                                        this::continueScan);
                              } else {
                                markers.scheduler().schedule(RETRY_NANOS, this::continueScan);
                              }
                            }));
  }

  private CompletableFuture<?> inspectKey(String key) {
    return CompletableFuture.allOf(
        runQuery(key, ScheduleStatus.QUERY, status -> status),
        runQuery(
            key,
            ScheduleStatus.ERASED_RESULTS_QUERY,
            hasResults -> hasResults ? ScheduleStatus.SCHEDULED : ScheduleStatus.IDLE));
  }

  /**
   * Fails if the page must be repeated. A damaged key, which fsck reports, is skipped. One whose
   * read times out is left to {@link DueImportMonitor}, so that it delays no later page.
   */
  private <R> CompletableFuture<?> runQuery(
      String key, Query<Empty, R> query, Function<R, ScheduleStatus> toStatus) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    var unused =
        markers
            .replica()
            .queryWithoutTakeover(key, query, Empty.INSTANCE)
            .whenComplete(
                (result, failure) -> {
                  R value = failure == null ? result.value() : null;
                  if (value != null) {
                    ScheduleStatus status = toStatus.apply(value);
                    markers.scheduler().execute(() -> repairKey(key, status, done));
                  } else if (failure == null && result.status() == QueryResult.Status.REJECTED) {
                    done.complete(null);
                  } else if (failure != null
                      && failure.getCause() instanceof OrgledgerException cause
                      && cause.isLimitedToKey()) {
                    if (cause.getReason() == OrgledgerException.Reason.CORRUPT) {
                      done.complete(null);
                    } else {
                      markers.scheduler().execute(() -> putDueMarker(key, done));
                    }
                  } else {
                    done.cancel(false);
                  }
                });
    return done;
  }

  private void putDueMarker(String key, CompletableFuture<Void> done) {
    markers
        .store()
        .put(ObjectNames.getDueMarkerName(key), ByteString.EMPTY, () -> done.complete(null));
  }

  private void repairKey(String key, ScheduleStatus status, CompletableFuture<Void> done) {
    switch (status) {
      case PAUSED_UNCOUNTED ->
          markers
              .store()
              .put(
                  ObjectNames.getPauseMarkerName(key), ByteString.EMPTY, () -> done.complete(null));
      case PAUSED -> markers.deleteStalePauseMarker(key, deleted -> done.complete(null));
      case SCHEDULED ->
          markers.acquireKey(
              key,
              heldStatus -> {
                if (heldStatus == null) {
                  putDueMarker(key, done);
                } else {
                  done.complete(null);
                }
              });
      case EMPTY, IDLE -> done.complete(null);
    }
  }
}
