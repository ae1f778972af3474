package io.orgledger.internal.stream;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.AttachReply;
import io.orgledger.internal.proto.AttachRequest;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.SegmentPart;
import io.orgledger.internal.proto.Slot;
import io.orgledger.internal.proto.StreamAppend;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.proto.StreamMessage;
import io.orgledger.internal.proto.StreamProgress;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills the slots of one stream with segments (rule 14), and deletes those below every pin (rule
 * 18).
 *
 * <ul>
 *   <li>OPEN to ENDED: a slot holds a tombstone, a segment is too large, the sink is not intact, or
 *       the host ends the stream. An ended stream grants no attachment and starts no slot, but
 *       still answers closes.
 *   <li>ENDED to COLLECTED: no pin, segment or reservation is left.
 * </ul>
 *
 * <p>Every slot in flight is at least {@code nextSlot - WINDOW}, and every slot that is removed is
 * below every pin.
 */
final class StreamWriter {
  /**
   * Bounds the upload rate of repeated batches: a put waits one interval for each multiple of this
   * size that it repeats (journal/bugs/fixed/commit/periods-of-stream-fallbacks.md).
   */
  private static final int REPEATED_BYTES_PER_INTERVAL = 192 << 10;

  /** Bounds the slots that a seal or a store read has to fetch. */
  private static final int MAX_PINNED_SLOT_COUNT = 1024;

  /**
   * A holder that is idle for one root interval detaches, so one that is silent for more is gone.
   */
  private static final int MAX_SILENT_ROOT_INTERVALS = 2;

  private enum State {
    OPEN,
    ENDED,
    COLLECTED;

    boolean allowsTransitionTo(State next) {
      return switch (next) {
        case OPEN -> false;
        case ENDED -> this == OPEN;
        case COLLECTED -> this == ENDED;
      };
    }
  }

  private final long logId;
  private final long streamNumber;
  private final Scheduler scheduler;
  private final StoreClient store;
  private final SegmentSink sink;
  private final SlotReservations reservations;
  private final SegmentPacer pacer;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final Metrics.Counter segmentCount;
  private final SlotClock clock;

  /** Null for a regional stream, whose interval follows the cost of its puts. */
  private final @Nullable DoubleSupplier cpuLoad;

  /** The attachments that have a pin, by number. */
  private final Map<Long, Attachment> attachments = new LinkedHashMap<>();

  /** The slots whose put has no outcome yet. */
  private final TreeSet<Long> slotsInFlight = new TreeSet<>();

  private long nextAttachmentNumber = 1;

  /** The slot of the next segment. Every earlier slot has had a put. */
  private long nextSlot;

  /** The lowest slot whose put has met a tombstone, or was abandoned. */
  private long firstUnsavedSlot = Long.MAX_VALUE;

  private Scheduler.@Nullable Cancellable putTimer;
  private State state = State.OPEN;

  StreamWriter(
      long logId,
      long streamNumber,
      Scheduler scheduler,
      StoreClient store,
      SegmentSink sink,
      Consumer<Runnable> confirmLogOpen,
      StreamPeers peers,
      StreamSettings settings,
      Metrics metrics) {
    this.logId = logId;
    this.streamNumber = streamNumber;
    this.scheduler = scheduler;
    this.store = store;
    this.peers = peers;
    this.settings = settings;
    segmentCount = metrics.getCounter("stream_segments_total");
    clock =
        new SlotClock(
            sink.getTier().getPutIntervalNanos(settings),
            settings.putIntervalNanos(),
            scheduler.getNanos());
    cpuLoad = sink.getTier() == StreamTier.ZONAL ? scheduler.createProcessLoadSampler() : null;
    pacer = new SegmentPacer(sink.getTier().getMinHedgeDelayNanos(settings), scheduler.getNanos());
    this.sink = sink;
    reservations = new SlotReservations(sink, store, confirmLogOpen);
    reserveSlots();
  }

  private void reserveSlots() {
    reservations.reserveAhead(
        nextSlot,
        () -> {
          schedulePut();
          if (!hasEnded()) {
            reserveSlots();
          }
        });
  }

  StreamTier getTier() {
    return sink.getTier();
  }

