package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import io.orgledger.ledger.proto.ScheduleRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the schedule of one edit to those that the job has had, so that a cycle of edits adds and
 * drops no run. The rules for single edits do not ensure that: one keeps the instants of the runs
 * and the others their local dates, so their shifts can add up to a day.
 */
final class ScheduleHistory {
  private final ScheduleRecord oldRecord;
  private final ScheduleRecord newRecord;
  private final List<ScheduleRecord> otherRecords = new ArrayList<>();
  private final boolean keepsSchedule;

  /** The record of the new schedule, or the default instance if the job has not had it before. */
  private ScheduleRecord match = ScheduleRecord.getDefaultInstance();

  ScheduleHistory(JobOrBuilder job, JobDefinition edited) {
    oldRecord = createRecord(job.getDefinition());
    newRecord = createRecord(edited);
    CronSchedule cron = new JobSchedule(edited).getCron();
    keepsSchedule = hasSchedule(oldRecord, cron);
    List<ScheduleRecord> records = job.getScheduleHistoryList();
    // An earlier release replaces the definition without updating the history.
    if (records.isEmpty() || !records.get(0).equals(oldRecord)) {
      return;
    }
    for (ScheduleRecord record : records.subList(1, records.size())) {
      if (hasSchedule(record, cron)) {
        match = record;
      } else {
        otherRecords.add(record);
      }
    }
  }

  /** Returns the shift that reverts all edits since the new schedule, if each of them had one. */
  Optional<Duration> findRevertingShift() {
    return match.hasShiftMinutes()
        ? Optional.of(Duration.ofMinutes(match.getShiftMinutes()))
        : Optional.empty();
  }

  /** Returns the next run that the new schedule had, if {@code lastRun} was the last run then. */
  Optional<Instant> findReplacedRun(Instant lastRun) {
    Instant recordedLastRun =
        match.hasLastRunMillis() ? Instant.ofEpochMilli(match.getLastRunMillis()) : Instant.MIN;
    return match.hasNextRunMillis() && recordedLastRun.equals(lastRun)
        ? Optional.of(Instant.ofEpochMilli(match.getNextRunMillis()))
        : Optional.empty();
  }

  /**
   * Returns the history after the edit. {@code shift} is null if its runs do not correspond to the
   * old ones, and {@code lastRun} is {@link Instant#MIN} if there is no past or due run.
   */
  List<ScheduleRecord> listRecords(
      @Nullable Duration shift, Instant lastRun, @Nullable Instant oldNextRun) {
    List<ScheduleRecord> formerRecords = new ArrayList<>(otherRecords);
    if (!keepsSchedule && oldRecord.getSchedule().hasCron() && oldNextRun != null) {
      ScheduleRecord.Builder replaced =
          oldRecord.toBuilder().setNextRunMillis(oldNextRun.toEpochMilli());
      if (!lastRun.equals(Instant.MIN)) {
        replaced.setLastRunMillis(lastRun.toEpochMilli());
      }
      formerRecords.add(0, replaced.build());
    }
    if (formerRecords.isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(newRecord),
            formerRecords.stream()
                .limit(JobPeriods.MAX_FORMER_SCHEDULE_COUNT)
                .map(record -> subtractShift(record, shift)))
        .toList();
  }

  private static ScheduleRecord subtractShift(ScheduleRecord record, @Nullable Duration shift) {
    return shift == null || !record.hasShiftMinutes()
        ? record.toBuilder().clearShiftMinutes().build()
        : record.toBuilder().setShiftMinutes(record.getShiftMinutes() - shift.toMinutes()).build();
  }

  private static ScheduleRecord createRecord(JobDefinition definition) {
    return ScheduleRecord.newBuilder()
        .setSchedule(definition.toBuilder().clearId().clearAction())
        .setShiftMinutes(0)
        .build();
  }

  private static boolean hasSchedule(ScheduleRecord record, @Nullable CronSchedule cron) {
    CronSchedule recorded = new JobSchedule(record.getSchedule()).getCron();
    return cron != null
        && recorded != null
        && cron.hasRulesOf(record.getSchedule().getTimezone())
        && cron.getPattern().isEquivalent(recorded.getPattern());
  }
}
