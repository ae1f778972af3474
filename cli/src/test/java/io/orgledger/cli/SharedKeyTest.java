package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Namespace;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.Query;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StateView;
import io.orgledger.api.StoreWriter;
import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.format1.Format1Audit;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.EventAction;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.webhook.Deliveries;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The ledger beside an application, on the keys of an export of format 1: {@code ledger}, {@code
 * application}, {@code both} and {@code erased}. Their import keeps the stored names of format 1.
 */
@Timeout(60)
@Tag("slow")
class SharedKeyTest {
  private static final Instant FAR_FUTURE = Instant.parse("2100-01-01T00:00:00Z");
  private static final PageRequest PAGE = PageRequest.newBuilder().setLimit(100).build();
  private static final List<String> APPLICATION_NAMES =
      List.of(
          "\0l",
          "balance",
          "email",
          "invoice/1",
          "job",
          "max_seats",
          "members",
          "mode",
          "number",
          "quota");

  /** Every name that the ledger uses on the keys of the export. */
  private static final List<String> LEDGER_NAMES =
      List.of(
          "M",
          "N",
          "ecredit",
          "i0000000000000001",
          "jrenewal",
          "mapi_calls",
          "mimported",
          "mstorage",
          "nfirst",
          "q09api_calls801e8001",
          "\0lmapi_calls");

  private static final Outbox<String, Empty> MAIL =
      Outbox.of("mail", Codec.STRING, Codec.EMPTY, (transaction, id, message, answer) -> {});

