package io.orgledger.ledger.job;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.FormerSchedule;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.Rejections;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The edits that a restore repeats after a run has become due. The restored job keeps that run, but
 * the source may have been edited before it. If one of the edits has no run with its period, the
 * source may therefore have billed it under another webhook id, which no stored data shows.
 */
public final class RepeatedEdits {
  /** Every run rewrites them. */
  private static final int MAX_SCHEDULE_COUNT = 100;

  private RepeatedEdits() {}

  /**
   * Records that no later edit repeats one of an export's source. A restore repeats all job writes
   * in one pause, so a resume shows that, and so does a job write outside a pause.
   */
  public static void recordRestoreEnd(Transaction transaction) {
    Instant restoreTime = findUnfinishedRestoreTime(transaction);
    if (restoreTime != null) {
      transaction.put(EntryNames.FINISHED_RESTORE_MILLIS, Codec.LONG, restoreTime.toEpochMilli());
    }
  }

  /** Adds the schedule of {@code edited} to its runs that were not due in the restored job. */
  static void recordEdit(Transaction transaction, Job previous, Job.Builder edited) {
    if (transaction.getFeatureLevel() < RunClaimStore.MIN_FEATURE_LEVEL
        || !mayBeRepeated(transaction, previous)) {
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

  /** Returns whether an edit of {@code job} may repeat one that a restore has lost or undone. */
  static boolean mayBeRepeated(Transaction transaction, Job job) {
    return transaction.isPaused()
        && (isImported(transaction, job)
            || JobRestores.isUnconfirmed(transaction, job.getDefinition().getId()));
  }

  private static boolean isImported(Transaction transaction, Job job) {
    Instant restoreTime = findUnfinishedRestoreTime(transaction);
    return restoreTime != null && job.getLastRunAtMillis() <= restoreTime.toEpochMilli();
  }

  /** A promotion loses no write that was charged, so only the import of an export can hide one. */
  private static @Nullable Instant findUnfinishedRestoreTime(Transaction transaction) {
    Instant restoreTime = transaction.isRestored() ? transaction.findLossyRestoreTime() : null;
    return restoreTime != null
            && restoreTime.toEpochMilli() > transaction.getLong(EntryNames.FINISHED_RESTORE_MILLIS)
        ? restoreTime
        : null;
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
