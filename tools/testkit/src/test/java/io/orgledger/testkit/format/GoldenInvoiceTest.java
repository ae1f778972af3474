package io.orgledger.testkit.format;

import static io.orgledger.testkit.format.GoldenLedger.ORG;
import static io.orgledger.testkit.format.GoldenLedger.START_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.orgledger.api.Command;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.DeferredUsage;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Format 1 stores no event times on invoices or within a quarter hour. */
class GoldenInvoiceTest {
  private final GoldenBucket bucket = GoldenBucket.load(GoldenLedger.FILE_NAME);
  private final SimulatedReplica replica = bucket.startReplica("third", ClusterSettings.DEFAULT);
  private int requestCount;

  @Test
  void returnsTheUsageOfAFormat1Invoice() {
    runCommand(
        Invoices.SETTLE,
        Settlement.newBuilder()
            .setInvoiceId("collected")
            .setResult(CollectionResult.COLLECTION_RESULT_DECLINED)
            .build());
    Invoice voided = runCommand(Invoices.VOID_CONFIRMED, "collected");

    Invoice reissued = createInvoice("again", Instant.ofEpochMilli(voided.getUsageBeforeMillis()));

    assertThat(reissued.getLinesList())
        .extracting(InvoiceLine::getMeter, InvoiceLine::getQuantity)
        .containsExactly(tuple("", ""), tuple("m0", "8"), tuple("m1", "1"));
    assertThat(reissued.getTotal()).isEqualTo(voided.getTotal());
    assertThat(createInvoice("rest", START_TIME).getTotal()).isEqualTo(1082);
  }

  @Test
  void defersAFormat1QuarterHourThatThePeriodEndDivides() {
    // The first unbilled event, of the meter m0.
    Instant eventTime = START_TIME.minus(Duration.ofDays(2));

    Invoice invoice = createInvoice("inside", eventTime.plusSeconds(60));

    assertThat(invoice.getTotal()).isEqualTo(1000);
    assertThat(invoice.getDeferredUsageList())
        .extracting(DeferredUsage::getMeter, DeferredUsage::getFromMillis)
        .containsExactly(tuple("m0", eventTime.toEpochMilli()));
    assertThat(createInvoice("after", eventTime.plusSeconds(900)).getTotal()).isEqualTo(1020);
  }

  private Invoice createInvoice(String id, Instant before) {
    return runCommand(Invoices.CREATE, GoldenLedger.createInvoice(id, before).build());
  }

  private <I> Invoice runCommand(Command<I, Invoice> command, I input) {
    Request write = GoldenLedger.createWrite(ORG, "new-" + requestCount++, command, input);
    return Messages.decodeWriteResult(
            bucket.submitRequest(replica, write), command.getResultCodec())
        .requireValue();
  }
}
