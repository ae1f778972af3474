package io.orgledger.ledger.job;

import static io.orgledger.ledger.job.JobFixture.parseTime;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.RejectedException;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.JobDefinition;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The invoices of a job with moved runs, across restores and holders of commit 0ae465f. */
class JobInvoiceTest {
  private static final String CRON = "0 9-11 * * *";
  private static final String EASTERN_ZONE = "Europe/Berlin";
  private static final String WESTERN_ZONE = "Atlantic/Azores";

  private final JobState state = new JobState(parseTime("02-01T00:00"));
  private JobState restored;

  @BeforeEach
  void createJob() {
    state.putJob(CRON, "UTC", 1);
    restored = state.exportState();
  }

  @Test
  void coversPeriodWithRecreatedInvoiceOfPostponedRun() {
    state.fireUntil(1);
    state.putJob(CRON, EASTERN_ZONE, 1);
    state.fireUntil(3);

    restoreState("12:00", EASTERN_ZONE);
    restored.fireUntil(3);

    assertThat(restored.collectInvoices()).isEqualTo(state.collectInvoices());
  }

  @Test
  void coversPeriodWithRecreatedInvoiceWhoseScheduledTimeWasTaken() {
    state.createInvoice(formatId("10:00"), 1);
    state.putJob(CRON, WESTERN_ZONE, 1);
    state.fireUntil(3);
    assertThat(state.listInvoices())
        .extracting(Invoice::getId)
        .containsExactly(formatId("10:00"), formatId("09:00") + "_", formatId("12:00"));
    restored.createInvoice(formatId("10:00"), 1);

    restoreState("13:00", WESTERN_ZONE);
    restored.fireUntil(3);

    assertThat(restored.collectInvoices()).isEqualTo(state.collectInvoices());
  }

  @Test
  void coversPeriodWithRecreatedInvoiceOfIntermediateSchedule() {
    state.putJob(CRON, WESTERN_ZONE, 1);
    state.fireUntil(3);
    state.putJob(CRON, "UTC", 1);

    restoreState("13:00", WESTERN_ZONE, "UTC");
    restored.fireUntil(3);

    assertThat(restored.collectInvoices()).isEqualTo(state.collectInvoices());
  }

  @Test
  void keepsHourlyRunAcrossRevertedMoveByHalfHour() {
    for (String zone : List.of("UTC", "Asia/Kolkata", "UTC")) {
      state.putJob("0 * * * *", zone, 1);
    }

    assertThat(state.getJob().getNextRunAtMillis())
        .isEqualTo(parseTime("02-01T01:00").toEpochMilli());
  }

  @Test
  void billsEachDateWhenOneEditChangesZoneAndTimeOfDay() {
    state.putJob("0 18 * * *", "America/Los_Angeles", 1);
    state.fireUntil(1);
    state.putJob("0 0 * * *", "UTC", 1);
    state.time = parseTime("02-02T01:00");
    state.fireDueRuns();

    assertThat(state.listInvoices()).as("January 31 to February 2").hasSize(3);
  }

  @Test
  void givesAddedTimeOfDayItsOwnPeriodsBesideMovedOne() {
    for (String cron : List.of("0 9 * * *", "0 11 * * *", "0 9,11 * * *")) {
      state.putJob(cron, "UTC", 1);
    }
    state.createInvoice("j-" + parseTime("02-02T09:00"), 1);
    state.createInvoice("j-" + parseTime("02-02T11:00"), 1);
    state.time = parseTime("02-02T12:00");
    state.fireDueRuns();

    assertThat(state.listInvoices()).as("two runs on each of two days").hasSize(4);
  }

