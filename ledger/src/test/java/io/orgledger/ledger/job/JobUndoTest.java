package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.RejectedException;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.value.Rejections;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits that return an invoice job to one of its earlier schedules. */
class JobUndoTest {
  private static final String UNDONE_SCHEDULES = "0 3,15 1 * *@NY;0 0 1 * *@NY;0 0 1 * *@UTC";

  private final JobState state = new JobState(Instant.parse("2027-02-02T15:07:00Z"));

  @ParameterizedTest
  @CsvSource({
    "0 19 * * *@NY;0 0 * * *@NY;0 19 * * *@NY, 0 0 * * *@NY",
    "0 0 * * *@NY;0 19 * * *@NY;0 0 * * *@NY, 0 19 * * *@NY",
    "0 19 * * *@UTC;0 19 * * *@NY;0 19 * * *@UTC, 0 19 * * *@NY"
  })
  void ignoresUndoneEditsInLaterEdit(String undoneSchedules, String laterSchedule) {
    putSchedules(state, "0 0 * * *@UTC");
    state.fireUntil(1);
    JobState control = state.exportState();
    putSchedules(state, undoneSchedules + ";0 0 * * *@UTC;" + laterSchedule);
    putSchedules(control, laterSchedule);
    state.fireUntil(5);
    control.fireUntil(5);

    assertThat(state.time).isEqualTo(control.time);
    assertThat(state.collectInvoices()).isEqualTo(control.collectInvoices());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0 * * * *@NY;*/30 * * * *@NY",
        "0 * * * *@NY;*/30 * * * *@Europe/Berlin",
        "0 * * * *@Asia/Kolkata;*/30 * * * *@Asia/Kolkata",
        "0 * * * *@NY;30 * * * *@Asia/Kolkata",
        "0,40 * * * *@NY;10,30 * * * *@Asia/Kolkata;0,40 * * * *@NY"
      })
  void keepsAdvanceInvoiceAcrossUndoneHourlySchedules(String schedules) {
    createAdvanceInvoice();
    putSchedules(state, "0 0 1 * *@NY;" + schedules + ";0 0 1 * *@NY");
    checkInvoiceReplacesRun();
  }

  @Test
  void keepsAdvanceInvoiceAcrossUndoneScheduleWithOtherTimes() {
    createAdvanceInvoice();
    putSchedules(state, "0 6 1 * *@UTC;0 3,15 1 * *@UTC;0 6 1 * *@UTC");
    checkInvoiceReplacesRun();
  }

  @Test
  void keepsAdvanceInvoiceAcrossUndoneOneTimeSchedule() {
    createAdvanceInvoice();
    putSchedules(state, "0 0 1 * *@NY");
    state.putOneTimeJob(Instant.parse("2027-03-03T00:00:00Z"));
    putSchedules(state, "0 0 1 * *@NY");
    checkInvoiceReplacesRun();
  }

  @Test
  void keepsAdvanceInvoiceOfUndoneSchedule() {
    putSchedules(state, "0 0 1 * *@UTC;0 3,15 1 * *@UTC;0 6 1 * *@UTC");
    state.createInvoice("j-2027-03-01T06:00:00Z", 1);
    putSchedules(state, "0 0 1 * *@UTC");
    checkInvoiceReplacesRun();
  }

  @Test
  void repeatsWebhookIdsInRestoreIfUndoneScheduleHasRun() {
    putSchedules(state, "0 0 * * *@UTC;0 6 * * *@UTC");
    JobState restored = state.exportState();
    putSchedules(state, "0 3,15 * * *@UTC");
    state.fireUntil(1);
    putSchedules(state, "0 6 * * *@UTC");
    state.fireUntil(2);
    // No run is due at these edits, as after the cancellation that a restore begins with.
    putSchedules(restored, "0 3,15 * * *@UTC;0 6 * * *@UTC");
    restored.time = state.time;
    restored.recreateInvoices(state);

    assertThat(restored.collectInvoices()).isEqualTo(state.collectInvoices());
  }

  @Test
  void repeatsWebhookIdsOfRecreatedInvoicesAfterUndoneSchedule() {
    JobState restored = restoreAfterEdits(UNDONE_SCHEDULES);
    restored.recreateInvoices(state);

    checkWebhookIds(restored);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {UNDONE_SCHEDULES, "0 3,15 1 * *@NY", "0 0 2 * *@NY;0 0 1 * *@NY", "0 0 2 * *@NY"})
  void billsNoDueRunWhosePeriodIsMissingInRepeatedEdit(String schedules) {
    JobState restored = restoreAfterEdits(schedules);

    assertThatThrownBy(() -> restored.fireUntil(1))
        .isInstanceOfSatisfying(
            RejectedException.class,
            error -> assertThat(error.getCode()).isEqualTo(Rejections.CONFIRMATION_REQUIRED))
        .hasMessageContaining("\"j-2027-03-01T06:00:00Z_\"");
    assertThat(restored.listInvoices()).isEmpty();

    restored.createInvoice("j-2027-03-01T06:00:00Z_", 0);
    restored.fireUntil(1);
    assertThat(restored.listInvoices()).extracting(Invoice::getTotal).containsExactly(0L);
  }

  /** The first edit removes the run of April 1, and the second one only moves it. */
  @ParameterizedTest
  @CsvSource({"0 0 2 * *, 1", "0 6 1 * *, 0"})
  void parksDueWebhookWhosePeriodIsMissingInRepeatedEdit(String cron, int parkedCount) {
    state.putWebhookJob("0 0 1 * *");
    state.fireUntil(1);
    JobState restored = state.exportState();
    restored.time = state.time.plus(Duration.ofDays(40));
    restored.lossyRestoreTime = restored.time;
    restored.putWebhookJob(cron);

    restored.fireUntil(3);

    assertThat(restored.parkedWebhookIds).hasSize(parkedCount);
  }

  @Test
  void repeatsWebhookIdsOfRefusedRunsOnceTheirInvoicesAreRecreated() {
    JobState restored = restoreAfterEdits(UNDONE_SCHEDULES);
    assertThatThrownBy(() -> restored.fireUntil(1)).isInstanceOf(RejectedException.class);
    restored.paused = true;
    restored.recreateInvoices(state);

    checkWebhookIds(restored);
  }

  @Test
  void repeatsWebhookIdsOfDueRunsIfRepeatedEditsKeepTheirPeriods() {
    checkWebhookIds(restoreAfterEdits("0 3 1 * *@NY;0 0 1 * *@UTC"));
  }

  @Test
  void keepsAdvanceInvoiceIfRunMovesAgainAfterUndoneSchedule() {
    createAdvanceInvoice();
    putSchedules(state, "0 6 1 * *@UTC;0 3,15 1 * *@UTC;0 6 1 * *@UTC;0 7 1 * *@UTC");
    checkInvoiceReplacesRun();
  }

  @Test
  void replacesOneRunWithEachAdvanceInvoiceAfterRandomUndoneEdits() {
    List<String> zones = List.of("UTC", "NY", "Asia/Kolkata");
    List<String> expressions =
        List.of(
            "0 3,15 1 * *", "0 * * * *", "*/30 * * * *", "0 0 29 2 *", "0 5 * * *", "0 9 1 * *");
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      var edited = new JobState(state.time);
      putSchedules(edited, "0 0 1 * *@UTC");
      edited.createInvoice("j-2027-03-01T00:00:00Z", 2);
      edited.createInvoice("j-2027-05-01T00:00:00Z", 2);
      String moved = "0 %d 1 * *@%s".formatted(random.nextInt(24), zones.get(random.nextInt(3)));
      putSchedules(edited, moved);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        putSchedules(
            edited,
            expressions.get(random.nextInt(expressions.size()))
                + "@"
                + zones.get(random.nextInt(3)));
      }
      putSchedules(edited, moved);
      edited.fireUntil(4);

      assertThat(edited.listInvoices())
          .as("seed %d", seed)
          .extracting(Invoice::getTotal)
          .containsExactly(2L, 2L, 1L, 1L);
    }
  }

  @ParameterizedTest
  @CsvSource({"-1", "2"})
  void confirmsRunOfJobThatIsCreatedAndEditedInThePauseOfAnImport(int restoreHours) {
    JobState edited = state.exportState();
    edited.lossyRestoreTime = edited.time.plus(Duration.ofHours(restoreHours));
    edited.putOneTimeJob(edited.time.plus(Duration.ofHours(1)));
    edited.time = edited.time.plus(Duration.ofHours(3));
    putSchedules(edited, "0 0 1 1 *@UTC");

    assertThatThrownBy(() -> edited.fireUntil(1)).hasMessageContaining("may have billed it");
  }

  @Test
  @ExpectedFailure(message = "may have billed it")
  void runsFirstJobThatIsCreatedAndEditedInOnePauseLongAfterAnImport() {
    JobState edited = state.exportState();
    edited.lossyRestoreTime = edited.time.minus(Duration.ofDays(365));
    edited.putOneTimeJob(edited.time.plus(Duration.ofHours(1)));

    editDueJobInPause(edited).fireUntil(1);

    assertThat(edited.listInvoices()).hasSize(1);
  }

  @Test
  void runsEditedJobThatWasCreatedLongAfterAnImport() {
    JobState edited = state.exportState();
    edited.lossyRestoreTime = edited.time.minus(Duration.ofDays(365));
    edited.paused = false;
    edited.putOneTimeJob(edited.time.plus(Duration.ofHours(1)));

    editDueJobInPause(edited).fireUntil(1);

    assertThat(edited.listInvoices()).hasSize(1);
  }

  @Test
  void runsRestoredJobThatIsEditedInLaterPause() {
    JobState edited = createResumedRestore();

    editDueJobInPause(edited).fireUntil(1);

    assertThat(edited.listInvoices()).hasSize(1);
  }

  @Test
  void confirmsRunThatIsEditedInPauseOfSecondRestore() {
    JobState edited = createResumedRestore().exportState();
    edited.lossyRestoreTime = edited.time.plusSeconds(1);

    assertThatThrownBy(() -> editDueJobInPause(edited).fireUntil(1))
        .hasMessageContaining("may have billed it");
  }

  private JobState createResumedRestore() {
    state.putOneTimeJob(state.time.plus(Duration.ofHours(1)));
    JobState restored = state.exportState();
    restored.lossyRestoreTime = restored.time;
    restored.resumeOrganization();
    return restored;
  }

  private static JobState editDueJobInPause(JobState target) {
    target.paused = true;
    target.time = target.time.plus(Duration.ofHours(3));
    putSchedules(target, "0 0 1 1 *@UTC");
    return target;
  }

  /** The source makes two runs after the edits, which are due when the restore repeats those. */
  private JobState restoreAfterEdits(String schedules) {
    putSchedules(state, "0 6 1 * *@UTC;0 0 1 * *@NY");
    JobState restored = state.exportState();
    putSchedules(state, schedules);
    state.fireUntil(2);
    restored.time = state.time.plus(Duration.ofDays(7));
    restored.lossyRestoreTime = restored.time;
    putSchedules(restored, schedules);
    return restored;
  }

  private void checkWebhookIds(JobState restored) {
    restored.fireUntil(3);
    state.fireUntil(3);

    assertThat(restored.collectInvoices())
        .as("restored webhook ids")
        .isEqualTo(state.collectInvoices());
  }

  private void createAdvanceInvoice() {
    putSchedules(state, "0 0 1 * *@UTC");
    state.createInvoice("j-2027-03-01T00:00:00Z", 1);
  }

  private void checkInvoiceReplacesRun() {
    state.fireUntil(1);
    assertThat(state.listInvoices()).as("invoices of March").hasSize(1);
  }

  /** {@code schedules} has the form {@code CRON@ZONE;CRON@ZONE}, with {@code NY} for New York. */
  private static void putSchedules(JobState target, String schedules) {
    for (String schedule : schedules.replace("@NY", "@America/New_York").split(";", -1)) {
      String[] fields = schedule.split("@", -1);
      target.putJob(fields[0], fields[1], 1);
    }
  }
}
