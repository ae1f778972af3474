package io.orgledger.ledger.usage;

import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one entry that a steady event reads and writes: a meter's totals, and the unbilled usage of
 * its two newest quarter hours.
 *
 * <p>Invariant: a quarter hour has an entry of its own only if both slots are in use and it is
 * older than both. An evicted slot therefore never has an entry yet, and is written without a read
 * that could miss a page. Billing sets a slot to zero instead of removing it, to keep this true.
 */
final class MeterEntry {
  /** Two, so that events which straddle the start of a quarter hour stay on the short path. */
  private static final int SLOT_COUNT = 2;

  /** The unbilled usage of one quarter hour. */
  record Slot(int quarterHour, BigDecimal quantity) {}

  private BigDecimal total = BigDecimal.ZERO;
  // Stored in place of the unbilled sum because an event does not change it.
  private BigDecimal billed = BigDecimal.ZERO;
  // Oldest first.
  private final List<Slot> slots = new ArrayList<>(SLOT_COUNT + 1);

  static MeterEntry decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    MeterEntry entry = new MeterEntry();
    entry.total = reader.readDecimal();
    entry.billed = reader.readDecimal();
    int quarterHour = 0;
    while (reader.hasRemaining()) {
      quarterHour += (int) reader.readSigned();
      entry.slots.add(new Slot(quarterHour, reader.readDecimal()));
    }
    return entry;
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter().writeDecimal(total).writeDecimal(billed);
    int previous = 0;
    for (Slot slot : slots) {
      writer.writeSigned(slot.quarterHour() - previous).writeDecimal(slot.quantity());
      previous = slot.quarterHour();
    }
    return writer.toByteArray();
  }

  BigDecimal getTotal() {
    return total;
  }

  BigDecimal getUnbilled() {
    return total.subtract(billed);
  }

  /**
   * Adds an event. Returns what must go to a quarter hour's own entry, if anything: an evicted
   * slot, or the event itself if it is older than both slots.
   */
  @Nullable Slot addUsage(int quarterHour, BigDecimal quantity) {
    total = total.add(quantity);
    int index = slots.size();
    while (index > 0 && slots.get(index - 1).quarterHour() >= quarterHour) {
      index--;
    }
    if (index < slots.size() && slots.get(index).quarterHour() == quarterHour) {
      slots.set(index, new Slot(quarterHour, slots.get(index).quantity().add(quantity)));
      return null;
    }
    slots.add(index, new Slot(quarterHour, quantity));
    return slots.size() > SLOT_COUNT ? slots.remove(0) : null;
  }

  /** Returns the usage in the slots before {@code quarterHour}. */
  BigDecimal sumSlotsBefore(int quarterHour) {
    BigDecimal sum = BigDecimal.ZERO;
    for (Slot slot : slots) {
      if (slot.quarterHour() < quarterHour) {
        sum = sum.add(slot.quantity());
      }
    }
    return sum;
  }

  /** Records that {@code quantity}, all the usage before {@code quarterHour}, is on an invoice. */
  void markBilled(int quarterHour, BigDecimal quantity) {
    billed = billed.add(quantity);
    slots.replaceAll(
        slot ->
            slot.quarterHour() < quarterHour
                ? new Slot(slot.quarterHour(), BigDecimal.ZERO)
                : slot);
  }
}