  private volatile Consumer<Transaction> script = transaction -> {};
  private final Command<Empty, Empty> scriptCommand =
      Command.of(
          "script",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            script.accept(transaction);
            return none;
          });

  @TempDir Path directory;
  private TestDeployment deployment;
  private Replica replica;

  @BeforeEach
  void startReplica() throws IOException {
    deployment = new TestDeployment(directory);
    expectJson(
        0,
        deployment.runCommand(
            "import",
            "--json",
            "--final-export",
            "--allow-unverified",
            DamagedExportTest.FORMAT_1_EXPORT.toString()));
    replica =
        Replica.newBuilder()
            .setStore(deployment.getLocation())
            .addApplication(Ledger.newApplication())
            .addCommand(scriptCommand)
            .addOutbox(MAIL, delivery -> new CompletableFuture<>())
            .build();
    replica.start();
  }

  @AfterEach
  void stopReplica() throws IOException {
    replica.close();
    deployment.close();
  }

  @Test
  void opensEachKeyOfFormat1Whole() {
    for (String key : List.of("ledger", "both")) {
      assertLedgerIsIntact(key);
    }
    assertThat(listNames("ledger")).isEmpty();
    assertThat(listNames("both")).isEqualTo(APPLICATION_NAMES);
    assertThat(listNames("application")).containsAll(APPLICATION_NAMES).contains("M", "N");
    assertThat(listWorkIds("ledger")).isEmpty();
    assertThat(listWorkIds("both")).containsExactly("reminder", "welcome");
    assertThat(listWorkIds("application")).containsExactly("reminder", "renewal", "welcome");
    assertThat(query("application", Usage.READ, Empty.INSTANCE).meters()).isEmpty();
    assertThat(submit("erased", Invoices.CREATE, newInvoice().build()).getNumber()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger", "both"})
  void applicationChangesNothingOfTheLedger(String key) {
    write(key, transaction -> LEDGER_NAMES.forEach(name -> transaction.add(name, 9)));
    write(
        key,
        transaction -> transaction.setTimer("renewal", FAR_FUTURE, scriptCommand, Empty.INSTANCE));
    assertLedgerIsIntact(key);
    for (String name : LEDGER_NAMES) {
      assertThat(this.<Long>read(key, view -> view.getLong(name))).as(name).isEqualTo(9);
    }

    String webhookId = query(key, Invoices.GET, "first").getCollectionId();
    write(key, transaction -> assertThat(transaction.cancelOutboxEntry(webhookId)).isFalse());
    write(key, Transaction::clear);

    assertThat(listNames(key)).isEmpty();
    assertThat(listWorkIds(key)).isEmpty();
    assertThat(this.<Boolean>read(key, StateView::isPaused)).isTrue();
    assertLedgerIsIntact(key);
    InvoiceRequest.Builder request =
        newInvoice()
            .setUsageBeforeMillis(System.currentTimeMillis())
            .addUnitPrices(UnitPrice.newBuilder().setMeter("api_calls").setPrice("2"));
    var invoice = submit(key, Invoices.CREATE, request.build());
    assertThat(List.of(invoice.getNumber(), invoice.getTotal())).containsExactly(2L, 120L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"application", "both", "new"})
  void ledgerChangesNothingOfTheApplication(String key) throws Exception {
    if (key.equals("new")) {
      write(key, transaction -> APPLICATION_NAMES.forEach(name -> transaction.add(name, 5)));
      write(
          key,
          transaction ->
              transaction.setTimer("reminder", FAR_FUTURE, scriptCommand, Empty.INSTANCE));
    }
    List<String> entries = formatEntries(key);
    List<String> workIds = listWorkIds(key);

    for (String meter : List.of("ax_seats", "embers")) {
      submit(key, Usage.RECORD, UsageEvent.of(meter, 4, Instant.now()));
    }
    submit(key, Invoices.CREATE, newInvoice().setId("umber").build());
    write(key, transaction -> Entries.putEntry(transaction, "mail", "1"));
    submit(
        key,
        Jobs.PUT,
        JobDefinition.newBuilder()
            .setId("reminder")
            .setRunAtMillis(System.currentTimeMillis())
            .setEvent(EventAction.newBuilder().setMeter("embers").setQuantity("1"))
            .build());
    submit(key, Organizations.RESUME, Empty.INSTANCE);
    waitUntil(() -> query(key, Jobs.GET, "reminder").getRunCount() == 1);

    assertThat(query(key, Usage.READ, Empty.INSTANCE).meters().get("embers").total())
        .isEqualByComparingTo("5");
    assertThat(formatEntries(key)).isEqualTo(entries);
    assertThat(listWorkIds(key)).isEqualTo(workIds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"collect", "webhook"})
  void applicationOwnsOutboxEntryThatResemblesWebhookOfFormat1(String outboxName) {
    // Field 2 or 3 of a protobuf message, with one byte.
    String message = outboxName.equals("collect") ? "\22\1x" : "\32\1x";
    Outbox<String, Empty> outbox =
        Outbox.of(outboxName, Codec.STRING, Codec.EMPTY, (transaction, id, text, answer) -> {});
    String id = "msg_" + "0".repeat(32);

    try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
      writer.importKey("new", transaction -> transaction.enqueue(outbox, id, message)).join();
    }

    assertThat(listWorkIds("new")).containsExactly(id);
  }

  @Test
  void jobWhoseIdLooksQualifiedLeavesOtherTimersUnchanged() {
    String similarId = "\0orgledger/ledger/monthly";
    putJob("new", "monthly");
    putJob("new", similarId);

    submit("new", Jobs.CANCEL, similarId);

    assertThat(listLedgerTimerIds("new")).containsExactly("monthly");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\0orgledger/ledger/monthly", "\0orgledger/not a namespace/monthly"})
  void runsJobOfFormat1WhoseIdLooksQualified(String jobId) throws Exception {
    for (String key : List.of("alone", "beside other job")) {
      importFormat1Job(key, jobId);
    }
    putJob("beside other job", "monthly");
    Path file = directory.resolve("export.jsonl");
    assertThat(deployment.runCommand("export", file.toString()).exitCode()).isZero();

    try (var restored = new TestDeployment(directory.resolve("restored"))) {
      assertThat(restored.runCommand("import", "--final-export", file.toString()).exitCode())
          .isZero();
      restored.startReplica();
      restored.sendRequest("POST", "/v1/orgs/alone/resume", "");
      waitUntil(
          () ->
              restored.requestJson("GET", "/v1/orgs/alone/jobs", "").at("/jobs/0/run_count").asInt()
                  == 1);
    }
    for (String key : List.of("alone", "beside other job")) {
      submit(key, Organizations.RESUME, Empty.INSTANCE);
      waitUntil(() -> query(key, Jobs.GET, jobId).getRunCount() == 1);
    }
    assertThat(listLedgerTimerIds("beside other job")).containsExactly("monthly");
  }

  private void importFormat1Job(String key, String jobId) {
    Instant dueTime = Instant.now();
    Job job =
        Job.newBuilder()
            .setDefinition(createJobDefinition(jobId, dueTime))
            .setStatus(WorkStatus.WORK_STATUS_SCHEDULED)
            .setNextRunAtMillis(dueTime.toEpochMilli())
            .build();
    try (StoreWriter writer = StoreWriter.open(deployment.getLocation())) {
      writer
          .importKey(
              key,
              transaction -> {
                transaction.restoreFormat1Entry(new Entry("j" + jobId, job.toByteArray()));
                transaction.restoreTimer(
                    new Timer(jobId, dueTime, "job.fire", 1, new byte[0], 0, "", dueTime));
                Format1Audit.checkState(transaction);
              })
          .join();
    }
  }

  private void putJob(String key, String jobId) {
    submit(key, Jobs.PUT, createJobDefinition(jobId, FAR_FUTURE));
  }

  private static JobDefinition createJobDefinition(String jobId, Instant runTime) {
    return JobDefinition.newBuilder()
        .setId(jobId)
        .setRunAtMillis(runTime.toEpochMilli())
        .setEvent(EventAction.newBuilder().setMeter("seats").setQuantity("1"))
        .build();
  }

  private List<String> listLedgerTimerIds(String key) {
    return read(
        key,
        view ->
            view.callInNamespace(
                new Namespace("ledger"),
                () -> view.listTimers(NameRange.ALL, 100).stream().map(Timer::id).toList()));
  }

  @Test
  void erasingAnOrganizationRemovesTheApplicationsDataToo() {
    submit("both", Organizations.ERASE, Empty.INSTANCE);

    assertThat(listNames("both")).isEmpty();
    assertThat(listWorkIds("both")).isEmpty();
  }

  private void assertLedgerIsIntact(String key) {
    var meters = query(key, Usage.READ, Empty.INSTANCE).meters();
    assertThat(meters).containsOnlyKeys("api_calls", "imported", "storage");
    assertThat(meters.get("api_calls").total()).isEqualByComparingTo("60");
    assertThat(query(key, Invoices.GET, "first").getTotal()).isEqualTo(500);
    assertThat(query(key, Invoices.LIST, PAGE).getInvoicesCount()).isEqualTo(1);
    assertThat(query(key, Jobs.LIST, PAGE).getJobsList())
        .singleElement()
        .hasFieldOrPropertyWithValue("status", WorkStatus.WORK_STATUS_PAUSED);
    assertThat(query(key, Deliveries.LIST, PAGE).getDeliveriesCount()).isEqualTo(1);
    assertThat(query(key, Entries.LIST, PAGE).getEntriesList())
        .singleElement()
        .hasFieldOrPropertyWithValue("valueJson", "\"500\"");
  }

  private static InvoiceRequest.Builder newInvoice() {
    return InvoiceRequest.newBuilder()
        .setId("next")
        .setCurrency("USD")
        .addLines(InvoiceLine.getDefaultInstance());
  }

  private List<String> listNames(String key) {
    return read(key, view -> view.scan(NameRange.ALL, 100).stream().map(Entry::name).toList());
  }

  private List<String> formatEntries(String key) {
    return read(key, view -> view.scan(NameRange.ALL, 100)).stream()
        .map(entry -> entry.name() + Arrays.toString(entry.value()))
        .toList();
  }

  private List<String> listWorkIds(String key) {
    return read(
        key,
        view ->
            Stream.concat(
                    view.listTimers(NameRange.ALL, 100).stream().map(Timer::id),
                    view.listOutboxEntries(NameRange.ALL, 100).stream().map(OutboxEntry::id))
                .toList());
  }

  private <R> R read(String key, Function<StateView, R> function) {
    Codec<R> unusedCodec = Codec.of(value -> new byte[0], bytes -> null);
    Query<Empty, R> query =
        Query.of("read", 1, Codec.EMPTY, unusedCodec, (view, none) -> function.apply(view));
    return replica.getStoreReader().query(key, query, Empty.INSTANCE).join().requireValue();
  }

  private void write(String key, Consumer<Transaction> function) {
    script = function;
    submit(key, scriptCommand, Empty.INSTANCE);
  }

  private <I, R> R submit(String key, Command<I, R> command, I input) {
    return replica.submit(key, RequestId.random(), command, input).join().requireValue();
  }

  private <I, R> R query(String key, Query<I, R> query, I input) {
    return replica.query(key, query, input).join().requireValue();
  }
}
