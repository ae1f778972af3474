package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.ledger.value.InvalidInputException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CronScheduleTest {
  /** A field's text, and the values that it stands for. */
  private record Field(String text, Set<Integer> values) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # A skipped time runs when the skipped hour ends, and two of them run once.
          30 2 * * *    | Europe/Berlin    | 2027-03-27T02:30+01:00 2027-03-28T03:00+02:00 2027-03-29T02:30+02:00
          0,30 2 * * *  | Europe/Berlin    | 2027-03-27T02:30+01:00 2027-03-28T03:00+02:00 2027-03-29T02:00+02:00
          @daily        | America/Santiago | 2027-09-04T00:00-04:00 2027-09-05T01:00-03:00 2027-09-06T00:00-03:00
          # A repeated time runs in its first pass, even if the job is defined in the second.
          30 2 * * *    | Europe/Berlin    | 2027-10-30T02:30+02:00 2027-10-31T02:30+02:00 2027-11-01T02:30+01:00
          30 2 * * *    | Europe/Berlin    | 2027-10-31T02:10+01:00 2027-11-01T02:30+01:00
          # An interval follows the clock.
          */30 * * * *  | Europe/Berlin    | 2027-03-28T01:30+01:00 2027-03-28T03:00+02:00 2027-03-28T03:30+02:00
          30 * * * *    | Europe/Berlin    | 2027-10-31T01:30+02:00 2027-10-31T02:30+02:00 2027-10-31T02:30+01:00 2027-10-31T03:30+01:00
          @monthly      | Asia/Kathmandu   | 2027-01-07T12:00Z 2027-02-01T00:00+05:45 2027-03-01T00:00+05:45
          0 0 29 feb *  | UTC              | 2027-01-07T12:00Z 2028-02-29T00:00Z 2032-02-29T00:00Z
          # As in Vixie cron, a step of 1 leaves a day field unrestricted.
          0 0 */1 * 1   | UTC              | 2027-01-07T12:00Z 2027-01-11T00:00Z 2027-01-18T00:00Z
          0 0 6 * */1   | UTC              | 2027-01-07T12:00Z 2027-02-06T00:00Z 2027-03-06T00:00Z
          # Sunday may start a range.
          0 0 * * sun-sun | UTC            | 2027-01-07T12:00Z 2027-01-10T00:00Z 2027-01-17T00:00Z
          0 0 * * sun-mon | UTC            | 2027-01-07T12:00Z 2027-01-10T00:00Z 2027-01-11T00:00Z 2027-01-17T00:00Z
          # Days relative to the month's end, and the nearest Monday to Friday within the month.
          0 0 L * *     | UTC              | 2028-01-07T12:00Z 2028-01-31T00:00Z 2028-02-29T00:00Z 2028-03-31T00:00Z
          0 0 1,l-2 * ? | UTC              | 2027-01-07T12:00Z 2027-01-29T00:00Z 2027-02-01T00:00Z 2027-02-26T00:00Z
          0 0 LW * *    | UTC              | 2027-01-07T12:00Z 2027-01-29T00:00Z 2027-02-26T00:00Z 2027-03-31T00:00Z
          0 0 1W,15W * * | UTC             | 2027-04-07T12:00Z 2027-04-15T00:00Z 2027-05-03T00:00Z 2027-05-14T00:00Z
          0 0 15W 8 *   | UTC              | 2027-01-07T12:00Z 2027-08-16T00:00Z 2028-08-15T00:00Z
          0 0 31W * *   | UTC              | 2027-01-07T12:00Z 2027-01-29T00:00Z 2027-03-31T00:00Z 2027-05-31T00:00Z
          0 9 ? * MON#1 | UTC              | 2027-01-07T12:00Z 2027-02-01T09:00Z 2027-03-01T09:00Z 2027-04-05T09:00Z
          0 0 * * 7#5   | UTC              | 2027-01-07T12:00Z 2027-01-31T00:00Z 2027-05-30T00:00Z
          0 0 * * FRIL  | UTC              | 2027-01-07T12:00Z 2027-01-29T00:00Z 2027-02-26T00:00Z 2027-03-26T00:00Z
          0 0 * 2 MON#5 | UTC              | 2072-02-29T12:00Z 2112-02-29T00:00Z
          # A descending range wraps around.
          0 22-2/2 * * * | UTC             | 2027-01-07T12:00Z 2027-01-07T22:00Z 2027-01-08T00:00Z 2027-01-08T02:00Z 2027-01-08T22:00Z
          0 0 * * SAT-MON | UTC            | 2027-01-07T12:00Z 2027-01-09T00:00Z 2027-01-10T00:00Z 2027-01-11T00:00Z 2027-01-16T00:00Z
          0 0 31-1 DEC-JAN * | UTC         | 2027-01-07T12:00Z 2027-01-31T00:00Z 2027-12-01T00:00Z 2027-12-31T00:00Z 2028-01-01T00:00Z
          """)
  void runsAtTheExpectedTimes(String expression, String timezone, String startAndRuns) {
    CronSchedule schedule =
        CronSchedule.parse(CronSchedule.normalizeExpression(expression), timezone);
    String[] times = startAndRuns.split(" ");
    for (int index = 1; index < times.length; index++) {
      assertThat(schedule.findNextRun(OffsetDateTime.parse(times[index - 1]).toInstant()))
          .contains(OffsetDateTime.parse(times[index]).toInstant());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "* * * *",
        "0 0 0 * * *",
        "60 * * * *",
        "*/0 * * * *",
        "0 0 5L * *",
        "0 0 32W * *",
        "0 0 * * L",
        "0 0 * * MON#6",
        "? * * * *",
        "1,,2 * * * *",
        ", * * * *",
        "1-5/ * * * *"
      })
  void refusesMalformedExpressions(String expression) {
    assertThatThrownBy(() -> CronSchedule.parse(expression, "UTC"))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void findsNoRunForAnImpossibleDate() {
    assertThat(CronSchedule.parse("0 0 31 2 *", "UTC").findNextRun(Instant.EPOCH)).isEmpty();
  }

  @Test
  void agreesWithAnExhaustiveSearchOnRandomExpressions() {
    Random random = new Random(3);
    for (int count = 0; count < 1500; count++) {
      Field[] fields = {
        newField(random, 0, 59),
        newField(random, 0, 23),
        newField(random, 1, 31),
        newField(random, 1, 12),
        newField(random, 0, 7)
      };
      String expression = String.join(" ", Arrays.stream(fields).map(Field::text).toList());
      Instant after = Instant.ofEpochSecond(1_800_000_000L + random.nextInt(100_000_000));
      CronSchedule schedule = CronSchedule.parse(expression, "UTC");
      for (int run = 0; run < 3 && after != null; run++) {
        Instant expected = searchNextRun(fields, LocalDateTime.ofInstant(after, ZoneOffset.UTC));
        assertThat(schedule.findNextRun(after).orElse(null))
            .as("%s after %s", expression, after)
            .isEqualTo(expected);
        after = expected;
      }
    }
  }

  private static Field newField(Random random, int min, int max) {
    int first = random.nextInt(min, max);
    int last = random.nextInt(first + 1, max + 1);
    int step = random.nextInt(2, 6);
    return switch (random.nextInt(8)) {
      case 0 -> new Field(Integer.toString(last), toSet(last, last, 1));
      case 1 -> new Field(first + "," + last, toSet(first, last, last - first));
      case 2 -> new Field(first + "-" + last, toSet(first, last, 1));
      case 3 -> new Field(first + "-" + last + "/" + step, toSet(first, last, step));
      case 4 -> new Field("*/" + step, toSet(min, max, step));
      default -> new Field("*", toSet(min, max, 1));
    };
  }

  private static Set<Integer> toSet(int first, int last, int step) {
    Set<Integer> values = new TreeSet<>();
    for (int value = first; value <= last; value += step) {
      values.add(value);
    }
    return values;
  }

  private static Instant searchNextRun(Field[] fields, LocalDateTime after) {
    for (int offset = 0; offset < 366 * 8; offset++) {
      LocalDate date = after.toLocalDate().plusDays(offset);
      if (matchesDate(fields, date)) {
        for (int hour : fields[1].values()) {
          for (int minute : fields[0].values()) {
            if (date.atTime(hour, minute).isAfter(after)) {
              return date.atTime(hour, minute).toInstant(ZoneOffset.UTC);
            }
          }
        }
      }
    }
    return null;
  }

  /** POSIX: if both day fields are restricted, either may match. */
  private static boolean matchesDate(Field[] fields, LocalDate date) {
    int weekday = date.getDayOfWeek().getValue();
    boolean byMonth = fields[2].values().contains(date.getDayOfMonth());
    boolean byWeek =
        fields[4].values().contains(weekday) || fields[4].values().contains(weekday % 7);
    boolean hasWildcard = fields[2].text().equals("*") || fields[4].text().equals("*");
    return fields[3].values().contains(date.getMonthValue())
        && (hasWildcard ? byMonth && byWeek : byMonth || byWeek);
  }
}
