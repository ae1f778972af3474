package io.orgledger.ledger.job;

import static java.util.Objects.requireNonNullElse;

import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import io.orgledger.ledger.proto.PeriodMapping;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies and derives the {@link PeriodMapping} of a definition. Times of day and offsets are in
 * minutes here.
 */
final class PeriodMappings {
  private static final long MINUTES_PER_DAY = 24 * 60;

  private PeriodMappings() {}

  /** Returns the function from a run of {@code definition} to its period time. */
  static UnaryOperator<Instant> newPeriodFunction(JobDefinition definition, PeriodMapping mapping) {
    if (mapping.getTimezone().isEmpty()) {
      return run -> run;
    }
    CronSchedule cron = CronSchedule.parse(definition.getCron(), definition.getTimezone());
    CronSchedule original = CronSchedule.parse(definition.getCron(), mapping.getTimezone());
    List<LocalTime> times = cron.getPattern().listTimesOfDay();
    boolean isHourly = cron.getPattern().matchesEveryHour();
    return run -> {
      LocalDateTime localTime = cron.getMatchedTime(run);
      Duration offset =
          Duration.ofMinutes(
              getOffset(mapping, Collections.binarySearch(times, localTime.toLocalTime())));
      return isHourly
          ? cron.mapHourlyRun(run, original).plus(offset)
          : original.toFirstInstant(localTime.plus(offset));
    };
  }

  private static long getOffset(PeriodMapping mapping, int index) {
    return index < 0 || mapping.getOffsetMinutesCount() == 0 ? 0 : mapping.getOffsetMinutes(index);
  }

  /**
   * Returns the mapping of {@code edited}, which replaces the definition of {@code job}, unless its
   * runs are their own periods. {@code shift} is the distance from the old local times to the new
   * ones, if all have moved alike.
   */
  static Optional<PeriodMapping> deriveMapping(
      JobOrBuilder job, JobDefinition edited, @Nullable Duration shift, Instant now) {
    CronSchedule oldCron = new JobSchedule(job.getDefinition()).getCron();
    CronSchedule newCron = new JobSchedule(edited).getCron();
    if (oldCron == null || newCron == null || edited.hasEvent()) {
      return Optional.empty();
    }
    PeriodMapping oldMapping = job.getPeriodMapping();
    String timezone =
        job.hasPeriodMapping() ? oldMapping.getTimezone() : job.getDefinition().getTimezone();
    boolean isHourly =
        oldCron.getPattern().matchesEveryHour() && newCron.getPattern().matchesEveryHour();
    boolean movesHourBoundaries =
        (oldCron.getOffsetSeconds(now) - newCron.getOffsetSeconds(now)) % 3_600 != 0;
    List<Long> offsets;
    if (oldMapping.getOffsetMinutesCount() == 0 && Duration.ZERO.equals(shift)) {
      offsets = List.of();
    } else if (isHourly && movesHourBoundaries && shift != null) {
      // These runs correspond by their order in UTC, which can differ from their local order.
      NavigableMap<Long, Long> oldOffsets =
          indexOffsets(listTimes(oldCron, oldCron.getOffsetSeconds(now)), oldMapping);
      var oldOriginalTimes = listUtcTimes(job.getDefinition(), timezone, now).iterator();
      var newOriginalTimes = listUtcTimes(edited, timezone, now).iterator();
      var newTimes = listUtcTimes(edited, edited.getTimezone(), now).iterator();
      Map<Long, Long> newOffsets = new TreeMap<>();
      for (long offset : oldOffsets.values()) {
        newOffsets.put(newTimes.next(), oldOriginalTimes.next() + offset - newOriginalTimes.next());
      }
      offsets =
          listTimes(newCron, newCron.getOffsetSeconds(now)).stream().map(newOffsets::get).toList();
    } else {
      offsets =
          deriveOffsets(
              indexOffsets(listTimes(oldCron, 0), oldMapping),
              listTimes(newCron, 0),
              isHourly ? null : shift);
    }
    PeriodMapping.Builder mapping = PeriodMapping.newBuilder().setTimezone(timezone);
    if (offsets.stream().anyMatch(offset -> offset != 0)) {
      return Optional.of(mapping.addAllOffsetMinutes(offsets).build());
    }
    return newCron.hasRulesOf(timezone) ? Optional.empty() : Optional.of(mapping.build());
  }

  /** Returns the sorted times of day in UTC that {@code definition} has in {@code timezone}. */
  private static List<Long> listUtcTimes(JobDefinition definition, String timezone, Instant now) {
    CronSchedule cron = CronSchedule.parse(definition.getCron(), timezone);
    return listTimes(cron, cron.getOffsetSeconds(now)).stream().sorted().toList();
  }

  /** Returns the times of day of {@code cron} in their order, less {@code zoneOffsetSeconds}. */
  private static List<Long> listTimes(CronSchedule cron, long zoneOffsetSeconds) {
    return cron.getPattern().listTimesOfDay().stream()
        .map(
            time ->
                Math.floorMod(
                    time.toSecondOfDay() / 60 + Math.floorDiv(-zoneOffsetSeconds, 60),
                    MINUTES_PER_DAY))
        .toList();
  }

  private static NavigableMap<Long, Long> indexOffsets(List<Long> times, PeriodMapping mapping) {
    NavigableMap<Long, Long> offsets = new TreeMap<>();
    for (int index = 0; index < times.size(); index++) {
      offsets.put(times.get(index), getOffset(mapping, index));
    }
    return offsets;
  }

  private static List<Long> deriveOffsets(
      NavigableMap<Long, Long> oldOffsets, List<Long> newTimes, @Nullable Duration shift) {
    NavigableMap<Long, Long> offsets = new TreeMap<>();
    if (shift != null) {
      long minutes = shift.toMinutes();
      oldOffsets.forEach(
          (time, offset) ->
              offsets.put(Math.floorMod(time + minutes, MINUTES_PER_DAY), offset - minutes));
    } else if (oldOffsets.size() == newTimes.size()) {
      var sortedTimes = newTimes.stream().sorted().iterator();
      oldOffsets.forEach(
          (time, offset) -> {
            long newTime = sortedTimes.next();
            offsets.put(newTime, time + offset - newTime);
          });
    } else {
      offsets.putAll(oldOffsets);
      offsets.keySet().retainAll(new HashSet<>(newTimes));
    }
    return offsets.isEmpty()
        ? List.of()
        : newTimes.stream().map(time -> interpolateOffset(offsets, time)).toList();
  }

  /** Gives an added {@code time} a period between those of its neighbors in {@code offsets}. */
  private static long interpolateOffset(NavigableMap<Long, Long> offsets, long time) {
    Map.Entry<Long, Long> previous =
        requireNonNullElse(offsets.floorEntry(time), offsets.lastEntry());
    Map.Entry<Long, Long> next =
        requireNonNullElse(offsets.ceilingEntry(time), offsets.firstEntry());
    long distance = Math.floorMod(time - previous.getKey(), MINUTES_PER_DAY);
    long interval = Math.floorMod(next.getKey() - previous.getKey(), MINUTES_PER_DAY);
    return interval == 0
        ? previous.getValue()
        : previous.getValue() + (next.getValue() - previous.getValue()) * distance / interval;
  }
}
