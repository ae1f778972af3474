package io.orgledger.internal.stream;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.SegmentPart;
import io.orgledger.internal.proto.StreamAppend;
import io.orgledger.internal.proto.StreamBatch;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A stream writer's record of one attached log: its pin, and the batches that its root lacks.
 *
 * <ul>
 *   <li>OPEN to CLOSED: a holder or sealer requests it, the holder lags, or the stream ends.
 *   <li>CLOSED to READING_ROOT: the writer starts a read of the log's root.
 *   <li>READING_ROOT to CLOSED: that root is damaged, or still names the attachment.
 *   <li>READING_ROOT to UNPINNED: that root does not name the attachment (rule 18).
 * </ul>
 *
 * <p>In every state, {@code rootLastBatch <= lastSavedBatch <= lastReceivedBatch} and {@code
 * lastPutBatch <= lastReceivedBatch}. None of these numbers decreases, nor does the pin.
 */
final class Attachment {
  private enum State {
    OPEN,
    CLOSED,
    READING_ROOT,
    UNPINNED;

    boolean allowsTransitionTo(State next) {
      return switch (next) {
        case OPEN -> false;
        case CLOSED -> this == OPEN || this == READING_ROOT;
        case READING_ROOT -> this == CLOSED;
        case UNPINNED -> this == READING_ROOT;
      };
    }
  }

  final AttachmentId id;
  final long logId;
  final BatchTimes times = new BatchTimes();
  int writesPerSecond;
  long lastMessageNanos;

  /** Whether the latest slot had a new batch of this attachment. */
  boolean isBatchExpected = true;

  private final MemoryBudget.Reservation reservation;

  /** The batches in {@code (rootLastBatch, lastReceivedBatch]}. */
  private final ArrayDeque<StreamBatch> batches = new ArrayDeque<>();

  /** The batches in {@code (lastSavedBatch, lastReceivedBatch]}. */
  private final ArrayDeque<StreamBatch> unsavedBatches = new ArrayDeque<>();

  private State state = State.OPEN;

  /** The first slot that a stored root of the log may need. */
  private long pinnedSlot;

  /** For each zonal bucket, the lowest marker that a stored root of the log may name. */
  private List<Long> pinnedMarkers;

  /** Whether an append has shown that a root with this attachment is saved. */
  private boolean hasAppend;

  /** The last batch of the latest saved root that the holder has reported. */
  private long rootLastBatch;

  /** A root or confirmed segments have saved all batches up to this one. */
  private long lastSavedBatch;

  /** The newest batch of any segment that has been sent. */
  private long lastPutBatch;

  /** The reported root and the received batches have all batches up to this one. */
  private long lastReceivedBatch;

