package io.orgledger.ledger.job;

import static io.orgledger.ledger.job.JobFixture.parseTime;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.WorkStatus;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class JobEditTest {
  private static final String DAILY = "0 0 * * *";

  /** Overflows the total of an invoice, which has it twice. */
  private static final long FAILING_AMOUNT = Long.MAX_VALUE;

  @AutoClose private final JobFixture fixture = new JobFixture();

  /**
   * The runs are the same whether the job is on time, paused, or cancelled just before the edit.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # created   | cron in UTC   | edited      | new cron      | new zone         | runs
          01-20T00:00 | 0 0 1 * *     | 02-01T02:00 | 0 0 1 * *     | America/New_York | 02-01T00:00 03-01T05:00
          01-20T00:00 | 0 0 1 * *     | 01-31T20:00 | 0 0 1 * *     | Asia/Tokyo       | 01-31T15:00 02-28T15:00
          01-20T00:00 | 0 0 L * *     | 01-31T01:00 | 0 0 L * ?     | America/New_York | 01-31T00:00 02-28T05:00
          01-20T12:00 | 0 0 * * *     | 01-21T20:00 | 0 0 * * *     | Pacific/Auckland | 01-21T00:00 01-21T11:00 01-22T11:00
          01-20T00:00 | 0 9,17 * * *  | 01-20T10:00 | 0 9,17 * * *  | America/New_York | 01-20T09:00 01-20T22:00 01-21T14:00
          01-20T00:00 | 0 * * * *     | 01-20T01:10 | 0 * * * *     | America/New_York | 01-20T01:00 01-20T02:00 01-20T03:00
          01-20T00:00 | 0 * * * *     | 01-20T01:40 | 0 * * * *     | Asia/Kolkata     | 01-20T01:00 01-20T02:30 01-20T03:30
          01-20T00:00 | 0 0 * * *     | 01-22T12:00 | 0 0 * * *     | Etc/UTC          | 01-21T00:00 01-22T00:00 01-23T00:00
          01-20T00:00 | 0 0 * * *     | 01-22T12:00 | 00 0 1-31 * ? | +00:00           | 01-21T00:00 01-22T00:00 01-23T00:00
          """)
  void runsEachPeriodOnceAcrossAnotherZoneOrSpelling(
      String created, String cron, String edited, String newCron, String newZone, String runs) {
    List<String> times = List.of(runs.split(" "));
    for (String mode : List.of("on time", "paused", "cancelled")) {
      try (JobFixture other = new JobFixture()) {
        other.advanceTo(created);
        other.putJob(createJob(1).setCron(cron).setTimezone("UTC"));
        if (!mode.equals("on time")) {
          other.pauseJobs();
        }
        other.advanceTo(edited);
        if (mode.equals("cancelled")) {
          other.submitWrite(Jobs.CANCEL, "j").requireValue();
        }
        other.putJob(createJob(1).setCron(newCron).setTimezone(newZone));
        other.resumeJobs();
        other.advanceTo(times.get(times.size() - 1));
        assertThat(listRuns(other))
            .as(mode)
            .isEqualTo(times.stream().map(time -> time + "=1").toList());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0 0 1 * *,0 6 1 * *,03-01T06:00", "0 6 1 * *,0 0 1 * *,03-01T00:00"})
  void billsADateOnceWhenTheTimeOfDayChanges(String cron, String newCron, String secondRun) {
    fixture.advanceTo("01-20T00:00");
    fixture.putJob(createCronJob(cron, 1));
    fixture.advanceTo("02-01T03:00");
    fixture.putJob(createCronJob(newCron, 1));
    fixture.advanceTo("03-02T00:00");

    assertThat(listRuns(fixture)).containsExactly("02-01T00:00=1", secondRun + "=1");
  }

  @Test
  void billsPostponedDateOnceWhenTimeOfDayChanges() {
    fixture.advanceTo("01-10T10:00");
    fixture.putJob(createCronJob(DAILY, 1).setTimezone("Pacific/Pago_Pago"));
    fixture.advanceTo("01-10T12:00");
    fixture.putJob(createCronJob(DAILY, 1).setTimezone("Pacific/Auckland"));
    fixture.putJob(createCronJob("0 6 * * *", 1).setTimezone("Pacific/Auckland"));
    fixture.advanceTo("01-10T20:00");

    assertThat(listRuns(fixture)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 */6 * * *", "*/30 6 * * *"})
  void keepsRunOfStepScheduleThatMovesEast(String cron) {
    fixture.advanceTo("01-10T05:00");
    fixture.putJob(createCronJob(cron, 1));
    fixture.advanceTo("01-10T06:10");
    fixture.putJob(createCronJob(cron, 1).setTimezone("Asia/Tokyo"));

    assertThat(listRuns(fixture)).hasSize(2);
  }

  @Test
  void changesZoneOfScheduleWithHundredsOfRunsPerDay() {
    fixture.advanceTo("01-20T12:00");
    fixture.putJob(createCronJob("*/5 * * * 1-5", 1).setTimezone("America/Los_Angeles"));
    fixture.advanceTo("01-20T12:06");

    fixture.putJob(createCronJob("*/5 * * * 1-5", 1).setTimezone("Europe/Berlin"));

    assertThat(listRuns(fixture)).as("the local times from 04:05 to 13:05").hasSize(109);
    assertThat(fixture.runQuery(Jobs.GET, "j").getNextRunAtMillis())
        .isEqualTo(parseTime("01-20T12:10").toEpochMilli());
  }

  @Test
  void keepsRunsOfEveryMinuteOfTwoHoursThatMoveEast() {
    fixture.advanceTo("01-20T08:00");
    fixture.putJob(createCronJob("* 9-10 * * *", 1));
    fixture.advanceTo("01-20T09:00");
    fixture.putJob(createCronJob("* 9-10 * * *", 1).setTimezone("Europe/Berlin"));
    fixture.advanceTo("01-20T12:00");

    assertThat(listRuns(fixture)).hasSize(120);
  }

  @Test
  void billsADateOnceAcrossAnInterimSchedule() {
    fixture.advanceTo("01-20T00:00");
    fixture.putJob(createCronJob("0 0 1 * *", 1));
    fixture.advanceTo("02-01T02:00");
    fixture.putJob(createCronJob("0 0,12 15 * *", 1));
    fixture.putJob(createCronJob("0 0 1 * *", 1).setTimezone("America/New_York"));
    fixture.advanceTo("02-20T00:00");

    assertThat(listRuns(fixture)).containsExactly("02-01T00:00=1");
  }

  @Test
  void runsDueRunsWithTheDefinitionOfTheirScheduledTime() {
    startPausedDailyJob();
    fixture.putJob(createCronJob("0 */12 * * *", 2));
    fixture.advanceTo("01-23T01:00");
    assertThat(fixture.putJob(createOneTimeJob("01-24T00:00", 3)).getEarlierRunsUntilMillis())
        .isEqualTo(parseTime("01-23T00:00").toEpochMilli());
    fixture.resumeJobs();
    fixture.advanceTo("01-26T00:00");

    assertThat(listRuns(fixture))
        .containsExactly(
            "01-21T00:00=1", "01-22T00:00=1", "01-22T12:00=2", "01-23T00:00=2", "01-24T00:00=3");
  }

  @Test
  void repairsTheDueRunsOfAFailedJobWithTheNewAction() {
    fixture.advanceTo("01-20T00:00");
    fixture.putJob(createCronJob(DAILY, FAILING_AMOUNT));
    fixture.advanceTo("01-22T06:00");
    fixture.putJob(createCronJob("0 0 1 * *", 2));

    assertThat(listRuns(fixture)).containsExactly("01-21T00:00=2", "01-22T00:00=2");
  }

  @Test
  void repairsAnEarlierActionThatFailsWithTheSameDefinitionAgain() {
    fixture.advanceTo("01-20T00:00");
    fixture.pauseJobs();
    fixture.putJob(createCronJob(DAILY, FAILING_AMOUNT));
    fixture.advanceTo("01-21T06:00");
    fixture.putJob(createCronJob(DAILY, 2));
    fixture.resumeJobs();
    assertThat(fixture.runQuery(Jobs.GET, "j").getStatus())
        .isEqualTo(WorkStatus.WORK_STATUS_FAILED);

    fixture.putJob(createCronJob(DAILY, 2));
    assertThat(listRuns(fixture)).containsExactly("01-21T00:00=2");
  }

  @Test
  void movesAFailedOneTimeJob() {
    fixture.advanceTo("01-20T00:00");
    fixture.putJob(createOneTimeJob("01-19T00:00", FAILING_AMOUNT));
    fixture.putJob(createOneTimeJob("01-20T00:00", 2));

    assertThat(listRuns(fixture)).containsExactly("01-20T00:00=2");
  }

  @Test
  void movesFailedOneTimeRunThatWasEditedWhileDue() {
    fixture.advanceTo("01-20T00:00");
    fixture.pauseJobs();
    fixture.putJob(createOneTimeJob("01-19T00:00", FAILING_AMOUNT));
    fixture.putJob(createOneTimeJob("01-19T00:00", 1));
    fixture.resumeJobs();

    fixture.putJob(createOneTimeJob("01-20T00:00", 2));

    assertThat(listRuns(fixture)).containsExactly("01-20T00:00=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverRunsAOneTimeJobTwiceForOneTime(boolean cancelled) {
    fixture.advanceTo("01-20T00:00");
    fixture.putJob(createOneTimeJob("01-19T00:00", 1));
    if (cancelled) {
      fixture.putJob(createOneTimeJob("02-01T00:00", 1));
      fixture.submitWrite(Jobs.CANCEL, "j").requireValue();
    }
    assertThat(fixture.putJob(createOneTimeJob("01-19T00:00", 2)).getStatus())
        .isEqualTo(WorkStatus.WORK_STATUS_COMPLETED);
    fixture.putJob(createOneTimeJob("01-20T00:00", 3));
    assertThat(
            fixture.submitWrite(Jobs.PUT, createOneTimeJob("01-19T00:00", 4).build()).errorCode())
        .isEqualTo("invalid_status");

    assertThat(fixture.runQuery(Jobs.GET, "j").getRunCount()).isEqualTo(2);
    assertThat(listRuns(fixture)).containsExactly("01-19T00:00=1", "01-20T00:00=3");
  }

  @Test
  void resumesWhatWasDueAtTheCancellationAndNothingOfTheTimeAfterIt() {
    startPausedDailyJob();
    fixture.submitWrite(Jobs.CANCEL, "j").requireValue();
    fixture.resumeJobs();
    fixture.advanceTo("01-25T06:00");
    assertThat(listRuns(fixture)).isEmpty();

    fixture.putJob(createCronJob(DAILY, 2));
    fixture.advanceTo("01-26T00:00");
    assertThat(listRuns(fixture))
        .containsExactly("01-21T00:00=2", "01-22T00:00=2", "01-26T00:00=2");
  }

  @Test
  void discardsTheDueRunsOfACancelledJobThatGetsAnotherSchedule() {
    startPausedDailyJob();
    fixture.submitWrite(Jobs.CANCEL, "j").requireValue();
    fixture.putJob(createCronJob("0 0 1 * *", 2));
    fixture.resumeJobs();
    fixture.advanceTo("02-01T00:00");

    assertThat(listRuns(fixture)).containsExactly("02-01T00:00=2");
  }

  @Test
  void keepsTheImportedNextRunAcrossAnotherSpelling() {
    JobDefinition job = createCronJob(DAILY, 1).build();
    fixture
        .cluster
        .getStoreWriter()
        .importKey(
            JobFixture.ORG, content -> Jobs.importJob(content, job, parseTime("03-01T00:00")))
        .join();

    assertThat(fixture.putJob(createCronJob("0 0 * * 0-6", 1)).getNextRunAtMillis())
        .isEqualTo(parseTime("03-01T00:00").toEpochMilli());
  }

  @Test
  void importsNoRunBeforeANextRunWithFractionalSeconds() {
    JobDefinition.Builder job = createCronJob(DAILY, 1);
    Instant nextRun = parseTime("03-01T00:00").plusMillis(1);
    fixture
        .cluster
        .getStoreWriter()
        .importKey(JobFixture.ORG, content -> Jobs.importJob(content, job.build(), nextRun))
        .join();

    assertThat(fixture.putJob(job).getNextRunAtMillis())
        .isEqualTo(parseTime("03-02T00:00").toEpochMilli());
  }

  @Test
  void keepsDueRunsOfHundredLargeDefinitions() {
    fixture.advanceTo("01-20T00:00");
    fixture.pauseJobs();
    JobDefinition.Builder job = createJob(1).setWebhookPayloadJson('"' + "x".repeat(250_000) + '"');

    for (int index = 0; index < 100; index++) {
      assertThat(
              fixture
                  .submitWrite(
                      Jobs.PUT,
                      job.setRunAtMillis(parseTime("01-19T00:00").toEpochMilli() + index).build())
                  .errorMessage())
          .isEmpty();
    }
  }

  /** Leaves the runs of January 21 and 22 due. */
  private void startPausedDailyJob() {
    fixture.advanceTo("01-20T00:00");
    fixture.putJob(createCronJob(DAILY, 1));
    fixture.pauseJobs();
    fixture.advanceTo("01-22T06:00");
  }

  /** Returns the scheduled time and the amount of each invoice. */
  private static List<String> listRuns(JobFixture fixture) {
    return fixture.listInvoices().stream()
        .map(invoice -> invoice.getId().substring(7, 18) + "=" + invoice.getLines(0).getAmount())
        .toList();
  }

  private static JobDefinition.Builder createCronJob(String cron, long amount) {
    return createJob(amount).setCron(cron).setTimezone("UTC");
  }

  private static JobDefinition.Builder createOneTimeJob(String time, long amount) {
    return createJob(amount).setRunAtMillis(parseTime(time).toEpochMilli());
  }

  private static JobDefinition.Builder createJob(long amount) {
    InvoiceLine.Builder line = InvoiceLine.newBuilder().setDescription("fee").setAmount(amount);
    return JobDefinition.newBuilder()
        .setId("j")
        .setInvoice(InvoiceRequest.newBuilder().setCurrency("USD").addLines(line).addLines(line));
  }
}
