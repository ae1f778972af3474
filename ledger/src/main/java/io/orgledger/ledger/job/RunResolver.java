package io.orgledger.ledger.job;

import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.job.PendingRuns.Run;
import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.FormerSchedule;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PeriodMapping;
import io.orgledger.ledger.proto.RunPosition;
import io.orgledger.ledger.value.InvalidInputException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs of one job that an invoice id names. No time in an id depends on when an edit was
 * made, so an invoice that is created again after a restore covers the same period.
 */
final class RunResolver {
  /** A period that an id names, with its run if that is pending. */
  record Target(Instant periodTime, @Nullable Run run) {}

  private final Job job;
  private final PendingRuns runs;
  private final RunCorrespondence correspondence;

  RunResolver(Job job, Instant now) {
    this.job = job;
    runs = new PendingRuns(job);
    correspondence = new RunCorrespondence(job.getDefinition(), now);
  }

  PendingRuns getRuns() {
    return runs;
  }

  /**
   * Returns what {@code id} names, in order of precedence. An edit can give two periods one time.
   *
   * @param isRestoring whether the times of former schedules count: a restore repeats all edits
   *     first, and then the invoices of each schedule
   */
  List<Target> listTargets(JobInvoiceId id, boolean isRestoring) {
    Instant time = id.time();
    if (id.hasPeriodSuffix()) {
      Run run = findRunOfOriginalTime(time).orElse(null);
      // The schedules of past runs are not stored.
      boolean mayBePeriod =
          run != null
              || new JobSchedule(job.getDefinition()).isCronRun(time)
              || time.toEpochMilli() <= job.getLastRunAtMillis()
              || JobPeriods.hasMovedRuns(job);
      return mayBePeriod ? List.of(new Target(time, run)) : List.of();
    }
    Optional<Run> scheduled = runs.findByTime(time);
    scheduled.ifPresent(this::checkNotPostponed);
    List<Instant> periodTimes = listPeriodTimes(time, isRestoring);
    List<Target> targets = new ArrayList<>();
    List<Target> otherPeriods = new ArrayList<>();
    for (Instant periodTime : periodTimes) {
      Run run = runs.findByPeriod(periodTime).orElse(null);
      (run == null ? otherPeriods : targets).add(new Target(periodTime, run));
    }
    // An edit can add runs that map to earlier periods. They get other periods when they run.
    scheduled
        .filter(run -> targets.stream().noneMatch(target -> run.equals(target.run())))
        .ifPresent(run -> targets.add(new Target(time, run)));
    if (targets.isEmpty()) {
      return (periodTimes.isEmpty() ? List.of(time) : periodTimes)
          .stream()
              .map(
                  periodTime ->
                      new Target(periodTime, findRunOfOriginalTime(periodTime).orElse(null)))
              .toList();
    }
    if (isRestoring) {
      // A repeated edit can omit runs that the source has invoiced.
      targets.addAll(otherPeriods);
    }
    return targets;
  }

  /** Returns the pending run that has the period {@code periodTime}, or had it before an edit. */
  private Optional<Run> findRunOfOriginalTime(Instant periodTime) {
    return runs.findByPeriod(periodTime)
        .or(() -> streamFormerRuns(periodTime, listFormerPositions(periodTime)).findFirst());
  }

  /**
   * Returns the pending runs that had the period {@code periodTime}, or one of its {@code
   * positions}.
   */
  Stream<Run> streamFormerRuns(Instant periodTime, List<RunPosition> positions) {
    Stream<Run> oneTimeRuns =
        RunMoves.findPendingRun(job, periodTime.toEpochMilli()).stream()
            .mapToObj(Instant::ofEpochMilli)
            .flatMap(time -> runs.findByTime(time).stream());
    return Stream.concat(oneTimeRuns, positions.stream().flatMap(this::streamRuns));
  }

  /** A corresponding time is one of the current schedule, so it names no due run of another. */
  private Stream<Run> streamRuns(RunPosition position) {
    return Stream.concat(
        correspondence
            .streamTimes(position)
            .flatMap(time -> runs.findInCurrentSchedule(time).stream()),
        runs.findByTime(Instant.ofEpochMilli(position.getRunMillis())).stream());
  }

  /** Returns the times that former schedules gave to {@code periodTime}, unless it is past. */
  List<RunPosition> listFormerPositions(Instant periodTime) {
    return job.getFormerSchedulesList().stream()
        .flatMap(former -> findFormerPosition(former, periodTime).stream())
        .toList();
  }

  Optional<RunPosition> findFormerPosition(FormerSchedule former, Instant periodTime) {
    if (periodTime.toEpochMilli() <= JobPeriods.getLastPeriodMillis(job)) {
      return Optional.empty();
    }
    return PendingRuns.findTimeOfPeriod(
            former.getDefinition(), former.getPeriodMapping(), periodTime)
        .map(time -> RunClaims.createPosition(former.getDefinition(), time));
  }

  /** Returns the periods that the job's schedules give to {@code time}, in ascending order. */
  private List<Instant> listPeriodTimes(Instant time, boolean isRestoring) {
    List<Instant> times = new ArrayList<>();
    if (job.hasNextRunAtMillis() && time.toEpochMilli() == job.getNextRunAtMillis()) {
      times.add(JobPeriods.getNextPeriodTime(job));
    }
    for (DueRuns earlier : job.getEarlierRunsList()) {
      if (time.toEpochMilli() <= earlier.getLastRunMillis()) {
        findPeriodTime(earlier.getDefinition(), earlier.getPeriodMapping(), time)
            .ifPresent(times::add);
      }
    }
    findPeriodTime(job.getDefinition(), job.getPeriodMapping(), time).ifPresent(times::add);
    if (isRestoring) {
      for (var former : job.getFormerSchedulesList()) {
        findPeriodTime(former.getDefinition(), former.getPeriodMapping(), time)
            .ifPresent(times::add);
      }
    }
    return times.stream().distinct().sorted().toList();
  }

  /** The time of a postponed run exists only if the edit was made between two particular runs. */
  private void checkNotPostponed(Run run) {
    if (run.isPostponed()) {
      throw new InvalidInputException(
          "the invoice of the run that an edit has postponed to "
              + run.time()
              + " must have the id "
              + JobInvoiceId.formatId(job.getDefinition().getId(), run.periodTime())
              + InvoicePeriods.PERIOD_SUFFIX);
    }
  }

  private static Optional<Instant> findPeriodTime(
      JobDefinition definition, PeriodMapping mapping, Instant time) {
    return new JobSchedule(definition).isCronRun(time)
        ? Optional.of(JobPeriods.getPeriodTime(definition, mapping, time))
        : Optional.empty();
  }
}
