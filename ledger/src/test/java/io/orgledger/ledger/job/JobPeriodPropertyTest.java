package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.RejectedException;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.ScheduleRecord;
import io.orgledger.ledger.proto.WorkStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Random changes of zone around transitions, while runs are late or failed. Each local time of the
 * schedule must have one run, whatever the edits were, so a restore can repeat them at any time.
 */
@Tag("slow")
class JobPeriodPropertyTest {
  private static final List<String> ZONES =
      List.of(
          "UTC",
          "Europe/London",
          "Europe/Berlin",
          "Africa/Lagos",
          "America/Los_Angeles",
          "America/Phoenix",
          "America/Havana",
          "America/Santiago",
          "Asia/Kathmandu",
          "Australia/Lord_Howe",
          "Pacific/Kiritimati",
          "Pacific/Honolulu",
          "Pacific/Pago_Pago");
  private static final List<String> EXPRESSIONS =
      List.of(
          "0 0 * * *",
          "0 1 * * *",
          "0 2 * * 0",
          "30 2 * * *",
          "30 1 * * 0",
          "0 1,9,17 * * *",
          "0 9-17 * * *",
          "*/20 9-10 * * *");

  @Test
  void runsEachLocalTimeOnceAndInOrder() {
    for (int seed = 0; seed < 1_000; seed++) {
      checkSeed(seed);
    }
  }

  private static void checkSeed(int seed) {
    var random = new SplittableRandom(seed);
    JobDefinition first =
        JobDefinition.newBuilder()
            .setCron(selectItem(EXPRESSIONS, random))
            .setTimezone(selectItem(ZONES, random))
            .build();
    CronSchedule cron = new JobSchedule(first).getCron();
    Instant now = selectStartTime(random);
    Job.Builder job =
        JobRuns.setDefinitionRun(Job.newBuilder().setDefinition(first), cron.findNextRun(now));
    LocalDateTime expectedTime = cron.getMatchedTime(cron.findNextRun(now).orElseThrow());
    Instant lastPeriodTime = Instant.MIN;
    for (int step = 0; step <= 12; step++) {
      now = now.plus(step == 12 ? Duration.ofDays(3) : Duration.ofMinutes(random.nextInt(1_200)));
      boolean paused = step < 12 && random.nextInt(3) == 0;
      while (!paused && job.getNextRunAtMillis() <= now.toEpochMilli()) {
        assertThat(job.getNextRunAtMillis())
            .as("seed %d", seed)
            .isGreaterThan(job.getLastRunAtMillis());
        Instant periodTime = JobPeriods.getNextPeriodTime(job);
        assertThat(periodTime).as("period with seed %d", seed).isAfter(lastPeriodTime);
        lastPeriodTime = periodTime;
        assertThat(periodTime)
            .as("period with seed %d", seed)
            .isEqualTo(cron.toFirstInstant(expectedTime));
        JobRuns.completeRun(job);
        expectedTime = cron.getPattern().findNextMatch(expectedTime).orElseThrow();
      }
      if (step < 12 && random.nextBoolean()) {
        JobDefinition edited = first.toBuilder().setTimezone(selectItem(ZONES, random)).build();
        boolean failed = job.getNextRunAtMillis() <= now.toEpochMilli() && random.nextBoolean();
        job = new JobEdit(job.build(), edited, now).apply(failed);
      }
    }
    assertThat(
            new JobSchedule(job.getDefinition())
                .getCron()
                .getMatchedTime(Instant.ofEpochMilli(job.getNextRunAtMillis())))
        .as("local time of the next run with seed %d", seed)
        .isEqualTo(expectedTime);
  }

