package io.orgledger.ledger.usage;

import io.orgledger.api.NameRange;
import io.orgledger.api.StateView;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.BinaryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads the unbilled usage of each quarter hour, which the state has without any history. */
public final class UnbilledSlots {
  private UnbilledSlots() {}

  /** Returns whether {@link #forEachSlot} sees all unbilled usage but that of voided invoices. */
  public static boolean areComplete(StateView view) {
    return view.scan(NameRange.ofPrefix(EntryNames.FORMAT_1_HISTORY_PREFIX), 1).isEmpty();
  }

  /** Passes on the sums of {@code meter} whose quarter hours start in the half-open range. */
  public static void forEachSlot(
      StateView view, String meter, long fromMillis, long toMillis, Consumer<UsageSum> consumer) {
    byte[] entry = view.get(EntryNames.ofMeter(meter));
    List<Slot> slots = entry == null ? new ArrayList<>() : MeterEntry.decode(entry).getSlots();
    List<String> names = new ArrayList<>(List.of(EntryNames.ofUsageBlock(meter)));
    DayIndex index = DayIndex.decode(view.get(EntryNames.ofDayIndex(meter)));
    for (int day : index.listUnbilledDays(fromMillis, toMillis)) {
      names.add(EntryNames.ofUsageDay(day, meter));
    }
    view.prefetch(names);
    for (String name : names) {
      byte[] stored = view.get(name);
      slots.addAll(stored == null ? List.of() : Slot.readSlots(new BinaryReader(stored)));
    }
    slots.stream()
        .filter(slot -> !slot.isEmpty())
        .map(Slot::toSum)
        .filter(sum -> sum.fromMillis() >= fromMillis && sum.fromMillis() < toMillis)
        .forEach(consumer);
  }

  /**
   * Returns whether {@code name} is that of a day entry that counts for nothing in {@code view}.
   */
  public static boolean isUnusedDayEntry(StateView view, String name) {
    Map.Entry<Integer, String> dayAndMeter = EntryNames.parseUsageDay(name);
    return dayAndMeter != null
        && !DayIndex.decode(view.get(EntryNames.ofDayIndex(dayAndMeter.getValue())))
            .hasUnbilledUsage(dayAndMeter.getKey());
  }
}
