package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.NameRange;
import io.orgledger.api.Query;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Transaction;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LedgerTest {
  private static final String ORG = "acme";

  /** Names that are prefixes of each other, or look like part of an entry name. */
  private static final List<String> METERS = List.of("a", "a8", "a\0", "é");

  @AutoClose
  private final InMemoryCluster cluster = InMemoryCluster.start(Ledger.newApplication(), 1);

  @ParameterizedTest
  @ValueSource(
      strings = {"gold", " ", "{", "\"open", "1 2", "1,\"total\":0", "[\"\\q\"]", "\"\n\""})
  void rejectsMalformedJsonInEveryInput(String text) {
    var put =
        TransactionRequest.newBuilder()
            .addOperations(EntryOperation.newBuilder().setName("plan").setPutJson(text));
    var invoice = InvoiceRequest.newBuilder().setId("i").setCurrency("USD").setMetadataJson(text);
    var job = JobDefinition.newBuilder().setId("j").setRunAtMillis(1).setWebhookPayloadJson(text);
    Replica replica = cluster.getReplica(0);

    assertThat(
            List.of(
                replica.submit(ORG, RequestId.random(), Transactions.APPLY, put.build()).join(),
                replica.submit(ORG, RequestId.random(), Invoices.CREATE, invoice.build()).join(),
                replica.submit(ORG, RequestId.random(), Jobs.PUT, job.build()).join()))
        .allSatisfy(result -> assertThat(result.errorMessage()).contains("must be one JSON value"));
  }

  @Test
  void keepsTheUsageOfTwoQuarterHoursInOneSmallEntry() {
    importState(
        transaction -> {
          for (int second = 0; second < 1800; second++) {
            Usage.RECORD.execute(
                transaction, UsageEvent.of("m", 1, Instant.ofEpochSecond(1_800_000_000L + second)));
          }
          assertThat(transaction.get(EntryNames.ofMeter("m"))).hasSize(16);
          assertThat(transaction.get(EntryNames.ofUsageBlock("m"))).isNull();
        });
  }

  @Test
  void mergesTheQuarterHoursOfEachPastDay() {
    importState(
        transaction -> {
          for (long index = 0; index < 31 * 96; index++) {
            Usage.RECORD.execute(
                transaction, UsageEvent.of("m", 1, Instant.ofEpochSecond(index * 900)));
          }
          assertThat(transaction.scan(NameRange.ALL, 3000)).hasSizeLessThan(31 + 5);
          Instant middleOfDay = Instant.ofEpochSecond(1001 * 900);
          assertThat(
                  Invoices.CREATE
                      .execute(transaction, newRequest("a", middleOfDay, List.of("m")))
                      .getTotal())
              .isEqualTo(1001);
          assertThat(
                  Invoices.CREATE
                      .execute(transaction, newRequest("b", Instant.now(), List.of("m")))
                      .getTotal())
              .isEqualTo(31 * 96 - 1001);
        });
  }

  @Test
  void refusesANewMeterPastTheLimit() {
    Instant now = Instant.now();
    importState(
        transaction -> {
          for (int index = 0; index < Usage.MAX_METER_COUNT; index++) {
            Usage.RECORD.execute(transaction, UsageEvent.of("m" + index, 1, now));
          }
        });
    assertThat(submitWrite(Usage.RECORD, UsageEvent.of("new", 1, now)).join().errorCode())
        .isEqualTo("limit_exceeded");
    assertThat(submitWrite(Usage.RECORD, UsageEvent.of("m7", 1, now)).join().isSaved()).isTrue();
    assertThat(runQuery(Usage.READ, Empty.INSTANCE).meters()).hasSize(Usage.MAX_METER_COUNT);
  }

  @Test
  void billsEachUnitOnceWhenBillingRunsOverlapWithUsage() {
    Instant now = Instant.now();
    List<CompletableFuture<? extends WriteResult<?>>> writes = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      writes.add(
          submitWrite(Usage.RECORD, UsageEvent.of("a", 1, now.minusSeconds(1000 + 97L * index))));
      if (index % 10 == 0) {
        writes.add(submitWrite(Invoices.CREATE, newRequest("run" + index / 20, now, METERS)));
      }
    }
    writes.forEach(CompletableFuture::join);
    submitWrite(Invoices.CREATE, newRequest("last", now, METERS)).join();
    List<Invoice> invoices = listInvoices();
    assertThat(invoices).hasSize(26);
    assertThat(invoices.get(0).getNumber()).isEqualTo(26);
    assertThat(invoices.stream().mapToLong(Invoice::getTotal).sum()).isEqualTo(500);
  }

  @Test
  void catchesUpEachMissedRunWithItsScheduledTimeAfterAStopOfTheFleet() throws Exception {
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId("j")
            .setCron("0 * * * *")
            .setTimezone("UTC")
            .setInvoice(newRequest("", Instant.EPOCH, METERS))
            .build();
    Instant firstRun =
        Instant.ofEpochMilli(submitWrite(Jobs.PUT, job).join().requireValue().getNextRunAtMillis());
    cluster.stop(cluster.getReplica(0));
    cluster.advanceClock(Duration.between(Instant.now(), firstRun.plusSeconds(4 * 3600 + 600)));
    cluster.addReplica(builder -> builder.addApplication(Ledger.newApplication()));

    // Store reads, so that the organization gets no traffic.
    while (cluster.getStoreReader().query(ORG, Jobs.GET, "j").join().requireValue().getRunCount()
        < 5) {
      Thread.sleep(20);
    }
    List<Invoice> invoices = listInvoices();
    assertThat(invoices).hasSize(5);
    for (Invoice invoice : invoices) {
      Instant scheduledTime = firstRun.plus(Duration.ofHours(invoice.getNumber() - 1));
      assertThat(invoice.getId()).isEqualTo("j-" + scheduledTime);
      assertThat(invoice.getUsageBeforeMillis()).isEqualTo(scheduledTime.toEpochMilli());
    }
    assertThat(submitWrite(Jobs.FIRE, Empty.INSTANCE).join().errorCode()).isEqualTo("invalid");
  }

  private static InvoiceRequest newRequest(String id, Instant before, List<String> pricedMeters) {
    InvoiceRequest.Builder request =
        InvoiceRequest.newBuilder()
            .setId(id)
            .setCurrency("USD")
            .setUsageBeforeMillis(before.toEpochMilli());
    pricedMeters.forEach(
        meter -> request.addUnitPrices(UnitPrice.newBuilder().setMeter(meter).setPrice("1")));
    return request.build();
  }

  @Test
  void importsInvoiceFromTheApplicationsNamespace() {
    var request =
        InvoiceRequest.newBuilder()
            .setId("i")
            .setCurrency("USD")
            .addLines(InvoiceLine.newBuilder().setDescription("fee").setAmount(1))
            .build();
    cluster
        .getStoreWriter()
        .importKey(
            ORG,
            transaction -> {
              Invoices.importInvoice(transaction, request, 1, Invoice.Status.STATUS_OPEN, 0);
              assertThat(transaction.scan(NameRange.ALL, 10)).isEmpty();
              assertThat(Invoices.hasInvoice(transaction, "i")).isTrue();
            })
        .join();
  }

  @Test
  void findsAnInvoiceFromTheApplicationsNamespace() {
    var request =
        InvoiceRequest.newBuilder()
            .setId("i")
            .setCurrency("USD")
            .addLines(InvoiceLine.newBuilder().setDescription("fee").setAmount(1))
            .build();
    cluster
        .getStoreWriter()
        .importKey(
            ORG,
            transaction -> {
              Invoices.CREATE.execute(transaction, request);
              assertThat(Invoices.hasInvoice(transaction, "i")).isTrue();
              assertThat(Invoices.hasInvoice(transaction, "j")).isFalse();
            })
        .join();
  }

  /** Runs many commands in one transaction, which is faster than submitting each. */
  private void importState(Consumer<Transaction> content) {
    cluster
        .getStoreWriter()
        .importKey(
            ORG,
            transaction ->
                transaction.runInNamespace(
                    LedgerOperations.NAMESPACE, () -> content.accept(transaction)))
        .join();
  }

  private List<Invoice> listInvoices() {
    return runQuery(Invoices.LIST, PageRequest.newBuilder().setLimit(100).build())
        .getInvoicesList();
  }

  private <I, R> CompletableFuture<WriteResult<R>> submitWrite(Command<I, R> command, I input) {
    return cluster.getReplica(0).submit(ORG, RequestId.random(), command, input);
  }

  private <I, R> R runQuery(Query<I, R> query, I input) {
    return cluster.getReplica(0).query(ORG, query, input).join().requireValue();
  }
}
