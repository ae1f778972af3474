package io.orgledger.ledger.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Query;
import io.orgledger.api.RequestId;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.WorkStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** One organization on one replica, whose clock the test sets to times in the year 2099. */
final class JobFixture implements AutoCloseable {
  static final String ORG = "acme";

  final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);
  private Duration clockOffset = Duration.ZERO;

  /** Parses a time in UTC such as {@code 01-31T20:00}. */
  static Instant parseTime(String time) {
    return Instant.parse("2099-" + time + ":00Z");
  }

  /** Sets the clock to one second after {@code time}, and waits for the jobs that can run. */
  void advanceTo(String time) {
    Duration step = Duration.between(getTime(), parseTime(time).plusSeconds(1));
    cluster.advanceClock(step);
    clockOffset = clockOffset.plus(step);
    waitForJobs();
  }

  void pauseJobs() {
    submitWrite(Organizations.PAUSE, Empty.INSTANCE).requireValue();
  }

  void resumeJobs() {
    submitWrite(Organizations.RESUME, Empty.INSTANCE).requireValue();
    waitForJobs();
  }

  Job putJob(JobDefinition.Builder definition) {
    Job job = submitWrite(Jobs.PUT, definition.build()).requireValue();
    waitForJobs();
    return job;
  }

  /** Returns the invoices, oldest first. */
  List<Invoice> listInvoices() {
    return runQuery(Invoices.LIST, PageRequest.newBuilder().setLimit(1000).build())
        .getInvoicesList()
        .stream()
        .sorted(Comparator.comparingLong(Invoice::getNumber))
        .toList();
  }

  <I, R> WriteResult<R> submitWrite(Command<I, R> command, I input) {
    return cluster.getReplica(0).submit(ORG, RequestId.random(), command, input).join();
  }

  <I, R> R runQuery(Query<I, R> query, I input) {
    return cluster.getReplica(0).query(ORG, query, input).join().requireValue();
  }

  @Override
  public void close() {
    cluster.close();
  }

  private void waitForJobs() {
    Instant deadline = Instant.now().plusSeconds(30);
    while (runQuery(Jobs.LIST, PageRequest.newBuilder().setLimit(100).build())
        .getJobsList()
        .stream()
        .anyMatch(this::isRunnable)) {
      assertThat(Instant.now()).as("the time while a job is due").isBefore(deadline);
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  private boolean isRunnable(Job job) {
    return List.of(WorkStatus.WORK_STATUS_SCHEDULED, WorkStatus.WORK_STATUS_OVERDUE)
            .contains(job.getStatus())
        && job.getNextRunAtMillis() <= getTime().toEpochMilli();
  }

  private Instant getTime() {
    return Instant.now().plus(clockOffset);
  }
}
