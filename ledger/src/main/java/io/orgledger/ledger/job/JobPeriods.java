package io.orgledger.ledger.job;

import io.orgledger.api.StateView;
import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import io.orgledger.ledger.proto.PeriodMapping;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The period time of a run, which identifies it in webhook ids: the time that it would have without
 * the edits of the job's time zone and times of day. After a restore, such an edit may be repeated
 * when the run is already due, and the run then keeps its old scheduled time.
 */
public final class JobPeriods {
  private static final Pattern INVOICE_ID =
      Pattern.compile("(.+)-([0-9]{4}-[0-9-]{5}T[0-9:.]+Z)", Pattern.DOTALL);

  private JobPeriods() {}

  /** Returns the period time of the next run. It always increases, so no two runs share it. */
  static Instant getNextPeriodTime(JobOrBuilder job) {
    Instant run = Instant.ofEpochMilli(job.getNextRunAtMillis());
    Instant time =
        job.getEarlierRunsCount() > 0
            ? getPeriodTime(job.getEarlierRuns(0), JobRuns.getNominalTime(job.getEarlierRuns(0)))
            : getPeriodTime(job.getDefinition(), job.getPeriodMapping(), run);
    long lastMillis =
        job.hasLastPeriodMillis() ? job.getLastPeriodMillis() : job.getLastRunAtMillis();
    return job.hasLastRunAtMillis() && time.toEpochMilli() <= lastMillis
        ? Instant.ofEpochMilli(lastMillis + 1)
        : time;
  }

  private static Instant getPeriodTime(DueRuns runs, Instant run) {
    return getPeriodTime(runs.getDefinition(), runs.getPeriodMapping(), run);
  }

  private static Instant getPeriodTime(
      JobDefinition definition, PeriodMapping mapping, Instant run) {
    if (mapping.getTimezone().isEmpty()) {
      return run;
    }
    CronSchedule cron = CronSchedule.parse(definition.getCron(), definition.getTimezone());
    CronSchedule original = CronSchedule.parse(definition.getCron(), mapping.getTimezone());
    LocalDateTime localTime = cron.getMatchedTime(run);
    Duration offset =
        getOffset(mapping, cron.getPattern().listTimesOfDay().indexOf(localTime.toLocalTime()));
    if (!cron.getPattern().matchesEveryHour()) {
      return original.toFirstInstant(localTime.plus(offset));
    }
    // The period of an hourly job is an hour that passes, whatever its local name.
    return new JobSchedule(definition.toBuilder().setTimezone(mapping.getTimezone()).build())
        .getLatestRun(run.minus(Duration.ofDays(1)), run)
        .plus(offset);
  }

  private static Duration getOffset(PeriodMapping mapping, int index) {
    return index < 0 || mapping.getOffsetMinutesCount() == 0
        ? Duration.ZERO
        : Duration.ofMinutes(mapping.getOffsetMinutes(index));
  }

  /** Gives {@code job}, which still has its old definition, the mapping of {@code edited}. */
  static void updateMapping(Job.Builder job, JobDefinition edited) {
    PeriodMapping oldMapping = job.getPeriodMapping();
    String timezone =
        job.hasPeriodMapping() ? oldMapping.getTimezone() : job.getDefinition().getTimezone();
    job.clearPeriodMapping();
    CronSchedule oldCron = new JobSchedule(job.getDefinition()).getCron();
    CronSchedule newCron = new JobSchedule(edited).getCron();
    if (oldCron == null || newCron == null || edited.hasEvent()) {
      return;
    }
    List<LocalTime> oldTimes = oldCron.getPattern().listTimesOfDay();
    List<LocalTime> newTimes = newCron.getPattern().listTimesOfDay();
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < newTimes.size(); index++) {
      LocalTime time = newTimes.get(index);
      Duration offset =
          oldTimes.size() == newTimes.size()
              ? Duration.between(time, oldTimes.get(index)).plus(getOffset(oldMapping, index))
              : getOffset(oldMapping, oldTimes.indexOf(time));
      offsets.add(offset.toMinutes());
    }
    if (offsets.stream().anyMatch(offset -> offset != 0)) {
      job.getPeriodMappingBuilder().setTimezone(timezone).addAllOffsetMinutes(offsets);
    } else if (!newCron.hasRulesOf(timezone)) {
      job.getPeriodMappingBuilder().setTimezone(timezone);
    }
  }

  /**
   * Returns the period ids of the runs whose invoice has the id {@code invoiceId}: the pending ones
   * in order, and then the past ones. An edit can give two periods one scheduled time.
   */
  public static List<String> listPeriodIds(StateView view, String invoiceId) {
    Matcher matcher = INVOICE_ID.matcher(invoiceId);
    Job job = matcher.matches() ? JobStore.findJob(view, matcher.group(1)) : null;
    Instant run = job == null ? null : parseCanonicalTime(matcher.group(2));
    if (job == null || run == null) {
      return List.of();
    }
    Instant nextPeriodTime = job.hasNextRunAtMillis() ? getNextPeriodTime(job) : Instant.MIN;
    List<Instant> times = new ArrayList<>();
    if (job.hasNextRunAtMillis() && run.equals(Instant.ofEpochMilli(job.getNextRunAtMillis()))) {
      times.add(nextPeriodTime);
    }
    for (DueRuns runs : job.getEarlierRunsList()) {
      if (run.toEpochMilli() <= runs.getLastRunMillis() && isRun(runs.getDefinition(), run)) {
        times.add(getPeriodTime(runs, run));
      }
    }
    if (isRun(job.getDefinition(), run)) {
      times.add(getPeriodTime(job.getDefinition(), job.getPeriodMapping(), run));
    }
    return times.stream()
        .sorted(
            Comparator.comparing(nextPeriodTime::isAfter).thenComparing(Comparator.naturalOrder()))
        .map(time -> JobActions.formatInvoiceId(job.getDefinition(), time))
        .toList();
  }

  private static boolean isRun(JobDefinition definition, Instant time) {
    CronSchedule cron = new JobSchedule(definition).getCron();
    return cron != null && cron.isRun(time);
  }

  private static @Nullable Instant parseCanonicalTime(String text) {
    try {
      Instant time = Instant.parse(text);
      return time.toString().equals(text) ? time : null;
    } catch (DateTimeParseException e) {
      return null;
    }
  }
}
