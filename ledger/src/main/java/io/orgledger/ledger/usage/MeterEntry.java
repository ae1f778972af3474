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
 * <p>Invariant: a quarter hour is in the {@link MeterHistory} only if both slots are in use and it
 * is older than both. It is therefore stored once, and an event in either slot reads no history.
 * Billing empties a slot instead of removing it, to keep this true.
 */
final class MeterEntry {
  /** Two, so that events which straddle the start of a quarter hour stay on the short path. */
  private static final int SLOT_COUNT = 2;

  private final List<Slot> slots;
  private BigDecimal total;
  // Stored in place of the unbilled sum because an event does not change it.
  private BigDecimal billed;

  MeterEntry() {
    this(BigDecimal.ZERO);
  }

  /** Creates a meter whose whole total is billed. */
  MeterEntry(BigDecimal billed) {
    this(billed, billed, new ArrayList<>());
  }

  private MeterEntry(BigDecimal total, BigDecimal billed, List<Slot> slots) {
    this.total = total;
    this.billed = billed;
    this.slots = slots;
  }

  static MeterEntry decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    return new MeterEntry(reader.readDecimal(), reader.readDecimal(), Slot.readSlots(reader));
  }

  byte[] encode() {
    return Slot.writeSlots(new BinaryWriter().writeDecimal(total).writeDecimal(billed), slots);
  }

  BigDecimal getTotal() {
    return total;
  }

  BigDecimal getUnbilled() {
    return total.subtract(billed);
  }

  List<Slot> getSlots() {
    return slots;
  }

  /**
   * Adds an event. Returns what must go to the history, if anything: an evicted slot, or {@code
   * usage} itself if it is older than both slots.
   */
  @Nullable Slot addUsage(Slot usage) {
    total = total.add(usage.quantity());
    usage.addTo(slots);
    return slots.size() > SLOT_COUNT ? slots.remove(0) : null;
  }

  /** Adds unbilled usage that is in the {@link ReturnedUsage}. */
  void addTotal(BigDecimal quantity) {
    total = total.add(quantity);
  }

  /** Adds the slots to {@code split}, and records that all its billable usage is on an invoice. */
  void markBilled(UsageSplit split) {
    slots.replaceAll(slot -> split.addSlot(slot) ? slot.toEmpty() : slot);
    billed = billed.add(split.getBillable().quantity());
  }

  /** Records that {@code quantity} has moved from an invoice to the {@link ReturnedUsage}. */
  void markUnbilled(BigDecimal quantity) {
    billed = billed.subtract(quantity);
  }
}
