package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.Replica;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that a client has prepared or sent before the restore of an export. */
@Tag("slow")
@Timeout(120)
class RestoredRequestTest extends RestoreFixture {
  private static final String INVOICE_PATH = "/v1/orgs/acme/invoices/i1";
  private static final String TRANSACTIONS_PATH = "/v1/orgs/acme/transactions";
  private static final String ADMIN_TOKEN = "test-admin-token";

  private static final WebhookHandler DECLINING_PROVIDER =
      new WebhookHandler() {
        @Override
        public CompletionStage<CollectionAnswer> collectInvoice(Outbox.Delivery<Webhook> delivery) {
          return CompletableFuture.completedStage(
              CollectionAnswer.newBuilder()
                  .setResult(CollectionResult.COLLECTION_RESULT_DECLINED)
                  .build());
        }

        @Override
        public CompletionStage<Empty> sendJobWebhook(Outbox.Delivery<Webhook> delivery) {
          return CompletableFuture.completedStage(Empty.INSTANCE);
        }
      };

  private final Instant startTime =
      Instant.now().truncatedTo(ChronoUnit.HOURS).minus(3, ChronoUnit.HOURS);

  @Test
  void failsConditionOnLostVersion() throws Exception {
    source.startReplica();
    putPlan(source, "exported");
    exportSource();
    long lostVersion = putPlan(source, "lost");
    expectJson(0, importBackup());

    assertConditionFailsAfterOtherWrite(lostVersion);
  }

  @Test
  void failsConditionOnVersionBeforeFinalExport() throws Exception {
    source.startReplica();
    putPlan(source, "first");
    long exportedVersion = putPlan(source, "exported");
    exportSource();
    expectJson(0, target.runCommand("import", "--json", "--final-export", backup.toString()));

    assertConditionFailsAfterOtherWrite(exportedVersion);
  }

  private void assertConditionFailsAfterOtherWrite(long sourceVersion) throws Exception {
    target.startReplica();
    putPlan(target, "other");

    JsonNode response =
        target.requestJson(
            "POST",
            TRANSACTIONS_PATH,
            "conditional",
            "{'conditions':[{'name':'plan','entry_version':%d}],'operations':[{'type':'delete','name':'plan'}]}"
                .formatted(sourceVersion));

    assertThat(response.path("code").asText())
        .as("the result of a condition on a version of the source: %s", response)
        .isEqualTo("condition_failed");
  }

  @Test
  void appliesUndoneWriteThatIsResentAfterImport() throws Exception {
    source.startReplica(DECLINING_PROVIDER, Replica.newBuilder().setAdminToken(ADMIN_TOKEN));
    String path = "/v1/orgs/acme/transactions";
    String addition = "{'operations':[{'type':'add','name':'credit','amount':5}]}";
    source.requestJson("POST", path, "kept", addition);
    source.requestJson("POST", path, "undone", addition);
    expectJson(
        0,
        source.runCommand(
            "restore", "--at-version=1", "--admin-token=" + ADMIN_TOKEN, "--json", "acme"));
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();

    for (String key : List.of("kept", "undone", "undone")) {
      target.requestJson("POST", path, key, addition);
    }

    assertThat(target.requestJson("GET", "/v1/orgs/acme/entries/credit", "").path("value").asInt())
        .isEqualTo(10);
  }

