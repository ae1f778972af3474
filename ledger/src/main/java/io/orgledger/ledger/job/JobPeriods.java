package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.DueRunsOrBuilder;
import io.orgledger.ledger.proto.FormerSchedule;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import io.orgledger.ledger.proto.PeriodMapping;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The period time of a run, which identifies it in webhook ids: the time that it would have without
 * the edits of the job's time zone and times of day. After a restore, such an edit may be repeated
 * when the run is already due, and the run then keeps its old scheduled time.
 */
final class JobPeriods {
  /** Every run rewrites them. */
  static final int MAX_FORMER_SCHEDULE_COUNT = 20;

  private JobPeriods() {}

  /** Returns whether an edit has ever moved the runs, also if a later one has reverted it. */
  static boolean hasMovedRuns(JobOrBuilder job) {
    return job.getFormerSchedulesCount() > 0;
  }

  /** Returns the period time of the next run. It always increases, so no two runs share it. */
  static Instant getNextPeriodTime(JobOrBuilder job) {
    Instant run = Instant.ofEpochMilli(job.getNextRunAtMillis());
    Instant time =
        job.getEarlierRunsCount() > 0
            ? getPeriodTime(job.getEarlierRuns(0), getNominalTime(job.getEarlierRuns(0)))
            : getPeriodTime(job.getDefinition(), job.getPeriodMapping(), run);
    long lastMillis = getLastPeriodMillis(job);
    return job.hasLastRunAtMillis() && time.toEpochMilli() <= lastMillis
        ? Instant.ofEpochMilli(lastMillis + 1)
        : time;
  }

  /** Returns the period time of the last run, or 0. */
  static long getLastPeriodMillis(JobOrBuilder job) {
    return job.hasLastPeriodMillis() ? job.getLastPeriodMillis() : job.getLastRunAtMillis();
  }

  /** Returns the time of the first of {@code runs} in their definition's schedule. */
  static Instant getNominalTime(DueRunsOrBuilder runs) {
    return Instant.ofEpochMilli(
        runs.hasNominalRunMillis() ? runs.getNominalRunMillis() : runs.getFirstRunMillis());
  }

  private static Instant getPeriodTime(DueRuns runs, Instant run) {
    return getPeriodTime(runs.getDefinition(), runs.getPeriodMapping(), run);
  }

  static Instant getPeriodTime(JobDefinition definition, PeriodMapping mapping, Instant run) {
    return PeriodMappings.newPeriodFunction(definition, mapping).apply(run);
  }

  static FormerSchedule createSchedule(JobDefinition definition, PeriodMapping mapping) {
    return FormerSchedule.newBuilder()
        .setDefinition(JobSchedule.removeAction(definition))
        .setPeriodMapping(mapping)
        .build();
  }

  /** Gives {@code job}, which still has its old definition, the mapping of {@code edited}. */
  static void updateMapping(
      Job.Builder job, JobDefinition edited, @Nullable Duration shift, Instant now) {
    FormerSchedule former = createSchedule(job.getDefinition(), job.getPeriodMapping());
    PeriodMappings.deriveMapping(job, edited, shift, now)
        .ifPresentOrElse(job::setPeriodMapping, job::clearPeriodMapping);
    if (hasMovedRuns(job) || job.hasPeriodMapping()) {
      List<FormerSchedule> schedules =
          Stream.concat(Stream.of(former), job.getFormerSchedulesList().stream())
              .distinct()
              .limit(MAX_FORMER_SCHEDULE_COUNT)
              .toList();
      job.clearFormerSchedules().addAllFormerSchedules(schedules);
    }
  }
}
