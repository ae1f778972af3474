package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import java.time.Instant;
import java.time.LocalDateTime;

/**
 * The time that identifies a run in webhook ids: the one it would have without the edits of its
 * time zone and time of day. After a restore, such an edit may be repeated when the run is already
 * due.
 */
final class JobPeriods {
  private JobPeriods() {}

  /** Returns the time of the next run's period. It always increases, so no two runs share it. */
  static Instant getNextPeriodTime(JobOrBuilder job) {
    Instant time =
        getPeriodTime(
            job.getEarlierRunsCount() > 0
                ? job.getEarlierRuns(0).getPeriodSchedule()
                : job.getPeriodSchedule(),
            JobRuns.getNextDefinition(job),
            Instant.ofEpochMilli(job.getNextRunAtMillis()));
    long lastMillis =
        job.hasLastPeriodMillis() ? job.getLastPeriodMillis() : job.getLastRunAtMillis();
    return job.hasLastRunAtMillis() && time.toEpochMilli() <= lastMillis
        ? Instant.ofEpochMilli(lastMillis + 1)
        : time;
  }

  /** Returns the time in {@code periodSchedule} of {@code run}, a run of {@code definition}. */
  static Instant getPeriodTime(
      JobDefinition periodSchedule, JobDefinition definition, Instant run) {
    if (periodSchedule.hasRunAtMillis()) {
      return Instant.ofEpochMilli(periodSchedule.getRunAtMillis());
    }
    if (!periodSchedule.hasCron() || !definition.hasCron()) {
      return run;
    }
    CronSchedule original =
        CronSchedule.parse(periodSchedule.getCron(), periodSchedule.getTimezone());
    LocalDateTime localTime =
        CronSchedule.parse(definition.getCron(), definition.getTimezone()).getMatchedTime(run);
    CronPattern pattern = original.getPattern();
    return original.toFirstInstant(
        pattern.hasOneTimeOfDay() ? localTime.with(pattern.getFirstTimeOfDay()) : localTime);
  }
}