  @Test
  void billsEventOfKeptInvoiceOnceIfResentAfterImport() throws Exception {
    source.startReplica(DECLINING_PROVIDER, Replica.newBuilder().setAdminToken(ADMIN_TOKEN));
    sendEvent(source, "first", 1000, 0);
    createUsageInvoice(source, 1);
    sendEvent(source, "late", 500, 0);
    sendEvent(source, "next", 30, 1);
    createUsageInvoice(source, 2);
    source.requestJson("POST", "/v1/orgs/acme/invoices/i2/pay", "pay", "");
    expectJson(
        0,
        source.runCommand(
            "restore", "--at-version=1", "--admin-token=" + ADMIN_TOKEN, "--json", "acme"));
    // The export has this id twice: undone and saved.
    sendEvent(source, "next", 30, 1);
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();

    for (int attempt = 0; attempt < 2; attempt++) {
      sendEvent(target, "late", 500, 0);
      sendEvent(target, "next", 30, 1);
    }

    assertThat(createUsageInvoice(target, 1).required("total").asInt()).isEqualTo(1000);
    JsonNode usage = target.requestJson("GET", "/v1/orgs/acme/usage", "");
    assertThat(usage.requiredAt("/meters/calls/total").asInt()).isEqualTo(1530);
    assertThat(usage.requiredAt("/meters/calls/unbilled").asInt()).isZero();
  }

  @Test
  void countsRetryOnceAfterImportIfOnlyItsResendIsUndone() throws Exception {
    source.startReplica(DECLINING_PROVIDER, Replica.newBuilder().setAdminToken(ADMIN_TOKEN));
    sendEvent(source, "first", 1000, 0);
    sendEvent(source, "retried", 500, 0);
    restoreSource(1);
    sendEvent(source, "retried", 500, 0);
    restoreSource(2);
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();

    sendEvent(target, "retried", 500, 0);

    JsonNode usage = target.requestJson("GET", "/v1/orgs/acme/usage", "");
    assertThat(usage.requiredAt("/meters/calls/total").asInt()).isEqualTo(1500);
  }

