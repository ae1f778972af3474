package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.Command;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes at a replica that starts while its clock and the store's disagree. */
class StartupClockTest {
  private static final Duration OFFSET = Duration.ofMinutes(16);

  private final GoldenBucket bucket = new GoldenBucket(1);
  private SimulatedReplica replica = bucket.startReplica("a", ClusterSettings.DEFAULT);

  @ParameterizedTest
  @CsvSource({"existing, 60", "new, 5", "new, 60", "new, -5"})
  void refusesJobUntilTheClocksAgree(String jobId, int runMinute) {
    assertThat(putJob("first", "existing", 5)).isEqualTo(Status.STATUS_SAVED);
    restartReplica(OFFSET, OFFSET.negated());

    assertThat(putJob("second", jobId, runMinute)).isEqualTo(Status.STATUS_UNAVAILABLE);
    replica.getProcess().jumpClock(OFFSET);
    assertThat(putJob("second", jobId, runMinute)).isEqualTo(Status.STATUS_SAVED);
  }

  @Test
  void refusesOnlyWritesThatReadTheTime() {
    assertThat(putJob("first", "existing", 5)).isEqualTo(Status.STATUS_SAVED);
    restartReplica(OFFSET, OFFSET.negated());
    var invoice = InvoiceRequest.newBuilder().setId("i").setCurrency("USD").build();

    assertThat(putJob("second", "new", 5)).isEqualTo(Status.STATUS_UNAVAILABLE);
    assertThat(submitWrite("cancel", Jobs.CANCEL, "existing")).isEqualTo(Status.STATUS_UNAVAILABLE);
    assertThat(submitWrite("invoice", Invoices.CREATE, invoice))
        .isEqualTo(Status.STATUS_UNAVAILABLE);
    assertThat(
            bucket.submitRequest(replica, GoldenLedger.listUsageWrites("acme").get(0)).getStatus())
        .isEqualTo(Status.STATUS_SAVED);
  }

  @ParameterizedTest
  @CsvSource({"0, 10", "10, -10", "0, -10"})
  void acceptsJobWithinTheMaxSkew(int stopMinutes, int wallMinutes) {
    assertThat(putJob("first", "existing", 5)).isEqualTo(Status.STATUS_SAVED);
    restartReplica(Duration.ofMinutes(stopMinutes), Duration.ofMinutes(wallMinutes));

    assertThat(putJob("second", "new", 5)).isEqualTo(Status.STATUS_SAVED);
  }

  @ParameterizedTest
  @CsvSource({"0, -1", "3, -1", "0, 1", "3, 1"})
  void refusesInvoiceUntilTheClockOfTheStoreIsCorrected(int stopDays, int storeDays) {
    replica.getProcess().crash();
    bucket.world.getStore().jumpClock(Duration.ofDays(storeDays));
    restartReplica(Duration.ofDays(stopDays), Duration.ZERO);
    var invoice = InvoiceRequest.newBuilder().setId("i").setCurrency("USD").build();

    assertThat(submitWrite("invoice", Invoices.CREATE, invoice))
        .isEqualTo(Status.STATUS_UNAVAILABLE);
    bucket.world.getStore().jumpClock(Duration.ofDays(-storeDays));
    assertThat(submitWrite("invoice", Invoices.CREATE, invoice)).isEqualTo(Status.STATUS_SAVED);
  }

  @Test
  @ExpectedFailure(message = "time of the invoice")
  void storesHostTimeWhileStoreClockIsBehindWithinMaxSkew() throws InvalidProtocolBufferException {
    bucket.world.getStore().jumpClock(Duration.ofMinutes(-10));
    restartReplica(Duration.ZERO, Duration.ZERO);
    long startMillis = replica.getProcess().getWallMillis();
    var invoice = InvoiceRequest.newBuilder().setId("i").setCurrency("USD").build();

    var response =
        bucket.submitRequest(
            replica, GoldenLedger.createWrite("acme", "invoice", Invoices.CREATE, invoice));

    assertThat(response.getStatus()).isEqualTo(Status.STATUS_SAVED);
    long createdMillis = Invoice.parseFrom(response.getResult()).getCreatedAtMillis();
    assertThat(createdMillis).isPositive();
    assertThat(createdMillis).as("time of the invoice").isGreaterThanOrEqualTo(startMillis);
  }

  private void restartReplica(Duration stopDuration, Duration wallOffset) {
    replica.getProcess().crash();
    bucket.world.advanceWallClocks(stopDuration);
    replica =
        new SimulatedReplica(
            bucket.world,
            "b",
            bucket.world.startProcess("b:7000"),
            ClusterSettings.DEFAULT,
            GoldenBucket.APPLICATION);
    replica.getProcess().jumpClock(wallOffset);
    bucket.world.runFor(Duration.ofSeconds(20));
  }

  private Status putJob(String requestId, String jobId, int runMinute) {
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId(jobId)
            .setRunAtMillis(
                GoldenLedger.START_TIME.plus(Duration.ofMinutes(runMinute)).toEpochMilli())
            .setWebhookPayloadJson("{}")
            .build();
    return submitWrite(requestId, Jobs.PUT, job);
  }

  private <I> Status submitWrite(String requestId, Command<I, ?> command, I input) {
    return bucket
        .submitRequest(replica, GoldenLedger.createWrite("acme", requestId, command, input))
        .getStatus();
  }
}