  @Test
  void keepsRunsAcrossEditsThatEndAtOriginalDefinition() {
    state.putJob("0 0 * * *", "UTC", 1);
    state.time = parseTime("02-02T15:00");
    state.fireDueRuns();
    int earlierCount = state.listInvoices().size() - 1;
    state.putJob("0 19 * * *", "America/New_York", 1);
    state.putJob("0 0 * * *", "America/New_York", 1);
    state.putJob("0 0 * * *", "UTC", 1);
    state.time = parseTime("02-04T15:00");
    state.fireDueRuns();

    assertThat(state.listInvoices()).as("invoices of February 2 to 4").hasSize(earlierCount + 3);
  }

  @Test
  @ExpectedFailure(message = "the next run after one combined edit")
  void givesTwoEditsTheEffectOfOneCombinedEditAtFeatureLevel3() {
    state.featureLevel = 3;
    state.putJob("0 0 * * *", "UTC", 1);
    state.fireUntil(1);
    JobState combined = state.exportState();

    state.putJob("0 19 * * *", "America/New_York", 1);
    state.putJob("0 18 * * *", "America/New_York", 1);
    combined.putJob("0 18 * * *", "America/New_York", 1);

    assertThat(state.getJob().getNextRunAtMillis())
        .as("the next run after one combined edit")
        .isEqualTo(combined.getJob().getNextRunAtMillis());
  }

  @Test
  void refusesSecondEditThatDiffersFromOneCombinedEdit() {
    state.featureLevel = 4;
    state.putJob("0 0 * * *", "UTC", 1);
    state.fireUntil(1);
    JobState combined = state.exportState();
    state.putJob("0 19 * * *", "America/New_York", 1);
    combined.putJob("0 18 * * *", "America/New_York", 1);

    assertThatThrownBy(() -> state.putJob("0 18 * * *", "America/New_York", 1))
        .hasMessageContaining("a direct edit from cron \"0 0 * * *\"");

    state.putJob("0 0 * * *", "UTC", 1);
    state.putJob("0 18 * * *", "America/New_York", 1);
    assertThat(state.getJob().getNextRunAtMillis())
        .as("the next run after one combined edit")
        .isEqualTo(combined.getJob().getNextRunAtMillis());
  }

  @Test
  void acceptsSecondEditAfterRunAndItsRepetitionInRestore() {
    state.featureLevel = 4;
    state.putJob("0 0 * * *", "UTC", 1);
    state.fireUntil(1);
    JobState repeated = state.exportState();
    repeated.lossyRestoreTime = repeated.time;
    state.putJob("0 19 * * *", "America/New_York", 1);
    state.fireUntil(2);
    state.putJob("0 18 * * *", "America/New_York", 1);

    repeated.putJob("0 19 * * *", "America/New_York", 1);
    repeated.putJob("0 18 * * *", "America/New_York", 1);
    repeated.fireUntil(2);

    assertThat(repeated.getJob().getNextRunAtMillis())
        .isEqualTo(state.getJob().getNextRunAtMillis());
  }

