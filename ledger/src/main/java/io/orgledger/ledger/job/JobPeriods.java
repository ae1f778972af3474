package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.FormerSchedule;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import io.orgledger.ledger.proto.PeriodMapping;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The period time of a run, which identifies it in webhook ids: the time that it would have without
 * the edits of the job's time zone and times of day. After a restore, such an edit may be repeated
 * when the run is already due, and the run then keeps its old scheduled time.
 */
final class JobPeriods {
  /** Every run rewrites them. */
  private static final int MAX_FORMER_SCHEDULE_COUNT = 20;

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

  static Instant getPeriodTime(JobDefinition definition, PeriodMapping mapping, Instant run) {
    if (mapping.getTimezone().isEmpty()) {
      return run;
    }
    CronSchedule cron = CronSchedule.parse(definition.getCron(), definition.getTimezone());
    CronSchedule original = CronSchedule.parse(definition.getCron(), mapping.getTimezone());
    LocalDateTime localTime = cron.getMatchedTime(run);
    Duration offset =
        getOffset(mapping, cron.getPattern().listTimesOfDay().indexOf(localTime.toLocalTime()));
    return cron.getPattern().matchesEveryHour()
        ? cron.mapHourlyRun(run, original).plus(offset)
        : original.toFirstInstant(localTime.plus(offset));
  }

  private static Duration getOffset(PeriodMapping mapping, int index) {
    return index < 0 || mapping.getOffsetMinutesCount() == 0
        ? Duration.ZERO
        : Duration.ofMinutes(mapping.getOffsetMinutes(index));
  }

  /** Gives {@code job}, which still has its old definition, the mapping of {@code edited}. */
  static void updateMapping(Job.Builder job, JobDefinition edited, Instant now) {
    FormerSchedule former =
        FormerSchedule.newBuilder()
            .setDefinition(job.getDefinition().toBuilder().clearId().clearAction())
            .setPeriodMapping(job.getPeriodMapping())
            .build();
    replaceMapping(job, edited, now);
    if (hasMovedRuns(job) || job.hasPeriodMapping()) {
      List<FormerSchedule> schedules =
          Stream.concat(Stream.of(former), job.getFormerSchedulesList().stream())
              .distinct()
              .limit(MAX_FORMER_SCHEDULE_COUNT)
              .toList();
      job.clearFormerSchedules().addAllFormerSchedules(schedules);
    }
  }

  private static void replaceMapping(Job.Builder job, JobDefinition edited, Instant now) {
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
    Duration zoneShift = oldCron.findZoneShift(newCron, now).orElse(null);
    List<Long> offsets = new ArrayList<>();
    for (int index = 0; index < newTimes.size(); index++) {
      LocalTime time = newTimes.get(index);
      Duration offset;
      if (zoneShift != null) {
        offset = getOffset(oldMapping, oldTimes.indexOf(time.minus(zoneShift))).minus(zoneShift);
      } else if (oldTimes.size() == newTimes.size()) {
        offset = Duration.between(time, oldTimes.get(index)).plus(getOffset(oldMapping, index));
      } else {
        // With no offset, an added time could have the periods of a moved one.
        offset =
            newTimes.stream()
                .filter(oldTimes::contains)
                .min(Comparator.comparing(kept -> Duration.between(kept, time).abs()))
                .map(kept -> getOffset(oldMapping, oldTimes.indexOf(kept)))
                .orElse(Duration.ZERO);
      }
      offsets.add(offset.toMinutes());
    }
    if (offsets.stream().anyMatch(offset -> offset != 0)) {
      job.getPeriodMappingBuilder().setTimezone(timezone).addAllOffsetMinutes(offsets);
    } else if (!newCron.hasRulesOf(timezone)) {
      job.getPeriodMappingBuilder().setTimezone(timezone);
    }
  }
}
