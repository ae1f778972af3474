package io.orgledger.ledger.value;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;

/** RFC 3339 times, parsed by position because every usage event has one. */
public final class Timestamps {
  /**
   * Exceeds the default maximum clock skew of 15 minutes, by which a transaction's time may be
   * behind. A stored time that is further in the future came from a clock that was ahead.
   */
  public static final Duration MAX_CLOCK_LAG = Duration.ofMinutes(16);

  public static final long QUARTER_HOUR_MILLIS = 900_000;

  private static final int SECONDS_END = "2027-01-07T10:00:00".length();

  private Timestamps() {}

  /** Returns the number of whole quarter hours between the epoch and {@code epochMillis}. */
  public static int toQuarterHour(long epochMillis) {
    long quarterHour = Math.floorDiv(epochMillis, QUARTER_HOUR_MILLIS);
    if (quarterHour != (int) quarterHour) {
      throw new InvalidInputException("the time " + epochMillis + " ms is out of range");
    }
    return (int) quarterHour;
  }

  /**
   * Parses an RFC 3339 time. Also accepts a space in place of {@code T}, and the offsets {@code
   * +0100} and {@code +01}. A leap second counts as the second before it.
   */
  public static Instant parseTimestamp(String field, String text) {
    try {
      return parseFields(text.strip());
    } catch (DateTimeException | StringIndexOutOfBoundsException e) {
      throw new InvalidInputException(
          field,
          "be a valid RFC 3339 time with an offset, such as 2027-01-07T10:00:00Z"
              + " or 2027-01-07T11:00:00+01:00",
          text);
    }
  }

  private static Instant parseFields(String text) {
    char separator = text.charAt(10);
    requireSyntax(
        text.charAt(4) == '-'
            && text.charAt(7) == '-'
            && (separator == 'T' || separator == 't' || separator == ' ')
            && text.charAt(13) == ':'
            && text.charAt(16) == ':');
    int year = parseTwoDigits(text, 0, 99) * 100 + parseTwoDigits(text, 2, 99);
    long epochDay =
        LocalDate.of(year, parseTwoDigits(text, 5, 12), parseTwoDigits(text, 8, 31)).toEpochDay();
    int secondOfDay =
        parseTwoDigits(text, 11, 23) * 3600
            + parseTwoDigits(text, 14, 59) * 60
            + Math.min(parseTwoDigits(text, 17, 60), 59);
    int index = SECONDS_END;
    int nanos = 0;
    if (text.charAt(index) == '.') {
      requireSyntax(isDigit(text.charAt(++index)));
      for (int weight = 100_000_000; isDigit(text.charAt(index)); weight /= 10) {
        nanos += (text.charAt(index++) - '0') * weight;
      }
    }
    return Instant.ofEpochSecond(
        epochDay * 86_400 + secondOfDay - parseOffsetSeconds(text, index), nanos);
  }

  private static int parseOffsetSeconds(String text, int start) {
    char sign = text.charAt(start);
    int length = text.length() - start;
    if (length == 1 && (sign == 'Z' || sign == 'z')) {
      return 0;
    }
    requireSyntax(sign == '+' || sign == '-');
    requireSyntax(length == 3 || length == 5 || (length == 6 && text.charAt(start + 3) == ':'));
    int minutes = length == 3 ? 0 : parseTwoDigits(text, text.length() - 2, 59);
    int seconds = parseTwoDigits(text, start + 1, 23) * 3600 + minutes * 60;
    return sign == '-' ? -seconds : seconds;
  }

  private static int parseTwoDigits(String text, int index, int maxValue) {
    char tens = text.charAt(index);
    char units = text.charAt(index + 1);
    int value = (tens - '0') * 10 + (units - '0');
    requireSyntax(isDigit(tens) && isDigit(units) && value <= maxValue);
    return value;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static void requireSyntax(boolean condition) {
    if (!condition) {
      throw new DateTimeException("not an RFC 3339 time");
    }
  }
}
