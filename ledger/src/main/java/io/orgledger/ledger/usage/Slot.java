package io.orgledger.ledger.usage;

import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** The unbilled usage of one quarter hour. A list of slots is sorted by time. */
record Slot(int quarterHour, BigDecimal quantity) {
  /** Reads slots to the end of the input. */
  static List<Slot> readSlots(BinaryReader reader) {
    List<Slot> slots = new ArrayList<>(3);
    int quarterHour = 0;
    while (reader.hasRemaining()) {
      quarterHour += (int) reader.readSigned();
      slots.add(new Slot(quarterHour, reader.readDecimal()));
    }
    return slots;
  }

  static byte[] writeSlots(BinaryWriter writer, List<Slot> slots) {
    int previous = 0;
    for (Slot slot : slots) {
      writer.writeSigned(slot.quarterHour - previous).writeDecimal(slot.quantity);
      previous = slot.quarterHour;
    }
    return writer.toByteArray();
  }

  static BigDecimal sumBefore(List<Slot> slots, int quarterHour) {
    BigDecimal sum = BigDecimal.ZERO;
    for (Slot slot : slots) {
      if (slot.quarterHour < quarterHour) {
        sum = sum.add(slot.quantity);
      }
    }
    return sum;
  }

  static BigDecimal sumFrom(List<Slot> slots, int quarterHour) {
    return sumBefore(slots, Integer.MAX_VALUE).subtract(sumBefore(slots, quarterHour));
  }

  /** Adds this quantity to the slot of its quarter hour, or inserts this slot. */
  void addTo(List<Slot> slots) {
    int index = slots.size();
    while (index > 0 && slots.get(index - 1).quarterHour >= quarterHour) {
      index--;
    }
    if (index < slots.size() && slots.get(index).quarterHour == quarterHour) {
      slots.set(index, new Slot(quarterHour, slots.get(index).quantity.add(quantity)));
    } else {
      slots.add(index, this);
    }
  }
}
