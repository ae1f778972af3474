package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Delivery;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.webhook.Deliveries;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An edit that is repeated after a restore finds runs due that the original edit had moved. */
@Tag("slow")
class JobRestoreTest {
  private static final InvoiceRequest FEE =
      InvoiceRequest.newBuilder()
          .setCurrency("USD")
          .setCollect(true)
          .addLines(InvoiceLine.newBuilder().setDescription("fee").setAmount(1))
          .build();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0 0 1 * *    | 0 0 1 * *    | Europe/Berlin    | true  | 02-01T12:00
      0 0 1 * *    | 0 0 1 * *    | America/New_York | false | 02-01T12:00
      0 0 1 * *    | 0 19 L * *   | America/New_York | true  | 02-01T12:00
      0 23 * * *   | 0 0 * * *    | Europe/Berlin    | true  | 02-01T12:00
      0 0 1 * *    | 0 6 1 * *    | UTC              | true  | 02-01T12:00
      0 */12 * * * | 0 */12 * * * | Asia/Kolkata     | true  | 02-01T14:00
      0 0,12 * * * | 0 1,13 * * * | UTC              | true  | 02-01T14:00
      0 9-11 * * * | 0 9-11 * * * | Atlantic/Azores  | false | 02-01T13:00
      0 9-11 * * * | 0 8-10 * * * | UTC              | true  | 02-01T13:00
      0 * * * *    | 0 * * * *    | Asia/Kolkata     | true  | 01-31T17:45
      """)
  void sendsSameWebhookIdsWhetherEditPrecedesOrFollowsDueTime(
      String cron, String newCron, String newZone, boolean collects, String endTime) {
    JobDefinition.Builder job =
        collects ? createJob(cron) : createJob(cron).setWebhookPayloadJson("1");
    JobDefinition.Builder edited = job.clone().setCron(newCron).setTimezone(newZone);

    assertThat(listWebhookIds(job, edited, endTime, endTime))
        .as("webhook ids after the restore")
        .isNotEmpty()
        .isEqualTo(listWebhookIds(job, edited, "01-31T14:40", endTime));
  }

  @Test
  void sendsSameWebhookIdsWhenEditMovesEachRunToTimeOfAnother() {
    sendsSameWebhookIdsWhetherEditPrecedesOrFollowsDueTime(
        "0 9-11 * * *", "0 9-11 * * *", "Europe/Berlin", true, "02-01T12:00");
  }

  @Test
  void keepsWebhookIdsOfLaterMonthsAfterEdit() {
    JobDefinition.Builder job = createJob("0 0 1 * *");
    JobDefinition.Builder edited = job.clone().setTimezone("Europe/Berlin");

    assertThat(listWebhookIds(job, edited, "02-01T12:00", "03-02T00:00"))
        .hasSize(2)
        .isEqualTo(listWebhookIds(job, edited, "01-31T14:40", "03-02T00:00"));
  }

  @Test
  void createsOneInvoiceForPeriodUnderAnyOfItsTimes() {
    try (JobFixture fixture = new JobFixture()) {
      fixture.advanceTo("01-31T14:30");
      fixture.putJob(createJob("0 0 1 * *"));
      fixture.putJob(createJob("0 0 1 * *").setTimezone("Europe/Berlin"));
      fixture
          .submitWrite(Invoices.CREATE, FEE.toBuilder().setId("j-2099-01-31T23:00:00Z").build())
          .requireValue();
      fixture.putJob(createJob("0 0 1 * *").setTimezone("Europe/Athens"));
      fixture.advanceTo("02-01T12:00");

      String originalId = "j-2099-02-01T00:00:00Z";
      assertThat(fixture.submitWrite(Invoices.PAY, originalId).errorCode()).isEqualTo("not_found");
      assertThat(
              fixture
                  .submitWrite(Invoices.CREATE, FEE.toBuilder().setId(originalId).build())
                  .errorCode())
          .isEqualTo("already_exists");
      assertThat(fixture.listInvoices()).hasSize(1);
    }
  }

  @Test
  void givesManualInvoiceOfRunTheWebhookIdOfThatRun() {
    assertThat(listCollectionIds("0 0 1 * *", "01-31T23:00"))
        .hasSize(1)
        .isEqualTo(listCollectionIds("0 0 1 * *", null));
  }

  @Test
  void sharesNoWebhookIdBetweenRunAndManualInvoice() {
    assertThat(listCollectionIds("0 9-11 * * *", "02-01T09:00")).hasSize(3).doesNotHaveDuplicates();
    assertThat(listCollectionIds("0 0 1 * *", "02-01T00:00")).hasSize(1);
  }

  /** The operator creates the invoices of the stopped fleet again, whichever release it ran. */
  @ParameterizedTest
  @CsvSource({
    "Europe/Berlin,12:30,08 09 10",
    "Europe/Berlin,09:30,08 09",
    "Europe/Berlin,12:30,09 10 11",
    "Atlantic/Azores,12:30,10 11 12",
    "Atlantic/Azores,10:30,10",
    "Atlantic/Azores,12:30,09 11"
  })
  void collectsOnlyPeriodsWithoutRecreatedInvoice(String zone, String editTime, String hours) {
    try (JobFixture fixture = new JobFixture()) {
      fixture.advanceTo("01-31T14:30");
      fixture.putJob(createJob("0 9-11 * * *"));
      fixture.pauseJobs();
      fixture.advanceTo("02-01T" + editTime);
      fixture.putJob(createJob("0 9-11 * * *").setTimezone(zone));
      List<String> recreatedHours = List.of(hours.split(" "));
      for (String hour : recreatedHours) {
        createInvoice(fixture, FEE.toBuilder().setCollect(false), "02-01T" + hour + ":00");
      }
      fixture.resumeJobs();
      fixture.advanceTo("02-01T14:00");

      assertThat(fixture.listInvoices())
          .hasSize(3)
          .filteredOn(invoice -> invoice.getCollectionCount() == 1)
          .hasSize(3 - recreatedHours.size());
    }
  }

  @Test
  void billsAddedRunAtOriginalTimeOfManuallyInvoicedRun() {
    try (JobFixture fixture = new JobFixture()) {
      fixture.advanceTo("01-31T14:30");
      fixture.putJob(createJob("0 6 * * *"));
      fixture.putJob(createJob("0 6 * * *").setTimezone("Europe/Berlin"));
      createInvoice(fixture, FEE.toBuilder(), "02-01T05:00");
      fixture.putJob(createJob("0 5,6 * * *"));
      fixture.putJob(createJob("0 6,7 * * *").setTimezone("Europe/Berlin"));
      fixture.advanceTo("02-01T12:00");

      assertThat(fixture.listInvoices())
          .extracting(Invoice::getCollectionId)
          .hasSize(2)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  @ExpectedFailure(message = "the id that an earlier release sent")
  void repeatsWebhookIdOfRunThatEarlierReleaseMoved() {
    JobDefinition.Builder job = createJob("0 0 1 * *");
    try (JobFixture withoutJob = new JobFixture()) {
      assertThat(
              listWebhookIds(
                  job, job.clone().setTimezone("Europe/Berlin"), "02-01T12:00", "02-01T12:00"))
          .as("the id that an earlier release sent")
          .containsExactly(
              createInvoice(withoutJob, FEE.toBuilder(), "01-31T23:00").getCollectionId());
    }
  }

  private static Invoice createInvoice(
      JobFixture fixture, InvoiceRequest.Builder request, String runTime) {
    return fixture
        .submitWrite(Invoices.CREATE, request.setId("j-" + JobFixture.parseTime(runTime)).build())
        .requireValue();
  }

  private static List<String> listCollectionIds(String cron, String manualInvoiceTime) {
    try (JobFixture fixture = new JobFixture()) {
      fixture.advanceTo("01-31T14:30");
      fixture.putJob(createJob(cron));
      fixture.putJob(createJob(cron).setTimezone("Europe/Berlin"));
      if (manualInvoiceTime != null) {
        createInvoice(fixture, FEE.toBuilder(), manualInvoiceTime);
      }
      fixture.advanceTo("02-01T12:00");
      return fixture.listInvoices().stream().map(Invoice::getCollectionId).toList();
    }
  }

  private static JobDefinition.Builder createJob(String cron) {
    return JobDefinition.newBuilder().setId("j").setCron(cron).setTimezone("UTC").setInvoice(FEE);
  }

  private static List<String> listWebhookIds(
      JobDefinition.Builder job, JobDefinition.Builder edited, String editTime, String endTime) {
    try (JobFixture fixture = new JobFixture()) {
      fixture.advanceTo("01-31T14:30");
      fixture.putJob(job);
      fixture.pauseJobs();
      fixture.advanceTo(editTime);
      fixture.putJob(edited);
      fixture.resumeJobs();
      if (!endTime.equals(editTime)) {
        fixture.advanceTo(endTime);
      }
      return fixture
          .runQuery(Deliveries.LIST, PageRequest.newBuilder().setLimit(10).build())
          .getDeliveriesList()
          .stream()
          .map(Delivery::getId)
          .toList();
    }
  }
}