  @Test
  void answersRetryOfAppliedDebitWhoseResendWasRejected() throws Exception {
    source.startReplica(DECLINING_PROVIDER, Replica.newBuilder().setAdminToken(ADMIN_TOKEN));
    String body = "{'operations':[{'type':'add','name':'credit','amount':%d,'min':0}]}";
    source.requestJson("POST", TRANSACTIONS_PATH, "first", body.formatted(10));
    source.requestJson("POST", TRANSACTIONS_PATH, "second", body.formatted(90));
    source.requestJson("POST", TRANSACTIONS_PATH, "debit", body.formatted(-70));
    restoreSource(1);
    JsonNode rejection =
        source.requestJson("POST", TRANSACTIONS_PATH, "debit", body.formatted(-70));
    assertThat(rejection.path("code").asText()).isEqualTo("condition_failed");
    restoreSource(3);

    JsonNode answer = source.requestJson("POST", TRANSACTIONS_PATH, "debit", body.formatted(-70));

    assertThat(answer.path("code").asText()).as("error code of the retry").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-70, -71})
  void importsAppliedDebitBesideRejectedResend(int resentAmount) throws Exception {
    source.startReplica(DECLINING_PROVIDER, Replica.newBuilder().setAdminToken(ADMIN_TOKEN));
    String body = "{'operations':[{'type':'add','name':'credit','amount':%d,'min':0}]}";
    source.requestJson("POST", TRANSACTIONS_PATH, "first", body.formatted(10));
    source.requestJson("POST", TRANSACTIONS_PATH, "second", body.formatted(90));
    source.requestJson("POST", TRANSACTIONS_PATH, "debit", body.formatted(-70));
    restoreSource(1);
    source.requestJson("POST", TRANSACTIONS_PATH, "debit", body.formatted(resentAmount));
    restoreSource(3);
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();

    JsonNode answer = target.requestJson("POST", TRANSACTIONS_PATH, "debit", body.formatted(-70));
    JsonNode other = target.requestJson("POST", TRANSACTIONS_PATH, "debit", body.formatted(-71));

    assertThat(answer.path("code").asText()).as("error code of the retry").isEmpty();
    assertThat(other.path("code").asText())
        .isEqualTo(resentAmount == -71 ? "condition_failed" : "id_conflict");
    assertThat(target.requestJson("GET", "/v1/orgs/acme/entries/credit", "").path("value").asInt())
        .isEqualTo(30);
  }

  @Test
  void billsEventOfKeptInvoiceOnceIfTwoRestoresUndidItBeforeImport() throws Exception {
    source.startReplica(DECLINING_PROVIDER, Replica.newBuilder().setAdminToken(ADMIN_TOKEN));
    sendEvent(source, "first", 1000, 0);
    createUsageInvoice(source, 1);
    sendEvent(source, "late", 500, 0);
    sendEvent(source, "next", 30, 1);
    createUsageInvoice(source, 2);
    source.requestJson("POST", "/v1/orgs/acme/invoices/i2/pay", "pay", "");
    restoreSource(1);
    sendEvent(source, "late", 500, 0);
    // The version of the first restore.
    restoreSource(7);
    exportSource();
    expectJson(0, importBackup());
    target.startReplica();

    sendEvent(target, "late", 500, 0);

    assertThat(createUsageInvoice(target, 1).required("total").asInt()).isEqualTo(1000);
  }

  private void restoreSource(int version) throws Exception {
    expectJson(
        0,
        source.runCommand(
            "restore",
            "--at-version=" + version,
            "--admin-token=" + ADMIN_TOKEN,
            "--json",
            "acme"));
  }

  private void sendEvent(TestDeployment deployment, String id, int quantity, int hour)
      throws Exception {
    deployment.requestJson(
        "POST",
        "/v1/events",
        id,
        "{'events':[{'org':'acme','id':'%s','meter':'calls','quantity':%d,'timestamp':'%s'}]}"
            .formatted(id, quantity, startTime.plus(hour, ChronoUnit.HOURS)));
  }

  private JsonNode createUsageInvoice(TestDeployment deployment, int endHour) throws Exception {
    return deployment.requestJson(
        "POST",
        "/v1/orgs/acme/invoices",
        "create-" + endHour,
        "{'id':'i%d','currency':'USD','usage':{'before':'%s','unit_prices':{'calls':1}}}"
            .formatted(endHour, startTime.plus(endHour, ChronoUnit.HOURS)));
  }

  @Test
  void exportsIdOfCollectionThatRestoreHasKept() throws Exception {
    source.startReplica(DECLINING_PROVIDER, Replica.newBuilder().setAdminToken(ADMIN_TOKEN));
    source.requestJson(
        "POST", "/v1/orgs/acme/invoices", "{'id':'i1','currency':'USD','lines':[{'amount':5}]}");
    assertThat(sendCollect(source)).isOne();
    waitUntil(
        () -> source.requestJson("GET", INVOICE_PATH, "").path("status").asText().equals("open"));
    expectJson(
        0,
        source.runCommand(
            "restore", "--at-version=1", "--admin-token=" + ADMIN_TOKEN, "--json", "acme"));
    assertThat(sendCollect(source)).isOne();

    exportSource();
    expectJson(0, importBackup());
    target.startReplica(DECLINING_PROVIDER);

    assertThat(sendCollect(target)).as("the collections after the import").isOne();
  }

  /**
   * Sends {@code collect} with a constant idempotency key, and returns the invoice's collection
   * count.
   */
  private static int sendCollect(TestDeployment deployment) throws Exception {
    deployment.requestJson("POST", INVOICE_PATH + "/collect", "collect", "");
    return deployment.requestJson("GET", INVOICE_PATH, "").requiredAt("/collection/count").asInt();
  }

  /** Returns the entry's new version. */
  private static long putPlan(TestDeployment deployment, String plan) throws Exception {
    deployment.requestJson(
        "POST",
        TRANSACTIONS_PATH,
        plan,
        "{'operations':[{'type':'put','name':'plan','value':'%s'}]}".formatted(plan));
    JsonNode entry = deployment.requestJson("GET", "/v1/orgs/acme/entries/plan", "");
    assertThat(entry.required("value").asText()).isEqualTo(plan);
    return entry.required("entry_version").asLong();
  }
}
