package io.orgledger.ledger.usage;

import static io.orgledger.ledger.value.Timestamps.QUARTER_HOUR_MILLIS;

import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The state of one meter's day entries: the sum of each unbilled day, and the billed days whose
 * entries are not deleted yet. A day entry counts only while it has a sum here.
 */
final class DayIndex {
  /** Billed day entries that each new day and each later invoice deletes. */
  static final int DELETED_DAY_COUNT = 4;

  static final int QUARTER_HOURS_PER_DAY = 96;

  private final TreeMap<Integer, UsageSum> sumsByDay = new TreeMap<>();
  private final TreeSet<Integer> billedDays = new TreeSet<>();

  /** Returns the UTC day of {@code quarterHour}, counted from the epoch. */
  static int toDay(int quarterHour) {
    return Math.floorDiv(quarterHour, QUARTER_HOURS_PER_DAY);
  }

  static DayIndex decode(byte @Nullable [] bytes) {
    DayIndex index = new DayIndex();
    if (bytes == null) {
      return index;
    }
    BinaryReader reader = new BinaryReader(bytes);
    int day = 0;
    for (long count = reader.readUnsigned(); count > 0; count--) {
      day += (int) reader.readSigned();
      index.billedDays.add(day);
    }
    int quarterHour = 0;
    while (reader.hasRemaining()) {
      quarterHour += (int) reader.readSigned();
      long fromMillis = quarterHour * QUARTER_HOUR_MILLIS;
      index.sumsByDay.put(
          toDay(quarterHour),
          new UsageSum(reader.readDecimal(), fromMillis, fromMillis + reader.readUnsigned()));
    }
    return index;
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter().writeUnsigned(billedDays.size());
    int previousDay = 0;
    for (int day : billedDays) {
      writer.writeSigned(day - previousDay);
      previousDay = day;
    }
    int previousQuarterHour = 0;
    for (UsageSum sum : sumsByDay.values()) {
      int quarterHour = Timestamps.toQuarterHour(sum.fromMillis());
      writer
          .writeSigned(quarterHour - previousQuarterHour)
          .writeDecimal(sum.quantity())
          .writeUnsigned(sum.latestMillis() - sum.fromMillis());
      previousQuarterHour = quarterHour;
    }
    return writer.toByteArray();
  }

  boolean isEmpty() {
    return sumsByDay.isEmpty() && billedDays.isEmpty();
  }

  boolean hasUnbilledUsage(int day) {
    return sumsByDay.containsKey(day);
  }

  /** Returns the days whose unbilled usage overlaps the half-open range. */
  List<Integer> listUnbilledDays(long fromMillis, long toMillis) {
    return sumsByDay.entrySet().stream()
        .filter(
            day ->
                day.getValue().latestMillis() >= fromMillis
                    && day.getValue().fromMillis() < toMillis)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Records that the entry of {@code day} has {@code slots}, and is absent if there is none. */
  void setSlots(int day, List<Slot> slots) {
    slots.stream()
        .map(Slot::toSum)
        .reduce(UsageSum::add)
        .ifPresentOrElse(sum -> sumsByDay.put(day, sum), () -> sumsByDay.remove(day));
    billedDays.remove(day);
  }

  /**
   * Adds the days' sums to {@code split}. Returns the days that the period's bounds divide, which
   * are not added.
   */
  List<Integer> addWholeDays(UsageSplit split) {
    List<Integer> dividedDays = new ArrayList<>();
    sumsByDay.forEach(
        (day, sum) -> {
          if (split.dividesSum(sum)) {
            dividedDays.add(day);
          } else {
            split.addSum(sum);
          }
        });
    return dividedDays;
  }

  /** Marks the days that are billable as a whole as billed, and returns whether there was one. */
  boolean markBilled(UsageSplit split) {
    List<Integer> days =
        sumsByDay.entrySet().stream()
            .filter(day -> split.isBillable(day.getValue()) && !split.dividesSum(day.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    days.forEach(sumsByDay::remove);
    billedDays.addAll(days);
    return !days.isEmpty();
  }

  /** Removes and returns the oldest {@code limit} billed days. */
  List<Integer> removeBilledDays(int limit) {
    List<Integer> days = new ArrayList<>();
    while (days.size() < limit && !billedDays.isEmpty()) {
      days.add(billedDays.pollFirst());
    }
    return days;
  }
}
