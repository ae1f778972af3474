package io.orgledger.internal.stream;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the streams of one log share of one zonal bucket: its markers, health and sweeps. */
final class ZonalBucketWriter {
  private final long logId;
  private final Lifetime lifetime = new Lifetime();
  private final StoreClient client;
  private final MarkerWriter markers;
  private final SlotSweeper sweeper;
  private final Map<Long, StoredSegments> segmentsByStream = new HashMap<>();
  private final List<Runnable> sweepCallbacks = new ArrayList<>();
  private boolean isDeclared;

  ZonalBucketWriter(
      long logId, StoreClient regional, ZonalSet set, int index, Runnable onDataLoss) {
    this.logId = logId;
    client = regional.createZonalClient(set, index).createScopedClient(lifetime::isActive);
    markers =
        new MarkerWriter(logId, index, regional.openZonalBucket(set, index), client, onDataLoss);
    sweeper = new SlotSweeper(logId, client);
  }

  MarkerWriter getMarkers() {
    return markers;
  }

  StoredSegments openStream(long streamNumber) {
    segmentsByStream.values().removeIf(StoredSegments::isCollected);
    var segments = new StoredSegments(logId, streamNumber, new SlotStore(client), sweeper);
    segmentsByStream.put(streamNumber, segments);
    return segments;
  }

  /** Returns whether new segments should be put in this bucket. */
  boolean isUsable() {
    return !isDeclared && markers.getChain() != null && getFailure() == null;
  }

  /** Returns why the bucket gets no segments, or null if none of its requests has failed. */
  @Nullable String getFailure() {
    for (StoredSegments segments : segmentsByStream.values()) {
      if (segments.isDeletionDenied()) {
        return "it denies deletions";
      }
    }
    return markers.getFailure();
  }

  boolean isDeclared() {
    return isDeclared;
  }

  /** Returns whether the bucket is declared destroyed, and gets no further request. */
  boolean isDestroyed() {
    return !lifetime.isActive();
  }

  /**
   * Ends the puts of segments, since an operator has stated that the contents are gone (rule 32).
   * If the bucket {@code mayHaveSegments}, which can be later than that statement, their collection
   * continues until it fails.
   */
  void markDeclared(boolean mayHaveSegments) {
    isDeclared = true;
    if (!isDestroyed() && (!mayHaveSegments || getFailure() != null)) {
      lifetime.close();
      List.copyOf(sweepCallbacks).forEach(this::finishSweep);
    }
  }

  /** Runs {@code onEnded} after a sweep that begins now, or once the bucket is destroyed. */
  void sweepSlots(Runnable onEnded) {
    if (isDestroyed()) {
      onEnded.run();
    } else {
      sweepCallbacks.add(onEnded);
      sweeper.sweepSlots(() -> finishSweep(onEnded));
    }
  }

  private void finishSweep(Runnable onEnded) {
    if (sweepCallbacks.remove(onEnded)) {
      onEnded.run();
    }
  }
}