  /** Returns the reply that grants a new attachment, whose pin is the next slot (rule 13). */
  StreamMessage.Builder grantAttachment(
      AttachRequest request, MemoryBudget.Reservation reservation) {
    checkInvariant(
        state == State.OPEN,
        "rule 13: stream %d grants an attachment in state %s",
        streamNumber,
        state);
    AttachmentId id =
        AttachmentId.newBuilder()
            .setWriterLogId(logId)
            .setStreamNumber(streamNumber)
            .setNumber(nextAttachmentNumber++)
            .setZonalSetId(sink.getZonalSetId())
            .build();
    Attachment attachment =
        new Attachment(id, request.getLogId(), nextSlot, sink.getMarkerNumbers(), reservation);
    attachment.writesPerSecond = request.getWritesPerSecond();
    attachment.lastMessageNanos = scheduler.getNanos();
    attachments.put(id.getNumber(), attachment);
    return StreamMessage.newBuilder()
        .setAttachment(id)
        .setAttachReply(
            AttachReply.newBuilder()
                .setRequestId(request.getRequestId())
                .setProgress(describeProgress(attachment)));
  }

  void receiveAppend(AttachmentId id, StreamAppend append) {
    Attachment attachment = attachments.get(id.getNumber());
    if (attachment == null || !attachment.isOpen()) {
      return;
    }
    attachment.writesPerSecond = append.getWritesPerSecond();
    attachment.lastMessageNanos = scheduler.getEventNanos();
    if (append.getBatchesCount() > 0 && store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      attachment.times.recordArrival(
          append.getBatches(append.getBatchesCount() - 1).getNumber(),
          attachment.getLastSavedBatch(),
          attachment.lastMessageNanos);
    }
    if (!attachment.tryAppend(append)) {
      closeAttachment(attachment);
    } else if (hasAppendOfExpectedHolders()
        && mayStartSlot()
        && clock.tryAdvanceTick(scheduler.getNanos())) {
      putSegment();
    } else {
      schedulePut();
    }
  }

  /**
   * Holders send ahead of the tick in case they are late, so the put need not wait for it. A holder
   * without a batch in the previous slot, such as a joiner with few keys, is not awaited.
   */
  private boolean hasAppendOfExpectedHolders() {
    for (Attachment attachment : attachments.values()) {
      if (attachment.isOpen() && !attachment.hasNewBatch() && isAppendExpected(attachment)) {
        return false;
      }
    }
    return true;
  }

  private boolean isAppendExpected(Attachment attachment) {
    long intervalNanos = clock.getIntervalNanos();
    return getTier().hasAppendForEveryTick(attachment.writesPerSecond, intervalNanos)
        ? scheduler.getEventNanos() - attachment.lastMessageNanos > intervalNanos / 2
        : attachment.isBatchExpected;
  }

  void adaptInterval(GroupLoad load) {
    if (cpuLoad == null) {
      clock.adaptInterval(load, peers.getView().hasPlannedMoves(), scheduler.getNanos());
    } else {
      clock.adaptIntervalToCpu(cpuLoad.getAsDouble(), scheduler.getNanos());
    }
  }

  /**
   * Closes the attachment for good, and returns its batches (rule 16). One without a pin has none
   * that a stored root lacks.
   */
  List<StreamBatch> closeAttachment(AttachmentId id) {
    Attachment attachment = attachments.get(id.getNumber());
    if (attachment == null) {
      return List.of();
    }
    closeAttachment(attachment);
    return attachment.getReceivedBatches();
  }

  private void closeAttachment(Attachment attachment) {
    if (attachment.isOpen()) {
      attachment.close();
      sendProgress(attachment);
    }
  }

  /** Sends every holder back to its root. */
  void endStream() {
    if (state == State.OPEN) {
      setState(State.ENDED);
      attachments.values().forEach(this::closeAttachment);
    }
  }

  private void setState(State nextState) {
    checkInvariant(
        state.allowsTransitionTo(nextState),
        "rule 14: stream %d cannot go from %s to %s",
        streamNumber,
        state,
        nextState);
    state = nextState;
  }

  /** Ends the stream if its buckets have lost data or fail. */
  void checkSink() {
    if (!sink.isIntact()) {
      endStream();
    }
  }

  void releaseMemory() {
    attachments.values().forEach(Attachment::releaseMemory);
  }

  boolean hasEnded() {
    return state != State.OPEN;
  }

  /** Returns whether the stream has ended, and all of its segments have been deleted. */
  boolean tryFinishCollection() {
    if (state == State.ENDED
        && attachments.isEmpty()
        && !hasSegmentIn(0, nextSlot)
        && reservations.isEmpty()) {
      setState(State.COLLECTED);
      sink.getBuckets().forEach(StoredSegments::finishCollection);
    }
    return state == State.COLLECTED;
  }

