package io.orgledger.ledger.job;

import io.orgledger.api.RejectedException;
import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.value.Rejections;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a job's definition, so that no past run is repeated and no due run is dropped.
 *
 * <p>The runs that are due stay with the old definition, so the result does not depend on how late
 * the job is. The new one continues after them: scheduled times only increase, and a period that
 * the old definition has covered is not covered again.
 */
final class JobEdit {
  /** Every run rewrites the job with all of its earlier definitions. */
  private static final int MAX_EARLIER_DEFINITION_COUNT = 100;

  private final Job.Builder job;
  private final JobDefinition oldDefinition;
  private final JobSchedule oldSchedule;
  private final JobDefinition newDefinition;
  private final JobSchedule newSchedule;
  private final ScheduleHistory history;
  private final Instant now;
  private final boolean cancelled;
  private boolean refusesAmbiguity;

  JobEdit(Job previous, JobDefinition definition, Instant now) {
    job = previous.toBuilder();
    oldDefinition = previous.getDefinition();
    oldSchedule = new JobSchedule(oldDefinition);
    newDefinition = definition;
    newSchedule = new JobSchedule(definition);
    history = new ScheduleHistory(previous, definition);
    this.now = now;
    cancelled = previous.getStatus() == WorkStatus.WORK_STATUS_CANCELLED;
  }

  /** Sets whether to refuse a run more or fewer than one edit since the last run would give. */
  JobEdit setRefusesAmbiguity(boolean refusesAmbiguity) {
    this.refusesAmbiguity = refusesAmbiguity;
    return this;
  }

  /** Returns the edited job. {@code failed} says that its next run has failed. */
  Job.Builder apply(boolean failed) {
    if (!job.hasLastRunEpochDay() && job.hasLastRunAtMillis() && hasScheduleOfLastRun()) {
      // Format 1 has no date.
      JobRuns.setLastRun(job, oldSchedule, Instant.ofEpochMilli(job.getLastRunAtMillis()));
    }
    Instant oldNextRun = separateDueRuns(failed);
    // Format 1 keeps no run of a cancelled job, so one may have been due.
    boolean hasCancelledRuns =
        cancelled && (job.getEarlierRunsCount() > 0 || !job.hasDefinitionRunMillis());
    if (cancelled && !oldSchedule.hasEquivalentCron(newSchedule)) {
      job.clearEarlierRuns();
    }
    if (failed || cancelled) {
      // Otherwise no edit could repair a run that fails.
      job.getEarlierRunsBuilderList().forEach(this::replaceAction);
    }
    Rejections.checkLimit(
        "a job with due runs",
        job.getEarlierRunsList().stream().filter(runs -> !runs.hasNominalRunMillis()).count(),
        MAX_EARLIER_DEFINITION_COUNT,
        "earlier definitions");
    if (oldNextRun != null) {
      recordMove(oldNextRun.toEpochMilli());
    }
    Job.Builder caughtUp = JobRuns.skipEarlierRuns(job);
    Optional<Duration> scheduleShift =
        history.findRevertingShift().or(() -> oldSchedule.findZoneShift(newSchedule, now));
    // The periods depend only on the sequence of edits, which a restore repeats at other times.
    Duration periodShift =
        scheduleShift.or(() -> oldSchedule.findTimeOfDayShift(newSchedule)).orElse(null);
    Duration runShift =
        caughtUp.hasLastRunAtMillis() && !hasCancelledRuns
            ? periodShift
            : scheduleShift.orElse(null);
    if (refusesAmbiguity && runShift != null) {
      history
          .findDivergingSchedule(runShift, getLastRun(caughtUp), now)
          .ifPresent(JobEdit::refuseAmbiguousEdit);
    }
    JobPeriods.updateMapping(job, newDefinition, periodShift, now);
    job.clearScheduleHistory()
        .addAllScheduleHistory(history.listRecords(periodShift, getLastRun(caughtUp), oldNextRun));
    Optional<Instant> firstRun = findFirstRun(caughtUp, oldNextRun, runShift);
    job.setDefinition(newDefinition).setUpdatedAtMillis(now.toEpochMilli());
    return JobRuns.setDefinitionRun(job, firstRun);
  }

