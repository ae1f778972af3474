package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.ChangeRange;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.Timer;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.history.Difference;
import io.orgledger.ledger.history.EventFilter;
import io.orgledger.ledger.history.EventListing;
import io.orgledger.ledger.history.RecordedEvent;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Delivery;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import io.orgledger.ledger.webhook.Deliveries;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestorationTest {
  private static final String ORG = "acme";
  private final Instant day = Instant.now().truncatedTo(ChronoUnit.DAYS).minus(3, ChronoUnit.DAYS);

  private final List<Webhook> collections = new CopyOnWriteArrayList<>();
  private final List<Webhook> jobWebhooks = new CopyOnWriteArrayList<>();
  private volatile CollectionResult collectionResult = CollectionResult.COLLECTION_RESULT_PAID;
  private final InMemoryCluster cluster =
      InMemoryCluster.start(
          Ledger.newApplication(
              new WebhookHandler() {
                @Override
                public CompletionStage<CollectionAnswer> collectInvoice(
                    Outbox.Delivery<Webhook> delivery) {
                  collections.add(delivery.message());
                  return CompletableFuture.completedStage(
                      CollectionAnswer.newBuilder().setResult(collectionResult).build());
                }

                @Override
                public CompletionStage<Empty> sendJobWebhook(Outbox.Delivery<Webhook> delivery) {
                  jobWebhooks.add(delivery.message());
                  return CompletableFuture.completedStage(Empty.INSTANCE);
                }
              }),
          1);
  private final Replica replica = cluster.getReplica(0);
  private final HistoryReader history = replica.getHistoryReader();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private <R> WriteResult<R> submitWrite(Write<R> write) {
    return replica.submit(write, Duration.ofSeconds(60)).join();
  }

  private <I, R> R runCommand(Command<I, R> command, I input) {
    return submitWrite(Write.of(ORG, RequestId.random(), command, input)).requireValue();
  }

  private <I, R> QueryResult<R> runQuery(Query<I, R> query, I input) {
    return replica.query(ORG, query, input, Duration.ofSeconds(60)).join();
  }

  private WriteResult<Empty> sendEvent(String id, long quantity) {
    return submitWrite(Usage.newWrite(ORG, id, UsageEvent.of("api", quantity, day)));
  }

  private List<Long> readUsage() {
    MeterUsage usage = runQuery(Usage.READ, Empty.INSTANCE).requireValue().meters().get("api");
    return List.of(usage.total().longValueExact(), usage.unbilled().longValueExact());
  }

  private long readVersion() {
    return runQuery(Usage.READ, Empty.INSTANCE).version();
  }

  private InvoiceRequest.Builder createRequest(String id, boolean collects) {
    return InvoiceRequest.newBuilder()
        .setId(id)
        .setCurrency("USD")
        .setCollect(collects)
        .setUsageBeforeMillis(day.plusSeconds(3600).toEpochMilli())
        .addUnitPrices(UnitPrice.newBuilder().setMeter("api").setPrice("1"));
  }

  private Restoration restoreVersion(long version) {
    return Restoration.restoreOrganization(
            history,
            write -> replica.submit(write, Duration.ofSeconds(60)),
            ORG,
            PastPoint.ofVersion(version))
        .join();
  }

  private List<Invoice> listInvoices() {
    return runQuery(Invoices.LIST, PageRequest.newBuilder().setLimit(100).build())
        .requireValue()
        .getInvoicesList();
  }

  private List<String> listEventIds(String invoiceId) {
    return EventListing.readPage(
            history, ORG, new EventFilter(null, null, null), invoiceId, null, 99)
        .join()
        .requireValue()
        .events()
        .stream()
        .map(RecordedEvent::id)
        .toList();
  }

  private static void waitUntil(BooleanSupplier condition) {
    Instant deadline = Instant.now().plusSeconds(60);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).isBefore(deadline);
      LockSupport.parkNanos(5_000_000);
    }
  }

  private void waitUntilPaid() {
    waitUntil(
        () ->
            !listInvoices().isEmpty()
                && listInvoices().get(0).getStatus() == Invoice.Status.STATUS_PAID);
  }

  @Test
  void undoneEventsCountOnceWhenTheyAreSentAgain() {
    long version = sendEvent("kept", 1).version();
    sendEvent("undone", 2);
    sendEvent("wrong", 4000);

    Restoration restoration = restoreVersion(version);

    assertThat(restoration.position().version()).isEqualTo(4);
    assertThat(readUsage()).containsExactly(1L, 1L);
    assertThat(sendEvent("kept", 1).status()).isEqualTo(WriteResult.Status.DUPLICATE);
    assertThat(sendEvent("undone", 2).status()).isEqualTo(WriteResult.Status.SAVED);
    assertThat(sendEvent("undone", 2).status()).isEqualTo(WriteResult.Status.DUPLICATE);
    assertThat(sendEvent("wrong", 4).status()).isEqualTo(WriteResult.Status.SAVED);
    assertThat(sendEvent("wrong", 4000).errorCode()).isEqualTo(ErrorCodes.ID_CONFLICT);
    assertThat(readUsage()).containsExactly(7L, 7L);
    assertThat(listEventIds(null)).containsExactly("kept", "undone", "wrong");
  }

  @Test
  void restoreCanBeUndone() {
    sendEvent("first", 1);
    long version = sendEvent("second", 2).version();
    restoreVersion(1);
    sendEvent("third", 4);

    restoreVersion(version);

    assertThat(sendEvent("second", 2).status()).isEqualTo(WriteResult.Status.DUPLICATE);
    assertThat(readUsage()).containsExactly(3L, 3L);
    assertThat(listEventIds(null)).containsExactly("first", "second");
  }

  @Test
  void exportedIdsOmitUndoneWrites() {
    sendEvent("first", 1);
    sendEvent("undone", 2);
    restoreVersion(1);
    List<Long> versions = new ArrayList<>();

    cluster
        .getStoreReader()
        .scanKey(
            ORG,
            new KeyVisitor() {
              @Override
              public void onStart(long round, long version, boolean paused, long floorMillis) {}

              @Override
              public void onEntry(Entry entry) {}

              @Override
              public void onTimer(Timer timer) {}

              @Override
              public void onOutboxEntry(OutboxEntry entry) {}

              @Override
              public void onRequest(SavedRequest request) {
                versions.add(request.version());
              }
            })
        .join();

    assertThat(versions).containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  void uncollectedInvoiceIsRemovedAndItsNumberIsNotReused() {
    long version = sendEvent("e1", 5).version();
    runCommand(Invoices.CREATE, createRequest("i1", false).build());

    Restoration preview =
        Restoration.previewRestore(history, ORG, PastPoint.ofVersion(version)).join();
    assertThat(preview.difference().invoices())
        .extracting(Difference.Item::name)
        .containsExactly("i1");
    assertThat(readVersion()).isEqualTo(2);
    restoreVersion(version);

    assertThat(listInvoices()).isEmpty();
    Invoice invoice = runCommand(Invoices.CREATE, createRequest("i1", false).build());
    assertThat(List.of(invoice.getNumber(), invoice.getTotal())).containsExactly(2L, 5L);
  }

  @Test
  void collectedInvoiceIsKeptAndItsEventsAreBilledOnce() {
    long version = sendEvent("before", 1).version();
    sendEvent("resent", 2);
    sendEvent("wrong", 40);
    runCommand(Invoices.CREATE, createRequest("i1", true).build());
    waitUntilPaid();
    List<Invoice> invoices = listInvoices();

    Restoration restoration = restoreVersion(version);

    assertThat(restoration.keptInvoices()).isEqualTo(invoices);
    assertThat(listInvoices()).isEqualTo(invoices);
    assertThat(readUsage()).containsExactly(1L, -42L);
    assertThat(listEventIds("i1")).containsExactly("before", "resent", "wrong");
    sendEvent("resent", 2);
    sendEvent("new", 100);
    assertThat(runCommand(Invoices.CREATE, createRequest("i2", false).build()).getTotal())
        .isEqualTo(60);
    assertThat(readUsage()).containsExactly(103L, 0L);
    assertThat(listEventIds("i2")).containsExactly(null, "resent", "new");
    assertThat(collections).hasSize(1);
  }

  @Test
  void restoreIntoACollectionKeepsItsResult() {
    sendEvent("e1", 5);
    long version =
        submitWrite(
                Write.of(
                    ORG, RequestId.random(), Invoices.CREATE, createRequest("i1", true).build()))
            .version();
    waitUntilPaid();

    restoreVersion(version);

    assertThat(listInvoices().get(0).getStatus()).isEqualTo(Invoice.Status.STATUS_PAID);
    assertThat(readUsage()).containsExactly(5L, 0L);
  }

  /** With 1, the restore removes the job; with 4, it makes the job's run due again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 4})
  void jobDoesNotBillACollectedPeriodAgain(long version) {
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId("monthly")
            .setRunAtMillis(day.plusSeconds(3600).toEpochMilli())
            .setInvoice(
                createRequest("", true)
                    .setUsageBeforeMillis(0)
                    .addLines(InvoiceLine.newBuilder().setAmount(4900)))
            .build();
    sendEvent("e1", 5);
    runCommand(Organizations.PAUSE, Empty.INSTANCE);
    // An edit stores the job's claims, which are otherwise derived from the invoices.
    runCommand(
        Jobs.PUT,
        job.toBuilder().setRunAtMillis(day.plus(30, ChronoUnit.DAYS).toEpochMilli()).build());
    runCommand(Jobs.PUT, job);
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntilPaid();

    assertThat(restoreVersion(version).isPaused()).isTrue();
    assertThat(runCommand(Jobs.PUT, job).getRunCount()).isZero();
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntil(() -> runQuery(Jobs.GET, "monthly").requireValue().getRunCount() == 1);

    assertThat(listInvoices()).extracting(Invoice::getTotal).containsExactly(4905L);
    assertThat(collections).hasSize(1);
  }

  @Test
  void restoreIsRefusedBelowFeatureLevel4() {
    cluster.setFeatureLevel(3);
    sendEvent("first", 1);
    sendEvent("second", 2);

    assertThatThrownBy(() -> restoreVersion(1)).hasMessageContaining("needs feature level 4");

    assertThat(readUsage()).containsExactly(3L, 3L);
  }

  private JobDefinition.Builder createSetupJob(Instant runTime) {
    return JobDefinition.newBuilder()
        .setId("setup")
        .setRunAtMillis(runTime.toEpochMilli())
        .setInvoice(
            InvoiceRequest.newBuilder()
                .setCurrency("USD")
                .setCollect(true)
                .addLines(InvoiceLine.newBuilder().setAmount(4900)));
  }

  private Job readSetupJob() {
    return runQuery(Jobs.GET, "setup").requireValue();
  }

  @Test
  void invoiceThatWasPaidWithoutCollectionIsKept() {
    sendEvent("e1", 5);
    runCommand(Invoices.CREATE, createRequest("i1", false).build());
    runCommand(Invoices.PAY, "i1");
    List<Invoice> invoices = listInvoices();

    for (long version : new long[] {2, 1}) {
      assertThat(restoreVersion(version).keptInvoices()).isEqualTo(invoices);
      assertThat(listInvoices()).isEqualTo(invoices);
      assertThat(readUsage()).containsExactly(5L, 0L);
    }
  }

  private void createFeeInvoice(String id, boolean collects) {
    runCommand(
        Invoices.CREATE,
        createSetupJob(day).getInvoiceBuilder().setId(id).setCollect(collects).build());
    if (collects) {
      waitUntilPaid();
    }
  }

  @Test
  void voidIsUndoneIfNothingWasCharged() {
    sendEvent("e1", 5);
    Invoice invoice = runCommand(Invoices.CREATE, createRequest("replaced", false).build());
    runCommand(Invoices.VOID, "replaced");
    runCommand(Invoices.CREATE, createRequest("replacement", false).build());

    restoreVersion(2);

    assertThat(listInvoices()).containsExactly(invoice);
    assertThat(readUsage()).containsExactly(5L, 0L);
  }

  /** The paid invoice follows {@code paymentIndex} of the other two writes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void allInvoicesAreKeptAcrossAVoidAndACharge(int paymentIndex) {
    sendEvent("e1", 5);
    runCommand(Invoices.CREATE, createRequest("replaced", false).build());
    List<Runnable> writes = new ArrayList<>();
    writes.add(() -> runCommand(Invoices.VOID, "replaced"));
    writes.add(() -> runCommand(Invoices.CREATE, createRequest("usage", false).build()));
    writes.add(paymentIndex, () -> createFeeInvoice("fee", true));
    writes.forEach(Runnable::run);
    List<Invoice> invoices = listInvoices();

    assertThat(restoreVersion(2).keptInvoices()).containsExactlyInAnyOrderElementsOf(invoices);

    assertThat(listInvoices()).isEqualTo(invoices);
    assertThat(readUsage()).containsExactly(5L, 0L);
  }

  @Test
  void removedInvoiceIsRevivedOnlyIfNothingWasCharged() {
    sendEvent("e1", 5);
    Invoice invoice = runCommand(Invoices.CREATE, createRequest("removed", false).build());
    restoreVersion(1);
    restoreVersion(2);
    assertThat(listInvoices()).containsExactly(invoice);
    restoreVersion(1);
    runCommand(Invoices.CREATE, createRequest("replacement", true).build());
    waitUntilPaid();

    assertThatThrownBy(() -> restoreVersion(2))
        .hasMessageContainingAll("\"removed\"", "\"replacement\"");

    assertThat(listInvoices()).extracting(Invoice::getId).containsExactly("replacement");
  }

  /** Without {@code hasNextEvent}, the kept invoice has only the late event. */
  @ParameterizedTest
  @CsvSource({
    "true, true, 1",
    "true, true, 2",
    "true, false, 2",
    "false, true, 1",
    "false, false, 1"
  })
  void repeatedInvoiceOmitsResentEventOfKeptInvoice(
      boolean hasNextEvent, boolean resendsFirst, int restoreCount) {
    long version = sendEvent("e1", 100).version();
    InvoiceRequest first = createRequest("i1", false).build();
    runCommand(Invoices.CREATE, first);
    sendEvent("late", 7);
    if (hasNextEvent) {
      submitWrite(Usage.newWrite(ORG, "next", UsageEvent.of("api", 1, day.plusSeconds(7200))));
    }
    runCommand(
        Invoices.CREATE,
        createRequest("i2", true).setUsageBeforeMillis(day.toEpochMilli() + 10_800_000).build());
    waitUntilPaid();

    for (int index = 0; index < restoreCount; index++) {
      restoreVersion(version);
      if (resendsFirst) {
        sendEvent("late", 7);
      }
    }

    assertThat(runCommand(Invoices.CREATE, first).getTotal())
        .as("the total of the repeated invoice")
        .isEqualTo(100);
    assertThat(listEventIds("i1")).containsExactly("e1");
    sendEvent("late", 7);
    assertThat(readUsage()).containsExactly(107L, hasNextEvent ? -1L : 0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void correctedInvoiceOmitsResentEventOfKeptInvoice(int restoreCount) {
    sendEvent("e1", 1000);
    runCommand(Invoices.CREATE, createRequest("i1", false).build());
    long version = readVersion();
    Write<Empty> nextEvent =
        Usage.newWrite(ORG, "next", UsageEvent.of("api", 30, day.plusSeconds(7200)));
    sendEvent("late", 500);
    submitWrite(nextEvent);
    runCommand(
        Invoices.CREATE,
        createRequest("i2", true).setUsageBeforeMillis(day.toEpochMilli() + 10_800_000).build());
    waitUntilPaid();
    for (int index = 0; index < restoreCount; index++) {
      restoreVersion(version);
      sendEvent("late", 500);
      submitWrite(nextEvent);
    }

    runCommand(Invoices.VOID, "i1");
    Invoice corrected = runCommand(Invoices.CREATE, createRequest("corrected", false).build());

    assertThat(corrected.getTotal()).isEqualTo(1000);
    assertThat(corrected.getDeferredUsageList()).isEmpty();
    assertThat(listEventIds("corrected")).containsExactly("e1");
    assertThat(readUsage()).containsExactly(1530L, 0L);
  }

  private InvoiceRequest createPeriodRequest(int hour, boolean collects) {
    return createRequest("period-" + hour, collects)
        .setUsageBeforeMillis(day.plus(hour, ChronoUnit.HOURS).toEpochMilli())
        .build();
  }

  private void billPaidPeriod(int hour) {
    Invoice invoice = runCommand(Invoices.CREATE, createPeriodRequest(hour, true));
    waitUntil(
        () ->
            runQuery(Invoices.GET, invoice.getId()).requireValue().getStatus()
                == Invoice.Status.STATUS_PAID);
  }

  private long sendPeriodEvent(String id, int quantity, int hour) {
    Instant timestamp = day.plus(hour, ChronoUnit.HOURS).minusSeconds(1800);
    return submitWrite(Usage.newWrite(ORG, id, UsageEvent.of("api", quantity, timestamp)))
        .version();
  }

  @Test
  void eventOfTwoKeptInvoicesOffsetsNegativeSumOfNewerOne() {
    long firstVersion = sendPeriodEvent("first", 1, 1);
    sendPeriodEvent("undone", 500, 1);
    billPaidPeriod(1);
    restoreVersion(firstVersion);
    long secondVersion = sendPeriodEvent("second", 1000, 2);
    runCommand(Invoices.CREATE, createPeriodRequest(2, false));
    sendPeriodEvent("undone", 500, 1);
    sendPeriodEvent("third", 30, 3);
    billPaidPeriod(3);

    restoreVersion(secondVersion);
    sendPeriodEvent("undone", 500, 1);
    sendPeriodEvent("third", 30, 3);

    assertThat(runCommand(Invoices.CREATE, createPeriodRequest(2, false)).getTotal())
        .isEqualTo(500);
    assertThat(readUsage()).containsExactly(1531L, 0L);
  }

  private void runEventJob() {
    putJob(
        createSetupJob(day).setEvent(EventAction.newBuilder().setMeter("api").setQuantity("500")));
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntil(() -> readSetupJob().getRunCount() + readSetupJob().getFailureCount() > 0);
  }

  @Test
  void runOfNewEventJobStaysInItsPeriodAfterRestore() {
    long version = sendPeriodEvent("second", 1000, 2);
    billPaidPeriod(2);
    restoreVersion(version);

    runEventJob();

    assertThat(runCommand(Invoices.CREATE, createPeriodRequest(1, false)).getTotal())
        .isEqualTo(500);
  }

  @Test
  void repeatedInvoiceOmitsBackdatedJobRunOfKeptInvoice() {
    long version = sendPeriodEvent("first", 1000, 1);
    runCommand(Invoices.CREATE, createPeriodRequest(1, false));
    runEventJob();
    sendPeriodEvent("second", 30, 2);
    billPaidPeriod(2);

    restoreVersion(version);
    runEventJob();
    runCommand(Jobs.RETRY_CONFIRMED, "setup");
    waitUntil(() -> readSetupJob().getRunCount() == 1);

    assertThat(runCommand(Invoices.CREATE, createPeriodRequest(1, false)).getTotal())
        .isEqualTo(1000);
  }

  @Test
  void repeatedInvoiceOmitsResentEventOfKeptInvoiceFromFeatureLevel3() {
    cluster.setFeatureLevel(3);
    long version = sendPeriodEvent("first", 1000, 1);
    runCommand(Invoices.CREATE, createPeriodRequest(1, false));
    sendEvent("late", 500);
    sendPeriodEvent("second", 30, 2);
    billPaidPeriod(2);
    cluster.setFeatureLevel(4);

    restoreVersion(version);
    sendEvent("late", 500);

    assertThat(runCommand(Invoices.CREATE, createPeriodRequest(1, false)).getTotal())
        .isEqualTo(1000);
  }

  @Test
  void runOfNewEventJobStaysInItsPeriodBesideNegativeSum() {
    long version = sendPeriodEvent("second", 1000, 2);
    sendPeriodEvent("undone", 30, 2);
    billPaidPeriod(2);
    restoreVersion(version);

    runEventJob();

    assertThat(runCommand(Invoices.CREATE, createPeriodRequest(1, false)).getTotal())
        .isEqualTo(500);
  }

  @Test
  void eventOfTwoInvoicesThatOneRestoreKeepsOffsetsNegativeSumOfNewerOne() {
    sendPeriodEvent("first", 1, 1);
    long version = sendPeriodEvent("second", 1000, 2);
    sendPeriodEvent("undone", 500, 1);
    billPaidPeriod(1);
    restoreVersion(version);
    runCommand(Invoices.CREATE, createPeriodRequest(2, false));
    sendPeriodEvent("undone", 500, 1);
    sendPeriodEvent("third", 30, 3);
    billPaidPeriod(3);

    restoreVersion(version);
    sendPeriodEvent("undone", 500, 1);

    assertThat(runCommand(Invoices.CREATE, createPeriodRequest(2, false)).getTotal())
        .isEqualTo(500);
  }

  @Test
  void refusesUndoneTargetIfLaterInvoiceWithUsageIsPaid() {
    sendPeriodEvent("first", 1, 1);
    long version = sendPeriodEvent("undone", 500, 1);
    restoreVersion(1);
    runCommand(Invoices.CREATE, createPeriodRequest(1, false));
    sendPeriodEvent("undone", 500, 1);
    billPaidPeriod(2);

    assertThatThrownBy(
            () -> Restoration.previewRestore(history, ORG, PastPoint.ofVersion(version)).join())
        .hasMessageContaining("\"period-2\", whose usage in the target is not known");
    assertThatThrownBy(() -> restoreVersion(version))
        .hasMessageContaining("\"period-2\", whose usage in the target is not known");
    assertThat(readUsage()).containsExactly(501L, 0L);
  }

  @Test
  void invoiceOfOtherMeterDoesNotHideResentEventOfKeptInvoice() {
    long version = sendEvent("e1", 1000).version();
    InvoiceRequest first = createRequest("i1", false).build();
    runCommand(Invoices.CREATE, first);
    sendEvent("late", 500);
    long secondEndMillis = day.toEpochMilli() + 10_800_000;
    runCommand(
        Invoices.CREATE,
        createRequest("disk", false)
            .setUsageBeforeMillis(secondEndMillis)
            .setUnitPrices(0, UnitPrice.newBuilder().setMeter("disk").setPrice("1"))
            .build());
    runCommand(
        Invoices.CREATE, createRequest("i2", true).setUsageBeforeMillis(secondEndMillis).build());
    waitUntilPaid();

    restoreVersion(version);
    sendEvent("late", 500);

    assertThat(runCommand(Invoices.CREATE, first).getTotal()).isEqualTo(1000);
  }

  @Test
  void replacementOfKeptInvoiceBillsResentEventOnce() {
    collectionResult = CollectionResult.COLLECTION_RESULT_DECLINED;
    long version =
        submitWrite(Usage.newWrite(ORG, "disk", UsageEvent.of("disk", 7, day))).version();
    sendEvent("e1", 1000);
    runCommand(
        Invoices.CREATE,
        createRequest("disk", false)
            .setUnitPrices(0, UnitPrice.newBuilder().setMeter("disk").setPrice("1"))
            .build());
    runCommand(Invoices.CREATE, createRequest("declined", true).build());
    waitUntil(() -> listInvoices().get(0).getStatus() == Invoice.Status.STATUS_OPEN);
    restoreVersion(version);
    sendEvent("e1", 1000);

    runCommand(Invoices.VOID, "declined");

    assertThat(runCommand(Invoices.CREATE, createRequest("replacement", false).build()).getTotal())
        .isEqualTo(1000);
    assertThat(listEventIds("replacement")).containsExactly("e1");
  }

  /** The kept invoice has billed the job's run, but not the meter {@code disk}. */
  @Test
  void earlierPeriodHasOnlyRepeatedUsageThatKeptInvoiceLacks() {
    runCommand(Organizations.PAUSE, Empty.INSTANCE);
    long version =
        putJob(
            createSetupJob(day)
                .setEvent(EventAction.newBuilder().setMeter("api").setQuantity("5")));
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntil(() -> readSetupJob().getRunCount() == 1);
    Write<Empty> diskEvent = Usage.newWrite(ORG, "disk", UsageEvent.of("disk", 70, day));
    submitWrite(diskEvent);
    submitWrite(Usage.newWrite(ORG, "next", UsageEvent.of("api", 30, day.plusSeconds(7200))));
    runCommand(
        Invoices.CREATE,
        createRequest("kept", true).setUsageBeforeMillis(day.toEpochMilli() + 10_800_000).build());
    waitUntilPaid();
    restoreVersion(version);
    submitWrite(diskEvent);
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntil(() -> readSetupJob().getRunCount() == 1);

    InvoiceRequest.Builder request = createRequest("earlier", false);
    request.addUnitPricesBuilder().setMeter("disk").setPrice("1");

    assertThat(runCommand(Invoices.CREATE, request.build()).getTotal()).isEqualTo(70);
  }

  @Test
  void repetitionOfRemovedInvoiceKeepsItsUsageInSecondRestore() {
    long version = sendEvent("e1", 100).version();
    InvoiceRequest first = createRequest("i1", false).build();
    runCommand(Invoices.CREATE, first);
    runCommand(
        Invoices.CREATE,
        createRequest("i2", false).setUsageBeforeMillis(day.toEpochMilli() + 10_800_000).build());
    runCommand(Invoices.PAY, "i2");
    restoreVersion(version);
    runCommand(Invoices.CREATE, first);
    runCommand(Invoices.PAY, "i1");

    restoreVersion(version);

    assertThat(runCommand(Invoices.CREATE, first.toBuilder().setId("i3").build()).getTotal())
        .isZero();
  }

  @Test
  void resentCollectStartsNoSecondCollection() {
    collectionResult = CollectionResult.COLLECTION_RESULT_DECLINED;
    sendEvent("e1", 5);
    runCommand(Invoices.CREATE, createRequest("i1", false).build());
    Write<Invoice> collect = Write.of(ORG, RequestId.of("collect"), Invoices.COLLECT, "i1");
    submitWrite(collect);
    waitUntil(() -> listInvoices().get(0).getStatus() == Invoice.Status.STATUS_OPEN);

    restoreVersion(2);

    assertThat(submitWrite(collect).status()).isEqualTo(WriteResult.Status.DUPLICATE);
    assertThat(listInvoices().get(0).getCollectionCount()).isOne();
  }

  /** With a late event, the line of the kept invoice spans the period of the removed one. */
  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void removedInvoiceGetsItsUsageAgain(long lateQuantity) {
    for (int hour = 0; hour < 60; hour += 4) {
      Instant time = day.plus(hour, ChronoUnit.HOURS);
      submitWrite(Usage.newWrite(ORG, "e" + hour, UsageEvent.of("api", hour < 10 ? 100 : 1, time)));
    }
    long version = readVersion();
    InvoiceRequest first =
        createRequest("i1", false)
            .setUsageBeforeMillis(day.plus(10, ChronoUnit.HOURS).toEpochMilli())
            .build();
    runCommand(Invoices.CREATE, first);
    if (lateQuantity != 0) {
      sendEvent("late", lateQuantity);
    }
    runCommand(
        Invoices.CREATE,
        createRequest("i2", true)
            .setUsageBeforeMillis(day.plus(30, ChronoUnit.HOURS).toEpochMilli())
            .build());
    waitUntilPaid();

    restoreVersion(version);

    assertThat(runCommand(Invoices.CREATE, first).getTotal()).isEqualTo(300);
    assertThat(readUsage()).containsExactly(312L, 7 - lateQuantity);
  }

  /** The second restore finds the job unchanged. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void runThatAnUndoneEditHasMovedNeedsConfirmation(int restoreCount) {
    runCommand(Organizations.PAUSE, Empty.INSTANCE);
    runCommand(Jobs.PUT, createSetupJob(day.plus(4, ChronoUnit.DAYS)).build());
    runCommand(Jobs.PUT, createSetupJob(day).build());
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntilPaid();

    for (int index = 0; index < restoreCount; index++) {
      restoreVersion(2);
    }
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    cluster.advanceClock(Duration.ofDays(1));
    waitUntil(() -> readSetupJob().getFailureCount() + readSetupJob().getRunCount() > 0);

    assertThat(readSetupJob().getLastError())
        .contains("confirmation_required", "a restore has changed");
    assertThat(listInvoices()).hasSize(1);
  }

  /** The second restore removes the confirmation. */
  @Test
  void runOfRevivedJobNeedsConfirmationIfAnotherInvoiceMayReplaceIt() {
    runCommand(Organizations.PAUSE, Empty.INSTANCE);
    runCommand(Jobs.PUT, createSetupJob(day).build());
    cluster.advanceClock(Duration.ofSeconds(1));
    runCommand(Jobs.CANCEL, "setup");
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    runCommand(Invoices.CREATE, createSetupJob(day).getInvoiceBuilder().setId("manual").build());
    waitUntilPaid();

    for (int index = 0; index < 2; index++) {
      restoreVersion(2);
      runCommand(Organizations.RESUME, Empty.INSTANCE);
      waitUntil(() -> readSetupJob().getFailureCount() + readSetupJob().getRunCount() > 0);
      assertThat(readSetupJob().getLastError()).contains("confirmation_required");

      runCommand(
          Invoices.CREATE,
          InvoiceRequest.newBuilder().setId("setup-" + day + "_").setCurrency("USD").build());
      runCommand(Jobs.RETRY, "setup");
      waitUntil(() -> readSetupJob().getRunCount() == 1);
    }

    assertThat(listInvoices()).extracting(Invoice::getTotal).containsExactly(0L, 4900L);
  }

  @Test
  void futureRunNeedsConfirmationIfAnUndoneEditHasMovedItsFeeToAnInvoice() {
    Instant runTime = day.plus(5, ChronoUnit.DAYS);
    runCommand(Jobs.PUT, createSetupJob(runTime).build());
    cluster.advanceClock(Duration.ofSeconds(1));
    runCommand(Jobs.PUT, createSetupJob(runTime.plus(30, ChronoUnit.DAYS)).build());
    runCommand(Invoices.CREATE, createSetupJob(day).getInvoiceBuilder().setId("manual").build());
    waitUntilPaid();

    restoreVersion(1);
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    cluster.advanceClock(Duration.ofDays(3));

    waitUntil(() -> readSetupJob().getFailureCount() + readSetupJob().getRunCount() > 0);
    assertThat(readSetupJob().getLastError()).contains("confirmation_required");
  }

  @Test
  void runOfRevivedJobNeedsConfirmationIfAnotherJobHasChargedItsFee() {
    runCommand(Organizations.PAUSE, Empty.INSTANCE);
    runCommand(Jobs.PUT, createSetupJob(day).build());
    runCommand(Jobs.PUT, createSetupJob(day).setId("plan").build());
    cluster.advanceClock(Duration.ofSeconds(1));
    runCommand(Jobs.CANCEL, "setup");
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntilPaid();

    restoreVersion(3);
    runCommand(Organizations.RESUME, Empty.INSTANCE);

    waitUntil(() -> readSetupJob().getFailureCount() + readSetupJob().getRunCount() > 0);
    assertThat(readSetupJob().getLastError()).contains("confirmation_required");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void webhookThatWasSentAfterAnUndoneEditIsParked(boolean movesRun) {
    Instant runTime = day.plus(4, ChronoUnit.DAYS).plusSeconds(3600);
    runCommand(Jobs.PUT, createSetupJob(runTime).setWebhookPayloadJson("100").build());
    cluster.advanceClock(Duration.ofSeconds(1));
    runCommand(
        Jobs.PUT,
        createSetupJob(runTime.minusSeconds(movesRun ? 60 : 0))
            .setWebhookPayloadJson(movesRun ? "100" : "150")
            .build());
    cluster.advanceClock(Duration.between(Instant.now(), runTime));
    waitUntil(() -> jobWebhooks.size() == 1 && listDeliveries().isEmpty());

    restoreVersion(1);
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntil(() -> jobWebhooks.size() > 1 || hasParkedDelivery());

    assertThat(jobWebhooks).hasSize(1);
    runCommand(Deliveries.RETRY, listDeliveries().get(0).getId());
    waitUntil(() -> jobWebhooks.size() == 2);
  }

  /** Returns the version of the write, whose time differs from that of the previous one. */
  private long putJob(JobDefinition.Builder job) {
    cluster.advanceClock(Duration.ofSeconds(1));
    return submitWrite(Write.of(ORG, RequestId.random(), Jobs.PUT, job.build())).version();
  }

  private void cancelSetupJob() {
    cluster.advanceClock(Duration.ofSeconds(1));
    runCommand(Jobs.CANCEL, "setup");
  }

  private void assertRunNeedsConfirmation() {
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    cluster.advanceClock(Duration.ofHours(2));
    waitUntil(() -> readSetupJob().getFailureCount() + readSetupJob().getRunCount() > 0);

    assertThat(readSetupJob().getLastError()).contains("confirmation_required");
    assertThat(listInvoices()).extracting(Invoice::getId).containsExactly("manual");
  }

  @Test
  void secondRestoreKeepsTheRecordOfACancellation() {
    JobDefinition.Builder job = createSetupJob(Instant.now().plusSeconds(3600));
    long createdVersion = putJob(job);
    job.getInvoiceBuilder().getLinesBuilder(0).setDescription("edited");
    long editedVersion = putJob(job);
    cancelSetupJob();
    createFeeInvoice("manual", true);

    restoreVersion(editedVersion);
    restoreVersion(createdVersion);

    assertRunNeedsConfirmation();
  }

  @Test
  void jobThatARestoreHasRemovedCountsAsCancelled() {
    sendEvent("e1", 5);
    long createdVersion = putJob(createSetupJob(Instant.now().plusSeconds(3600)));
    restoreVersion(1);
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    createFeeInvoice("manual", true);

    restoreVersion(createdVersion);

    assertRunNeedsConfirmation();
  }

  @Test
  void runWhoseInvoiceWasRemovedNeedsConfirmationIfAKeptOneMayReplaceIt() {
    JobDefinition.Builder job = createSetupJob(Instant.now().plusSeconds(3600));
    long createdVersion = putJob(job);
    job.getInvoiceBuilder().setCollect(false);
    putJob(job);
    cluster.advanceClock(Duration.ofHours(2));
    waitUntil(() -> listInvoices().size() == 1);
    long restoredVersion = restoreVersion(createdVersion).position().version();
    cancelSetupJob();
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    createFeeInvoice("manual", true);

    restoreVersion(restoredVersion);

    assertRunNeedsConfirmation();
  }

  /** The first restore removes the job that has sent the webhook. */
  @ParameterizedTest
  @CsvSource({"setup, 2", "replacement, 1", "replacement, 2"})
  void webhookThatAnUndoneJobHasSentIsParked(String senderId, int restoreCount) {
    sendEvent("e1", 5);
    Instant runTime = Instant.now().plusSeconds(3600);
    long createdVersion = putJob(createSetupJob(runTime).setWebhookPayloadJson("1"));
    if (!senderId.equals("setup")) {
      cancelSetupJob();
    }
    putJob(createSetupJob(runTime.plusSeconds(1)).setId(senderId).setWebhookPayloadJson("1"));
    cluster.advanceClock(Duration.ofHours(2));
    waitUntil(() -> jobWebhooks.size() == 1 && listDeliveries().isEmpty());

    if (restoreCount == 2) {
      restoreVersion(1);
    }
    restoreVersion(createdVersion);
    runCommand(Organizations.RESUME, Empty.INSTANCE);
    waitUntil(() -> jobWebhooks.size() > 1 || hasParkedDelivery());

    assertThat(jobWebhooks).hasSize(1);
  }

  private boolean hasParkedDelivery() {
    return listDeliveries().stream()
        .anyMatch(delivery -> delivery.getStatus() == WorkStatus.WORK_STATUS_PARKED);
  }

  private List<Delivery> listDeliveries() {
    return runQuery(Deliveries.LIST, PageRequest.newBuilder().setLimit(100).build())
        .requireValue()
        .getDeliveriesList();
  }

  @Test
  void undoneRunOfLargeJobPausesAndIsReported() {
    JobDefinition.Builder job = createSetupJob(day);
    job.getInvoiceBuilder().getLinesBuilder(0).setDescription("x".repeat(600));
    long version = submitWrite(Write.of(ORG, RequestId.random(), Jobs.PUT, job.build())).version();
    waitUntilPaid();

    Restoration restoration = restoreVersion(version);

    assertThat(restoration.isPaused()).isTrue();
    List<Difference> differences = new ArrayList<>(List.of(restoration.difference()));
    history
        .scanChanges(
            ORG,
            ChangeRange.ofVersionsAfter(restoration.position().version() - 1),
            change -> differences.add(Difference.ofEntries(change.listEntries())))
        .join();
    assertThat(differences)
        .flatExtracting(Difference::jobs)
        .extracting(item -> item.before().getRunCount() + " to " + item.after().getRunCount())
        .containsExactly("1 to 0", "1 to 0");
  }

  @Test
  void staleRestoreHoldsOtherWritesUntilTheNextOne() {
    sendEvent("e1", 1);
    sendEvent("e2", 2);
    List<String> codes = new ArrayList<>();

    Restoration.restoreOrganization(
            history,
            write -> {
              codes.add(sendEvent("concurrent-" + codes.size(), 4).errorCode());
              return replica.submit(write, Duration.ofSeconds(60));
            },
            ORG,
            PastPoint.ofVersion(1))
        .join();

    assertThat(codes).startsWith("").endsWith(ErrorCodes.RESTORING);
    assertThat(sendEvent("concurrent-0", 4).status()).isEqualTo(WriteResult.Status.SAVED);
    assertThat(readUsage()).containsExactly(5L, 5L);
  }

  @Test
  void transactionRecordsTheOldValueOfAnUncachedEntry() {
    String largeValue = '"' + "x".repeat(1 << 20) + '"';
    runCommand(Transactions.APPLY, createPut(largeValue));
    // A handoff leaves the value in a page that the successor has not cached.
    Replica successor =
        cluster.addReplica(builder -> builder.addApplication(Ledger.newApplication()));
    cluster.stop(replica);
    successor.submit(ORG, RequestId.random(), Transactions.APPLY, createPut("1")).join();
    List<EntryChange> entries = new ArrayList<>();

    cluster
        .getHistoryReader()
        .scanChanges(
            ORG, ChangeRange.ofVersionsAfter(1), change -> entries.addAll(change.listEntries()))
        .join();

    assertThat(entries).singleElement().matches(EntryChange::isOldValueKnown);
  }

  private static TransactionRequest createPut(String json) {
    return TransactionRequest.newBuilder()
        .addOperations(EntryOperation.newBuilder().setName("large").setPutJson(json))
        .build();
  }
}
