package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.ledger.proto.Delivery;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.webhook.Deliveries;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An edit that is repeated after a restore finds a run due that the original edit had moved. */
class JobRestoreTest {
  @ParameterizedTest
  @CsvSource({
    "0 0 1 * *,Europe/Berlin,true",
    "0 0 1 * *,America/New_York,false",
    "0 6 1 * *,UTC,true"
  })
  void sendsSameWebhookIdsWhetherEditPrecedesOrFollowsDueTime(
      String cron, String timezone, boolean collects) {
    JobDefinition.Builder job =
        JobDefinition.newBuilder()
            .setId("j")
            .setCron("0 0 1 * *")
            .setTimezone("UTC")
            .setWebhookPayloadJson("1");
    if (collects) {
      job.setInvoice(
          InvoiceRequest.newBuilder()
              .setCurrency("USD")
              .setCollect(true)
              .addLines(InvoiceLine.newBuilder().setDescription("fee").setAmount(1)));
    }
    JobDefinition.Builder edited = job.clone().setCron(cron).setTimezone(timezone);

    assertThat(listWebhookIds(job, edited, "02-01T12:00"))
        .hasSize(2)
        .isEqualTo(listWebhookIds(job, edited, "01-31T12:00"));
  }

  private static List<String> listWebhookIds(
      JobDefinition.Builder job, JobDefinition.Builder edited, String editTime) {
    try (JobFixture fixture = new JobFixture()) {
      fixture.advanceTo("01-20T00:00");
      fixture.putJob(job);
      fixture.pauseJobs();
      fixture.advanceTo(editTime);
      fixture.putJob(edited);
      fixture.resumeJobs();
      fixture.advanceTo("03-02T00:00");
      return fixture
          .runQuery(Deliveries.LIST, PageRequest.newBuilder().setLimit(10).build())
          .getDeliveriesList()
          .stream()
          .map(Delivery::getId)
          .toList();
    }
  }
}
