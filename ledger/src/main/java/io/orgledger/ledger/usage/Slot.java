package io.orgledger.ledger.usage;

import static io.orgledger.ledger.value.Timestamps.QUARTER_HOUR_MILLIS;

import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Timestamps;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * The unbilled usage of one quarter hour. A list of slots is sorted by time.
 *
 * @param latestOffsetMillis the time of the latest event within the quarter hour, or {@link
 *     #NO_EVENT}
 */
record Slot(int quarterHour, BigDecimal quantity, int latestOffsetMillis) {
  private static final int NO_EVENT = -1;
  private static final int LAST_OFFSET_MILLIS = (int) QUARTER_HOUR_MILLIS - 1;

  static Slot ofEvent(UsageEvent event) {
    long millis = event.timestamp().toEpochMilli();
    return new Slot(
        Timestamps.toQuarterHour(millis),
        event.quantity(),
        (int) Math.floorMod(millis, QUARTER_HOUR_MILLIS));
  }

  /**
   * Reads slots to the end of the input. A slot is the distance to the previous quarter hour, the
   * quantity, and optionally the time of its latest event relative to its end. That is negative and
   * the next distance is positive, so no tag is needed. A quantity without a time, as in format 1,
   * may include the quarter hour's last millisecond.
   */
  static List<Slot> readSlots(BinaryReader reader) {
    List<Slot> slots = new ArrayList<>(3);
    int quarterHour = 0;
    while (reader.hasRemaining()) {
      quarterHour += (int) reader.readSigned();
      BigDecimal quantity = reader.readDecimal();
      int offsetMillis;
      if (reader.isNextNegative()) {
        offsetMillis = (int) (QUARTER_HOUR_MILLIS + reader.readSigned());
      } else {
        offsetMillis = quantity.signum() == 0 ? NO_EVENT : LAST_OFFSET_MILLIS;
      }
      slots.add(new Slot(quarterHour, quantity, offsetMillis));
    }
    return slots;
  }

  static byte[] writeSlots(BinaryWriter writer, List<Slot> slots) {
    int previous = 0;
    for (Slot slot : slots) {
      writer.writeSigned(slot.quarterHour - previous).writeDecimal(slot.quantity);
      if (!slot.isEmpty()) {
        writer.writeSigned(slot.latestOffsetMillis - QUARTER_HOUR_MILLIS);
      }
      previous = slot.quarterHour;
    }
    return writer.toByteArray();
  }

  boolean isEmpty() {
    return latestOffsetMillis == NO_EVENT;
  }

  Slot toEmpty() {
    return new Slot(quarterHour, BigDecimal.ZERO, NO_EVENT);
  }

  UsageSum toSum() {
    long startMillis = quarterHour * QUARTER_HOUR_MILLIS;
    return new UsageSum(quantity, startMillis, startMillis + latestOffsetMillis);
  }

  /** Adds this usage to the slot of its quarter hour, or inserts this slot. */
  void addTo(List<Slot> slots) {
    int index = slots.size();
    while (index > 0 && slots.get(index - 1).quarterHour >= quarterHour) {
      index--;
    }
    if (index < slots.size() && slots.get(index).quarterHour == quarterHour) {
      Slot other = slots.get(index);
      slots.set(
          index,
          new Slot(
              quarterHour,
              other.quantity.add(quantity),
              Math.max(other.latestOffsetMillis, latestOffsetMillis)));
    } else {
      slots.add(index, this);
    }
  }
}
