package io.orgledger.ledger.usage;

import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One meter's unbilled usage that is older than the slots of its {@link MeterEntry}, within one
 * transaction. journal/decisions/ledger/ledger-usage-layout.md compares the alternatives.
 *
 * <ul>
 *   <li>The block entry has the slots of the <em>open block</em>: the six hours that contain the
 *       meter entry's oldest slot. It is small, and stays in the head's buffer.
 *   <li>A day entry has the older slots of one UTC day.
 *   <li>The {@link DayIndex} has the sum of each day entry. An invoice bills whole days there, so
 *       it reads and writes at most one day entry. Later writes delete the billed ones.
 * </ul>
 */
final class MeterHistory {
  private static final int QUARTER_HOURS_PER_BLOCK = 24;

  private final Transaction transaction;
  private final String meter;

  MeterHistory(Transaction transaction, String meter) {
    this.transaction = transaction;
    this.meter = meter;
  }

  /** Adds {@code slots}, which {@code entry} has evicted or found too old. */
  void addSlots(List<Slot> slots, MeterEntry entry) {
    int blockStart = getBlockStart(entry.getSlots().get(0).quarterHour());
    List<Slot> storedBlock = readSlots(EntryNames.ofUsageBlock(meter));
    List<Slot> block = new ArrayList<>();
    List<Slot> older = new ArrayList<>();
    for (List<Slot> source : List.of(storedBlock, slots)) {
      for (Slot slot : source) {
        if (!slot.isEmpty() && slot.quarterHour() >= blockStart) {
          slot.addTo(block);
        } else if (!slot.isEmpty()) {
          older.add(slot);
        }
      }
    }
    if (!older.isEmpty()) {
      addToDays(older);
    }
    if (!block.equals(storedBlock)) {
      storeSlots(EntryNames.ofUsageBlock(meter), block);
    }
  }

  private void addToDays(List<Slot> slots) {
    DayIndex index = readIndex();
    Map<Integer, List<Slot>> days = new TreeMap<>();
    for (Slot slot : slots) {
      slot.addTo(
          days.computeIfAbsent(
              DayIndex.toDay(slot.quarterHour()),
              day -> index.hasUnbilledUsage(day) ? readDay(day) : new ArrayList<>()));
    }
    boolean hasNewDay = !days.keySet().stream().allMatch(index::hasUnbilledUsage);
    days.forEach((day, daySlots) -> storeDay(index, day, daySlots));
    if (hasNewDay) {
      deleteBilledDays(index);
      new Format1History(transaction, meter).deleteBilled(DayIndex.QUARTER_HOURS_PER_DAY);
    }
    storeIndex(index);
  }

  /** Returns the entries that {@link #removeBillable} and {@link #readUnbilled} may read. */
  List<String> listInvoiceReads(MeterEntry entry, long beforeMillis) {
    int quarterHour = Timestamps.toQuarterHour(beforeMillis);
    List<String> names =
        new ArrayList<>(List.of(EntryNames.ofUsageBlock(meter), EntryNames.ofDayIndex(meter)));
    if (!entry.getSlots().isEmpty() && quarterHour < entry.getSlots().get(0).quarterHour()) {
      names.add(EntryNames.ofUsageDay(DayIndex.toDay(quarterHour), meter));
    }
    return names;
  }

  /** Adds all unbilled usage to {@code split}, and removes the billable part. */
  void removeBillable(UsageSplit split) {
    List<Slot> block = readSlots(EntryNames.ofUsageBlock(meter));
    if (block.removeIf(split::addSlot)) {
      storeSlots(EntryNames.ofUsageBlock(meter), block);
    }
    DayIndex index = readIndex();
    boolean isChanged = deleteBilledDays(index);
    List<Integer> dividedDays = index.addWholeDays(split);
    isChanged |= index.markBilled(split);
    for (int dividedDay : dividedDays) {
      List<Slot> slots = readDay(dividedDay);
      if (slots.removeIf(split::addSlot)) {
        storeDay(index, dividedDay, slots);
        isChanged = true;
      }
    }
    if (isChanged) {
      storeIndex(index);
    }
  }

  /** Adds all unbilled usage to {@code split}, for an invoice without a price for this meter. */
  void readUnbilled(UsageSplit split) {
    readSlots(EntryNames.ofUsageBlock(meter)).forEach(split::addSlot);
    DayIndex index = readIndex();
    for (int dividedDay : index.addWholeDays(split)) {
      readDay(dividedDay).forEach(split::addSlot);
    }
    // A retired meter gets neither a new day nor a price.
    if (deleteBilledDays(index)) {
      storeIndex(index);
    }
  }

  private boolean deleteBilledDays(DayIndex index) {
    List<Integer> days = index.removeBilledDays(DayIndex.DELETED_DAY_COUNT);
    days.forEach(day -> transaction.delete(EntryNames.ofUsageDay(day, meter)));
    return !days.isEmpty();
  }

  /**
   * All meters of a key close their blocks together, so that few checkpoints write a page. The time
   * depends on the key, so that the fleet does not.
   */
  private int getBlockStart(int quarterHour) {
    return quarterHour
        - Math.floorMod(
            (long) quarterHour - transaction.getKey().hashCode(), QUARTER_HOURS_PER_BLOCK);
  }

  private DayIndex readIndex() {
    return DayIndex.decode(transaction.get(EntryNames.ofDayIndex(meter)));
  }

  private void storeIndex(DayIndex index) {
    if (index.isEmpty()) {
      transaction.delete(EntryNames.ofDayIndex(meter));
    } else {
      transaction.put(EntryNames.ofDayIndex(meter), index.encode());
    }
  }

  private List<Slot> readDay(int day) {
    return readSlots(EntryNames.ofUsageDay(day, meter));
  }

  private void storeDay(DayIndex index, int day, List<Slot> slots) {
    storeSlots(EntryNames.ofUsageDay(day, meter), slots);
    index.setSlots(day, slots);
  }

  private List<Slot> readSlots(String name) {
    byte[] stored = transaction.get(name);
    return stored == null ? new ArrayList<>() : Slot.readSlots(new BinaryReader(stored));
  }

  private void storeSlots(String name, List<Slot> slots) {
    if (slots.isEmpty()) {
      transaction.delete(name);
    } else {
      transaction.put(name, Slot.writeSlots(new BinaryWriter(), slots));
    }
  }
}
