package io.orgledger.ledger.job;

import static io.orgledger.ledger.job.CronField.DAY_OF_MONTH;
import static io.orgledger.ledger.job.CronField.DAY_OF_WEEK;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The local times that a cron expression matches.
 *
 * <p>cron-utils 9.2.1 is not used because it miscomputes days: it ignores the {@code L} of {@code
 * 1,L}, runs {@code 28W} on a Sunday, and throws for {@code 30W} in February.
 */
final class CronPattern {
  private static final Set<String> UNRESTRICTED_DAYS = Set.of("*", "*/1", "?");

  /** The longest gap between two matches: that of a fifth Monday in February, across 2100. */
  private static final int MAX_GAP_YEARS = 40;

  /** These 28 years have every combination of a year's length and first day of the week. */
  private static final LocalDate CYCLE_START = LocalDate.of(2000, 1, 1);

  private static final LocalDate CYCLE_END = CYCLE_START.plusYears(28);

  private final long minutes;
  private final long hours;
  private final long months;
  private final Predicate<LocalDate> days;

  /** Whether no field restricts the date, which saves a check of each date of the cycle. */
  private final boolean hasUnrestrictedDates;

  /** Parses five fields in upper case, or throws {@link IllegalArgumentException}. */
  CronPattern(List<String> fields) {
    minutes = CronField.MINUTE.parseList(fields.get(0));
    hours = CronField.HOUR.parseList(fields.get(1));
    months = CronField.MONTH.parseList(fields.get(3));
    Predicate<LocalDate> byMonth = parseDays(fields.get(2), CronPattern::parseDayOfMonth);
    Predicate<LocalDate> byWeek = parseDays(fields.get(4), CronPattern::parseDayOfWeek);
    days =
        UNRESTRICTED_DAYS.contains(fields.get(2)) || UNRESTRICTED_DAYS.contains(fields.get(4))
            ? byMonth.and(byWeek)
            : byMonth.or(byWeek);
    hasUnrestrictedDates =
        Long.bitCount(months) == 12
            && UNRESTRICTED_DAYS.contains(fields.get(2))
            && UNRESTRICTED_DAYS.contains(fields.get(4));
  }

  Optional<LocalDateTime> findNextMatch(LocalDateTime after) {
    LocalDateTime time = after.truncatedTo(ChronoUnit.MINUTES).plusMinutes(1);
    while (time.getYear() <= after.getYear() + MAX_GAP_YEARS) {
      if (!matchesDate(time.toLocalDate())) {
        time = time.toLocalDate().plusDays(1).atStartOfDay();
      } else if (!containsValue(hours, time.getHour()) || minutes >>> time.getMinute() == 0) {
        time = time.withMinute(0).plusHours(1);
      } else {
        return Optional.of(
            time.plusMinutes(Long.numberOfTrailingZeros(minutes >>> time.getMinute())));
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code other} matches the same local times, however it is spelled. */
  boolean isEquivalent(CronPattern other) {
    return minutes == other.minutes && hours == other.hours && hasSameDates(other, 0);
  }

  /**
   * Returns whether adding {@code shift} to this pattern's matches gives those of {@code other}.
   */
  boolean isEquivalent(CronPattern other, Duration shift) {
    List<LocalDateTime> shifted =
        listTimesOfDay().stream().map(time -> CYCLE_START.atTime(time).plus(shift)).toList();
    return shifted.stream()
            .map(LocalDateTime::toLocalTime)
            .sorted()
            .toList()
            .equals(other.listTimesOfDay())
        && shifted.stream()
            .mapToLong(time -> time.toLocalDate().toEpochDay() - CYCLE_START.toEpochDay())
            .distinct()
            .allMatch(shiftDays -> hasSameDates(other, shiftDays));
  }

  private boolean hasSameDates(CronPattern other, long shiftDays) {
    return (hasUnrestrictedDates && other.hasUnrestrictedDates)
        || CYCLE_START
            .datesUntil(CYCLE_END)
            .allMatch(date -> matchesDate(date) == other.matchesDate(date.plusDays(shiftDays)));
  }

  boolean hasOneTimeOfDay() {
    return Long.bitCount(minutes) == 1 && Long.bitCount(hours) == 1;
  }

  List<LocalTime> listTimesOfDay() {
    return IntStream.range(0, 24 * 60)
        .filter(minute -> containsValue(hours, minute / 60) && containsValue(minutes, minute % 60))
        .mapToObj(LocalTime.MIDNIGHT::plusMinutes)
        .toList();
  }

  boolean matchesEveryHour() {
    return Long.bitCount(hours) == 24
        && (hasUnrestrictedDates || CYCLE_START.datesUntil(CYCLE_END).allMatch(this::matchesDate));
  }

  private boolean matchesDate(LocalDate date) {
    return containsValue(months, date.getMonthValue()) && days.test(date);
  }

  private static Predicate<LocalDate> parseDays(
      String list, Function<String, Predicate<LocalDate>> itemParser) {
    return UNRESTRICTED_DAYS.contains(list)
        ? date -> true
        : Stream.of(list.split(",")).map(itemParser).reduce(date -> false, Predicate::or);
  }

  private static Predicate<LocalDate> parseDayOfMonth(String item) {
    if (item.equals("L") || item.startsWith("L-")) {
      int offset = item.equals("L") ? 0 : DAY_OF_MONTH.parseNumber(item.substring(2), 0, 30);
      return date -> date.getDayOfMonth() == date.lengthOfMonth() - offset;
    }
    if (item.equals("LW")) {
      return date -> isNearestWeekday(date, date.lengthOfMonth());
    }
    if (item.endsWith("W")) {
      int day = DAY_OF_MONTH.parseValue(item.substring(0, item.length() - 1));
      return date -> day <= date.lengthOfMonth() && isNearestWeekday(date, day);
    }
    long values = DAY_OF_MONTH.parseRange(item);
    return date -> containsValue(values, date.getDayOfMonth());
  }

  private static Predicate<LocalDate> parseDayOfWeek(String item) {
    int hashIndex = item.indexOf('#');
    if (hashIndex >= 0) {
      int weekday = DAY_OF_WEEK.parseValue(item.substring(0, hashIndex)) % 7;
      int week = DAY_OF_WEEK.parseNumber(item.substring(hashIndex + 1), 1, 5);
      return date -> getWeekday(date) == weekday && (date.getDayOfMonth() + 6) / 7 == week;
    }
    if (item.length() > 1 && item.endsWith("L")) {
      int weekday = DAY_OF_WEEK.parseValue(item.substring(0, item.length() - 1)) % 7;
      return date -> getWeekday(date) == weekday && date.getDayOfMonth() + 7 > date.lengthOfMonth();
    }
    long values = DAY_OF_WEEK.parseRange(item);
    return date -> containsValue(values, getWeekday(date));
  }

  /** Returns whether {@code date} is the Monday to Friday of its month nearest to {@code day}. */
  private static boolean isNearestWeekday(LocalDate date, int day) {
    DayOfWeek weekday = date.withDayOfMonth(day).getDayOfWeek();
    int nearestDay =
        switch (weekday) {
          case SATURDAY -> day == 1 ? 3 : day - 1;
          case SUNDAY -> day == date.lengthOfMonth() ? day - 2 : day + 1;
          default -> day;
        };
    return date.getDayOfMonth() == nearestDay;
  }

  private static int getWeekday(LocalDate date) {
    return date.getDayOfWeek().getValue() % 7;
  }

  private static boolean containsValue(long values, int value) {
    return (values >>> value & 1) != 0;
  }
}
