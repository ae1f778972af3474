package io.orgledger.ledger.usage;

import io.orgledger.api.Change;
import io.orgledger.api.EntryChange;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the usage in the change records of an organization. */
public final class UsageChanges {
  private UsageChanges() {}

  /** Returns the event that {@code change} has saved, if it is a write of {@link Usage#RECORD}. */
  public static @Nullable UsageEvent findSentEvent(Change change) {
    return change.getCommandName().equals(Usage.RECORD.getName())
            && change.findRejectionCode() == null
        ? UsageEvent.CODEC.decode(change.getInput())
        : null;
  }

  /**
   * Returns the usage that a command which includes {@link Usage#RECORD} has added to a meter, as
   * one event for each quarter hour. Returns null if the entry does not show all their times.
   *
   * @param oldValue that of the meter's entry, or null for a new meter
   */
  public static @Nullable List<UsageEvent> findIncludedEvents(
      String meter, byte @Nullable [] oldValue, byte[] newValue) {
    MeterEntry before = oldValue == null ? new MeterEntry() : MeterEntry.decode(oldValue);
    MeterEntry after = MeterEntry.decode(newValue);
    BigDecimal remainder = after.getTotal().subtract(before.getTotal());
    List<UsageEvent> events = new ArrayList<>();
    for (Slot slot : remainder.signum() == 0 ? List.<Slot>of() : after.getSlots()) {
      BigDecimal quantity = slot.quantity();
      for (Slot oldSlot : before.getSlots()) {
        if (oldSlot.quarterHour() == slot.quarterHour()) {
          quantity = quantity.subtract(oldSlot.quantity());
        }
      }
      if (quantity.signum() != 0 && !slot.isEmpty()) {
        events.add(
            new UsageEvent(meter, quantity, Instant.ofEpochMilli(slot.toSum().latestMillis()), 0));
        remainder = remainder.subtract(quantity);
      }
    }
    return remainder.signum() == 0 ? events : null;
  }

  /** Returns the usage of voided invoices that {@code entry} shows a write to have billed. */
  public static List<UsageSum> listTakenSums(EntryChange entry) {
    List<UsageSum> sums = ReturnedUsage.decodeSums(entry.oldValue());
    ReturnedUsage.decodeSums(entry.newValue()).forEach(sums::remove);
    return sums;
  }
}
