package io.orgledger.internal.stream;

import static io.orgledger.internal.store.ZonalSets.BUCKET_COUNT;
import static io.orgledger.internal.store.ZonalSets.QUORUM_SIZE;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalNames;
import io.orgledger.internal.store.ZonalSets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The three zonal buckets in which one log may write streams. They become usable at feature level
 * 3, once their record is stored and two of them have a marker.
 */
final class ZonalTier {
  private static final Logger LOGGER = LoggerFactory.getLogger(ZonalTier.class);

  /** A log that writes no stream renews its markers once a minute. */
  private static final int IDLE_MARKER_TICKS = 120;

  /** The record is read this often for an operator's statement. */
  private static final int RECORD_POLL_TICKS = 10;

  private final long logId;
  private final Scheduler scheduler;
  private final StoreClient store;
  private final ZonalSet set;
  private final long setId;
  private final Runnable onDataLoss;
  private final Metrics.Counter dataLossCount;

  /** Empty until the record is stored. */
  private final List<ZonalBucketWriter> buckets = new ArrayList<>();

  /** The reservations that wait for the log's reference to the set. */
  private final List<Runnable> referenceCallbacks = new ArrayList<>();

  /** The buckets whose endpoint is, or has been, in the record. Only those count as usable. */
  private final BitSet recordedIndexes = new BitSet();

  private boolean accessingRecord;
  private boolean hasStream;
  private boolean hasReference;
  private long tickCount;

