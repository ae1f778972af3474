package io.orgledger.ledger.usage;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import io.orgledger.api.Change;
import io.orgledger.api.Command;
import io.orgledger.api.EntryChange;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.BinaryReader;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Finds the usage in the change records of an organization. */
public final class UsageChanges {
  private static final String METER_PREFIX = NAMESPACE.qualifyName(EntryNames.METER_PREFIX);

  private UsageChanges() {}

  /** Returns the event that {@code change} has saved, if it is a write of {@link Usage#RECORD}. */
  public static @Nullable UsageEvent findSentEvent(Change change) {
    return isEventWrite(change, Usage.RECORD) ? UsageEvent.CODEC.decode(change.getInput()) : null;
  }

  /**
   * Returns whether {@code change} is a write of the ledger's {@code command} that has saved an
   * event. An application's own command may have the same name, but then changes no meter.
   */
  public static boolean isEventWrite(Change change, Command<?, ?> command) {
    return change.getCommandName().equals(command.getName())
        && change.getCommandVersion() == command.getVersion()
        && change.listEntries().stream().anyMatch(entry -> entry.name().startsWith(METER_PREFIX));
  }

  /**
   * Returns the usage that a command which includes {@link Usage#RECORD} has added to a meter below
   * feature level 4, as one event for each quarter hour. Returns null if the entries do not show
   * all their times.
   *
   * @param oldValue that of the meter's entry, or null for a new meter
   * @param entriesByName all changes of the write, by their qualified names
   */
  public static @Nullable List<UsageEvent> findIncludedEvents(
      String meter,
      byte @Nullable [] oldValue,
      byte[] newValue,
      Map<String, EntryChange> entriesByName) {
    MeterEntry before = oldValue == null ? new MeterEntry() : MeterEntry.decode(oldValue);
    MeterEntry after = MeterEntry.decode(newValue);
    BigDecimal remainder = after.getTotal().subtract(before.getTotal());
    List<UsageEvent> events = new ArrayList<>();
    if (remainder.signum() == 0 && after.getUnbilled().compareTo(before.getUnbilled()) != 0) {
      // An invoice or a void.
      return events;
    }
    List<Slot> oldSlots = new ArrayList<>(before.getSlots());
    List<Slot> newSlots = new ArrayList<>(after.getSlots());
    if (!addHistorySlots(meter, entriesByName, oldSlots, newSlots)) {
      return null;
    }
    Map<Integer, BigDecimal> oldQuantities = new HashMap<>();
    oldSlots.forEach(slot -> oldQuantities.put(slot.quarterHour(), slot.quantity()));
    newSlots.sort(Comparator.comparingInt(Slot::quarterHour));
    for (Slot slot : newSlots) {
      BigDecimal quantity =
          slot.quantity().subtract(oldQuantities.getOrDefault(slot.quarterHour(), BigDecimal.ZERO));
      if (quantity.signum() != 0 && !slot.isEmpty()) {
        events.add(
            new UsageEvent(meter, quantity, Instant.ofEpochMilli(slot.toSum().latestMillis()), 0));
        remainder = remainder.subtract(quantity);
      }
    }
    return remainder.signum() == 0 ? events : null;
  }

  /**
   * Adds the slots of the changed entries of the {@link MeterHistory}. Returns false if one of
   * their old values is not known.
   */
  private static boolean addHistorySlots(
      String meter,
      Map<String, EntryChange> entriesByName,
      List<Slot> oldSlots,
      List<Slot> newSlots) {
    EntryChange block = entriesByName.get(NAMESPACE.qualifyName(EntryNames.ofUsageBlock(meter)));
    EntryChange index = entriesByName.get(NAMESPACE.qualifyName(EntryNames.ofDayIndex(meter)));
    if (block != null) {
      oldSlots.addAll(decodeSlots(block.oldValue()));
      newSlots.addAll(decodeSlots(block.newValue()));
    }
    boolean isKnown = block == null || block.isOldValueKnown();
    if (index == null) {
      return isKnown;
    }
    DayIndex oldIndex = DayIndex.decode(index.oldValue());
    for (int day :
        DayIndex.decode(index.newValue()).listUnbilledDays(Long.MIN_VALUE, Long.MAX_VALUE)) {
      EntryChange entry =
          entriesByName.get(NAMESPACE.qualifyName(EntryNames.ofUsageDay(day, meter)));
      if (entry != null) {
        newSlots.addAll(decodeSlots(entry.newValue()));
        // The entry of a billed day is replaced unread, and counts for nothing.
        if (oldIndex.hasUnbilledUsage(day)) {
          oldSlots.addAll(decodeSlots(entry.oldValue()));
          isKnown &= entry.isOldValueKnown();
        }
      }
    }
    return isKnown && index.isOldValueKnown();
  }

  private static List<Slot> decodeSlots(byte @Nullable [] value) {
    return value == null ? List.of() : Slot.readSlots(new BinaryReader(value));
  }

  /** Returns the usage of voided invoices that is unbilled after the write of {@code entry}. */
  public static List<UsageSum> listRemainingSums(EntryChange entry) {
    return ReturnedUsage.decodeSums(entry.newValue());
  }

  /**
   * Returns the time with which {@code change} has added its event of {@code meter} to the returned
   * sums, as {@link ResentUsage} requires; nothing if that event is in a slot.
   */
  public static OptionalLong findBillingTime(Change change, String meter) {
    String name = NAMESPACE.qualifyName(EntryNames.RETURNED_USAGE_PREFIX + meter);
    for (EntryChange entry : change.listEntries()) {
      if (entry.name().equals(name)) {
        List<UsageSum> sums = listRemainingSums(entry);
        ReturnedUsage.decodeSums(entry.oldValue()).forEach(sums::remove);
        return sums.stream().mapToLong(UsageSum::latestMillis).findFirst();
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the latest unbilled time in the value of a meter's entry, or the lowest long. */
  public static long findLatestMillis(byte[] meterValue) {
    return MeterEntry.decode(meterValue).getSlots().stream()
        .filter(slot -> !slot.isEmpty())
        .mapToLong(slot -> slot.toSum().latestMillis())
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Returns the usage of voided invoices that {@code entry} shows a write to have billed. */
  public static List<UsageSum> listTakenSums(EntryChange entry) {
    List<UsageSum> sums = ReturnedUsage.decodeSums(entry.oldValue());
    ReturnedUsage.decodeSums(entry.newValue()).forEach(sums::remove);
    return sums;
  }
}
