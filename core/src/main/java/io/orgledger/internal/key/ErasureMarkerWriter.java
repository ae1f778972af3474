package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.history.ErasureMarkers;
import io.orgledger.internal.log.LogWriter;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stores the {@linkplain ErasureMarkers marker} of each pending erasure, and delays the key's
 * answers until then (safety rule 52). The marker follows the save, since it would otherwise hide
 * the records before an erasure that never happens.
 */
final class ErasureMarkerWriter {
  /** An accepted loss of zonal buckets can drop an erasure that no root has (safety rule 64). */
  private static final long ROOT_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private final LogWriter log;
  private final StoreClient store;

  /** The markers that are not stored yet, by the version of their erasure, with their answers. */
  private final Map<HeldKey, Map<Long, List<Runnable>>> pendingMarkersByKey = new HashMap<>();

  /** {@code store} must end with {@code log}. */
  ErasureMarkerWriter(LogWriter log, StoreClient store) {
    this.log = log;
    this.store = store;
  }

  /** Puts the marker of {@code erasure} once that is saved. */
  void addErasure(HeldKey held, ErasureMark erasure) {
    if (erasure.getChangeTime() == 0 || !store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
      return;
    }
    var pendingMarkers = pendingMarkersByKey.computeIfAbsent(held, unused -> new HashMap<>());
    List<Runnable> answers = new ArrayList<>();
    if (pendingMarkers.putIfAbsent(erasure.getVersion(), answers) != null) {
      return;
    }
    String name =
        new ErasureMarkers.Marker(held.getKey(), erasure.getChangeTime())
            .getObjectName(ObjectNames.ERASURE_MARKER_PREFIX);
    Runnable onStored =
        () -> {
          pendingMarkers.remove(erasure.getVersion());
          if (pendingMarkers.isEmpty()) {
            pendingMarkersByKey.remove(held);
          }
          answers.forEach(Runnable::run);
        };
    held.getListing()
        .runAfterSave(
            erasure.getVersion(),
            () ->
                log.runAfterRegionalSave(
                    ROOT_DELAY_NANOS, () -> store.put(name, ByteString.EMPTY, onStored)));
  }

  /** Returns a task that runs {@code answer} after the marker of any erasure that it can show. */
  Runnable delayAnswer(HeldKey held, Runnable answer) {
    KeyState state = held.getListing().getState();
    if (state == null || !state.isErasurePending()) {
      return answer;
    }
    long version = state.getErasure().getVersion();
    return () -> {
      var pendingMarkers = pendingMarkersByKey.get(held);
      List<Runnable> answers = pendingMarkers == null ? null : pendingMarkers.get(version);
      if (answers == null) {
        answer.run();
      } else {
        answers.add(answer);
      }
    };
  }
}
