package io.orgledger.ledger.job;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The five fields of a cron expression, and the syntax of values and ranges that they share. */
enum CronField {
  MINUTE("minute", 0, 59, ""),
  HOUR("hour", 0, 23, ""),
  DAY_OF_MONTH("day of month", 1, 31, ""),
  MONTH("month", 1, 12, "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC"),
  /** Sunday is both 0 and 7. */
  DAY_OF_WEEK("day of week", 0, 7, "MON TUE WED THU FRI SAT SUN");

  /** Stored expressions can have a plus sign, or text without effect after a range or step. */
  private static final Pattern RANGE =
      Pattern.compile(
          "(?:\\*|(?<first>[+\\w]+)(?:-(?<last>[+\\w]+)-*)?)?(?:/(?<step>[+\\w]+)(?:/\\d*|-)*)?");

  private static final Pattern NUMBER = Pattern.compile("\\+?\\d{1,9}");

  private final String description;
  private final int min;
  private final int max;
  private final String names;

  CronField(String description, int min, int max, String names) {
    this.description = description;
    this.min = min;
    this.max = max;
    this.names = names;
  }

  /** Returns the values of a comma-separated list as a bit set. */
  long parseList(String list) {
    long values = 0;
    for (String item : list.split(",")) {
      values |= parseRange(item);
    }
    if (values == 0) {
      throw createError(list, "has no value");
    }
    return values;
  }

  /** Returns the values of one item of a list as a bit set, in which Sunday is 0. */
  long parseRange(String item) {
    Matcher range = RANGE.matcher(item);
    if (item.isEmpty() || !range.matches()) {
      throw createError(item, "is not a value, a range or a step");
    }
    int first = range.group("first") == null ? min : parseValue(range.group("first"));
    int step = range.group("step") == null ? 1 : parseNumber(range.group("step"), 1, max);
    int period = this == DAY_OF_WEEK ? 7 : max - min + 1;
    int last = max;
    if (range.group("last") != null) {
      last = parseValue(range.group("last"));
    } else if (range.group("first") != null) {
      first = min + (first - min) % period;
      last = range.group("step") == null ? first : max;
    }
    long values = 0;
    // A descending range wraps around the field's end.
    for (int value = first; value <= (last < first ? last + period : last); value += step) {
      values |= 1L << (min + (value - min) % period);
    }
    return values;
  }

  int parseValue(String text) {
    int index = names.isEmpty() ? -1 : List.of(names.split(" ")).indexOf(text);
    return index >= 0 ? index + 1 : parseNumber(text, min, max);
  }

  int parseNumber(String text, int minValue, int maxValue) {
    int value = NUMBER.matcher(text).matches() ? Integer.parseInt(text) : -1;
    if (value < minValue || value > maxValue) {
      throw createError(text, "is not from " + minValue + " to " + maxValue);
    }
    return value;
  }

  private IllegalArgumentException createError(String text, String problem) {
    return new IllegalArgumentException("\"" + text + "\" in the " + description + " " + problem);
  }
}
