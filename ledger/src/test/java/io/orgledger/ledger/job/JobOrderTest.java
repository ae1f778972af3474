package io.orgledger.ledger.job;

import static io.orgledger.ledger.job.JobFixture.parseTime;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Empty;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An hourly event job and a daily invoice job on one organization. */
@Tag("slow")
class JobOrderTest {
  private final JobDefinition.Builder eventJob =
      JobDefinition.newBuilder()
          .setId("seats")
          .setCron("0 * * * *")
          .setTimezone("UTC")
          .setEvent(EventAction.newBuilder().setMeter("m").setQuantity("100"));
  private final JobDefinition.Builder invoiceJob =
      JobDefinition.newBuilder()
          .setId("daily")
          .setCron("0 0 * * *")
          .setTimezone("UTC")
          .setInvoice(
              InvoiceRequest.newBuilder()
                  .setCurrency("USD")
                  .setUsageBeforeMillis(0)
                  .addUnitPrices(UnitPrice.newBuilder().setMeter("m").setPrice("1")));

  @AutoClose private final JobFixture fixture = new JobFixture();

  @Test
  void catchesUpInTheOrderOfScheduledTimesBesideAJobThatFails() {
    InvoiceLine.Builder line =
        InvoiceLine.newBuilder().setDescription("fee").setAmount(Long.MAX_VALUE);
    fixture.advanceTo("01-19T23:30");
    fixture.pauseJobs();
    fixture.putJob(eventJob);
    fixture.putJob(
        eventJob
            .clone()
            .setId("failing")
            .setInvoice(
                InvoiceRequest.newBuilder().setCurrency("USD").addLines(line).addLines(line)));
    fixture.advanceTo("01-20T12:00");
    fixture.putJob(invoiceJob);
    fixture.advanceTo("01-23T00:30");
    fixture.resumeJobs();

    assertThat(fixture.listInvoices())
        .extracting(Invoice::getTotal)
        .containsExactly(2400L, 2400L, 2400L);
    assertThat(fixture.runQuery(Jobs.GET, "failing").getStatus())
        .isEqualTo(WorkStatus.WORK_STATUS_FAILED);
  }

  @Test
  void invoicesBeforeAnEventOfTheSameTime() {
    fixture.advanceTo("01-20T00:00");
    fixture.putJob(eventJob.setId("a").setCron("* * * * *"));
    fixture.putJob(invoiceJob.setCron("5 0 * * *"));
    fixture.advanceTo("01-20T00:10");

    assertThat(fixture.listInvoices()).extracting(Invoice::getTotal).containsExactly(400L);
  }

  @Test
  void invoicesAfterAnEventOfThePeriodsLastMillisecond() {
    fixture.advanceTo("01-20T12:00");
    fixture.putJob(eventJob.setRunAtMillis(parseTime("01-21T00:00").toEpochMilli() - 1));
    fixture.putJob(invoiceJob);
    fixture.advanceTo("01-21T00:10");

    assertThat(fixture.listInvoices()).extracting(Invoice::getTotal).containsExactly(100L);
  }

  /** An event job and an invoice job in each of three milliseconds, with ids in both orders. */
  @ParameterizedTest
  @CsvSource({"0,1", "0,-1", "500,1", "500,-1", "997,1", "997,-1", "999,1", "999,-1"})
  void ordersJobsOfAdjacentMilliseconds(int firstMillis, int idDirection) {
    fixture.advanceTo("01-20T12:00");
    fixture.pauseJobs();
    for (int index = 0; index < 6; index++) {
      fixture.putJob(
          (index % 2 == 0 ? invoiceJob : eventJob)
              .setId("job-" + (50 + idDirection * index))
              .setRunAtMillis(parseTime("01-20T11:05").toEpochMilli() + firstMillis + index / 2));
    }
    fixture.resumeJobs();

    assertThat(fixture.listInvoices())
        .extracting(Invoice::getTotal)
        .containsExactly(0L, 100L, 100L);
  }