  @Test
  void givesAcceptedEditsTheNextRunOfOneCombinedEdit() {
    List<String> zones = List.of("UTC", "America/New_York", "Asia/Tokyo");
    int refusalCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      var edited = new JobState(state.time);
      edited.featureLevel = 4;
      edited.putJob("0 0 * * *", "UTC", 1);
      edited.fireUntil(1);
      JobState combined = edited.exportState();
      // Midnight in UTC is 19:00 and 09:00 in the other zones.
      List<Integer> hours = List.of(0, 9, 18, 19);
      for (int count = random.nextInt(2, 5); count > 0; count--) {
        try {
          edited.putJob(
              "0 %d * * *".formatted(hours.get(random.nextInt(4))),
              zones.get(random.nextInt(3)),
              1);
        } catch (RejectedException e) {
          refusalCount++;
        }
      }
      JobDefinition last = edited.getJob().getDefinition();
      combined.putJob(last.getCron(), last.getTimezone(), 1);
      edited.fireUntil(4);
      combined.fireUntil(4);

      assertThat(edited.time)
          .as("the time of the fourth run with seed %d", seed)
          .isEqualTo(combined.time);
    }
    assertThat(refusalCount).isBetween(1, 300);
  }

  @Test
  void givesAddedTimeOfDayPeriodBetweenThoseOfItsNeighbors() {
    for (String cron : List.of("0 9,10 * * *", "0 1,20 * * *", "0 1,2,20 * * *")) {
      state.putJob(cron, "UTC", 1);
    }
    List.of("01:00", "02:00", "20:00").forEach(time -> state.createInvoice(formatId(time), 2));
    state.fireUntil(4);

    assertThat(state.listInvoices()).extracting(Invoice::getTotal).containsExactly(2L, 2L, 2L, 1L);
  }

  @Test
  @Timeout(value = 20, threadMode = ThreadMode.SEPARATE_THREAD)
  void editsJobWithoutVisitingEachRunBeforeFutureInvoice() {
    state.putJob("*/4 * * * *", "UTC", 1);
    state.createInvoice("j-2100-12-01T10:02:00Z", 1);
    state.createInvoice("j-2100-12-01T10:06:00Z", 1);
    state.putJob("*/4 * * * *", "Asia/Kolkata", 1);
    state.putJob("*/4 * * * *", "UTC", 1);

    assertThatThrownBy(() -> state.createInvoice("j-2100-12-01T10:00:00Z", 1))
        .hasMessageContaining("already has the invoice");
  }

  @Test
  @Timeout(value = 20, threadMode = ThreadMode.SEPARATE_THREAD)
  void addsTimesToDenseScheduleWithoutComparingAllTriples() {
    for (int index = 0; index < 20; index++) {
      state.putJob("1-59 * * * *", "UTC", 1);
      state.putJob("* * * * *", "UTC", 1);
    }
    state.fireUntil(1);

    assertThat(state.listInvoices()).extracting(Invoice::getId).containsExactly(formatId("00:01"));
  }

  @Test
  void replacesUnmovedRunWithInvoiceOfItsPeriod() {
    state.createInvoice(formatId("09:00") + "_", 1);

    state.fireUntil(1);

    assertThat(state.listInvoices()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesMovedOneTimeRunButNoLaterOne(boolean isInvoicedFirst) {
    var oneTime = new JobState(parseTime("02-01T00:00"));
    oneTime.putOneTimeJob(parseTime("02-01T09:00"));
    if (isInvoicedFirst) {
      oneTime.createInvoice(formatId("09:00"), 1);
    }
    oneTime.putOneTimeJob(parseTime("02-01T10:00"));
    oneTime.putOneTimeJob(parseTime("02-01T08:00"));
    if (!isInvoicedFirst) {
      oneTime.createInvoice(formatId("09:00"), 1);
    }
    oneTime.time = parseTime("02-01T08:30");
    oneTime.putOneTimeJob(parseTime("02-01T11:00"));
    oneTime.putOneTimeJob(parseTime("02-01T12:00"));

    oneTime.fireUntil(2);

    assertThat(oneTime.listInvoices())
        .extracting(Invoice::getId)
        .containsExactly(formatId("09:00"), formatId("12:00"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invoicesRunsAtBothTimesOfEarlierMove(boolean usesCron) {
    JobState oneTime = createMovedRun();
    if (usesCron) {
      oneTime.putJob(CRON, "UTC", 1);
    } else {
      oneTime.cancelJob();
      oneTime.putOneTimeJob(parseTime("02-01T09:00"));
      oneTime.fireUntil(1);
      oneTime.putOneTimeJob(parseTime("02-01T10:00"));
    }

    oneTime.fireUntil(2);

    assertThat(oneTime.listInvoices())
        .extracting(Invoice::getId)
        .containsExactly(formatId("09:00"), formatId("10:00"));
  }

  @ParameterizedTest
  @CsvSource({"09:00, 10:00, 0", "09:00, 10:00, 1", "10:00, 09:00, 0"})
  void refusesSecondInvoiceOfMovedOneTimeRun(String firstTime, String secondTime, int runCount) {
    JobState oneTime = createMovedRun();
    oneTime.createInvoice(formatId(firstTime), 1);
    oneTime.fireUntil(runCount);

    assertThatThrownBy(() -> oneTime.createInvoice(formatId(secondTime), 1))
        .hasMessageContaining("already has the invoice");
  }

  @Test
  void acceptsInvoicesOfTwoRunsAtTimesOfEarlierMove() {
    JobState job = createMovedRun();
    job.putJob(CRON, "UTC", 1);

    job.createInvoice(formatId("09:00"), 7);
    job.createInvoice(formatId("10:00"), 7);
    job.fireUntil(2);

    assertThat(job.listInvoices()).extracting(Invoice::getTotal).containsExactly(7L, 7L);
  }

  @Test
  void replacesMovedRunWithPeriodIdOfItsFormerTime() {
    JobState job = createMovedRun();
    job.createInvoice(formatId("09:00") + "_", 1);

    job.fireUntil(1);

    assertThat(job.listInvoices()).hasSize(1);
  }

  @Test
  void keepsClaimOfCancelledRunAtItsTime() {
    JobState job = createMovedRun();
    job.createInvoice(formatId("09:00"), 1);
    job.cancelJob();
    job.putOneTimeJob(parseTime("02-01T08:00"));
    job.fireUntil(1);
    job.putOneTimeJob(parseTime("02-01T10:00"));

    job.fireUntil(2);

    assertThat(job.listInvoices())
        .extracting(Invoice::getId)
        .containsExactly(formatId("09:00"), formatId("08:00"));
  }

  private static JobState createMovedRun() {
    var oneTime = new JobState(parseTime("02-01T00:00"));
    oneTime.putOneTimeJob(parseTime("02-01T09:00"));
    oneTime.putOneTimeJob(parseTime("02-01T10:00"));
    return oneTime;
  }

  @Test
  void invoicesOneTimeRunThatFollowsCancellation() {
    var oneTime = new JobState(parseTime("02-01T00:00"));
    oneTime.putOneTimeJob(parseTime("02-01T09:00"));
    oneTime.createInvoice(formatId("09:00"), 1);
    oneTime.cancelJob();
    oneTime.putOneTimeJob(parseTime("02-01T10:00"));

    oneTime.fireUntil(1);

    assertThat(oneTime.listInvoices()).hasSize(2);
  }

  @Test
  void refusesPeriodIdOfPastUnmovedRun() {
    state.fireUntil(1);

    assertThatThrownBy(() -> state.createInvoice(formatId("09:00") + "_", 1))
        .hasMessageContaining("already has the invoice");
  }

  @Test
  void refusesPeriodIdOfPastRunAfterEditOfDates() {
    state.fireUntil(2);
    state.putJob("0 9-11 15 * *", "UTC", 1);

    assertThatThrownBy(() -> state.createInvoice(formatId("09:00") + "_", 1))
        .hasMessageContaining("already has the invoice");
  }

  @Test
  void acceptsBothIdsOfTimeWithoutRun() {
    state.createInvoice(formatId("03:00"), 1);
    state.createInvoice(formatId("03:00") + "_", 1);

    assertThat(state.collectInvoices()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void refusesSecondInvoiceForPeriodOfMovedRun() {
    state.createInvoice(formatId("09:00"), 1);
    state.putJob(CRON, EASTERN_ZONE, 1);

    assertThatThrownBy(() -> state.createInvoice(formatId("08:00"), 1))
        .hasMessageContaining("already has the invoice");
  }

  @Test
  void acceptsInvoiceOfRunThatEditAddedAfterBilledPeriods() {
    state.fireUntil(3);
    state.putJob("0 15-17 * * *", "UTC", 1);
    state.createInvoice(formatId("16:00"), 2);
    state.fireUntil(6);

    assertThat(state.listInvoices())
        .extracting(Invoice::getTotal)
        .containsExactly(1L, 1L, 1L, 2L, 1L, 1L);
  }

  /** The restore procedure creates the invoice of an omitted run whose new time is still ahead. */
  @Test
  void billsNewAmountAfterRestoreBetweenOldAndNewTime() {
    restored.time = parseTime("02-01T09:30");
    restored.putJob(CRON, "America/Los_Angeles", 2);
    restored.createInvoice(formatId("17:00"), 2);
    restored.fireUntil(3);

    assertThat(restored.listInvoices()).extracting(Invoice::getTotal).containsExactly(2L, 2L, 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "UTC, 2",
    "UTC, 3",
    "Atlantic/Azores, 2",
    "Atlantic/Azores, 3",
    "Asia/Tokyo, 2",
    "Asia/Tokyo, 3"
  })
  void movesInvoiceThatOldHolderCreatedWithItsRun(String zone, int featureLevel) {
    state.featureLevel = 2;
    state.putJob(CRON, EASTERN_ZONE, 1);
    state.createInvoiceOnOldHolder(formatId("08:00"), 2);
    state.collectOnOldHolder(1);
    state.featureLevel = featureLevel;
    state.putJob(CRON, zone, 1);
    state.fireUntil(3);

    assertThat(state.listInvoices()).extracting(Invoice::getTotal).containsExactly(2L, 1L, 1L);
    assertThat(state.collectInvoices()).doesNotHaveDuplicates();
  }

  @Test
  void refusesPostponedTimeAsInvoiceId() {
    state.fireUntil(1);
    state.putJob(CRON, EASTERN_ZONE, 1);

    assertThatThrownBy(() -> state.createInvoice("j-2099-02-01T09:00:00.001Z", 2))
        .hasMessageContaining(formatId("10:00") + "_");
    state.createInvoice(formatId("10:00") + "_", 2);
    state.fireUntil(3);

    assertThat(state.listInvoices()).extracting(Invoice::getTotal).containsExactly(1L, 2L, 1L);
  }

  @Test
  void repeatsWebhookIdOfOldHoldersInvoiceThatStatesItsPeriodId() {
    state.putJob(CRON, EASTERN_ZONE, 1);
    state.createInvoiceOnOldHolder(formatId("08:00"), 1);
    state.collectOnOldHolder(1);

    restored.putJob(CRON, EASTERN_ZONE, 1);
    restored.recreateInvoicesWithPeriodIds(state);
    restored.fireUntil(1);

    assertThat(restored.collectInvoices()).isEqualTo(state.collectInvoices());
  }

  @Test
  @ExpectedFailure(message = "the id that an earlier release sent")
  void repeatsWebhookIdOfInvoiceThatOldHolderCreatedForMovedRun() {
    state.putJob(CRON, EASTERN_ZONE, 1);
    state.createInvoiceOnOldHolder(formatId("08:00"), 1);
    state.collectOnOldHolder(1);

    restoreState("07:00", EASTERN_ZONE);

    assertThat(restored.collectInvoices())
        .as("the id that an earlier release sent")
        .isEqualTo(state.collectInvoices());
  }

  @Test
  void coversPeriodWithRecreatedInvoiceThatPrecededEarlierRun() {
    state.putJob(CRON, EASTERN_ZONE, 1);
    state.createInvoice(formatId("09:00"), 1);
    state.fireUntil(3);

    restored.time = parseTime("02-01T12:00");
    restored.putJob(CRON, EASTERN_ZONE, 1);
    restored.recreateInvoicesWithPeriodIds(state);
    restored.fireUntil(3);

    assertThat(restored.collectInvoices()).hasSize(3).isEqualTo(state.collectInvoices());
  }

  /** Repeats the edits to {@code zones}, and then the invoices that the export lacks. */
  private void restoreState(String timeOfDay, String... zones) {
    restored.time = parseTime("02-01T" + timeOfDay);
    List.of(zones).forEach(zone -> restored.putJob(CRON, zone, 1));
    restored.recreateInvoices(state);
  }

  private static String formatId(String timeOfDay) {
    return "j-" + parseTime("02-01T" + timeOfDay);
  }
}
