package io.orgledger.ledger.job;

import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.FormerSchedule;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.value.Rejections;
import java.time.Instant;

/**
 * The edits that a restore repeats after a run has become due. The restored job keeps that run, but
 * the source may have been edited before it. If one of the edits has no run with its period, the
 * source may therefore have billed it under another webhook id, which no stored data shows.
 */
final class RepeatedEdits {
  /** Every run rewrites them. */
  private static final int MAX_SCHEDULE_COUNT = 100;

  private RepeatedEdits() {}

  /** Adds the schedule of {@code edited} to its runs that were not due in the restored job. */
  static void recordEdit(Transaction transaction, Job previous, Job.Builder edited) {
    if (!transaction.isPaused()
        || transaction.getFeatureLevel() < RunClaimStore.MIN_FEATURE_LEVEL
        || !(isImported(transaction, previous)
            || new RestoredRuns(transaction, previous).isRestored())) {
      return;
    }
    long firstAddedMillis =
        JobRuns.findDefinitionRun(previous).map(Instant::toEpochMilli).orElse(Long.MAX_VALUE);
    FormerSchedule schedule =
        JobPeriods.createSchedule(edited.getDefinition(), edited.getPeriodMapping());
    for (DueRuns.Builder runs : edited.getEarlierRunsBuilderList()) {
      if ((runs.getRepeatedSchedulesCount() > 0 || runs.getFirstRunMillis() >= firstAddedMillis)
          && !runs.getRepeatedSchedulesList().contains(schedule)) {
        runs.addRepeatedSchedules(schedule);
        Rejections.checkLimit(
            "a restored job with due runs",
            runs.getRepeatedSchedulesCount(),
            MAX_SCHEDULE_COUNT,
            "schedules");
      }
    }
  }

  /** A promotion loses no write that was charged, so only the import of an export can hide one. */
  private static boolean isImported(Transaction transaction, Job job) {
    Instant restoreTime = transaction.findLossyRestoreTime();
    return restoreTime != null
        && transaction.isRestored()
        && job.getLastRunAtMillis() <= restoreTime.toEpochMilli();
  }

  /** Returns whether a repeated edit has had no run with the period of the next run. */
  static boolean isNextPeriodMissing(Job job) {
    if (job.getEarlierRunsCount() == 0) {
      return false;
    }
    DueRuns runs = job.getEarlierRuns(0);
    FormerSchedule own = JobPeriods.createSchedule(runs.getDefinition(), runs.getPeriodMapping());
    Instant periodTime = JobPeriods.getNextPeriodTime(job);
    return runs.getRepeatedSchedulesList().stream()
        .filter(schedule -> !schedule.equals(own))
        .anyMatch(
            schedule ->
                PendingRuns.findTimeOfPeriod(
                        schedule.getDefinition(), schedule.getPeriodMapping(), periodTime)
                    .isEmpty());
  }
}
