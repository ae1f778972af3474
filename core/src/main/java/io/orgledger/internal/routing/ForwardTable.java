package io.orgledger.internal.routing;

import org.jspecify.annotations.Nullable;

/**
 * The forwarded calls by forward id. An id's low bits are its slot, and ids of occupied slots are
 * skipped, so a call needs no map entry and consecutive calls share cache lines.
 */
final class ForwardTable {
  private static final int INITIAL_SLOT_COUNT = 64;

  private @Nullable Call[] slots = new Call[INITIAL_SLOT_COUNT];
  private int callCount;
  private long lastForwardId;

  /** Gives {@code call} a forward id that no call has had. */
  void addCall(Call call) {
    if (++callCount > slots.length / 2) {
      @Nullable Call[] previous = slots;
      // Ids that differ in their low bits still do with one more bit.
      slots = new Call[2 * previous.length];
      for (Call moved : previous) {
        if (moved != null) {
          slots[getSlot(moved.forwardId)] = moved;
        }
      }
    }
    do {
      lastForwardId++;
    } while (slots[getSlot(lastForwardId)] != null);
    call.forwardId = lastForwardId;
    slots[getSlot(lastForwardId)] = call;
  }

  @Nullable Call findCall(long forwardId) {
    Call call = slots[getSlot(forwardId)];
    return call != null && call.forwardId == forwardId ? call : null;
  }

  /** Removes a call that is in the table. */
  void removeCall(Call call) {
    slots[getSlot(call.forwardId)] = null;
    callCount--;
  }

  private int getSlot(long forwardId) {
    return (int) forwardId & (slots.length - 1);
  }
}
