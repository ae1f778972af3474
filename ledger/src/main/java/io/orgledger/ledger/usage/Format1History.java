package io.orgledger.ledger.usage;

import static io.orgledger.ledger.usage.DayIndex.QUARTER_HOURS_PER_DAY;

import io.orgledger.api.Codec;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.Timestamps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One meter's history as format 1 stored it, within one transaction. Each entry is a list of slots
 * in the 24 hours from the quarter hour in its name.
 *
 * <p>Nothing is added to these entries, so the billed slots are the oldest ones. An invoice stores
 * only the time up to which it has billed them, and later writes delete the entries.
 */
final class Format1History {
  /** The entries of this period fill about half a page. */
  private static final int PREFETCH_STEP_QUARTER_HOURS = 80 * QUARTER_HOURS_PER_DAY;

  private static final int PREFETCH_STEP_COUNT = 6;

  private final Transaction transaction;
  private final String meter;

  Format1History(Transaction transaction, String meter) {
    this.transaction = transaction;
    this.meter = meter;
  }

  /** Returns whether any meter of the organization has such a history. */
  static boolean hasEntries(StateView view) {
    return !view.scan(NameRange.ofPrefix(EntryNames.FORMAT_1_HISTORY_PREFIX), 1).isEmpty();
  }

  /** Deletes {@code entries} of this meter, and returns their unbilled slots. */
  List<Slot> removeEntries(List<Entry> entries) {
    Long billedMillis = findBilledMillis();
    List<Slot> slots = new ArrayList<>();
    for (Entry entry : entries) {
      slots.addAll(decodeUnbilled(entry, billedMillis));
      transaction.delete(entry.name());
    }
    deleteBilled(1);
    return slots;
  }

  /**
   * Returns names on the pages of the year before {@code beforeMillis}. Without a prefetch, the
   * invoice would run again for each page.
   */
  List<String> listInvoiceReads(long beforeMillis) {
    List<String> names = new ArrayList<>(List.of(EntryNames.ofFormat1BilledTime(meter)));
    int quarterHour = Timestamps.toQuarterHour(beforeMillis);
    for (int step = 0; step < PREFETCH_STEP_COUNT; step++) {
      names.add(
          EntryNames.ofFormat1History(meter, quarterHour - step * PREFETCH_STEP_QUARTER_HOURS));
    }
    return names;
  }

  /** Adds usage to {@code split}, and marks the billable part as billed if {@code isPriced}. */
  void applyInvoice(UsageSplit split, boolean isPriced) {
    deleteBilled(DayIndex.DELETED_DAY_COUNT);
    if (isPriced) {
      removeBillable(split);
    } else {
      // Reads the newer usage, because a meter that is never priced has years of older entries.
      readRemainder(split);
    }
  }

  /** Adds the slots that start in the period to {@code split}, and marks the billable ones. */
  private void removeBillable(UsageSplit split) {
    Long billedMillis = findBilledMillis();
    List<Entry> entries =
        scanEntries(
            billedMillis == null ? Integer.MIN_VALUE : getFirstEntryAt(billedMillis),
            Timestamps.toQuarterHour(split.beforeMillis) + 1,
            Integer.MAX_VALUE);
    entries.forEach(entry -> decodeUnbilled(entry, billedMillis).forEach(split::addSlot));
    if (!entries.isEmpty() && (billedMillis == null || billedMillis < split.beforeMillis)) {
      transaction.put(EntryNames.ofFormat1BilledTime(meter), Codec.LONG, split.beforeMillis);
    }
  }

  /** Adds to {@code split} all slots that are not billable, and some that are. */
  private void readRemainder(UsageSplit split) {
    Long billedMillis = findBilledMillis();
    scanEntries(getFirstEntryAt(split.beforeMillis), Integer.MAX_VALUE, Integer.MAX_VALUE)
        .forEach(entry -> decodeUnbilled(entry, billedMillis).forEach(split::addSlot));
  }

  /** Deletes those of the oldest {@code limit} entries that have no unbilled slot. */
  void deleteBilled(int limit) {
    Long billedMillis = findBilledMillis();
    if (billedMillis == null) {
      return;
    }
    for (Entry entry : scanEntries(Integer.MIN_VALUE, Integer.MAX_VALUE, limit)) {
      if (decodeUnbilled(entry, billedMillis).isEmpty()) {
        transaction.delete(entry.name());
      }
    }
    if (scanEntries(Integer.MIN_VALUE, Integer.MAX_VALUE, 1).isEmpty()) {
      transaction.delete(EntryNames.ofFormat1BilledTime(meter));
    }
  }

  private @Nullable Long findBilledMillis() {
    return transaction.get(EntryNames.ofFormat1BilledTime(meter), Codec.LONG);
  }

  /** Returns the quarter hour of the earliest entry that can have a slot at {@code millis}. */
  private static int getFirstEntryAt(long millis) {
    return Timestamps.toQuarterHour(millis) - QUARTER_HOURS_PER_DAY + 1;
  }

  private List<Entry> scanEntries(int fromQuarterHour, int toQuarterHour, int limit) {
    return transaction.scan(
        new NameRange(
            EntryNames.ofFormat1History(meter, fromQuarterHour),
            EntryNames.ofFormat1History(meter, toQuarterHour)),
        limit);
  }

  private static List<Slot> decodeUnbilled(Entry entry, @Nullable Long billedMillis) {
    List<Slot> slots = Slot.readSlots(new BinaryReader(entry.value()));
    if (billedMillis != null) {
      slots.removeIf(slot -> slot.toSum().latestMillis() < billedMillis);
    }
    return slots;
  }
}
