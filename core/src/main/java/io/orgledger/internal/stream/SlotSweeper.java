package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Lists the slots of one log in one bucket, and deletes the segments that duplicated puts have
 * recreated after their removal (rule 21).
 */
final class SlotSweeper {
  /** A put that the network duplicates can recreate a deleted slot, so a listing follows. */
  private static final long SWEEP_DELAY_NANOS = SECONDS.toNanos(10);

  private final long logId;
  private final StoreClient store;
  private final SlotStore slots;
  private final Map<Long, LongPredicate> garbageFiltersByStream = new HashMap<>();
  private boolean sweepScheduled;

  SlotSweeper(long logId, StoreClient store) {
    this.logId = logId;
    this.store = store;
    slots = new SlotStore(store);
  }

  /** Until {@link #removeStream}, only the slots that satisfy {@code isRemoved} are garbage. */
  void addStream(long streamNumber, LongPredicate isRemoved) {
    garbageFiltersByStream.put(streamNumber, isRemoved);
  }

  void removeStream(long streamNumber) {
    garbageFiltersByStream.remove(streamNumber);
  }

  void scheduleSweep() {
    if (!sweepScheduled) {
      sweepScheduled = true;
      store.scheduleTask(
          SWEEP_DELAY_NANOS,
          () ->
              slots.sweepSlots(
                  logId,
                  this::isGarbage,
                  () -> sweepScheduled = false,
                  () -> {
                    sweepScheduled = false;
                    scheduleSweep();
                  }));
    }
  }

  /**
   * Sweeps now. While the listing is denied, {@code onEnded} runs regardless, and the sweep repeats
   * until the listing is allowed.
   */
  void sweepSlots(Runnable onEnded) {
    slots.sweepSlots(
        logId,
        this::isGarbage,
        onEnded,
        () -> {
          scheduleSweep();
          onEnded.run();
        });
  }

  private boolean isGarbage(String name) {
    ObjectNames.SlotName slot = ObjectNames.parseSlotName(name);
    if (slot == null) {
      return false;
    }
    LongPredicate isRemoved = garbageFiltersByStream.get(slot.streamNumber());
    return isRemoved == null || isRemoved.test(slot.slotNumber());
  }
}
