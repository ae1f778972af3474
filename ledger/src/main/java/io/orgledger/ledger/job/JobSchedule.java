package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.value.InvalidInputException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** When a definition runs: at the times of a cron expression, or once. */
final class JobSchedule {
  private final JobDefinition definition;
  private final @Nullable CronSchedule cron;

  /** Parses the schedule of {@code definition}, or throws {@link InvalidInputException}. */
  JobSchedule(JobDefinition definition) {
    if (!definition.hasRunAtMillis() && !definition.hasCron()) {
      throw new InvalidInputException("a job must have run_at or cron");
    }
    this.definition = definition;
    cron =
        definition.hasCron()
            ? CronSchedule.parse(definition.getCron(), definition.getTimezone())
            : null;
  }

  /** Returns only the schedule of {@code definition}, without its id and action. */
  static JobDefinition removeAction(JobDefinition definition) {
    return definition.toBuilder().clearId().clearAction().build();
  }

  boolean isCronRun(Instant time) {
    return cron != null && cron.isRun(time);
  }

  boolean isRun(Instant time) {
    return cron == null ? time.toEpochMilli() == definition.getRunAtMillis() : cron.isRun(time);
  }

  boolean hasEquivalentCron(JobSchedule other) {
    return cron != null
        && other.cron != null
        && (definition.getCron().equals(other.definition.getCron())
            || cron.getPattern().isEquivalent(other.cron.getPattern()));
  }

  /** Returns the shift to {@code other}, if that keeps the local times or the instants. */
  Optional<Duration> findZoneShift(JobSchedule other, Instant now) {
    if (cron == null || other.cron == null) {
      return Optional.empty();
    }
    return hasEquivalentCron(other)
        ? Optional.of(Duration.ZERO)
        : cron.findZoneShift(other.cron, now);
  }

  /** Returns the shift to {@code other}, if both have the same dates and one time of day. */
  Optional<Duration> findTimeOfDayShift(JobSchedule other) {
    if (cron == null || other.cron == null || !cron.getPattern().hasOneTimeOfDay()) {
      return Optional.empty();
    }
    CronPattern pattern = cron.getPattern();
    CronPattern otherPattern = other.cron.getPattern();
    return Optional.of(
            Duration.between(pattern.listTimesOfDay().get(0), otherPattern.listTimesOfDay().get(0)))
        .filter(shift -> pattern.isEquivalent(otherPattern, shift));
  }

  /** Returns the cron schedule, or null for a one-time job. */
  @Nullable CronSchedule getCron() {
    return cron;
  }

  /** Returns the first run of a job created at {@code now}. A {@code run_at} may be in the past. */
  Instant getFirstRun(Instant now) {
    if (cron == null) {
      return Instant.ofEpochMilli(definition.getRunAtMillis());
    }
    return cron.findNextRun(now)
        .orElseThrow(
            () -> new InvalidInputException("cron", "match a future time", definition.getCron()));
  }

  /** Returns the first run after {@code time}, which is not before the first run. */
  Optional<Instant> findNextRun(Instant time) {
    return cron == null ? Optional.empty() : cron.findNextRun(time);
  }

  /** Returns the latest run from {@code firstRun} to {@code time}, by bisection. */
  Instant getLatestRun(Instant firstRun, Instant time) {
    return getLatestRun(firstRun, time, run -> true);
  }

  /** Considers only the runs that satisfy {@code filter}, which must precede all others. */
  Instant getLatestRun(Instant firstRun, Instant time, Predicate<Instant> filter) {
    long lowMillis = firstRun.toEpochMilli();
    long highMillis = time.toEpochMilli();
    while (lowMillis < highMillis) {
      long middleMillis = lowMillis + (highMillis - lowMillis) / 2;
      Optional<Instant> run = findNextRun(Instant.ofEpochMilli(middleMillis));
      if (run.isPresent() && !run.get().isAfter(time) && filter.test(run.get())) {
        lowMillis = run.get().toEpochMilli();
      } else {
        highMillis = middleMillis;
      }
    }
    return Instant.ofEpochMilli(lowMillis);
  }

  /** Returns the local date of {@code run} if this is a cron schedule with one time of day. */
  Optional<LocalDate> findRunDate(Instant run) {
    return cron != null && cron.getPattern().hasOneTimeOfDay()
        ? Optional.of(cron.getMatchedTime(run).toLocalDate())
        : Optional.empty();
  }
}
