package io.orgledger.internal.stream;

import io.orgledger.internal.store.ObjectNames;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * The empty objects that name the blocks of slots in which a put of one stream may still land (rule
 * 21). They tell the recoverer of the writer's log where to put tombstones.
 */
final class SlotReservations {
  private static final int BLOCK_SLOT_COUNT = ObjectNames.RESERVED_SLOT_COUNT;

  private final long logId;
  private final long streamNumber;
  private final SlotStore slots;
  private final Consumer<Runnable> confirmLogOpen;

  /** The blocks in {@code [firstBlock, endBlock)} are reserved. */
  private long firstBlock;

  private long endBlock;
  private boolean reserving;

  SlotReservations(
      long logId, long streamNumber, SlotStore slots, Consumer<Runnable> confirmLogOpen) {
    this.logId = logId;
    this.streamNumber = streamNumber;
    this.slots = slots;
    this.confirmLogOpen = confirmLogOpen;
  }

  boolean isReserved(long slot) {
    return slot < endBlock * BLOCK_SLOT_COUNT;
  }

  boolean isEmpty() {
    return firstBlock == endBlock && !reserving;
  }

  /** Reserves the next block if fewer than half a block of slots follow {@code nextSlot}. */
  void reserveAhead(long nextSlot, Runnable onReserved) {
    if (reserving || isReserved(nextSlot + BLOCK_SLOT_COUNT / 2)) {
      return;
    }
    reserving = true;
    slots.putReservation(
        ObjectNames.getReservationName(logId, streamNumber, endBlock),
        () ->
            confirmLogOpen.accept(
                () -> {
                  reserving = false;
                  endBlock++;
                  onReserved.run();
                }));
  }

  /** Deletes the reservations of the blocks that end at or before {@code endSlot}. */
  void releaseBlocks(long endSlot) {
    long releasedEndBlock = Math.min(endBlock, endSlot / BLOCK_SLOT_COUNT);
    List<String> names =
        LongStream.range(firstBlock, releasedEndBlock)
            .mapToObj(block -> ObjectNames.getReservationName(logId, streamNumber, block))
            .toList();
    firstBlock += names.size();
    slots.deleteReservations(names);
  }
}
