package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.orgledger.api.RejectedException;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.Rejections;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How claims are stored, and how those of jobs from earlier releases are derived. */
class RunClaimTest {
  private static final String ADVANCE_ID = "j-2027-03-01T09:00:00Z";
  private static final List<String> EDITS =
      List.of("0 8 1 * *", "0 10,15 1 * *", "0 8 1 * *", "0 7 1 * *");

  private final JobState state = new JobState(Instant.parse("2027-02-02T15:07:00Z"));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void keepsClaimIfLevelRisesBetweenEdits(int upgradeIndex) {
    state.featureLevel = 2;
    state.putJob("0 9 1 * *", "UTC", 1);
    state.createInvoice(ADVANCE_ID, 2);
    for (int index = 0; index < EDITS.size(); index++) {
      state.featureLevel = index < upgradeIndex ? 2 : 3;
      state.putJob(EDITS.get(index), "UTC", 1);
    }
    state.featureLevel = EDITS.size() < upgradeIndex ? 2 : 3;

    state.fireUntil(2);

    assertThat(state.listInvoices())
        .extracting(Invoice::getId)
        .containsExactly(ADVANCE_ID, "j-2027-04-01T07:00:00Z");
    assertThatThrownBy(() -> state.createInvoice("j-2027-03-01T07:00:00Z", 1))
        .hasMessageContaining("already has the invoice");
  }

  /** A step is a monthly schedule's hours and zone, a one-time schedule, or an invoice's time. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        // The invoice has had no run in the first schedule.
        "10 UTC; 10,15 Europe/Berlin; 03-01T09:00; 7 UTC | 2",
        "8 UTC; 7 UTC; 04-01T07:00; 10,15 Europe/Berlin; 10,15 UTC | 4",
        // Two runs have a former time of the invoice.
        "9 UTC; 10 UTC; 03-01T10:00; 9 America/New_York; 10,15 Europe/Berlin | 3",
        // The invoice names a former time, whose run only the last edit brings back.
        "8 America/New_York; 10,15 UTC; run_at; 03-01T13:00; 8 UTC | 1"
      })
  void billsTheSameRunsAtBothLevels(String steps, int expectedInvoiceCount) {
    for (int featureLevel : new int[] {2, 3}) {
      var job = new JobState(state.time);
      job.featureLevel = featureLevel;
      applySteps(job, steps);

      job.time = Instant.parse("2027-04-02T00:00:00Z");
      job.fireDueRuns();

      assertThat(job.listInvoices())
          .as("the job's own invoices at level %d", featureLevel)
          .filteredOn(invoice -> invoice.getTotal() == 1)
          .hasSize(expectedInvoiceCount);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "8 UTC; 03-01T08:00; 10 UTC; 10,15 America/New_York; 8 Europe/Berlin; rise;"
            + " 10,15 America/New_York | 3",
        "9 America/New_York; 03-01T14:00; 10 UTC; 9 Europe/Berlin; rise; 10,15 UTC | 3"
      })
  void keepsFormerPositionsOfInvoiceFromBelowLevel3(String steps, int expectedInvoiceCount) {
    state.featureLevel = 2;
    applySteps(state, steps);

    state.time = Instant.parse("2027-04-02T00:00:00Z");
    state.fireDueRuns();

    assertThat(state.listInvoices())
        .filteredOn(invoice -> invoice.getTotal() == 1)
        .hasSize(expectedInvoiceCount);
  }

  /** Each state also results from a history in which the invoice replaces the run. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "10,15 Europe/Berlin; 9 UTC; 10,15 UTC; 04-01T15:00; 10 UTC; 9 America/New_York",
        "10,15 UTC; 10,15 America/New_York; 03-01T20:00; 10 America/New_York; rise; 7 UTC",
        "10 Europe/Berlin; 03-01T09:00; 7 America/New_York; 10,15 Europe/Berlin; rise;"
            + " 7 America/New_York"
      })
  void failsRunOfUncertainClaimUntilAnInvoiceNamesItsPeriod(String steps) {
    state.featureLevel = 2;
    applySteps(state, steps);
    state.time = Instant.parse("2027-04-02T00:00:00Z");

    RejectedException error = catchThrowableOfType(RejectedException.class, state::fireDueRuns);

    assertThat(error).isNotNull().hasMessageContaining("whether invoice number 1 replaces it");
    assertThat(error.getCode()).isEqualTo(Rejections.CONFIRMATION_REQUIRED);
    state.createInvoice(error.getMessage().split("\"", -1)[1], 3);
    state.fireDueRuns();
    assertThat(state.getJob().getRunCount()).isEqualTo(2);
    assertThat(state.listInvoices())
        .extracting(Invoice::getTotal)
        .containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  /** The step {@code rise} sets feature level 3. */
  private static void applySteps(JobState job, String steps) {
    for (String step : steps.split("; ", -1)) {
      String[] words = step.split(" ", -1);
      if (step.equals("rise")) {
        job.featureLevel = 3;
      } else if (step.equals("run_at")) {
        job.putOneTimeJob(job.time.plusSeconds(60));
      } else if (words.length == 1) {
        job.createInvoice("j-2027-" + step + ":00Z", 2);
      } else {
        job.putJob("0 " + words[0] + " 1 * *", words[1], 1);
      }
    }
  }

