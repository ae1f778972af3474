package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static io.orgledger.ledger.proto.CollectionResult.COLLECTION_RESULT_DECLINED;
import static io.orgledger.ledger.proto.CollectionResult.COLLECTION_RESULT_PAID;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox.Delivery;
import io.orgledger.ledger.proto.CollectionAnswer;
import io.orgledger.ledger.proto.CollectionResult;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.webhook.WebhookHandler;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pauses, declines and collections of "Restore from an export" in docs/recovery.md. */
@Timeout(60)
@Tag("slow")
class RestoreReconciliationTest extends RestoreFixture {
  /** Each has one invoice that is collecting in the backup, and is named after its history. */
  private static final List<String> EXPORTED_ORGS =
      List.of("pending", "paid", "declined", "declined-paid", "recollected", "recollected-early");

  /** These begin after the export. */
  private static final List<String> NEW_ORGS =
      List.of("new-pending", "new-paid", "new-paused", "new-recollected");

  private static final List<String> DECLINED_ORGS =
      List.of("declined", "declined-paid", "recollected", "recollected-early");
  private static final List<String> PAID_ORGS = List.of("paid", "declined-paid", "new-paid");
  private static final List<String> PENDING_ORGS =
      List.of(
          "pending",
          "recollected",
          "recollected-early",
          "new-pending",
          "new-paused",
          "new-recollected");
  private static final String INVOICE =
      "{'id':'x','currency':'USD','lines':[{'amount':5}],'metadata':{'customer':7},'collect':%b}";

  private final Provider provider = new Provider();

  /** Repeats the answer of a known webhook id. */
  private static final class Provider implements WebhookHandler {

    final Map<String, CollectionResult> resultsById = new ConcurrentHashMap<>();
    final List<String> chargedOrgs = new CopyOnWriteArrayList<>();
    volatile CollectionResult nextResult;

    @Override
    public synchronized CompletionStage<CollectionAnswer> collectInvoice(
        Delivery<Webhook> delivery) {
      CollectionResult result = resultsById.get(delivery.id());
      if (result == null) {
        result = nextResult;
        resultsById.put(delivery.id(), result);
        if (result == COLLECTION_RESULT_PAID) {
          chargedOrgs.add(delivery.key());
        }
      }
      return completedFuture(CollectionAnswer.newBuilder().setResult(result).setAmount(5).build());
    }

    @Override
    public CompletionStage<Empty> sendJobWebhook(Delivery<Webhook> delivery) {
      return completedFuture(Empty.INSTANCE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void chargesEachPendingCollectionOnceAndNoOther(boolean forgetsIds) throws Exception {
    runSource();
    if (forgetsIds) {
      provider.resultsById.clear();
    }
    provider.nextResult = COLLECTION_RESULT_PAID;

    expectJson(0, importBackup());
    target.startReplica(provider);
    repeatWrites();
    for (String org : PENDING_ORGS) {
      if (readStatus(target, org).equals("open")) {
        postCommand(target, org, "/invoices/x/collect", "");
      }
    }
    expectJson(0, target.runCommand("resume", "--json", "--all", "--except=new-paused"));

    for (String org : EXPORTED_ORGS) {
      waitUntil(() -> !readStatus(target, org).equals("collecting"));
    }
    waitUntil(() -> readStatus(target, "new-pending").equals("paid"));
    waitUntil(() -> !readStatus(target, "new-recollected").equals("collecting"));
    JsonNode recreated = readInvoice(target, "new-recollected");
    if (recreated.get("status").asText().equals("open")
        && recreated.at("/collection/count").asInt() < 2) {
      postCommand(target, "new-recollected", "/invoices/x/collect", "");
      waitUntil(() -> !readStatus(target, "new-recollected").equals("collecting"));
    }
    assertThat(provider.chargedOrgs)
        .containsExactlyInAnyOrder(
            "paid",
            "declined-paid",
            "new-paid",
            "pending",
            "recollected",
            "recollected-early",
            "new-pending",
            "new-recollected");
    for (String org : provider.chargedOrgs) {
      assertThat(readStatus(target, org)).as(org).isEqualTo("paid");
    }
    assertThat(readStatus(target, "declined")).isEqualTo("open");
    assertThat(readStatus(target, "new-paused")).isEqualTo("collecting");
  }

  private void runSource() throws Exception {
    source.startReplica(provider);
    for (String org : EXPORTED_ORGS) {
      createPendingInvoice(org);
    }
    // The operator repeats this decline too, as one that happened during the export.
    answerCollection("recollected-early", COLLECTION_RESULT_DECLINED);
    postCommand(source, "recollected-early", "/invoices/x/collect", "");
    exportSource();

    for (String org : NEW_ORGS) {
      createPendingInvoice(org);
    }
    answerCollection("declined", COLLECTION_RESULT_DECLINED);
    for (String org : List.of("declined-paid", "recollected", "new-recollected")) {
      answerCollection(org, COLLECTION_RESULT_DECLINED);
      postCommand(source, org, "/invoices/x/collect", "");
    }
    for (String org : PAID_ORGS) {
      answerCollection(org, COLLECTION_RESULT_PAID);
    }
    source.stopReplica();
  }

  private void repeatWrites() throws Exception {
    postCommand(target, "new-paused", "/pause", "");
    for (String org : NEW_ORGS) {
      postCommand(target, org, "/invoices", INVOICE.formatted(false));
    }
    for (String org : DECLINED_ORGS) {
      // Each decline was of the first collection.
      if (readInvoice(target, org).at("/collection/count").asInt() == 1) {
        postCommand(target, org, "/invoices/x/settle", "{'status':'declined'}");
      }
    }
    for (String org : PAID_ORGS) {
      if (readStatus(target, org).equals("collecting")) {
        postCommand(target, org, "/invoices/x/settle", "{'status':'paid'}");
      } else {
        postCommand(target, org, "/invoices/x/pay", "");
      }
    }
  }

  /** A pause keeps the collections pending without a backoff. */
  private void createPendingInvoice(String org) throws Exception {
    postCommand(source, org, "/pause", "");
    postCommand(source, org, "/invoices", INVOICE.formatted(true));
  }

  private void answerCollection(String org, CollectionResult result) throws Exception {
    provider.nextResult = result;
    postCommand(source, org, "/resume", "");
    waitUntil(() -> !readStatus(source, org).equals("collecting"));
    postCommand(source, org, "/pause", "");
  }

  private static void postCommand(TestDeployment deployment, String org, String path, String body)
      throws Exception {
    JsonNode answer =
        deployment.requestJson(
            "POST", "/v1/orgs/" + org + path, UUID.randomUUID().toString(), body);
    assertThat(answer.has("code")).as("%s", answer).isFalse();
  }

  private static String readStatus(TestDeployment deployment, String org) throws Exception {
    return readInvoice(deployment, org).get("status").asText();
  }

  private static JsonNode readInvoice(TestDeployment deployment, String org) throws Exception {
    return deployment.requestJson("GET", "/v1/orgs/" + org + "/invoices/x", "");
  }
}