  @Test
  void ordersMoreThanAThousandJobsOfOneMillisecond() {
    long dueMillis = parseTime("01-20T11:05").toEpochMilli() + 999;
    fixture.advanceTo("01-20T12:00");
    fixture.pauseJobs();
    fixture.putJob(invoiceJob.setId("a").setRunAtMillis(dueMillis));
    fixture.putJob(eventJob.setId("z").setRunAtMillis(dueMillis - 1));
    IntStream.range(0, 1_001)
        .mapToObj(index -> eventJob.setId("e" + index).setRunAtMillis(dueMillis).build())
        .map(
            job ->
                fixture
                    .cluster
                    .getReplica(0)
                    .submit(JobFixture.ORG, RequestId.random(), Jobs.PUT, job))
        .toList()
        .forEach(result -> result.join().requireValue());
    fixture.resumeJobs();

    assertThat(fixture.listInvoices().get(0).getTotal()).as("total of the invoice").isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersLateJobsOfFormatOne(boolean edited) {
    fixture
        .cluster
        .getStoreWriter()
        .importKey(
            JobFixture.ORG,
            content -> {
              storeFormatOneJob(content, eventJob, "01-20T00:00", "01-22T06:00");
              storeFormatOneJob(content, invoiceJob, "01-21T00:00", "01-22T06:00");
            })
        .join();
    fixture.advanceTo("01-22T07:00");
    if (edited) {
      fixture.putJob(invoiceJob.setTimezone("Etc/UTC"));
    }
    fixture.resumeJobs();

    assertThat(fixture.listInvoices()).extracting(Invoice::getTotal).containsExactly(2400L, 2400L);
  }

  @Test
  void runsUnrankedTimerWithoutTieInOneWrite() {
    Instant time = parseTime("01-20T00:00").plusMillis(500);
    Job job =
        Job.newBuilder()
            .setDefinition(invoiceJob.setRunAtMillis(time.toEpochMilli()))
            .setStatus(WorkStatus.WORK_STATUS_SCHEDULED)
            .setNextRunAtMillis(time.toEpochMilli())
            .build();
    fixture
        .cluster
        .getStoreWriter()
        .importKey(
            JobFixture.ORG,
            content ->
                content.runInNamespace(
                    LedgerOperations.NAMESPACE,
                    () -> {
                      content.put(EntryNames.ofJob("daily"), Codecs.JOB, job);
                      content.setTimer("daily", time, Jobs.FIRE, Empty.INSTANCE);
                    }))
        .join();
    fixture.resumeJobs();
    fixture.advanceTo("01-21T00:00");

    assertThat(fixture.listInvoices()).hasSize(1);
    assertThat(fixture.cluster.getReplica(0).getHolder(JobFixture.ORG).join().version())
        .isEqualTo(3);
  }

  @Test
  void retriesAJobOfFormatOneThatAWrongClockHasPostponed() {
    fixture
        .cluster
        .getStoreWriter()
        .importKey(
            JobFixture.ORG,
            content -> storeFormatOneJob(content, invoiceJob, "01-21T00:00", "01-22T06:00"))
        .join();
    fixture.advanceTo("01-21T06:00");
    fixture.submitWrite(Jobs.RETRY, "daily").requireValue();
    fixture.resumeJobs();

    assertThat(fixture.listInvoices()).hasSize(1);
  }

  /** Format 1 set the timer of a late run for the time at which it was set. */
  private static void storeFormatOneJob(
      Transaction content, JobDefinition.Builder definition, String nextRun, String timerTime) {
    Job job =
        Job.newBuilder()
            .setDefinition(definition)
            .setStatus(WorkStatus.WORK_STATUS_SCHEDULED)
            .setNextRunAtMillis(parseTime(nextRun).toEpochMilli())
            .build();
    content.runInNamespace(
        LedgerOperations.NAMESPACE,
        () -> {
          content.put(EntryNames.ofJob(definition.getId()), Codecs.JOB, job);
          content.setTimer(definition.getId(), parseTime(timerTime), Jobs.FIRE, Empty.INSTANCE);
        });
  }
}