  /** {@code onDataLoss} runs when a bucket turns out to lack a marker. */
  ZonalTier(
      long logId,
      Scheduler scheduler,
      StoreClient store,
      ZonalSet set,
      Metrics metrics,
      Runnable onDataLoss) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.store = store;
    this.set = set;
    this.onDataLoss = onDataLoss;
    setId = ZonalSets.computeId(set);
    dataLossCount = metrics.getCounter("zonal_data_losses_total");
    metrics.setGauge("zonal_usable_buckets", this::countUsableBuckets);
    metrics.getProblems().setSource("zonal", this::listProblems);
    registerSet();
  }

  private void registerSet() {
    if (accessingRecord || !store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      return;
    }
    accessingRecord = true;
    ZonalSets.registerSet(
        store,
        set,
        stored -> {
          for (int index = 0; index < BUCKET_COUNT; index++) {
            int bucketIndex = index;
            buckets.add(
                new ZonalBucketWriter(logId, store, set, index, () -> reportLoss(bucketIndex)));
          }
          applyRecord(stored);
          renewMarkers(/* includesWorking= */ true);
        });
  }

  private void applyRecord(ZonalSet stored) {
    accessingRecord = false;
    for (int index = 0; index < BUCKET_COUNT; index++) {
      if (stored.getBuckets(index).getEndpoint().equals(set.getBuckets(index).getEndpoint())) {
        recordedIndexes.set(index);
      }
      if (stored.getBuckets(index).getDestroyed()) {
        buckets.get(index).markDeclared(/* mayHaveSegments= */ hasStream);
      }
    }
  }

  private void reportLoss(int index) {
    dataLossCount.increment();
    LOGGER.warn(
        "zonal bucket {} has lost a marker of log {}; only later streams use it",
        ZonalSets.describeBucket(set.getBuckets(index)),
        Long.toHexString(logId));
    buckets.get(index).getMarkers().putNextMarker();
    if (hasStream) {
      // A bucket that has returned with old data has deleted segments again, also erased ones.
      buckets.get(index).sweepSlots(() -> {});
    }
    onDataLoss.run();
  }

  /** Returns whether a new stream could save its segments here. */
  boolean isUsable() {
    return countUsableBuckets() >= QUORUM_SIZE;
  }

  private long countUsableBuckets() {
    return recordedIndexes.stream().filter(index -> buckets.get(index).isUsable()).count();
  }

  SegmentSink createSink(long streamNumber) {
    if (!hasStream) {
      hasStream = true;
      store.put(
          ZonalNames.getSetReferenceName(logId, setId),
          ByteString.EMPTY,
          () -> {
            hasReference = true;
            referenceCallbacks.forEach(Runnable::run);
            referenceCallbacks.clear();
          });
    }
    renewMarkers(/* includesWorking= */ true);
    return new QuorumSink(logId, streamNumber, setId, scheduler, buckets, this::putReservation);
  }

  /** The recoverer finds the buckets of a reservation by the reference. */
  private void putReservation(String name, Runnable onStored) {
    store.put(
        name,
        ByteString.EMPTY,
        () -> {
          if (hasReference) {
            onStored.run();
          } else {
            referenceCallbacks.add(onStored);
          }
        });
  }

  /**
   * Renews the markers, and deletes the earlier ones.
   *
   * @param pinnedMarkers the lowest marker of each bucket that a stored root may name
   */
  void runTick(boolean isWriting, IntToLongFunction pinnedMarkers) {
    tickCount++;
    if (buckets.isEmpty()) {
      registerSet();
      return;
    }
    for (int index = 0; index < BUCKET_COUNT; index++) {
      if (!buckets.get(index).isDestroyed()) {
        buckets.get(index).getMarkers().deleteMarkers(pinnedMarkers.applyAsLong(index));
      }
    }
    renewMarkers(isWriting || tickCount % IDLE_MARKER_TICKS == 0);
    recordNextEndpoint();
    if (tickCount % RECORD_POLL_TICKS == 0 && !accessingRecord) {
      accessingRecord = true;
      ZonalSets.readSet(store, setId, stored -> applyRecord(stored == null ? set : stored));
    }
  }

  /** Other processes use the recorded endpoints, so only one that has a marker replaces them. */
  private void recordNextEndpoint() {
    for (int index = 0; index < BUCKET_COUNT && !accessingRecord; index++) {
      if (!recordedIndexes.get(index) && buckets.get(index).isUsable()) {
        accessingRecord = true;
        ZonalSets.replaceEndpoint(
            store,
            set,
            index,
            stored -> {
              applyRecord(stored);
              recordNextEndpoint();
            });
      }
    }
  }

  private void renewMarkers(boolean includesWorking) {
    for (ZonalBucketWriter bucket : buckets) {
      if (!bucket.isDestroyed() && (includesWorking || bucket.getMarkers().needsRetry())) {
        bucket.getMarkers().putNextMarker();
      }
    }
  }

  /** Runs {@code onEnded} after a sweep of all three buckets (rule 32). */
  void sweepSlots(Runnable onEnded) {
    if (!hasStream) {
      onEnded.run();
      return;
    }
    // A sweep that fails makes the markers fail too, which ends the wait for a declared bucket.
    renewMarkers(/* includesWorking= */ true);
    int[] pendingCount = {BUCKET_COUNT};
    for (ZonalBucketWriter bucket : buckets) {
      bucket.sweepSlots(
          () -> {
            if (--pendingCount[0] == 0) {
              onEnded.run();
            }
          });
    }
  }

  private void listProblems(Consumer<Problem> sink) {
    if (!store.isActive()) {
      return;
    }
    if (!store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      sink.accept(
          new Problem(
              Problem.Kind.ZONAL_BUCKET,
              null,
              "the zonal buckets are unused below feature level 3"));
    }
    for (int index = 0; index < buckets.size(); index++) {
      ZonalBucketWriter bucket = buckets.get(index);
      String failure =
          bucket.isDeclared() ? "it is declared destroyed, so replace it" : bucket.getFailure();
      if (failure != null) {
        String description = ZonalSets.describeBucket(set.getBuckets(index));
        sink.accept(
            new Problem(
                Problem.Kind.ZONAL_BUCKET,
                null,
                "zonal bucket " + description + " gets no segments: " + failure));
      }
    }
  }
}