  private static void refuseAmbiguousEdit(JobDefinition former) {
    throw new RejectedException(
        Rejections.CONFIRMATION_REQUIRED,
        "this edit would give one run more or fewer than a direct edit from cron \"%s\" with timezone \"%s\", which was replaced since the last run: put that schedule again and then this one, or repeat this edit after the next run"
            .formatted(former.getCron(), former.getTimezone()));
  }

  /** A cancellation and an edit of the action set the update time too, but keep the schedule. */
  private boolean hasScheduleOfLastRun() {
    CronSchedule cron = oldSchedule.getCron();
    return job.getUpdatedAtMillis() <= job.getLastRunAtMillis()
        || (job.getScheduleHistoryCount() == 0 && cron != null && cron.isRun(getLastRun(job)));
  }

  /** Moves the due runs of the old definition to the earlier runs, and returns its next run. */
  private @Nullable Instant separateDueRuns(boolean failed) {
    Instant dueTime = cancelled ? Instant.ofEpochMilli(job.getUpdatedAtMillis()) : now;
    Instant nextRun = JobRuns.findDefinitionRun(job).orElse(null);
    // A new run_at is another try of the one run that has failed or was cancelled.
    boolean moved = (failed || cancelled) && !oldDefinition.hasCron() && !newDefinition.hasCron();
    if (nextRun == null) {
      int lastIndex = job.getEarlierRunsCount() - 1;
      if (moved && lastIndex >= 0 && !job.getEarlierRuns(lastIndex).getDefinition().hasCron()) {
        // An edit of its action has made it the last of the earlier runs.
        recordMove(job.getEarlierRuns(lastIndex).getFirstRunMillis());
        job.removeEarlierRuns(lastIndex);
      }
      // Format 1 keeps no run of a cancelled job.
      return cancelled ? oldSchedule.findNextRun(dueTime).orElse(null) : null;
    }

    if (nextRun.isAfter(dueTime) || moved) {
      return nextRun;
    }
    Instant lastRun = oldSchedule.getLatestRun(nextRun, dueTime);
    addEarlierRuns(oldDefinition, nextRun, lastRun);
    return oldSchedule.findNextRun(lastRun).orElse(null);
  }

  private void recordMove(long formerMillis) {
    if (!cancelled
        && !oldDefinition.hasCron()
        && !newDefinition.hasCron()
        && newDefinition.hasInvoice()) {
      RunMoves.recordMove(job, formerMillis, newDefinition.getRunAtMillis());
    }
  }

  private DueRuns.Builder addEarlierRuns(JobDefinition definition, Instant first, Instant last) {
    DueRuns.Builder runs =
        job.addEarlierRunsBuilder()
            .setDefinition(definition)
            .setFirstRunMillis(first.toEpochMilli())
            .setLastRunMillis(last.toEpochMilli());
    return job.hasPeriodMapping() ? runs.setPeriodMapping(job.getPeriodMapping()) : runs;
  }

  private void replaceAction(DueRuns.Builder runs) {
    JobDefinition earlier = runs.getDefinition();
    JobDefinition.Builder replaced = newDefinition.toBuilder().setTimezone(earlier.getTimezone());
    runs.clearActionNumber()
        .setDefinition(
            earlier.hasCron()
                ? replaced.setCron(earlier.getCron())
                : replaced.setRunAtMillis(earlier.getRunAtMillis()));
  }

  private static Instant getLastRun(Job.Builder job) {
    return job.hasLastRunAtMillis() ? Instant.ofEpochMilli(job.getLastRunAtMillis()) : Instant.MIN;
  }