  /** Returns whether a slot in {@code [firstSlot, endSlot)} has, or may get, a segment. */
  private boolean hasSegmentIn(long firstSlot, long endSlot) {
    return !slotsInFlight.subSet(firstSlot, endSlot).isEmpty()
        || sink.getBuckets().stream().anyMatch(bucket -> bucket.hasSlotIn(firstSlot, endSlot));
  }

  /**
   * Returns a condition that holds once no segment has, or can get, a batch that was built before
   * this call. It must be polled, and the stream continues meanwhile.
   */
  BooleanSupplier startPurge() {
    return new Purge();
  }

  /**
   * A root whose start slot is above {@link #callSlot} was built after the call, since that slot
   * was reported later. The writer drops the batches of a reported root, and ignores delayed
   * copies.
   */
  private final class Purge implements BooleanSupplier {
    private final long callSlot = nextSlot;

    /** The attachments whose earlier batches a new segment may still get. */
    private final List<Attachment> awaitedAttachments = new ArrayList<>(getOpenAttachments());

    /** No slot from this one on has an earlier batch, once no attachment is awaited. */
    private long endSlot = nextSlot;

    @Override
    public boolean getAsBoolean() {
      if (!awaitedAttachments.isEmpty()) {
        awaitedAttachments.removeIf(
            attachment -> !attachment.isOpen() || attachment.getPinnedSlot() > callSlot);
        endSlot = nextSlot;
      }
      return awaitedAttachments.isEmpty() && !hasSegmentIn(0, endSlot);
    }
  }

  List<Attachment> getOpenAttachments() {
    return attachments.values().stream().filter(Attachment::isOpen).toList();
  }

  private void schedulePut() {
    if (putTimer == null && mayStartSlot()) {
      putTimer =
          scheduler.scheduleUrgently(
              clock.getTickDelayNanos(scheduler.getNanos()), this::putSegment);
    }
  }

  private boolean mayStartSlot() {
    boolean isWindowFull =
        !slotsInFlight.isEmpty() && slotsInFlight.first() <= nextSlot - StreamFormat.WINDOW;
    return state == State.OPEN
        && reservations.isReserved(nextSlot)
        && !isWindowFull
        && pacer.hasCapacity(scheduler.getNanos())
        && attachments.values().stream().anyMatch(Attachment::hasNewBatch);
  }

  private long computeRepetitionDelayNanos() {
    long byteCount = attachments.values().stream().mapToLong(Attachment::getBytesInFlight).sum();
    return byteCount / REPEATED_BYTES_PER_INTERVAL * clock.getIntervalNanos();
  }

  private void putSegment() {
    if (putTimer != null) {
      putTimer.cancel();
      putTimer = null;
    }
    if (!mayStartSlot()) {
      return;
    }
    String name = ObjectNames.getSlotName(logId, streamNumber, nextSlot);
    if (pacer.getNanosSinceLastStart(scheduler.getNanos())
        < Math.max(store.getMinPutIntervalNanos(name), computeRepetitionDelayNanos())) {
      schedulePut();
      return;
    }
    long slot = nextSlot++;
    pacer.recordStart(slot, scheduler.getNanos());
    checkSlotStart(slot);
    Slot.Builder builder = Slot.newBuilder().setName(name);
    for (Attachment attachment : attachments.values()) {
      attachment.isBatchExpected = attachment.hasNewBatch();
      if (attachment.hasSegmentPart()) {
        builder.addParts(attachment.takeSegmentPart());
        attachment.times.recordPutStart(scheduler.getNanos());
      }
    }
    Slot segment = builder.build();
    slotsInFlight.add(slot);
    reserveSlots();
    sendSegment(slot, segment);
  }

  private void checkSlotStart(long slot) {
    long firstUnconfirmedSlot =
        Math.min(firstUnsavedSlot, slotsInFlight.isEmpty() ? slot : slotsInFlight.first());
    checkInvariant(
        state == State.OPEN && slot - firstUnconfirmedSlot < StreamFormat.WINDOW,
        "rule 14: stream %d starts slot %d in state %s, while slot %d is unconfirmed",
        streamNumber,
        slot,
        state,
        firstUnconfirmedSlot);
    checkInvariant(
        reservations.isReserved(slot),
        "rule 21: stream %d starts slot %d without a reservation",
        streamNumber,
        slot);
  }

  /**
   * A refused segment ends the stream, which splits it: each holder saves its own batches in its
   * root. The slot may not get other bytes (rule 10), so it gets a tombstone once it is unpinned.
   */
  private void sendSegment(long slot, Slot segment) {
    sink.appendSegment(
        new SegmentPut(
            slot,
            ObjectFormat.SLOT.encode(segment, store.getFeatureLevel()),
            pacer.getHedgeDelayNanos(),
            () -> pacer.mayHedge(slot)),
        result -> {
          slotsInFlight.remove(slot);
          if (result == SlotStore.AppendResult.SAVED) {
            confirmSegment(slot, segment);
          } else {
            firstUnsavedSlot = Math.min(firstUnsavedSlot, slot);
            endStream();
          }
        });
  }

