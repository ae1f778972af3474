package io.orgledger.testkit.format;

import static io.orgledger.testkit.format.GoldenLedger.ERASED_ORG;
import static io.orgledger.testkit.format.GoldenLedger.FIRST_PAGE;
import static io.orgledger.testkit.format.GoldenLedger.ORG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Delivery;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageReport;
import io.orgledger.ledger.webhook.Deliveries;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Every later release must read the ledger's entries, timers and outbox as they were written. */
@ParameterizedClass
@ValueSource(strings = {GoldenLedger.FILE_NAME, "ledger-release-0.1.0", "ledger-release-7fee4aa"})
class GoldenLedgerTest {
  private final GoldenBucket bucket;
  private final SimulatedReplica replica;

  GoldenLedgerTest(String fileName) {
    bucket = GoldenBucket.load(fileName);
    replica = bucket.startReplica("third", ClusterSettings.DEFAULT);
  }

  @Test
  void billsTheRemainingUsage() {
    UsageReport usage = runQuery(ORG, Usage.READ, Empty.INSTANCE);
    assertThat(usage.getTotal("m0")).isEqualByComparingTo("16");
    assertThat(usage.getTotal("m1")).isEqualByComparingTo("2");
    assertThat(usage.getTotal("m2")).isEqualByComparingTo("8e30");

    Invoice invoice = createInvoice(ORG);

    assertThat(invoice.getNumber()).isEqualTo(2);
    // The plan, 8 units at 10, and 1 unit at 2.5, which rounds to even.
    assertThat(invoice.getTotal()).isEqualTo(1082);
    assertThat(invoice.getUnpricedMetersList()).containsExactly("m2");
  }

  @Test
  void keepsEntriesAndContinuesJobsAndDeliveries() {
    assertThat(runQuery(ORG, Entries.LIST, FIRST_PAGE).getEntriesList())
        .extracting(ApplicationEntry::getName, ApplicationEntry::getValueJson)
        .containsExactly(tuple("credit", "\"7.5\""), tuple("plan", "\"gold\""));
    Invoice collected = runQuery(ORG, Invoices.GET, "collected");
    assertThat(collected.getStatus()).isEqualTo(Invoice.Status.STATUS_COLLECTING);
    Delivery before = runQuery(ORG, Deliveries.LIST, FIRST_PAGE).getDeliveries(0);
    assertThat(before.getId()).isEqualTo(collected.getCollectionId());

    bucket.world.runFor(Duration.ofMinutes(2));

    assertThat(runQuery(ORG, Usage.READ, Empty.INSTANCE).getTotal("seats"))
        .isEqualByComparingTo("5");
    assertThat(runQuery(ORG, Jobs.GET, "monthly").getNextRunAtMillis())
        .isEqualTo(Instant.parse("2027-01-31T23:00:00Z").toEpochMilli());
    assertThat(runQuery(ORG, Deliveries.LIST, FIRST_PAGE).getDeliveries(0).getAttemptCount())
        .isGreaterThan(before.getAttemptCount());
  }

  @Test
  void keepsOnlyTheInvoiceNumberOfAnErasedOrganization() {
    assertThat(runQuery(ERASED_ORG, Usage.READ, Empty.INSTANCE).meters()).isEmpty();
    assertThat(runQuery(ERASED_ORG, Deliveries.LIST, FIRST_PAGE).getDeliveriesList()).isEmpty();
    assertThat(createInvoice(ERASED_ORG).getNumber()).isEqualTo(2);
  }

  @Test
  void recognizesEveryRetry() {
    assertThat(
            Stream.concat(
                GoldenLedger.listUsageWrites(ORG).stream(),
                GoldenLedger.listBillingWrites(ORG).stream()))
        .extracting(write -> bucket.submitRequest(replica, write).getStatus())
        .containsOnly(Response.Status.STATUS_DUPLICATE);
  }

  private Invoice createInvoice(String org) {
    Request write =
        GoldenLedger.createWrite(
            org,
            "new",
            Invoices.CREATE,
            GoldenLedger.createInvoice("new", GoldenLedger.START_TIME).build());
    return Messages.decodeWriteResult(
            bucket.submitRequest(replica, write), Invoices.CREATE.getResultCodec())
        .requireValue();
  }

  private <I, R> R runQuery(String org, Query<I, R> query, I input) {
    Response response = bucket.submitRequest(replica, Messages.encodeQuery(org, query, input));
    return Messages.decodeQueryResult(response, query.getResultCodec()).requireValue();
  }
}