  /**
   * If the edit continues with the period of {@code oldNextRun}, {@code shift} is the distance from
   * the local time of each old run to that of the run that replaces it.
   */
  private Optional<Instant> findFirstRun(
      Job.Builder caughtUp, @Nullable Instant oldNextRun, @Nullable Duration shift) {
    Instant lastRun = getLastRun(caughtUp);
    CronSchedule cron = newSchedule.getCron();
    if (cron == null) {
      return findOneTimeRun(lastRun);
    }
    Optional<Instant> replacedRun =
        history.findReplacedRun(lastRun).filter(run -> run.isAfter(now) && cron.isRun(run));
    if (replacedRun.isPresent()) {
      return replacedRun;
    }
    Instant after = getCoveredTime(cron, oldNextRun, shift);
    boolean missedWhileCancelled = oldNextRun != null && !oldNextRun.isAfter(now) && cancelled;
    if (oldNextRun != null && shift != null && !missedWhileCancelled) {
      return postponeRuns(cron, after, lastRun);
    }
    if (shift == null && caughtUp.hasLastRunEpochDay() && cron.getPattern().hasOneTimeOfDay()) {
      LocalDate lastDate = LocalDate.ofEpochDay(caughtUp.getLastRunEpochDay());
      after = getLatest(after, getInstantBefore(cron, lastDate.plusDays(1).atStartOfDay()));
    }
    if (missedWhileCancelled) {
      after = getLatest(after, now);
    }
    return cron.findNextRun(getLatest(after, lastRun));
  }

  /**
   * A zone further east can have its next periods before {@code lastRun}. Schedules those for the
   * milliseconds after it, and returns the run that follows them.
   */
  private Optional<Instant> postponeRuns(CronSchedule cron, Instant after, Instant lastRun) {
    Optional<Instant> firstRun = cron.findNextRun(after);
    Optional<Instant> run = firstRun;
    Instant latest = lastRun;
    while (run.isPresent() && !run.get().isAfter(latest)) {
      latest = latest.plusMillis(1);
      newSchedule.findRunDate(run.get()).ifPresent(date -> JobRuns.setLastRunDate(job, date));
      run = cron.findNextRun(run.get());
    }
    if (latest.isAfter(lastRun)) {
      addEarlierRuns(newDefinition, lastRun.plusMillis(1), latest)
          .setNominalRunMillis(firstRun.orElseThrow().toEpochMilli());
    }
    return run;
  }

  private Optional<Instant> findOneTimeRun(Instant lastRun) {
    Instant run = newSchedule.getFirstRun(now);
    if (run.isBefore(lastRun)) {
      throw new RejectedException(
          Rejections.INVALID_STATUS,
          "run_at " + run + " is before the job's run at " + lastRun + "; use another job id");
    }
    return run.equals(lastRun) ? Optional.empty() : Optional.of(run);
  }

  /**
   * Returns the time up to which the old definition covers the runs of {@code cron}. It is in the
   * past if the old definition's next run has moved to a time that is over.
   */
  private Instant getCoveredTime(
      CronSchedule cron, @Nullable Instant oldNextRun, @Nullable Duration shift) {
    CronSchedule oldCron = oldSchedule.getCron();
    if (oldCron == null || oldNextRun == null) {
      return now;
    }
    LocalDateTime localTime = oldCron.getMatchedTime(oldNextRun);
    if (shift != null) {
      if (cron.getPattern().matchesEveryHour()) {
        return oldCron.mapHourlyRun(oldNextRun, cron).minusMillis(1);
      }
      return cron.hasRun(oldNextRun, localTime.plus(shift))
          ? oldNextRun.minusMillis(1)
          : getInstantBefore(cron, localTime.plus(shift));
    }
    if (oldCron.getPattern().hasOneTimeOfDay() && cron.getPattern().hasOneTimeOfDay()) {
      Instant beforeDate = getInstantBefore(cron, localTime.toLocalDate().atStartOfDay());
      return beforeDate.isBefore(now) ? beforeDate : now;
    }
    return now;
  }

  private static Instant getInstantBefore(CronSchedule cron, LocalDateTime localTime) {
    return cron.toFirstInstant(localTime).minusMillis(1);
  }

  private static Instant getLatest(Instant left, Instant right) {
    return left.isAfter(right) ? left : right;
  }
}
