package io.orgledger.ledger.job;

import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.JobOrBuilder;
import io.orgledger.ledger.proto.ScheduleRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the schedule of one edit to those that the job has had, so that a cycle of edits adds and
 * drops no run. The rules for single edits do not ensure that: one keeps the instants of the runs
 * and the others their local dates, so their shifts can add up to a day.
 *
 * <p>The history is a stack. An edit back to one of its schedules pops the newer ones, so the
 * undone edits have no effect on later ones.
 */
final class ScheduleHistory {
  private final ScheduleRecord oldRecord;
  private final ScheduleRecord newRecord;
  private final @Nullable CronSchedule newCron;
  private final boolean keepsSchedule;

  /** The schedules before the old one, newest first. */
  private final List<ScheduleRecord> formerRecords;

  /** The index of the new schedule in {@link #formerRecords}, or -1. */
  private final int matchIndex;

  ScheduleHistory(JobOrBuilder job, JobDefinition edited) {
    oldRecord = createRecord(job.getDefinition());
    newRecord = createRecord(edited);
    newCron = new JobSchedule(edited).getCron();
    keepsSchedule = isNewSchedule(oldRecord.getSchedule());
    List<ScheduleRecord> records = job.getScheduleHistoryList();
    // An earlier release replaces the definition without updating the history.
    boolean isCurrent = !records.isEmpty() && records.get(0).equals(oldRecord);
    formerRecords = isCurrent ? records.subList(1, records.size()) : List.of();
    matchIndex =
        IntStream.range(0, formerRecords.size())
            .filter(index -> isNewSchedule(formerRecords.get(index).getSchedule()))
            .findFirst()
            .orElse(-1);
  }

  /** Returns whether the edit undoes all edits since the job had {@code schedule}. */
  boolean isEditBackTo(JobDefinition schedule) {
    return matchIndex >= 0 && isNewSchedule(schedule);
  }

  /** Returns the shift that reverts all edits since the new schedule, if each of them had one. */
  Optional<Duration> findRevertingShift() {
    List<ScheduleRecord> undone = formerRecords.subList(0, matchIndex + 1);
    return undone.stream().allMatch(ScheduleRecord::hasShiftMinutes)
        ? undone.stream()
            .map(record -> Duration.ofMinutes(record.getShiftMinutes()))
            .reduce(Duration::plus)
        : Optional.empty();
  }

  /**
   * Returns a schedule since {@code lastRun} from which a direct edit would move the runs by
   * another distance than the edits since and this one, whose own distance is {@code shift}.
   */
  Optional<JobDefinition> findDivergingSchedule(Duration shift, Instant lastRun, Instant now) {
    var edited = new JobSchedule(newRecord.getSchedule());
    Duration totalShift = shift;
    for (ScheduleRecord record :
        matchIndex >= 0 || keepsSchedule ? List.<ScheduleRecord>of() : formerRecords) {
      if (!record.hasShiftMinutes() || !getLastRun(record).equals(lastRun)) {
        break;
      }
      totalShift = totalShift.minusMinutes(record.getShiftMinutes());
      var former = new JobSchedule(record.getSchedule());
      Duration directShift =
          former
              .findZoneShift(edited, now)
              .or(() -> former.findTimeOfDayShift(edited))
              .orElse(totalShift);
      if (!directShift.equals(totalShift)) {
        return Optional.of(record.getSchedule());
      }
    }
    return Optional.empty();
  }

  private static Instant getLastRun(ScheduleRecord record) {
    return record.hasLastRunMillis()
        ? Instant.ofEpochMilli(record.getLastRunMillis())
        : Instant.MIN;
  }

  /** Returns the next run that the new schedule had, if {@code lastRun} was the last run then. */
  Optional<Instant> findReplacedRun(Instant lastRun) {
    if (matchIndex < 0) {
      return Optional.empty();
    }
    ScheduleRecord match = formerRecords.get(matchIndex);
    return match.hasNextRunMillis() && getLastRun(match).equals(lastRun)
        ? Optional.of(Instant.ofEpochMilli(match.getNextRunMillis()))
        : Optional.empty();
  }

  /**
   * Returns the history after the edit. {@code shift} is null if its runs do not correspond to the
   * old ones, and {@code lastRun} is {@link Instant#MIN} if there is no past or due run.
   */
  List<ScheduleRecord> listRecords(
      @Nullable Duration shift, Instant lastRun, @Nullable Instant oldNextRun) {
    List<ScheduleRecord> records = new ArrayList<>(List.of(newRecord));
    if (matchIndex < 0 && !keepsSchedule && oldRecord.getSchedule().hasCron()) {
      ScheduleRecord.Builder replaced = oldRecord.toBuilder();
      if (shift != null) {
        replaced.setShiftMinutes(-shift.toMinutes());
      }
      if (oldNextRun != null) {
        replaced.setNextRunMillis(oldNextRun.toEpochMilli());
      }
      if (!lastRun.equals(Instant.MIN)) {
        replaced.setLastRunMillis(lastRun.toEpochMilli());
      }
      records.add(replaced.build());
    }
    records.addAll(formerRecords.subList(matchIndex + 1, formerRecords.size()));
    return records.size() == 1
        ? List.of()
        : records.stream().limit(1 + JobPeriods.MAX_FORMER_SCHEDULE_COUNT).toList();
  }

  private static ScheduleRecord createRecord(JobDefinition definition) {
    return ScheduleRecord.newBuilder().setSchedule(JobSchedule.removeAction(definition)).build();
  }

  private boolean isNewSchedule(JobDefinition schedule) {
    CronSchedule cron = new JobSchedule(schedule).getCron();
    return newCron != null
        && cron != null
        && newCron.hasRulesOf(schedule.getTimezone())
        && newCron.getPattern().isEquivalent(cron.getPattern());
  }
}
