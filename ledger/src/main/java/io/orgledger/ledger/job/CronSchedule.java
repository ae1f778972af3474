package io.orgledger.ledger.job;

import io.orgledger.ledger.value.InvalidInputException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A five-field cron expression in a time zone.
 *
 * <p>Daylight saving follows the rules of Vixie cron. A schedule with {@code *} in its minute or
 * hour field follows the clock: it has no runs in a skipped hour, and runs again in a repeated one.
 * Any other schedule runs once per matching local time: at the end of a skipped hour, and in the
 * first pass of a repeated one.
 */
public final class CronSchedule {
  private static final int MAX_EXPRESSION_LENGTH = 512;

  private static final Map<String, String> MACROS =
      Map.of(
          "@hourly", "0 * * * *",
          "@daily", "0 0 * * *",
          "@midnight", "0 0 * * *",
          "@weekly", "0 0 * * 0",
          "@monthly", "0 0 1 * *",
          "@yearly", "0 0 1 1 *",
          "@annually", "0 0 1 1 *");

  private final CronPattern pattern;
  private final ZoneRules zoneRules;
  private final boolean followsClock;

  private CronSchedule(CronPattern pattern, ZoneRules zoneRules, boolean followsClock) {
    this.pattern = pattern;
    this.zoneRules = zoneRules;
    this.followsClock = followsClock;
  }

  /** Returns {@code expression} with macros expanded, in upper case and with single spaces. */
  public static String normalizeExpression(String expression) {
    String stripped = expression.strip().toLowerCase(Locale.ROOT);
    // The request hash of a job depends on this text, so it must stay the same in all releases.
    return MACROS
        .getOrDefault(stripped, stripped)
        .toUpperCase(Locale.ROOT)
        .replaceAll("\\s+", " ")
        .replace("SUN-SUN", "0-0")
        .replace("SUN-", "0-");
  }

  /** Parses a normalized expression, or throws {@link InvalidInputException}. */
  public static CronSchedule parse(String expression, String timezone) {
    List<String> fields = List.of(expression.toUpperCase(Locale.ROOT).split(" "));
    if (fields.size() != 5 || expression.length() > MAX_EXPRESSION_LENGTH) {
      throw new InvalidInputException(
          "cron",
          "have the five fields minute, hour, day of month, month and day of week, in at most "
              + MAX_EXPRESSION_LENGTH
              + " characters",
          expression);
    }
    ZoneRules zoneRules;
    try {
      zoneRules = ZoneId.of(timezone).getRules();
    } catch (DateTimeException e) {
      throw new InvalidInputException(
          "timezone", "be an IANA time zone such as Europe/Berlin", timezone);
    }
    try {
      return new CronSchedule(
          new CronPattern(fields),
          zoneRules,
          fields.get(0).startsWith("*") || fields.get(1).startsWith("*"));
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("cron", "be valid (" + e.getMessage() + ")", expression);
    }
  }

  /** Returns the first run after {@code after}, unless the expression matches no date. */
  public Optional<Instant> findNextRun(Instant after) {
    return followsClock ? findNextByClock(after) : findNextByLocalTime(after);
  }

  private Optional<Instant> findNextByClock(Instant after) {
    Instant start = after;
    ZoneOffset offset = zoneRules.getOffset(after);
    ZoneOffsetTransition transition = zoneRules.nextTransition(after);
    // The bound ends the search for a schedule that only matches skipped hours.
    for (int transitionCount = 0; transitionCount < 100; transitionCount++) {
      Optional<LocalDateTime> match = pattern.findNextMatch(LocalDateTime.ofInstant(start, offset));
      if (match.isEmpty()) {
        break;
      }
      Instant run = match.get().toInstant(offset);
      if (transition == null || run.isBefore(transition.getInstant())) {
        return Optional.of(run);
      }
      start = transition.getInstant().minusSeconds(1);
      offset = transition.getOffsetAfter();
      transition = zoneRules.nextTransition(transition.getInstant());
    }
    return Optional.empty();
  }

  private Optional<Instant> findNextByLocalTime(Instant after) {
    Optional<LocalDateTime> match =
        pattern.findNextMatch(LocalDateTime.ofInstant(after, zoneRules.getOffset(after)));
    // In the second pass of a repeated hour, the rest of that hour has already run.
    while (match.isPresent() && !toFirstInstant(match.get()).isAfter(after)) {
      match = pattern.findNextMatch(match.get());
    }
    return match.map(this::toFirstInstant);
  }

  Instant toFirstInstant(LocalDateTime localTime) {
    ZoneOffsetTransition transition = zoneRules.getTransition(localTime);
    return transition != null && transition.isGap()
        ? transition.getInstant()
        : localTime.toInstant(zoneRules.getOffset(localTime));
  }

  /** Returns the local time that {@code run} stands for, which may be in a skipped hour. */
  LocalDateTime getMatchedTime(Instant run) {
    Instant before = followsClock ? run : run.minusMillis(1);
    LocalDateTime localTime = LocalDateTime.ofInstant(before, zoneRules.getOffset(before));
    return followsClock ? localTime : pattern.findNextMatch(localTime).orElseThrow();
  }

  /** Returns whether {@code time} is the run for {@code localTime}. */
  boolean hasRun(Instant time, LocalDateTime localTime) {
    return isRun(time) && getMatchedTime(time).equals(localTime);
  }

  /**
   * Returns the run of {@code other} that has the index of {@code run} within their hour of UTC, or
   * {@code run} if a transition has removed it. The period of an hourly job is an hour that passes,
   * whatever its local name.
   */
  Instant mapHourlyRun(Instant run, CronSchedule other) {
    Instant hour = run.truncatedTo(ChronoUnit.HOURS);
    long index = streamRuns(hour).takeWhile(run::isAfter).count();
    return other
        .streamRuns(hour)
        .skip(index)
        .findFirst()
        .filter(hour.plus(1, ChronoUnit.HOURS)::isAfter)
        .orElse(run);
  }

  private Stream<Instant> streamRuns(Instant start) {
    return Stream.iterate(
            findNextRun(start.minusMillis(1)),
            Optional::isPresent,
            run -> run.flatMap(this::findNextRun))
        .map(Optional::orElseThrow);
  }

  /**
   * If {@code other} has the instants of this schedule under other local times, returns the
   * distance from these local times to those. Any day of the year after {@code now} counts, so that
   * an edit has the same result when a restore repeats it after a transition.
   */
  Optional<Duration> findZoneShift(CronSchedule other, Instant now) {
    if (pattern.isEquivalent(other.pattern)) {
      return Optional.empty();
    }
    return Stream.iterate(now, time -> time.plus(1, ChronoUnit.DAYS))
        .limit(366)
        .map(time -> Duration.ofSeconds(other.getOffsetSeconds(time) - getOffsetSeconds(time)))
        .distinct()
        .filter(shift -> pattern.isEquivalent(other.pattern, shift))
        .min(Duration::compareTo);
  }

  long getOffsetSeconds(Instant time) {
    return zoneRules.getOffset(time).getTotalSeconds();
  }

  boolean isRun(Instant time) {
    return findNextRun(time.minusMillis(1)).equals(Optional.of(time));
  }

  boolean hasRulesOf(String timezone) {
    return zoneRules.equals(ZoneId.of(timezone).getRules());
  }

  CronPattern getPattern() {
    return pattern;
  }
}
