package io.orgledger.internal.stream;

import io.orgledger.internal.store.ObjectNames;
import java.util.List;
import java.util.function.Consumer;

/** Saves each segment as one object of the regional bucket. */
final class RegionalSink implements SegmentSink {
  private final long logId;
  private final long streamNumber;
  private final SlotStore slots;
  private final StoredSegments segments;

  RegionalSink(long logId, long streamNumber, SlotStore slots, SlotSweeper sweeper) {
    this.logId = logId;
    this.streamNumber = streamNumber;
    this.slots = slots;
    segments = new StoredSegments(logId, streamNumber, slots, sweeper);
  }

  @Override
  public StreamTier getTier() {
    return StreamTier.REGIONAL;
  }

  @Override
  public long getZonalSetId() {
    return 0;
  }

  @Override
  public List<Long> getMarkerNumbers() {
    return List.of();
  }

  @Override
  public void retainMarkers(List<Long> numbers) {}

  @Override
  public String putReservation(long block, Runnable onStored) {
    String name = ObjectNames.getReservationName(logId, streamNumber, block);
    slots.putReservation(name, onStored);
    return name;
  }

  @Override
  public void appendSegment(SegmentPut segment, Consumer<SlotStore.AppendResult> callback) {
    segments.appendSegment(segment, callback);
  }

  /** The log cannot continue without this bucket, so each append gets an outcome. */
  @Override
  public void abandonAppends() {}

  @Override
  public List<StoredSegments> getBuckets() {
    return List.of(segments);
  }

  @Override
  public boolean isIntact() {
    return !isDeletionDenied();
  }

  @Override
  public boolean isDeletionDenied() {
    return segments.isDeletionDenied();
  }
}
