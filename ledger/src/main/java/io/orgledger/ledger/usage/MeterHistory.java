package io.orgledger.ledger.usage;

import io.orgledger.api.Entry;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Timestamps;
import java.util.ArrayList;
import java.util.List;

/**
 * The unbilled usage that is older than the slots of a {@link MeterEntry}, within one transaction.
 *
 * <p>In the current day each quarter hour has an entry, which is written without a read. Once the
 * meter's slots have left a day, those entries are merged into one, so an invoice for a month
 * touches about 80 entries per meter and not 3,000. Every entry is a list of slots within one day,
 * none of them before the quarter hour in its name. The names depend on the key, so the entries
 * cannot be copied to another.
 */
final class MeterHistory {
  private static final int QUARTER_HOURS_PER_DAY = 96;

  /** Bounds the time of one invoice: a month of 400 meters that are active day and night. */
  private static final int MAX_SCANNED_COUNT = 50_000;

  private final Transaction transaction;
  private int scannedCount;

  MeterHistory(Transaction transaction) {
    this.transaction = transaction;
  }

  /** Adds a slot that was evicted from a meter whose oldest slot is now {@code oldestSlot}. */
  void addEvictedSlot(String meter, Slot evicted, Slot oldestSlot) {
    int dayStart = getDayStart(evicted.quarterHour());
    if (dayStart == getDayStart(oldestSlot.quarterHour())) {
      putSlots(EntryNames.ofQuarterHour(meter, evicted.quarterHour()), List.of(evicted));
      return;
    }
    List<Slot> day = new ArrayList<>();
    for (Entry entry : scanEntries(meter, dayStart, dayStart + QUARTER_HOURS_PER_DAY)) {
      decodeSlots(entry.value()).forEach(slot -> slot.addTo(day));
      transaction.delete(entry.name());
    }
    evicted.addTo(day);
    putSlots(EntryNames.ofQuarterHour(meter, dayStart), day);
  }

  /** Adds an event that is older than {@code oldestSlot}. */
  void addLateUsage(String meter, Slot usage, Slot oldestSlot) {
    int dayStart = getDayStart(usage.quarterHour());
    boolean isCurrentDay = dayStart == getDayStart(oldestSlot.quarterHour());
    String name = EntryNames.ofQuarterHour(meter, isCurrentDay ? usage.quarterHour() : dayStart);
    byte[] stored = transaction.get(name);
    List<Slot> slots = stored == null ? new ArrayList<>() : decodeSlots(stored);
    usage.addTo(slots);
    putSlots(name, slots);
  }

  /** Adds the slots that start in the period to {@code split}, and removes the billable ones. */
  void removeBillable(String meter, UsageSplit split) {
    int endQuarterHour = Timestamps.toQuarterHour(split.beforeMillis - 1) + 1;
    for (Entry entry : scanEntries(meter, Integer.MIN_VALUE, endQuarterHour)) {
      List<Slot> slots = decodeSlots(entry.value());
      slots.removeIf(split::addSlot);
      if (slots.isEmpty()) {
        transaction.delete(entry.name());
      } else {
        putSlots(entry.name(), slots);
      }
    }
  }

  /** Adds to {@code split} all slots that are not billable, and some that are. */
  void readRemainder(String meter, UsageSplit split) {
    int dayStart = getDayStart(Timestamps.toQuarterHour(split.beforeMillis));
    for (Entry entry : scanEntries(meter, dayStart, Integer.MAX_VALUE)) {
      decodeSlots(entry.value()).forEach(split::addSlot);
    }
  }

  /** Days start at a time that depends on the key, so the fleet does not merge all at midnight. */
  private int getDayStart(int quarterHour) {
    return quarterHour
        - Math.floorMod(
            (long) quarterHour - transaction.getKey().hashCode(), QUARTER_HOURS_PER_DAY);
  }

  private List<Entry> scanEntries(String meter, int fromQuarterHour, int toQuarterHour) {
    NameRange range =
        new NameRange(
            EntryNames.ofQuarterHour(meter, fromQuarterHour),
            EntryNames.ofQuarterHour(meter, toQuarterHour));
    List<Entry> entries = transaction.scan(range, MAX_SCANNED_COUNT - scannedCount + 1);
    scannedCount += entries.size();
    if (scannedCount > MAX_SCANNED_COUNT) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED,
          "an invoice may read at most "
              + MAX_SCANNED_COUNT
              + " days and recent quarter hours of usage, summed over the meters; use fewer"
              + " usage.unit_prices or another usage.before");
    }
    return entries;
  }

  private void putSlots(String name, List<Slot> slots) {
    transaction.put(name, Slot.writeSlots(new BinaryWriter(), slots));
  }

  private static List<Slot> decodeSlots(byte[] value) {
    return Slot.readSlots(new BinaryReader(value));
  }
}
