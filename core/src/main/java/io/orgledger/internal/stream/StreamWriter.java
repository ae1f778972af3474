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
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the slots of one stream with segments (rule 14), and deletes those below every pin (rule
 * 18).
 *
 * <ul>
 *   <li>OPEN to ENDED: a slot holds a tombstone, a segment is too large, a deletion is denied, or
 *       the host ends the stream. An ended stream grants no attachment and starts no slot, but
 *       still answers closes.
 *   <li>ENDED to COLLECTED: no pin, segment or reservation is left.
 * </ul>
 *
 * <p>A slot below {@code nextSlot} moves from {@code slotsInFlight} through {@code confirmedSlots}
 * to {@code removingSlots}, and is in at most one of them. Every slot in flight is at least {@code
 * nextSlot - WINDOW}, and every slot that is removed is below every pin.
 */
final class StreamWriter {
  /** Beyond this, repeating the unconfirmed batches would keep a saturated store saturated. */
  private static final int MAX_BYTES_IN_FLIGHT = 96 << 10;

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
  private final SlotStore slots;
  private final SlotReservations reservations;
  private final SegmentPacer pacer;
  private final StreamPeers peers;
  private final StreamSettings settings;
  private final Metrics.Counter segmentCount;
  private final SlotClock clock;

  /** The attachments that have a pin, by number. */
  private final Map<Long, Attachment> attachments = new LinkedHashMap<>();

  /** The slots whose put has no outcome yet. */
  private final TreeSet<Long> slotsInFlight = new TreeSet<>();

  /**
   * The slots that are known to hold this writer's segments, and those whose segments were refused,
   * until their removal starts.
   */
  private final TreeSet<Long> confirmedSlots = new TreeSet<>();

  /** The slots whose deletion or tombstone is in flight. */
  private final TreeSet<Long> removingSlots = new TreeSet<>();

  /** The puts of which an attempt could recreate its slot after a deletion (rule 21). */
  private final Map<Long, SlotStore.PendingAppend> unresolvedPuts = new HashMap<>();

  private long nextAttachmentNumber = 1;

  /** The slot of the next segment. Every earlier slot has had a put. */
  private long nextSlot;

  /** The lowest slot whose put has met a tombstone. */
  private long firstTombstoneSlot = Long.MAX_VALUE;

  private Scheduler.@Nullable Cancellable putTimer;
  private boolean deletionDenied;
  private State state = State.OPEN;

  StreamWriter(
      long logId,
      long streamNumber,
      Scheduler scheduler,
      StoreClient store,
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
    clock = new SlotClock(settings.putIntervalNanos(), scheduler.getNanos());
    pacer = new SegmentPacer(settings.lateNanos(), scheduler.getNanos());
    slots = new SlotStore(store);
    reservations = new SlotReservations(logId, streamNumber, slots, confirmLogOpen);
    reservations.reserveAhead(nextSlot, this::schedulePut);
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
            .build();
    Attachment attachment = new Attachment(id, request.getLogId(), nextSlot, reservation);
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
    if (!attachment.tryAppend(append)) {
      closeAttachment(attachment);
    } else if (hasBatchOfEveryHolder()
        && mayStartSlot()
        && clock.tryAdvanceTick(scheduler.getNanos())) {
      putSegment();
    } else {
      schedulePut();
    }
  }

  /** Holders send ahead of the tick in case they are late, so the put need not wait for it. */
  private boolean hasBatchOfEveryHolder() {
    for (Attachment attachment : attachments.values()) {
      if (attachment.isOpen() && !attachment.hasNewBatch()) {
        return false;
      }
    }
    return true;
  }