  /** Each list has one schedule in several zones, in which its runs fall on other local dates. */
  @Test
  void keepsTimeAndPeriodOfNextRunWhenEditKeepsItsInstant() {
    List<List<String>> spellings =
        List.of(
            List.of("0 23 * * *@UTC", "0 0 * * *@Africa/Lagos", "30 4 * * *@Asia/Kolkata"),
            List.of("0 0 1 * *@UTC", "0 17 L * *@America/Phoenix", "0 9 1 * *@Asia/Tokyo"),
            List.of("0 22 L * *@UTC", "0 7 1 * *@Asia/Tokyo", "0 12 L * *@Pacific/Honolulu"),
            List.of("0 2 * * 1@UTC", "0 19 * * 0@America/Phoenix"),
            List.of("0 11,23 * * *@UTC", "0 0,12 * * *@Africa/Lagos", "0 8,20 * * *@Asia/Tokyo"));
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      List<String> schedules = spellings.get(seed % spellings.size());
      checkPeriods(random, () -> selectItem(schedules, random), /* keepsInstants= */ true);
    }
  }

  @Test
  void continuesWithPeriodOfReplacedRunWhenEditChangesZoneAndTimeOfDay() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      String days = selectItem(List.of("*", "*", "1", "L"), random);
      checkPeriods(
          random,
          () ->
              "0 %s %s * *@%s"
                  .formatted(
                      selectItem(List.of("0", "1", "6", "18", "23"), random),
                      days,
                      selectItem(ZONES, random)),
          /* keepsInstants= */ false);
    }
  }

  @Test
  void keepsPeriodsOfMonthEndsAcrossDaylightSaving() {
    List<String> schedules =
        List.of("0 0 1 * *@UTC", "0 19 L * *@America/New_York", "0 20 L * *@America/New_York");
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      checkPeriods(random, () -> selectItem(schedules, random), /* keepsInstants= */ false);
    }
  }

  @Test
  void keepsTimesAndPeriodsWhenEditKeepsInstantsOfHourlyJob() {
    List<List<String>> spellings =
        List.of(
            List.of(
                "0,40 * * * *@UTC", "10,30 * * * *@Asia/Kolkata", "25,45 * * * *@Asia/Kathmandu"),
            List.of("0 * * * *@Europe/Berlin", "30 * * * *@America/St_Johns", "0 * * * *@UTC"));
    for (int seed = 0; seed < 40; seed++) {
      var random = new SplittableRandom(seed);
      List<String> schedules = spellings.get(seed % spellings.size());
      checkPeriods(random, () -> selectItem(schedules, random), /* keepsInstants= */ true);
    }
  }

  /** Edits that keep instants alternate with edits that keep local dates, with or without runs. */
  @Test
  void hasRunsAndPeriodsOfUneditedJobAfterCycleOfEdits() {
    for (int seed = 0; seed < 400; seed++) {
      var random = new SplittableRandom(seed);
      boolean isEventJob = random.nextBoolean();
      List<JobDefinition> definitions =
          Stream.generate(() -> selectDailyDefinition(random, isEventJob))
              .limit(random.nextInt(2, 10))
              .toList();
      Instant now = new JobSchedule(definitions.get(0)).getFirstRun(selectStartTime(random));
      Job.Builder unedited = createJob(definitions.get(0), now.minusMillis(1));
      Job.Builder job = unedited.clone();
      List<Instant> periods = new ArrayList<>();
      for (int step = 1; step <= definitions.size(); step++) {
        now = now.plus(Duration.ofMinutes(random.nextBoolean() ? 0 : random.nextInt(3_000)));
        if (random.nextBoolean()) {
          periods.addAll(completeRuns(job, now));
        }
        job =
            new JobEdit(job.build(), definitions.get(step % definitions.size()), now).apply(false);
      }
      Instant endTime = now.plus(Duration.ofDays(7));
      periods.addAll(completeRuns(job, endTime));
      List<Instant> expectedPeriods = completeRuns(unedited, endTime);

      assertThat(periods).as("runs with seed %d", seed).hasSameSizeAs(expectedPeriods);
      if (!isEventJob) {
        assertThat(periods).as("periods with seed %d", seed).isEqualTo(expectedPeriods);
      }
    }
  }

  @Test
  void keepsNextRunAcrossAnyCycleOfEditsWithoutRun() {
    List<String> expressions =
        List.of(
            "0 0 * * *", "0 18 * * *", "0 9,17 * * *", "0 9,18 * * *", "0 0 1 * *", "0 * * * *");
    int checkedCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      List<JobDefinition> definitions =
          Stream.generate(() -> selectItem(expressions, random) + "@" + selectItem(ZONES, random))
              .limit(random.nextInt(2, 5))
              .map(JobPeriodPropertyTest::parseDefinition)
              .toList();
      Instant now = selectStartTime(random).plus(Duration.ofMinutes(random.nextInt(1_440)));
      Job.Builder job = createJob(definitions.get(0), now);
      long expectedMillis = job.getNextRunAtMillis();
      boolean hasDueRun = false;
      for (int step = 1; step <= definitions.size(); step++) {
        hasDueRun |= job.getNextRunAtMillis() <= now.toEpochMilli();
        job =
            new JobEdit(job.build(), definitions.get(step % definitions.size()), now).apply(false);
      }
      if (!hasDueRun) {
        assertThat(job.getNextRunAtMillis()).as("seed %d", seed).isEqualTo(expectedMillis);
        checkedCount++;
      }
    }
    assertThat(checkedCount).isGreaterThan(200);
  }

  /** Each edit keeps the instants, so only the runs during a cancellation may be missing. */
  @Test
  void resumesCancelledJobWithNextInstantInAnotherZone() {
    List<String> schedules =
        List.of("0 0 * * *@UTC", "0 17 * * *@America/Phoenix", "0 9 * * *@Asia/Tokyo");
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      Instant now = selectStartTime(random);
      Job.Builder job = createJob(parseDefinition(selectItem(schedules, random)), now);
      for (int step = 0; step < 5; step++) {
        now = now.plus(Duration.ofMinutes(random.nextInt(1_500)));
        completeRuns(job, now);
        cancelJob(job, now);
        now = now.plus(Duration.ofMinutes(random.nextInt(1_500)));
        JobDefinition edited = parseDefinition(selectItem(schedules, random));
        job = new JobEdit(job.build(), edited, now).apply(false);

        assertThat(Instant.ofEpochMilli(job.getNextRunAtMillis()))
            .as("seed %d", seed)
            .isEqualTo(new JobSchedule(edited).getFirstRun(now));
      }
    }
  }

  /** The control job gets the same edits, without the undone ones between them. */
  @Test
  void ignoresUndoneEditsInLaterEdits() {
    for (int seed = 0; seed < 600; seed++) {
      checkAgainstControl(seed, /* maxUndoneCount= */ 4, /* cancels= */ false);
    }
  }

  @Test
  void ignoresCancellationThatCoversNoRun() {
    for (int seed = 0; seed < 600; seed++) {
      checkAgainstControl(seed, /* maxUndoneCount= */ seed % 3, /* cancels= */ true);
    }
  }

  private static void checkAgainstControl(int seed, int maxUndoneCount, boolean cancels) {
    var random = new SplittableRandom(seed);
    boolean isEventJob = random.nextBoolean();
    Instant now = selectStartTime(random);
    Job.Builder control = createJob(selectDailyDefinition(random, isEventJob), now);
    Job.Builder job = control.clone();
    now = now.plus(Duration.ofDays(2));
    List<Instant> periods = new ArrayList<>();
    for (int step = 0; step < 6; step++) {
      now = now.plus(Duration.ofMinutes(random.nextInt(3_000)));
      List<JobDefinition> edits = new ArrayList<>();
      if (isEventJob && random.nextBoolean()) {
        edits.add(control.getDefinition().toBuilder().setCron("0 3,4 15 * *").build());
        edits.add(control.getDefinition());
      }
      // An edit to an earlier schedule of the control would undo the control's own edits.
      List<JobDefinition> earlierSchedules =
          control.getScheduleHistoryList().stream().map(ScheduleRecord::getSchedule).toList();
      Stream.generate(() -> selectDailyDefinition(random, isEventJob))
          .limit(random.nextInt(maxUndoneCount + 1))
          .filter(edit -> !earlierSchedules.contains(edit.toBuilder().clearAction().build()))
          .forEach(edits::add);
      edits.add(control.getDefinition());
      JobDefinition edited = selectDailyDefinition(random, isEventJob);
      edits.add(edited);
      control = new JobEdit(control.build(), edited, now).apply(false);
      for (JobDefinition edit : edits) {
        if (cancels || random.nextBoolean()) {
          periods.addAll(completeRuns(job, now));
        }
        if (cancels && random.nextBoolean()) {
          cancelJob(job, now);
        }
        job = new JobEdit(job.build(), edit, now).apply(false);
      }
    }
    Instant endTime = now.plus(Duration.ofDays(7));
    periods.addAll(completeRuns(job, endTime));
    List<Instant> expectedPeriods = completeRuns(control, endTime);

    assertThat(periods).as("runs with seed %d", seed).hasSameSizeAs(expectedPeriods);
    if (!isEventJob) {
      assertThat(periods).as("periods with seed %d", seed).isEqualTo(expectedPeriods);
    }
  }

  /** A restore cancels the job before it repeats an edit whose old next run is due by now. */
  @Test
  void runsNewTimeOfDayOnDateOfCancelledDueRun() {
    Job.Builder job =
        createJob(parseDefinition("0 0 * * *@UTC"), Instant.parse("2027-02-01T15:00:00Z"));
    JobRuns.completeRun(job);
    Instant now = Instant.parse("2027-02-03T10:00:00Z");
    cancelJob(job, now);
    job = new JobEdit(job.build(), parseDefinition("0 18 * * *@UTC"), now).apply(false);

    assertThat(Instant.ofEpochMilli(job.getNextRunAtMillis())).isEqualTo("2027-02-03T18:00:00Z");
  }

  private static void cancelJob(Job.Builder job, Instant now) {
    job.setStatus(WorkStatus.WORK_STATUS_CANCELLED)
        .setUpdatedAtMillis(now.toEpochMilli())
        .clearNextRunAtMillis();
  }

  private static JobDefinition selectDailyDefinition(SplittableRandom random, boolean isEventJob) {
    JobDefinition definition =
        parseDefinition(
            "0 %s * * *@%s"
                .formatted(
                    selectItem(List.of("0", "1", "18", "19", "23"), random),
                    selectItem(List.of("UTC", "America/New_York", "Europe/Berlin"), random)));
    return isEventJob
        ? definition.toBuilder().setEvent(EventAction.getDefaultInstance()).build()
        : definition;
  }

  private static Job.Builder createJob(JobDefinition definition, Instant now) {
    return JobRuns.setDefinitionRun(
        Job.newBuilder().setDefinition(definition), new JobSchedule(definition).findNextRun(now));
  }

  /** Completes the runs up to {@code time}, and returns their period times. */
  private static List<Instant> completeRuns(Job.Builder job, Instant time) {
    List<Instant> periods = new ArrayList<>();
    Job initial = job.build();
    while (job.getNextRunAtMillis() <= time.toEpochMilli()) {
      assertThat(job.getNextRunAtMillis()).isGreaterThan(job.getLastRunAtMillis());
      periods.add(JobPeriods.getNextPeriodTime(job));
      JobRuns.completeRun(job);
    }
    if (job.getDefinition().hasEvent()) {
      // An event job has no period mapping.
      return periods;
    }
    for (Instant period : periods) {
      assertThat(new PendingRuns(initial).findByPeriod(period).isPresent())
          .as("%s of %s", period, initial)
          .isTrue();
      assertThat(new PendingRuns(initial).findByPeriod(period.plusSeconds(60)).isPresent())
          .isFalse();
      assertThat(new PendingRuns(job.build()).findByPeriod(period).isPresent()).isFalse();
    }
    return periods;
  }

  /**
   * Edits a job that has run to random {@code schedules}, each {@code CRON@ZONE}. Its periods must
   * be the runs of the first one, whether or not runs are due at an edit.
   */
  private static void checkPeriods(
      SplittableRandom random, Supplier<String> schedules, boolean keepsInstants) {
    List<String> history = new ArrayList<>(List.of(schedules.get()));
    JobDefinition first = parseDefinition(history.get(0));
    var original = new JobSchedule(first);
    Instant expectedPeriod = original.getFirstRun(selectStartTime(random));
    Instant now = expectedPeriod;
    Job.Builder job =
        JobRuns.setDefinitionRun(Job.newBuilder().setDefinition(first), Optional.of(now));
    for (int step = 0; step < 12; step++) {
      boolean paused = step > 0 && random.nextInt(3) == 0;
      while (!paused && job.getNextRunAtMillis() <= now.toEpochMilli()) {
        assertThat(JobPeriods.getNextPeriodTime(job)).as("%s", history).isEqualTo(expectedPeriod);
        JobRuns.completeRun(job);
        expectedPeriod = original.findNextRun(expectedPeriod).orElseThrow();
      }
      String schedule = schedules.get();
      history.add(now + " " + schedule);
      job = new JobEdit(job.build(), parseDefinition(schedule), now).apply(false);
      assertThat(JobPeriods.getNextPeriodTime(job)).as("%s", history).isEqualTo(expectedPeriod);
      if (keepsInstants) {
        assertThat(job.getNextRunAtMillis())
            .as("%s", history)
            .isEqualTo(expectedPeriod.toEpochMilli());
      }
      Instant nearRun = expectedPeriod.plus(Duration.ofMinutes(random.nextInt(-1_500, 1_500)));
      now = nearRun.isAfter(now) ? nearRun : now;
    }
  }

  private static JobDefinition parseDefinition(String schedule) {
    int separatorIndex = schedule.indexOf('@');
    return JobDefinition.newBuilder()
        .setCron(schedule.substring(0, separatorIndex))
        .setTimezone(schedule.substring(separatorIndex + 1))
        .build();
  }

  @Test
  void givesEachPeriodOneInvoiceAndItsWebhookIdAcrossUpgradeAndRestore() {
    for (int seed = 0; seed < 1_000; seed++) {
      checkInvoices(seed, EXPRESSIONS, ZONES);
    }
  }

  @Test
  void givesEachPeriodOfHourlyJobOneInvoice() {
    for (int seed = 0; seed < 200; seed++) {
      checkInvoices(
          seed,
          List.of("0 * * * *", "50 * * * *", "0,10 * * * *", "*/20 * * * *"),
          List.of("UTC", "Europe/Berlin", "Asia/Kolkata", "Asia/Kathmandu", "America/St_Johns"));
    }
  }

  /** The job without edits gives the expected webhook ids. */
  private static void checkInvoices(int seed, List<String> expressions, List<String> allZones) {
    var random = new SplittableRandom(seed);
    String cron = selectItem(expressions, random);
    // With few zones, edits are often reverted.
    List<String> zones = Stream.generate(() -> selectItem(allZones, random)).limit(3).toList();
    var state = new JobState(selectStartTime(random));
    state.featureLevel = 2;
    state.putJob(cron, zones.get(0), 1);
    JobState unedited = state.exportState();
    JobState restored = state.exportState();
    List<String> editsSinceExport = new ArrayList<>();
    for (int step = 0; step < 20; step++) {
      state.time = state.time.plus(Duration.ofMinutes(random.nextInt(300)));
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3 -> state.fireDueRuns();
        case 4 -> state.featureLevel = 3;
        case 5 ->
            state.listInvoices().forEach(invoice -> state.collectOnOldHolder(invoice.getNumber()));
        case 6, 7 -> createInvoiceOfNextRun(state);
        case 8 -> {
          restored = state.exportState();
          editsSinceExport.clear();
        }
        default -> {
          String zone = selectItem(zones, random);
          state.putJob(cron, zone, 1);
          editsSinceExport.add(zone);
        }
      }
    }
    restored.time = state.time.plus(Duration.ofMinutes(random.nextInt(600)));
    for (String edit : editsSinceExport) {
      restored.putJob(cron, edit, 1);
    }
    restored.recreateInvoices(state);

    long runCount = state.getJob().getRunCount() + 20;
    List.of(unedited, state, restored).forEach(history -> history.fireUntil(runCount));
    List<String> expectedIds = unedited.collectInvoices();
    assertThat(state.collectInvoices()).as("webhook ids with seed %d", seed).isEqualTo(expectedIds);
    assertThat(restored.collectInvoices())
        .as("restored webhook ids with seed %d", seed)
        .isEqualTo(expectedIds);
  }

  private static void createInvoiceOfNextRun(JobState state) {
    Job job = state.getJob();
    if (state.listInvoices().size() == job.getRunCount()) {
      try {
        state.createInvoice("j-" + Instant.ofEpochMilli(job.getNextRunAtMillis()), 1);
      } catch (RejectedException e) {
        // The time is postponed, or in the id of an earlier period's invoice.
        assertThat(e.getCode()).isIn("invalid", "already_exists");
      }
    }
  }

  private static Instant selectStartTime(SplittableRandom random) {
    String date =
        selectItem(List.of("03-11", "03-25", "04-01", "09-02", "09-30", "10-28", "11-04"), random);
    return Instant.parse("2027-" + date + "T00:00:00Z");
  }

  private static String selectItem(List<String> items, SplittableRandom random) {
    return items.get(random.nextInt(items.size()));
  }
}
