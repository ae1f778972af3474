package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.DueRunsOrBuilder;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import io.orgledger.ledger.proto.WorkStatus;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Optional;

/** The sequence of a stored job's runs: the due ones of earlier definitions, and then its own. */
final class JobRuns {
  private JobRuns() {}

  /** Returns the definition whose action the next run applies. */
  static JobDefinition getNextDefinition(JobOrBuilder job) {
    return job.getEarlierRunsCount() > 0
        ? job.getEarlierRuns(0).getDefinition()
        : job.getDefinition();
  }

  /** Returns whether a change of time zone has postponed the next run. */
  static boolean isNextRunPostponed(Job job) {
    return job.getEarlierRunsCount() > 0 && job.getEarlierRuns(0).hasNominalRunMillis();
  }

  /** Returns the next run of the current definition, which a cancellation does not remove. */
  static Optional<Instant> findDefinitionRun(JobOrBuilder job) {
    if (job.hasDefinitionRunMillis()) {
      return Optional.of(Instant.ofEpochMilli(job.getDefinitionRunMillis()));
    }
    // Format 1 has only next_run_at_millis.
    return job.getEarlierRunsCount() == 0 && job.hasNextRunAtMillis()
        ? Optional.of(Instant.ofEpochMilli(job.getNextRunAtMillis()))
        : Optional.empty();
  }

  /** Sets the next run of the current definition, and derives the job's next run and status. */
  static Job.Builder setDefinitionRun(Job.Builder job, Optional<Instant> run) {
    job.clearDefinitionRunMillis().clearNextRunAtMillis();
    run.map(Instant::toEpochMilli)
        .ifPresent(millis -> job.setDefinitionRunMillis(millis).setNextRunAtMillis(millis));
    if (job.getEarlierRunsCount() > 0) {
      job.setNextRunAtMillis(job.getEarlierRuns(0).getFirstRunMillis());
    }
    return job.setStatus(
        job.hasNextRunAtMillis()
            ? WorkStatus.WORK_STATUS_SCHEDULED
            : WorkStatus.WORK_STATUS_COMPLETED);
  }

  /** Counts the next run as done. */
  static Job.Builder completeRun(Job.Builder job) {
    var schedule = new JobSchedule(getNextDefinition(job));
    Instant run = Instant.ofEpochMilli(job.getNextRunAtMillis());
    Optional<Instant> nextRun = schedule.findNextRun(run);
    Instant periodTime = JobPeriods.getNextPeriodTime(job);
    if (periodTime.equals(run)) {
      job.clearLastPeriodMillis();
    } else {
      job.setLastPeriodMillis(periodTime.toEpochMilli());
    }
    RunMoves.removeEndedMoves(job, run.toEpochMilli(), periodTime.toEpochMilli());
    job.setRunCount(job.getRunCount() + 1);
    if (job.getEarlierRunsCount() == 0) {
      setLastRun(job, schedule, run);
      return setDefinitionRun(job, nextRun);
    }
    Optional<Instant> definitionRun = findDefinitionRun(job);
    DueRuns.Builder earlier = job.getEarlierRunsBuilder(0);
    setLastRun(job, earlier, run);
    if (earlier.hasNominalRunMillis()) {
      schedule
          .findNextRun(JobPeriods.getNominalTime(earlier))
          .ifPresent(time -> earlier.setNominalRunMillis(time.toEpochMilli()));
      nextRun = Optional.of(run.plusMillis(1));
    }
    if (nextRun.isPresent() && nextRun.get().toEpochMilli() <= earlier.getLastRunMillis()) {
      earlier.setFirstRunMillis(nextRun.get().toEpochMilli());
    } else {
      job.removeEarlierRuns(0);
    }
    return setDefinitionRun(job, definitionRun);
  }

  /** Returns a copy of {@code job} with the last run that it will have after its earlier runs. */
  static Job.Builder skipEarlierRuns(Job.Builder job) {
    Job.Builder copy = job.clone();
    for (DueRuns runs : job.getEarlierRunsList()) {
      setLastRun(copy, runs, Instant.ofEpochMilli(runs.getLastRunMillis()));
    }
    return copy;
  }

  private static void setLastRun(Job.Builder job, DueRunsOrBuilder runs, Instant run) {
    if (runs.hasNominalRunMillis()) {
      // The edit that postponed these runs has set their date.
      job.setLastRunAtMillis(run.toEpochMilli());
    } else {
      setLastRun(job, new JobSchedule(runs.getDefinition()), run);
    }
  }

  static void setLastRun(Job.Builder job, JobSchedule schedule, Instant run) {
    job.setLastRunAtMillis(run.toEpochMilli());
    schedule.findRunDate(run).ifPresent(date -> setLastRunDate(job, date));
  }

  /** Keeps a later date, which an edit has set for a run that it postponed. */
  static void setLastRunDate(Job.Builder job, LocalDate date) {
    job.setLastRunEpochDay(Math.max(job.getLastRunEpochDay(), date.toEpochDay()));
  }

  /** Returns {@code job} without what only its next runs and edits need. */
  static Job.Builder toAnswer(Job job) {
    Job.Builder answer =
        job.toBuilder()
            .clearEarlierRuns()
            .clearDefinitionRunMillis()
            .clearLastRunEpochDay()
            .clearPeriodMapping()
            .clearFormerSchedules()
            .clearScheduleHistory()
            .clearRunMoves()
            .clearLastPeriodMillis();
    int count = job.getEarlierRunsCount();
    if (count > 0 && job.hasNextRunAtMillis()) {
      answer.setEarlierRunsUntilMillis(job.getEarlierRuns(count - 1).getLastRunMillis());
    }
    return answer;
  }
}
