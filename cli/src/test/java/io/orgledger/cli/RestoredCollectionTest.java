package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Empty;
import io.orgledger.api.Outbox.Delivery;
import io.orgledger.api.StoreWriter;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.LedgerOperations;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work that ran after an export, and runs again in the cluster that is restored from it. */
@Timeout(120)
@Tag("slow")
class RestoredCollectionTest {
  private static final String ORG = "/v1/orgs/acme";
  private static final String INVOICE =
      "{'id':'x','currency':'USD','lines':[{'amount':5}],'collect':%b}";

  private final Provider provider = new Provider();
  private final Instant eventTime = Instant.now().minusSeconds(7200);
  private final Instant runTime = eventTime.plusSeconds(3600);

  @TempDir Path directory;
  private TestDeployment source;
  private TestDeployment target;

  /** Charges once per webhook id, and repeats its first answer. */
  private static final class Provider implements WebhookHandler {
    final Map<String, Long> chargesById = new ConcurrentHashMap<>();
    final List<String> jobWebhookIds = new CopyOnWriteArrayList<>();
    volatile boolean statesAmount = true;
    volatile boolean losesAnswers;

    @Override
    public CompletionStage<CollectionAnswer> collectInvoice(Delivery<Webhook> delivery) {
      long amount =
          chargesById.computeIfAbsent(
              delivery.id(), id -> delivery.message().getInvoice().getTotal());
      if (losesAnswers) {
        return failedFuture(new IOException("connection reset"));
      }
      var answer = CollectionAnswer.newBuilder().setResult(CollectionResult.COLLECTION_RESULT_PAID);
      return completedFuture((statesAmount ? answer.setAmount(amount) : answer).build());
    }

    @Override
    public CompletionStage<Empty> sendJobWebhook(Delivery<Webhook> delivery) {
      jobWebhookIds.add(delivery.id());
      return completedFuture(Empty.INSTANCE);
    }
  }

  @BeforeEach
  void startSource() throws Exception {
    source = new TestDeployment(directory.resolve("source"));
    target = new TestDeployment(directory.resolve("target"));
    source.startReplica(provider);
    source.postEvent("other", "e", 1, eventTime);
  }

  @AfterEach
  void stopDeployments() throws IOException {
    source.close();
    target.close();
  }