  private void confirmSegment(long slot, Slot segment) {
    segmentCount.increment();
    pacer.recordConfirmation(slot, scheduler.getNanos());
    for (SegmentPart part : segment.getPartsList()) {
      Attachment attachment = attachments.get(part.getAttachmentNumber());
      long lastBatch = part.getBatches(part.getBatchesCount() - 1).getNumber();
      if (attachment != null && lastBatch > attachment.getLastSavedBatch()) {
        attachment.markSaved(lastBatch);
        sendProgress(attachment);
      }
    }
    schedulePut();
  }

  private void sendProgress(Attachment attachment) {
    peers.sendMessage(
        attachment.logId,
        StreamMessage.newBuilder()
            .setAttachment(attachment.id)
            .setProgress(describeProgress(attachment)));
  }

  private StreamProgress describeProgress(Attachment attachment) {
    long intervalNanos = clock.getIntervalNanos();
    return StreamProgress.newBuilder()
        .setSavedBatch(attachment.getLastSavedBatch())
        .setNextSlot(nextSlot)
        .setNextPutDelayNanos(clock.getTickDelayNanos(scheduler.getNanos()))
        .setPutIntervalNanos(intervalNanos == settings.putIntervalNanos() ? 0 : intervalNanos)
        .setClosed(!attachment.isOpen())
        .addAllMarkerNumbers(sink.getMarkerNumbers())
        .addAllBatchTimings(
            attachment.times.takeSavedBatches(attachment.getLastSavedBatch(), scheduler.getNanos()))
        .build();
  }

  /** Closes the attachments of absent or lagging holders, and ends the pins that it may. */
  void expirePins() {
    for (Attachment attachment : attachments.values()) {
      if (scheduler.getNanos() - attachment.lastMessageNanos
              > MAX_SILENT_ROOT_INTERVALS * settings.rootIntervalNanos()
          || nextSlot - attachment.getPinnedSlot() > MAX_PINNED_SLOT_COUNT) {
        closeAttachment(attachment);
      }
      if (attachment.needsRootRead()) {
        unpinIfDetached(attachment);
      }
    }
  }

  private void unpinIfDetached(Attachment attachment) {
    attachment.startRootRead();
    StreamFormat.readRoot(
        store,
        attachment.logId,
        root -> {

          // A sealed root names no attachment.
          if (root != null && !root.getAttachment().equals(attachment.id)) {
            attachments.remove(attachment.id.getNumber());
            attachment.unpin(root);
            sink.retainMarkers(attachment.getUnconfirmedMarkers());
          } else {
            attachment.keepPin();
          }
        });
  }

  /**
   * Starts to remove the segments below every pin, and the unused reservations. A bucket that has
   * denied a deletion is omitted unless {@code retriesDenied}.
   */
  void deleteUnpinnedSegments(boolean retriesDenied) {
    if (hasEnded() && attachments.isEmpty()) {
      sink.abandonAppends();
    }
    reservations.releaseBlocks(
        (firstSlot, endSlot) ->
            (!hasEnded() && endSlot > nextSlot) || hasSegmentIn(firstSlot, endSlot));
    long endSlot =
        attachments.values().stream().mapToLong(Attachment::getPinnedSlot).min().orElse(nextSlot);
    for (StoredSegments bucket : sink.getBuckets()) {
      if (retriesDenied || !bucket.isDeletionDenied()) {
        bucket.removeSegments(endSlot, this::isRemovable, this::checkSink);
      }
    }
  }

  /** See {@link SegmentSink#isDeletionDenied}. */
  boolean isDeletionDenied() {
    return sink.isDeletionDenied();
  }

  /** Returns the lowest marker of a zonal bucket that a stored root may name. */
  long getPinnedMarker(int bucketIndex) {
    return attachments.values().stream()
        .mapToLong(attachment -> attachment.getPinnedMarker(bucketIndex))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean isRemovable(long slot) {
    for (Attachment attachment : attachments.values()) {
      checkInvariant(
          slot < attachment.getPinnedSlot(),
          "rule 18: stream %d removes slot %d, but attachment %d pins slot %d",
          streamNumber,
          slot,
          attachment.id.getNumber(),
          attachment.getPinnedSlot());
    }
    return !slotsInFlight.contains(slot);
  }
}
