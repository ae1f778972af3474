package io.orgledger.internal.stream;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.SegmentPart;
import io.orgledger.internal.proto.StreamAppend;
import io.orgledger.internal.proto.StreamBatch;
import java.util.ArrayDeque;
import java.util.List;

/** A stream writer's record of one attached log: its pin, and the batches that its root lacks. */
final class Attachment {
  final AttachmentId id;
  final long logId;
  int writesPerSecond;
  long lastMessageNanos;
  boolean closed;
  boolean readingRoot;

  private final MemoryBudget.Reservation reservation;
  private final ArrayDeque<StreamBatch> batches = new ArrayDeque<>();

  /** The last elements of {@link #batches}. */
  private final ArrayDeque<StreamBatch> unsavedBatches = new ArrayDeque<>();

  private long pinnedSlot;
  private long lastReceivedBatch;
  private long lastPutBatch;
  private long lastSavedBatch;

  Attachment(AttachmentId id, long logId, long pinnedSlot, MemoryBudget.Reservation reservation) {
    this.id = id;
    this.logId = logId;
    this.pinnedSlot = pinnedSlot;
    this.reservation = reservation;
  }

  /** Accepts the batches that are contiguous with a saved root; false if memory is lacking. */
  boolean tryAppend(StreamAppend append) {
    long rootLastBatch = append.getRootLastBatch();
    pinnedSlot = Math.max(pinnedSlot, append.getRootStartSlot());
    lastReceivedBatch = Math.max(lastReceivedBatch, rootLastBatch);
    markSaved(rootLastBatch);
    while (!batches.isEmpty() && batches.element().getNumber() <= rootLastBatch) {
      reservation.resize(reservation.getByteCount() - batches.remove().getSerializedSize());
    }
    for (StreamBatch batch : append.getBatchesList()) {
      if (batch.getNumber() == lastReceivedBatch + 1) {
        if (!reservation.tryResize(reservation.getByteCount() + batch.getSerializedSize())) {
          return false;
        }
        lastReceivedBatch = batch.getNumber();
        batches.add(batch);
        unsavedBatches.add(batch);
      }
    }
    return true;
  }

  void markSaved(long batchNumber) {
    lastSavedBatch = Math.max(lastSavedBatch, batchNumber);
    unsavedBatches.removeIf(batch -> batch.getNumber() <= batchNumber);
  }

  /** Returns whether the next segment would have a batch that no earlier one has. */
  boolean hasNewBatch() {
    return hasSegmentPart() && lastReceivedBatch > lastPutBatch;
  }

  boolean hasSegmentPart() {
    return !closed && !unsavedBatches.isEmpty();
  }

  /** Returns every received batch that is not known to be saved (rule 14). */
  SegmentPart takeSegmentPart() {
    SegmentPart.Builder part =
        SegmentPart.newBuilder().setLogId(logId).setAttachmentNumber(id.getNumber());
    part.addAllBatches(unsavedBatches);
    lastPutBatch = lastReceivedBatch;
    return part.build();
  }

  /** Returns the size of the batches that are in a put and unconfirmed. */
  long getBytesInFlight() {
    long byteCount = 0;
    for (StreamBatch batch : unsavedBatches) {
      byteCount += batch.getNumber() <= lastPutBatch ? batch.getSerializedSize() : 0;
    }
    return byteCount;
  }

  /** Returns the batches after the latest reported root, saved or not (rule 16). */
  List<StreamBatch> getReceivedBatches() {
    return List.copyOf(batches);
  }

  long getPinnedSlot() {
    return pinnedSlot;
  }

  long getLastSavedBatch() {
    return lastSavedBatch;
  }

  void releaseMemory() {
    reservation.release();
  }
}
