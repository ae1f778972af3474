package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PeriodMapping;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs of a job that have not completed. Those of a cancelled job count, since an edit
 * can resume them.
 */
final class PendingRuns {
  /** How far after a period time its run is searched. One edit moves a run by about a day. */
  private static final Duration MAX_RUN_DELAY = Duration.ofDays(366);

  /**
   * One pending run.
   *
   * @param time the scheduled time, which no other run of the job has
   * @param nominalTime the time in {@code schedule}; differs from {@code time} if it is postponed
   * @param isEarlier whether the run is among the job's {@code earlier_runs}
   */
  record Run(
      Instant time,
      Instant nominalTime,
      JobDefinition schedule,
      Instant periodTime,
      boolean isEarlier,
      boolean isPostponed) {}

  private final Job job;

  /** Null if the job has no next run. */
  private final @Nullable Instant nextPeriodTime;

  private final List<Segment> segments = new ArrayList<>();

  PendingRuns(Job stored) {
    Optional<Instant> definitionRun = JobRuns.findDefinitionRun(stored);
    job = JobRuns.setDefinitionRun(stored.toBuilder(), definitionRun).build();
    nextPeriodTime = job.hasNextRunAtMillis() ? JobPeriods.getNextPeriodTime(job) : null;
    job.getEarlierRunsList().forEach(runs -> segments.add(new Segment(runs, true)));
    definitionRun.ifPresent(
        first ->
            segments.add(
                new Segment(
                    DueRuns.newBuilder()
                        .setDefinition(job.getDefinition())
                        .setPeriodMapping(job.getPeriodMapping())
                        .setFirstRunMillis(first.toEpochMilli())
                        .setLastRunMillis(Long.MAX_VALUE)
                        .build(),
                    false)));
  }

  Optional<Run> findByTime(Instant time) {
    return findFirst(segment -> segment.findByTime(time));
  }

  Optional<Run> findByPeriod(Instant periodTime) {
    if (nextPeriodTime == null) {
      return Optional.empty();
    }
    if (periodTime.isAfter(nextPeriodTime)) {
      return findFirst(segment -> segment.findByPeriod(periodTime));
    }
    return periodTime.equals(nextPeriodTime)
        ? findByTime(Instant.ofEpochMilli(job.getNextRunAtMillis()))
        : Optional.empty();
  }

  /** Returns the run that the current schedule has at {@code nominalTime}, even if postponed. */
  Optional<Run> findInCurrentSchedule(Instant nominalTime) {
    JobDefinition current = JobSchedule.removeAction(job.getDefinition());
    return findFirst(
        segment ->
            segment.definition.equals(current)
                ? segment.findByNominalTime(nominalTime)
                : Optional.empty());
  }

  /** Returns the time at which {@code schedule} has the run of {@code periodTime}. */
  static Optional<Instant> findTimeOfPeriod(
      JobDefinition schedule, PeriodMapping mapping, Instant periodTime) {
    var runs = new JobSchedule(schedule);
    return runs.findNextRun(periodTime.minus(MAX_RUN_DELAY))
        .flatMap(
            first ->
                searchPeriod(
                    runs, PeriodMappings.newPeriodFunction(schedule, mapping), first, periodTime));
  }

  private static Optional<Instant> searchPeriod(
      JobSchedule schedule,
      UnaryOperator<Instant> toPeriodTime,
      Instant firstRun,
      Instant periodTime) {
    Instant latestRun =
        schedule.getLatestRun(
            firstRun,
            periodTime.plus(MAX_RUN_DELAY),
            run -> !toPeriodTime.apply(run).isAfter(periodTime));
    return Optional.of(latestRun).filter(run -> toPeriodTime.apply(run).equals(periodTime));
  }

  private Optional<Run> findFirst(Function<Segment, Optional<Run>> search) {
    return segments.stream().map(search).flatMap(Optional::stream).findFirst();
  }

  /** The pending runs of one definition. */
  private final class Segment {
    final JobDefinition definition;
    final JobSchedule schedule;
    final UnaryOperator<Instant> toPeriodTime;
    final DueRuns runs;
    final boolean isEarlier;

    /** The nominal times of runs that are postponed to consecutive milliseconds, or empty. */
    final List<Instant> postponedTimes;

    Segment(DueRuns runs, boolean isEarlier) {
      this.runs = runs;
      this.isEarlier = isEarlier;
      definition = JobSchedule.removeAction(runs.getDefinition());
      schedule = new JobSchedule(definition);
      toPeriodTime = PeriodMappings.newPeriodFunction(definition, runs.getPeriodMapping());
      postponedTimes =
          runs.hasNominalRunMillis()
              ? Stream.iterate(
                      JobPeriods.getNominalTime(runs),
                      time -> schedule.findNextRun(time).orElse(time))
                  .limit(runs.getLastRunMillis() - runs.getFirstRunMillis() + 1)
                  .toList()
              : List.of();
    }

    Optional<Run> findByTime(Instant time) {
      Instant first = Instant.ofEpochMilli(runs.getFirstRunMillis());
      if (time.isBefore(first) || time.toEpochMilli() > runs.getLastRunMillis()) {
        return Optional.empty();
      }
      if (runs.hasNominalRunMillis()) {
        int index = Math.toIntExact(time.toEpochMilli() - runs.getFirstRunMillis());
        return Optional.of(createRun(first.plusMillis(index), postponedTimes.get(index)));
      }
      return time.equals(first) || schedule.isCronRun(time)
          ? Optional.of(createRun(time, time))
          : Optional.empty();
    }

    Optional<Run> findByNominalTime(Instant nominalTime) {
      // An index of -1 gives a time before the first run.
      return findByTime(
          runs.hasNominalRunMillis()
              ? Instant.ofEpochMilli(runs.getFirstRunMillis() + postponedTimes.indexOf(nominalTime))
              : nominalTime);
    }

    Optional<Run> findByPeriod(Instant periodTime) {
      return searchPeriod(schedule, toPeriodTime, JobPeriods.getNominalTime(runs), periodTime)
          .flatMap(this::findByNominalTime);
    }

    private Run createRun(Instant time, Instant nominalTime) {
      Instant periodTime =
          nextPeriodTime != null && time.toEpochMilli() == job.getNextRunAtMillis()
              ? nextPeriodTime
              : toPeriodTime.apply(nominalTime);
      return new Run(
          time, nominalTime, definition, periodTime, isEarlier, runs.hasNominalRunMillis());
    }
  }
}
