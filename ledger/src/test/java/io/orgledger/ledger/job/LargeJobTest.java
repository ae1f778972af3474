package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LargeJobTest {
  @AutoClose private final JobFixture fixture = new JobFixture();

  @Test
  void runsEachDefinitionWithoutRewritingTheJob() {
    fixture.advanceTo("01-01T12:00");
    fixture.putJob(createDailyJob(1));
    fixture.advanceTo("01-02T12:00");
    fixture.pauseJobs();
    fixture.advanceTo("01-04T12:00");
    fixture.putJob(createDailyJob(2));
    fixture.advanceTo("01-06T12:00");
    fixture.putJob(createDailyJob(3));
    Job stored = readJobEntry();

    fixture.resumeJobs();
    fixture.advanceTo("01-07T12:00");

    assertThat(fixture.listInvoices())
        .extracting(Invoice::getTotal)
        .containsExactly(1L, 1L, 1L, 2L, 2L, 3L);
    assertThat(fixture.runQuery(Jobs.GET, "j").getRunCount()).isEqualTo(6);
    assertThat(readJobEntry()).isEqualTo(stored);
  }

  private Job readJobEntry() {
    var query =
        LedgerOperations.newQuery(
            "entry", 1, Codec.STRING, Codecs.JOB, (view, name) -> view.get(name, Codecs.JOB));
    return fixture
        .cluster
        .getStoreReader()
        .query(JobFixture.ORG, query, EntryNames.ofJob("j"))
        .join()
        .requireValue();
  }

  private static JobDefinition.Builder createDailyJob(long amount) {
    InvoiceRequest.Builder invoice =
        InvoiceRequest.newBuilder()
            .setCurrency("USD")
            .setUsageBeforeMillis(0)
            .addLines(InvoiceLine.newBuilder().setDescription("Plan").setAmount(amount));
    for (int index = 0; index < 1000; index++) {
      invoice.addUnitPrices(UnitPrice.newBuilder().setMeter("meter-" + index).setPrice("1"));
    }
    return JobDefinition.newBuilder()
        .setId("j")
        .setCron("0 0 * * *")
        .setTimezone("UTC")
        .setInvoice(invoice);
  }
}
