package io.orgledger.ledger.usage;

import static io.orgledger.ledger.value.Timestamps.QUARTER_HOUR_MILLIS;

import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.ledger.value.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one meter's day entries: the sum of each unbilled day, and the billed days whose
 * entries are not deleted yet. A day entry counts only while it has a sum here.
 */
final class DayIndex {
  /** Billed day entries that each new day and each later invoice deletes. */
  static final int DELETED_DAY_COUNT = 4;

  static final int QUARTER_HOURS_PER_DAY = 96;

  /** Sorted by day. Each late event decodes them all, and a tree would double that cost. */
  private final List<UsageSum> sums = new ArrayList<>();

  private final TreeSet<Integer> billedDays = new TreeSet<>();

  /** Returns the UTC day of {@code quarterHour}, counted from the epoch. */
  static int toDay(int quarterHour) {
    return Math.floorDiv(quarterHour, QUARTER_HOURS_PER_DAY);
  }

  private static int getDay(UsageSum sum) {
    return toDay(Timestamps.toQuarterHour(sum.fromMillis()));
  }

  /** Returns the index of the sum of {@code day}, or else that of the first later one. */
  private int findIndex(int day) {
    int low = 0;
    int high = sums.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getDay(sums.get(middle)) < day) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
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
      index.sums.add(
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
    for (UsageSum sum : sums) {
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
    return sums.isEmpty() && billedDays.isEmpty();
  }

  boolean hasUnbilledUsage(int day) {
    int index = findIndex(day);
    return index < sums.size() && getDay(sums.get(index)) == day;
  }

  /** Returns the days whose unbilled usage overlaps the half-open range. */
  List<Integer> listUnbilledDays(long fromMillis, long toMillis) {
    return sums.stream()
        .filter(sum -> sum.latestMillis() >= fromMillis && sum.fromMillis() < toMillis)
        .map(DayIndex::getDay)
        .toList();
  }

  /** Records that the entry of {@code day} has {@code slots}, and is absent if there is none. */
  void setSlots(int day, List<Slot> slots) {
    int index = findIndex(day);
    if (hasUnbilledUsage(day)) {
      sums.remove(index);
    }
    slots.stream().map(Slot::toSum).reduce(UsageSum::add).ifPresent(sum -> sums.add(index, sum));
    billedDays.remove(day);
  }

  /**
   * Adds the days' sums to {@code split}. Returns the days that the period's bounds divide, which
   * are not added.
   */
  List<Integer> addWholeDays(UsageSplit split) {
    List<Integer> dividedDays = new ArrayList<>();
    for (UsageSum sum : sums) {
      if (split.dividesSum(sum)) {
        dividedDays.add(getDay(sum));
      } else {
        split.addSum(sum);
      }
    }
    return dividedDays;
  }

  /** Marks the days that are billable as a whole as billed, and returns whether there was one. */
  boolean markBilled(UsageSplit split) {
    Predicate<UsageSum> isBilled = sum -> split.isBillable(sum) && !split.dividesSum(sum);
    sums.stream().filter(isBilled).map(DayIndex::getDay).forEach(billedDays::add);
    return sums.removeIf(isBilled);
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
