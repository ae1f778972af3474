package io.orgledger.ledger.job;

import io.orgledger.api.StateView;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The time that identifies a run in webhook ids: the one it would have without the edits of its
 * time zone and time of day. After a restore, such an edit may be repeated when the run is already
 * due.
 */
public final class JobPeriods {
  private static final Pattern INVOICE_ID =
      Pattern.compile("(.+)-([0-9]{4}-[0-9-]{5}T[0-9:.]+Z)", Pattern.DOTALL);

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
    CronSchedule cron = CronSchedule.parse(definition.getCron(), definition.getTimezone());
    Instant time =
        findOriginalRun(
                CronSchedule.parse(periodSchedule.getCron(), periodSchedule.getTimezone()),
                cron,
                run)
            .orElse(run);
    // A holder of an earlier release would give the run that is scheduled at that time the same
    // ids.
    return cron.isRun(time) ? run : time;
  }

  private static Optional<Instant> findOriginalRun(
      CronSchedule original, CronSchedule cron, Instant run) {
    List<LocalTime> originalTimes = original.getPattern().listTimesOfDay();
    if (originalTimes.size() == 24 && original.getPattern().hasOneMinute()) {
      return original
          .findNextRun(run.minus(Duration.ofHours(1)))
          .filter(time -> !time.isAfter(run));
    }
    LocalDateTime localTime = cron.getMatchedTime(run);
    int index = cron.getPattern().listTimesOfDay().indexOf(localTime.toLocalTime());
    return cron.hasLocalPeriods() && index >= 0 && index < originalTimes.size()
        ? Optional.of(original.toFirstInstant(localTime.with(originalTimes.get(index))))
        : Optional.empty();
  }

  /**
   * Returns the period id of the invoice {@code invoiceId} if a job's next run would create it;
   * otherwise the empty string.
   */
  public static String findPeriodId(StateView view, String invoiceId) {
    Matcher matcher = INVOICE_ID.matcher(invoiceId);
    Job job = matcher.matches() ? JobStore.findJob(view, matcher.group(1)) : null;
    if (job == null || !job.hasNextRunAtMillis()) {
      return "";
    }
    Instant run = Instant.ofEpochMilli(job.getNextRunAtMillis());
    return matcher.group(2).equals(run.toString())
        ? JobActions.formatPeriodId(job.getDefinition(), run, getNextPeriodTime(job))
        : "";
  }
}
