package io.orgledger.internal.stream;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * The empty objects that name the blocks of slots in which a put of one stream may still land (rule
 * 21). They tell the recoverer of the writer's log where to put tombstones.
 */
final class SlotReservations {
  private static final int BLOCK_SLOT_COUNT = ObjectNames.RESERVED_SLOT_COUNT;

  private final SegmentSink sink;
  private final StoreClient store;
  private final Consumer<Runnable> confirmLogOpen;

  /** The stored reservations. A zonal bucket that fails keeps single blocks for long. */
  private final TreeMap<Long, String> namesByBlock = new TreeMap<>();

  /** All earlier blocks are, or have been, reserved. */
  private long endBlock;

  private boolean reserving;

  SlotReservations(SegmentSink sink, StoreClient store, Consumer<Runnable> confirmLogOpen) {
    this.sink = sink;
    this.store = store;
    this.confirmLogOpen = confirmLogOpen;
  }

  boolean isReserved(long slot) {
    return slot < endBlock * BLOCK_SLOT_COUNT;
  }

  boolean isEmpty() {
    return namesByBlock.isEmpty() && !reserving;
  }

  /** Reserves the next block if too few reserved slots follow {@code nextSlot}. */
  void reserveAhead(long nextSlot, Runnable onReserved) {
    if (reserving || isReserved(nextSlot + sink.getTier().getReservationLead())) {
      return;
    }
    reserving = true;
    String name =
        sink.putReservation(
            endBlock,
            () ->
                confirmLogOpen.accept(
                    () -> {
                      reserving = false;
                      endBlock++;
                      onReserved.run();
                    }));
    namesByBlock.put(endBlock, name);
  }

  /** Deletes the reservation of each block for whose first and end slot {@code isUsed} is false. */
  void releaseBlocks(BiPredicate<Long, Long> isUsed) {
    List<String> names = new ArrayList<>();
    for (long block : List.copyOf(namesByBlock.headMap(endBlock).keySet())) {
      if (!isUsed.test(block * BLOCK_SLOT_COUNT, (block + 1) * BLOCK_SLOT_COUNT)) {
        names.add(namesByBlock.remove(block));
      }
    }
    store.deleteGarbage(names);
  }
}
