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
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsAndDeletesActionsThatExceedTheJobEntry(boolean isCorrected) {
    fixture.advanceTo("01-01T12:00");
    fixture.pauseJobs();
    List<Long> amounts = LongStream.rangeClosed(1, 80).boxed().toList();
    long startMillis = JobFixture.parseTime("01-01T00:00").toEpochMilli();
    for (long amount : amounts) {
      fixture
          .submitWrite(
              Jobs.PUT, createDailyJob(amount).setRunAtMillis(startMillis + amount).build())
          .requireValue();
    }
    assertThat(countActionEntries()).isPositive();
    if (isCorrected) {
      fixture.putJob(createDailyJob(1));
      fixture.submitWrite(Jobs.CANCEL, "j").requireValue();
      fixture.putJob(createDailyJob(7));
      assertThat(countActionEntries()).isOne();
    }

    fixture.resumeJobs();

    assertThat(fixture.listInvoices())
        .extracting(Invoice::getTotal)
        .isEqualTo(isCorrected ? Collections.nCopies(amounts.size(), 7L) : amounts);
    assertThat(countActionEntries()).isZero();
  }

  private long countActionEntries() {
    var query =
        LedgerOperations.newQuery(
            "actions",
            1,
            Codec.STRING,
            Codec.LONG,
            (view, id) ->
                LongStream.range(0, 100)
                    .filter(number -> view.get(EntryNames.ofJobAction(id, number)) != null)
                    .count());
    return fixture.cluster.getStoreReader().query(JobFixture.ORG, query, "j").join().requireValue();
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