  @Test
  void storesClaimsFromLevel3AndDeletesEachWithItsRun() {
    state.featureLevel = 2;
    state.putJob("0 9 1 * *", "UTC", 1);
    state.createInvoice(ADVANCE_ID, 2);
    state.putJob("0 8 1 * *", "UTC", 1);
    assertThat(listClaimEntries()).isEmpty();

    state.featureLevel = 3;
    state.putJob("0 7 1 * *", "UTC", 1);
    assertThat(listClaimEntries()).as("the marker and one claim").hasSize(2);

    // The next holder may not have seen the new level yet.
    state.featureLevel = 2;
    state.fireUntil(1);
    assertThat(listClaimEntries()).containsExactly(EntryNames.ofClaimMarker("j"));
    assertThat(state.listInvoices()).hasSize(1);
  }

  @Test
  void replacesRunWithInvoiceThatPrecedesJobOrSchedule() {
    state.createInvoice(ADVANCE_ID, 2);
    state.putJob("0 9 1 * *", "UTC", 1);
    state.createInvoice("j-2027-03-02T09:00:00Z", 3);
    state.putJob("0 9 1,2 * *", "UTC", 1);
    state.putJob("0 6 1,2 * *", "UTC", 1);

    state.fireUntil(3);

    assertThat(state.listInvoices()).extracting(Invoice::getTotal).containsExactly(2L, 3L, 1L);
  }

  @Test
  void runsAndRepairsJobThatEarlierReleaseGuarded() {
    state.putJob("0 9 1 * *", "UTC", 1);
    Job.Builder stored = Codecs.JOB.decode(state.entries.get(EntryNames.ofJob("j"))).toBuilder();
    stored.getDefinitionBuilder().setCron("upgrade the holder to use the schedule 0 9 1 * *");
    state.entries.put(EntryNames.ofJob("j"), stored.build().toByteArray());
    state.time = Instant.parse("2027-03-01T09:00:01Z");
    state.failTimer("invalid: cron must be valid, got \"" + stored.getDefinition().getCron());
    assertThat(state.getJob().getStatus()).isEqualTo(WorkStatus.WORK_STATUS_SCHEDULED);

    state.putJob("0 8 1 * *", "UTC", 2);
    state.fireUntil(2);

    assertThat(state.listInvoices()).extracting(Invoice::getTotal).containsExactly(1L, 2L);
    assertThat(
            Codecs.JOB.decode(state.entries.get(EntryNames.ofJob("j"))).getDefinition().getCron())
        .isEqualTo("0 8 1 * *");
  }

  private List<String> listClaimEntries() {
    return state.entries.keySet().stream()
        .filter(name -> name.startsWith(EntryNames.ofClaimMarker("j")))
        .toList();
  }
}
