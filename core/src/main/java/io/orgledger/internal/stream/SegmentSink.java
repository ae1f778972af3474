package io.orgledger.internal.stream;

import java.util.List;
import java.util.function.Consumer;

/** Saves the segments of one stream, in the regional bucket or in a quorum of zonal ones. */
interface SegmentSink {
  StreamTier getTier();

  /** Returns the value of {@code AttachmentId.zonal_set_id}. */
  long getZonalSetId();

  /** Returns the markers that a root must name from now on (rule 28). */
  List<Long> getMarkerNumbers();

  /** Never deletes these markers, one for each bucket, since a root may name them at any time. */
  void retainMarkers(List<Long> numbers);

  /** Stores the reservation of {@code block} (rule 21), and returns its name. */
  String putReservation(long block, Runnable onStored);

  /**
   * Creates the slot unless it is occupied (rule 14). A zonal slot can be reported as fenced after
   * it was reported as saved.
   */
  void appendSegment(SegmentPut segment, Consumer<SlotStore.AppendResult> callback);

  /** Ends the appends that may never get an outcome. No root may need their slots. */
  void abandonAppends();

  /** Returns the stream's segments in each bucket that is not destroyed. */
  List<StoredSegments> getBuckets();

  /** Returns false if the stream should end, since a new one would save more reliably. */
  boolean isIntact();

  /** Returns whether the log should write no stream, since it cannot delete regional segments. */
  boolean isDeletionDenied();
}
