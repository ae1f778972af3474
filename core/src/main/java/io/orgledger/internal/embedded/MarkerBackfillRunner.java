package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.direct.MarkerBackfill;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.head.CreationMarkers;
import io.orgledger.internal.store.ObjectNames;

/** Runs the {@link MarkerBackfill} on one replica, once the feature level allows it. */
record MarkerBackfillRunner(ImportMarkers markers, StoreWorkers workers) {
  private static final long POLL_NANOS = SECONDS.toNanos(10);

  /** Longer than other replicas take to learn of the level, until which they put no markers. */
  private static final long START_DELAY_NANOS = SECONDS.toNanos(30);

  void waitForFeatureLevel() {
    if (CreationMarkers.isEnabled(markers.store())) {
      markers.scheduler().schedule(START_DELAY_NANOS, this::continueBackfill);
    } else {
      markers.scheduler().schedule(POLL_NANOS, this::waitForFeatureLevel);
    }
  }

  private void continueBackfill() {
    if (!markers.isTarget(ObjectNames.CREATION_MARKER_SCAN)) {
      markers.scheduler().schedule(POLL_NANOS, this::continueBackfill);
      return;
    }
    var unused =
        MarkerBackfill.markNextPage(workers)
            .whenComplete(
                (isComplete, failure) -> {
                  if (failure != null || !isComplete) {
                    long delayNanos = failure == null ? 0 : POLL_NANOS;
                    markers
                        .scheduler()
                        .execute(
                            () -> markers.scheduler().schedule(delayNanos, this::continueBackfill));
                  }
                });
  }
}