  void adaptInterval(GroupLoad load) {
    clock.adaptInterval(load, scheduler.getNanos());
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
        && slotsInFlight.isEmpty()
        && confirmedSlots.isEmpty()
        && reservations.isEmpty()
        && removingSlots.isEmpty()) {
      setState(State.COLLECTED);
    }
    return state == State.COLLECTED;
  }

  /** Returns whether this writer's segment in {@code slot} has been deleted or overwritten. */
  boolean hasRemovedSegment(long slot) {
    return slot < Math.min(nextSlot, firstTombstoneSlot)
        && !slotsInFlight.contains(slot)
        && !confirmedSlots.contains(slot)
        && !removingSlots.contains(slot);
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
      return awaitedAttachments.isEmpty()
          && Stream.of(slotsInFlight, confirmedSlots, removingSlots)
              .allMatch(slotNumbers -> slotNumbers.lower(endSlot) == null);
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
        && attachments.values().stream().anyMatch(Attachment::hasNewBatch)
        && attachments.values().stream().mapToLong(Attachment::getBytesInFlight).sum()
            <= MAX_BYTES_IN_FLIGHT;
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
    if (pacer.getNanosSinceLastStart(scheduler.getNanos()) < store.getMinPutIntervalNanos(name)) {
      schedulePut();
      return;
    }
    long slot = nextSlot++;
    pacer.recordStart(slot, scheduler.getNanos());
    checkSlotStart(slot);
    Slot.Builder builder = Slot.newBuilder().setName(name);
    for (Attachment attachment : attachments.values()) {
      if (attachment.hasSegmentPart()) {
        builder.addParts(attachment.takeSegmentPart());
      }
    }
    Slot segment = builder.build();
    slotsInFlight.add(slot);
    reservations.reserveAhead(nextSlot, this::schedulePut);
    unresolvedPuts
        .entrySet()
        .removeIf(
            put -> !slotsInFlight.contains(put.getKey()) && !put.getValue().hasUnresolvedAttempt());
    unresolvedPuts.put(slot, sendSegment(slot, segment));
  }

  private void checkSlotStart(long slot) {
    long firstUnconfirmedSlot =
        Math.min(firstTombstoneSlot, slotsInFlight.isEmpty() ? slot : slotsInFlight.first());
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

  private SlotStore.PendingAppend sendSegment(long slot, Slot segment) {
    return slots.appendSegment(
        segment,
        pacer.getHedgeDelayNanos(),
        () -> pacer.mayHedge(slot),
        result -> {
          slotsInFlight.remove(slot);
          if (result == SlotStore.AppendResult.SAVED) {
            confirmSegment(slot, segment);
          } else if (result == SlotStore.AppendResult.TOO_LARGE) {
            abandonSlot(slot);
          } else {
            firstTombstoneSlot = Math.min(firstTombstoneSlot, slot);
            endStream();
          }
        });
  }

  /**
   * Ends the stream, which splits the refused segment: each holder saves its own batches in its
   * root. The slot may not get other bytes (rule 10), so it gets a tombstone once it is below every
   * pin.
   */
  private void abandonSlot(long slot) {
    endStream();
    unresolvedPuts.put(slot, () -> true);
    confirmedSlots.add(slot);
  }

  private void confirmSegment(long slot, Slot segment) {
    segmentCount.increment();
    pacer.recordConfirmation(slot, scheduler.getNanos());
    confirmedSlots.add(slot);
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
          } else {
            attachment.keepPin();
          }
        });
  }

  /**
   * Starts to remove the confirmed segments below every pin, and the unused reservations. Returns
   * whether there are such segments.
   */
  boolean deleteUnpinnedSegments() {
    if (!removingSlots.isEmpty()) {
      return false;
    }
    reservations.releaseBlocks(
        Stream.concat(slotsInFlight.stream(), confirmedSlots.stream())
            .reduce(hasEnded() ? Long.MAX_VALUE : nextSlot, Math::min));
    long endSlot =
        attachments.values().stream().mapToLong(Attachment::getPinnedSlot).min().orElse(nextSlot);
    // The response to a straggler that a hedge has overtaken saves a permanent tombstone.
    List<Long> unpinnedSlots =
        confirmedSlots.headSet(endSlot).stream().filter(slot -> !hasPendingAttempt(slot)).toList();
    if (unpinnedSlots.isEmpty()) {
      return false;
    }
    List<Long> deletedSlots = new ArrayList<>();
    List<Long> fencedSlots = new ArrayList<>();
    for (long slot : unpinnedSlots) {
      checkRemoval(slot);
      SlotStore.PendingAppend put = unresolvedPuts.remove(slot);
      (put != null && put.hasUnresolvedAttempt() ? fencedSlots : deletedSlots).add(slot);
    }
    removingSlots.addAll(unpinnedSlots);
    unpinnedSlots.forEach(confirmedSlots::remove);
    slots.deleteSlotsUnlessDenied(
        toSlotNames(deletedSlots),
        toSlotNames(fencedSlots),
        () -> {
          removingSlots.clear();
          deletionDenied = false;
        },
        () -> {
          removingSlots.clear();
          confirmedSlots.addAll(deletedSlots);
          deletionDenied = true;
          endStream();
        });
    return true;
  }

  private boolean hasPendingAttempt(long slot) {
    SlotStore.PendingAppend put = unresolvedPuts.get(slot);
    return put != null && put.hasPendingAttempt();
  }

  /** Returns whether the latest deletion had a permanent error, which has ended the stream. */
  boolean isDeletionDenied() {
    return deletionDenied;
  }

  private List<String> toSlotNames(List<Long> slotNumbers) {
    return slotNumbers.stream()
        .map(slot -> ObjectNames.getSlotName(logId, streamNumber, slot))
        .toList();
  }

  private void checkRemoval(long slot) {
    checkInvariant(
        !slotsInFlight.contains(slot) && slot != firstTombstoneSlot,
        "rule 18: stream %d removes slot %d, which holds no confirmed segment",
        streamNumber,
        slot);
    for (Attachment attachment : attachments.values()) {
      checkInvariant(
          slot < attachment.getPinnedSlot(),
          "rule 18: stream %d removes slot %d, but attachment %d pins slot %d",
          streamNumber,
          slot,
          attachment.id.getNumber(),
          attachment.getPinnedSlot());
    }
  }
}