  Attachment(
      AttachmentId id,
      long logId,
      long pinnedSlot,
      List<Long> pinnedMarkers,
      MemoryBudget.Reservation reservation) {
    this.pinnedMarkers = pinnedMarkers;
    this.id = id;
    this.logId = logId;
    this.pinnedSlot = pinnedSlot;
    this.reservation = reservation;
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  void close() {
    setState(State.CLOSED);
  }

  /** Returns whether the attachment is closed, and no read of its log's root is running. */
  boolean needsRootRead() {
    return state == State.CLOSED;
  }

  void startRootRead() {
    setState(State.READING_ROOT);
  }

  /** Keeps the pin after a read that does not show the log detached. */
  void keepPin() {
    setState(State.CLOSED);
  }

  /** Ends the pin, given the {@code root} that was read after the close. */
  void unpin(Root root) {
    checkInvariant(
        !root.getAttachment().equals(id),
        "rule 18: the pin of attachment %d ends, but the root of log %016x names it",
        id.getNumber(),
        logId);
    setState(State.UNPINNED);
    releaseMemory();
  }

  /** Accepts the batches that are contiguous with a saved root; false if memory is lacking. */
  boolean tryAppend(StreamAppend append) {
    checkInvariant(
        isOpen(), "rule 16: attachment %d accepts an append in state %s", id.getNumber(), state);
    hasAppend = true;
    rootLastBatch = Math.max(rootLastBatch, append.getRootLastBatch());
    pinnedSlot = Math.max(pinnedSlot, append.getRootStartSlot());
    pinnedMarkers = StreamFormat.mergeMarkers(pinnedMarkers, append.getRootMarkerNumbersList());
    lastReceivedBatch = Math.max(lastReceivedBatch, rootLastBatch);
    while (!batches.isEmpty() && batches.element().getNumber() <= rootLastBatch) {
      reservation.resize(reservation.getByteCount() - batches.remove().getSerializedSize());
    }
    markSaved(rootLastBatch);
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
    checkIndexes();
    return true;
  }

  void markSaved(long batchNumber) {
    lastSavedBatch = Math.max(lastSavedBatch, batchNumber);
    unsavedBatches.removeIf(batch -> batch.getNumber() <= batchNumber);
    checkIndexes();
  }

  /** Returns whether the next segment would have a batch that no earlier one has. */
  boolean hasNewBatch() {
    return hasSegmentPart() && lastReceivedBatch > lastPutBatch;
  }

  boolean hasSegmentPart() {
    return isOpen() && !unsavedBatches.isEmpty();
  }

  /** Returns every received batch that is not known to be saved (rule 14). */
  SegmentPart takeSegmentPart() {
    SegmentPart.Builder part =
        SegmentPart.newBuilder().setLogId(logId).setAttachmentNumber(id.getNumber());
    part.addAllBatches(unsavedBatches);
    lastPutBatch = lastReceivedBatch;
    checkInvariant(
        state == State.OPEN && part.getBatchesCount() == lastReceivedBatch - lastSavedBatch,
        "rule 14: a segment has %d of the unsaved batches (%d, %d] of attachment %d in state %s",
        part.getBatchesCount(),
        lastSavedBatch,
        lastReceivedBatch,
        id.getNumber(),
        state);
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
    List<StreamBatch> received = List.copyOf(batches);
    checkInvariant(
        !isOpen() && received.size() == lastReceivedBatch - rootLastBatch,
        "rule 16: a close returns %d of the batches (%d, %d] of attachment %d in state %s",
        received.size(),
        rootLastBatch,
        lastReceivedBatch,
        id.getNumber(),
        state);
    return received;
  }

  long getPinnedSlot() {
    return pinnedSlot;
  }

  /** Returns {@link Long#MAX_VALUE} in a regional stream. */
  long getPinnedMarker(int bucketIndex) {
    return pinnedMarkers.isEmpty() ? Long.MAX_VALUE : pinnedMarkers.get(bucketIndex);
  }

  /** Returns the markers of the grant while the root that attaches may still be in flight. */
  List<Long> getUnconfirmedMarkers() {
    return hasAppend ? List.of() : pinnedMarkers;
  }

  long getLastSavedBatch() {
    return lastSavedBatch;
  }

  void releaseMemory() {
    reservation.release();
  }

  private void checkIndexes() {
    checkInvariant(
        rootLastBatch <= lastSavedBatch
            && lastPutBatch <= lastReceivedBatch
            && batches.size() == lastReceivedBatch - rootLastBatch
            && unsavedBatches.size() == lastReceivedBatch - lastSavedBatch,
        "rule 13: attachment %d has a gap: root=%d saved=%d put=%d received=%d batchCount=%d unsavedCount=%d",
        id.getNumber(),
        rootLastBatch,
        lastSavedBatch,
        lastPutBatch,
        lastReceivedBatch,
        batches.size(),
        unsavedBatches.size());
  }

  private void setState(State nextState) {
    checkInvariant(
        state.allowsTransitionTo(nextState),
        "rule 18: attachment %d cannot go from %s to %s",
        id.getNumber(),
        state,
        nextState);
    state = nextState;
  }
}