  @Test
  void repeatsWebhookIdsWhateverTheInvoiceNumberAndThePayload() throws Exception {
    String job = "{'run_at':'" + runTime + "','action':{'type':'webhook','payload':%d}}";
    restoreTarget();
    source.requestJson("POST", ORG + "/invoices", INVOICE.formatted(true));
    source.requestJson("PUT", ORG + "/jobs/j", job.formatted(1));
    waitUntilPaid(source, "x");

    // The query only makes the idempotency key differ.
    long otherNumber =
        target
            .requestJson("POST", ORG + "/invoices?timeout_ms=9000", "{'id':'y','currency':'USD'}")
            .get("number")
            .asLong();
    assertThat(
            target
                .requestJson("POST", ORG + "/invoices", INVOICE.formatted(true))
                .get("number")
                .asLong())
        .isEqualTo(otherNumber + 1);
    target.requestJson("PUT", ORG + "/jobs/j", job.formatted(2));

    waitUntilPaid(target, "x");
    assertThat(provider.chargesById.values()).containsExactly(5L);
    waitUntil(() -> provider.jobWebhookIds.size() >= 2);
    assertThat(provider.jobWebhookIds).containsOnly(provider.jobWebhookIds.get(0));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void leavesUnpaidAJobInvoiceThatHasAnotherTotalAfterTheRestore(
      boolean statesAmount, boolean isOrgInBackup) throws Exception {
    provider.statesAmount = statesAmount;
    String invoiceId = "j-" + Instant.ofEpochMilli(runTime.toEpochMilli());
    String job =
        "{'run_at':'%s','action':{'type':'invoice','currency':'USD','collect':true,'usage':{'unit_prices':{'m':1}}}}"
            .formatted(runTime);
    if (isOrgInBackup) {
      source.postEvent("acme", "first", 700, eventTime);
    }
    restoreTarget();
    source.postEvent("acme", "first", 700, eventTime);
    source.requestJson("PUT", ORG + "/jobs/j", job);
    waitUntilPaid(source, invoiceId);

    target.postEvent("acme", "first", 700, eventTime);
    target.postEvent("acme", "late", 5000, eventTime);
    target.requestJson("PUT", ORG + "/jobs/j", job);

    assertThat(waitForAnswer(ORG, invoiceId)).isEqualTo("collecting");
    assertThat(provider.chargesById.values()).containsExactly(700L);
  }

  @Test
  void needsNoAmountForAnInvoiceThatIsInTheBackup() throws Exception {
    provider.statesAmount = false;
    source.requestJson("POST", ORG + "/invoices", INVOICE.formatted(false));
    restoreTarget();

    target.requestJson("POST", ORG + "/invoices/x/collect", "");

    waitUntilPaid(target, "x");
    assertThat(provider.chargesById.values()).containsExactly(5L);
  }

  @Test
  void resendsAnUnansweredIdThatIsInTheBackup() throws Exception {
    provider.losesAnswers = true;
    source.requestJson("POST", ORG + "/invoices", INVOICE.formatted(true));
    waitUntil(() -> !provider.chargesById.isEmpty());
    var timeoutMillis = new AtomicInteger(9000);
    waitUntil(
        () -> {
          String path = ORG + "/invoices/x/settle?timeout_ms=" + timeoutMillis.incrementAndGet();
          return source.sendRequest("POST", path, "{\"status\":\"declined\"}").contains("\"open\"");
        });
    restoreTarget();
    provider.losesAnswers = false;

    target.requestJson("POST", ORG + "/invoices/x/collect", "");

    waitUntilPaid(target, "x");
    assertThat(provider.chargesById.values()).containsExactly(5L);
  }

  @Test
  @ExpectedFailure(message = "number of webhook ids")
  void resendsUnansweredIdOfEarlierReleaseThatIsSettledInThePause() throws Exception {
    restoreTarget();
    var request = InvoiceRequest.newBuilder().setId("x").setCurrency("USD").setCollect(true);
    request.addLinesBuilder().setAmount(5);
    try (StoreWriter writer = StoreWriter.open(target.getLocation())) {
      writer
          .importKey(
              "acme",
              content -> {
                Organizations.PAUSE.execute(content, Empty.INSTANCE);
                // Earlier releases stored no collection record.
                Invoice invoice =
                    Invoices.CREATE.execute(content, request.build()).toBuilder()
                        .clearCollectionRecord()
                        .build();
                content.runInNamespace(
                    LedgerOperations.NAMESPACE,
                    () -> content.put(EntryNames.ofInvoice(1), Codecs.INVOICE, invoice));
              })
          .join();
    }
    target.requestJson("POST", ORG + "/invoices/x/settle", "{'status':'declined'}");

    assertThat(
            target
                .requestJson("POST", ORG + "/invoices/x/collect?confirm_not_charged=true", "")
                .get("collection")
                .get("count")
                .asInt())
        .as("number of webhook ids")
        .isEqualTo(1);
  }

  @Test
  void needsNoAmountAfterAnImportThatCreatesNothing() throws Exception {
    provider.statesAmount = false;
    expectJson(0, target.importText("{'org':'other','next_invoice_number':7}"));
    assertThat(target.runCommand("import", "--json", exportSource()).out())
        .containsPattern("\"created_orgs\" ?: ?0");
    target.startReplica(provider);

    target.requestJson("POST", ORG + "/invoices", INVOICE.formatted(true));

    assertThat(waitForAnswer(ORG, "x")).isEqualTo("paid");
  }

  @Test
  void needsTheAmountAtOnceAfterARestoreBesideARunningReplica() throws Exception {
    provider.statesAmount = false;
    String backup = exportSource();
    target.startReplica(provider);
    var restore =
        CompletableFuture.supplyAsync(() -> target.runCommand("import", "--json", backup));
    waitUntil(() -> target.sendRequest("GET", "/v1/orgs", "").contains("other"));

    target.requestJson("POST", "/v1/orgs/other/invoices", INVOICE.formatted(true));
    expectJson(0, restore.join());
    expectJson(0, target.runCommand("resume", "--json", "--all"));
    target.requestJson("POST", ORG + "/invoices", INVOICE.formatted(true));

    assertThat(waitForAnswer("/v1/orgs/other", "x")).isEqualTo("collecting");
    assertThat(waitForAnswer(ORG, "x")).isEqualTo("collecting");
  }

  @Test
  void needsNoAmountAfterAMigration() throws Exception {
    provider.statesAmount = false;
    expectJson(0, target.importText("{'org':'acme','next_invoice_number':7}"));
    target.startReplica(provider);

    target.requestJson("POST", ORG + "/invoices", INVOICE.formatted(true));

    waitUntilPaid(target, "x");
    assertThat(provider.chargesById.values()).containsExactly(5L);
  }

  @Test
  void reportsPauseThatErasureKeeps() throws Exception {
    expectJson(0, target.runCommand("import", "--json", exportSource()));
    target.startReplica(provider);

    assertThat(target.requestJson("DELETE", "/v1/orgs/other", "").get("paused").asBoolean())
        .isTrue();
    assertThat(target.requestJson("GET", "/v1/orgs/other", "").get("paused").asBoolean()).isTrue();
  }

  /** Returns the status of the target's invoice after the provider's answer. */
  private String waitForAnswer(String orgPath, String id) throws Exception {
    Callable<String> readStatus =
        () -> target.requestJson("GET", orgPath + "/invoices/" + id, "").get("status").asText();
    waitUntil(
        () ->
            target.sendRequest("GET", orgPath + "/deliveries", "").contains("amount_mismatch")
                || readStatus.call().equals("paid"));
    return readStatus.call();
  }

  private String exportSource() throws IOException {
    String backup = directory.resolve("backup.jsonl").toString();
    expectJson(0, source.runCommand("export", "--json", backup));
    return backup;
  }

  private void restoreTarget() throws IOException {
    expectJson(0, target.runCommand("import", "--json", exportSource()));
    target.startReplica(provider);
    expectJson(0, target.runCommand("resume", "--json", "--all"));
  }

  private static void waitUntilPaid(TestDeployment deployment, String id) throws Exception {
    waitUntil(() -> getStatus(deployment, id).equals("paid"));
  }

  private static String getStatus(TestDeployment deployment, String id) throws Exception {
    return deployment.requestJson("GET", ORG + "/invoices/" + id, "").get("status").asText();
  }
}
