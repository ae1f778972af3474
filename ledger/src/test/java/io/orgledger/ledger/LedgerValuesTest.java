package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.RequestId;
import io.orgledger.api.WriteResult;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Condition;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.Settlement;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that only some clients send, or only large organizations have. */
@Timeout(120)
@Tag("slow")
class LedgerValuesTest {
  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"b": [1.50, "\\u0061"], "a": null} | {"a":null,"b":[15e-1,"a"]} | true
      " 7" | "7" | false
      "\\u0037" | "7" | true
      {"a":1,"b":2} | {"a":2,"b":1} | false
      {"a":null} | {} | false
      [1,2] | [2,1] | false
      ["1"] | [1] | false
      [] | {} | false
      """)
  void comparesJsonValuesAndNotTheirSpelling(String stored, String expected, boolean isEqual) {
    var request =
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName("a").setPutJson(stored));
    submitWrite(Transactions.APPLY, request.build()).requireValue();
    request.addConditions(Condition.newBuilder().setName("a").setEqualsJson(expected));

    assertThat(submitWrite(Transactions.APPLY, request.build()).errorCode())
        .isEqualTo(isEqual ? "" : "condition_failed");
  }

  @Test
  void refusesUnitPricesWithoutPeriodEnd() {
    var request =
        InvoiceRequest.newBuilder()
            .setId("i")
            .setCurrency("USD")
            .addUnitPrices(UnitPrice.newBuilder().setMeter("m").setPrice("7"));
    var job =
        JobDefinition.newBuilder()
            .setId("j")
            .setCron("0 0 1 * *")
            .setTimezone("UTC")
            .setInvoice(request);

    assertThat(submitWrite(Invoices.CREATE, request.build()).errorMessage())
        .contains("usage_before_millis");
    assertThat(submitWrite(Jobs.PUT, job.build()).errorMessage()).contains("usage_before_millis");
  }

  @Test
  void billsOneMeterBesideMegabytesOfUnpricedNames() {
    Invoice created = createInvoiceWithUnpricedMeters();

    assertThat(created.getTotal()).isEqualTo(7);
    assertThat(created.getUnpricedMetersCount() + created.getOmittedUnpricedMeterCount())
        .isEqualTo(4_999);
    assertThat(submitWrite(Invoices.PAY, "i").errorCode()).isEmpty();
    assertThat(
            cluster
                .getReplica(0)
                .query("acme", Invoices.GET, "i")
                .join()
                .requireValue()
                .getUnpricedMetersCount())
        .isEqualTo(4_999);
  }

  @ParameterizedTest
  @CsvSource({"false,2", "true,1"})
  void collectsDeclinedInvoiceOfEarlierReleaseUnderNewIdUnlessResent(
      boolean resent, int expectedCount) {
    importDeclinedInvoice(System.currentTimeMillis());
    if (resent) {
      submitWrite(Organizations.PAUSE, Empty.INSTANCE).requireValue();
      submitWrite(Invoices.COLLECT, "i").requireValue();
      submitWrite(
              Invoices.SETTLE,
              Settlement.newBuilder()
                  .setInvoiceId("i")
                  .setResult(CollectionResult.COLLECTION_RESULT_DECLINED)
                  .build())
          .requireValue();
    }

    assertThat(submitWrite(Invoices.COLLECT_CONFIRMED, "i").requireValue().getCollectionCount())
        .isEqualTo(expectedCount);
  }

  @Test
  @ExpectedFailure(message = "timestamp of the resent body")
  void resendsBodyOfCollectionThatEarlierReleaseBeganAfterCreation() {
    long collectionMillis = System.currentTimeMillis();
    importDeclinedInvoice(collectionMillis - 1_000);

    assertThat(
            submitWrite(Invoices.COLLECT, "i").requireValue().getCollectionRecord().getTimeMillis())
        .as("timestamp of the resent body")
        .isEqualTo(collectionMillis);
  }

  /** Stores an invoice as 0ae465f did, without the time of its collection. */
  private void importDeclinedInvoice(long creationMillis) {
    Invoice declined =
        Invoice.newBuilder()
            .setId("i")
            .setNumber(1)
            .setCurrency("USD")
            .setTotal(5)
            .setCreatedAtMillis(creationMillis)
            .setCollectionCount(1)
            .setCollectionId("first")
            .setCollectionResult(CollectionResult.COLLECTION_RESULT_DECLINED)
            .build();
    cluster
        .getStoreWriter()
        .importKey(
            "acme",
            content ->
                content.runInNamespace(
                    LedgerOperations.NAMESPACE,
                    () -> {
                      content.put(EntryNames.ofInvoice(1), Codecs.INVOICE, declined);
                      content.put(EntryNames.ofInvoiceId("i"), Codec.LONG, 1L);
                    }))
        .join();
  }

  private <I, R> WriteResult<R> submitWrite(Command<I, R> command, I input) {
    return cluster.getReplica(0).submit("acme", RequestId.random(), command, input).join();
  }

  private Invoice createInvoiceWithUnpricedMeters() {
    List<String> meters = IntStream.range(0, 5_000).mapToObj("%0255d"::formatted).toList();
    Instant time = Instant.now().minusSeconds(3_600);
    cluster
        .getStoreWriter()
        .importKey(
            "acme",
            content ->
                meters.forEach(
                    meter ->
                        Usage.RECORD.execute(
                            content, new UsageEvent(meter, BigDecimal.ONE, time, 0))))
        .join();
    var request =
        InvoiceRequest.newBuilder()
            .setId("i")
            .setCurrency("USD")
            .setUsageBeforeMillis(System.currentTimeMillis())
            .addUnitPrices(UnitPrice.newBuilder().setMeter(meters.get(0)).setPrice("7"));
    return submitWrite(Invoices.CREATE, request.build()).requireValue();
  }
}
