package io.orgledger.server;

import static io.orgledger.server.ApiClient.toJson;
import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.server.ApiClient.Answer;
import io.orgledger.server.MockProvider.Call;
import io.orgledger.server.MockProvider.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Collections that must not start, must not end as paid, or meet an operator's settlement. */
@Tag("slow")
class CollectionApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet("admin-token-for-tests");

  private final ApiClient api = FLEET.getClient(0);
  private final MockProvider provider = FLEET.getProvider();

  @Test
  void refusesDeclinedWhileTheProviderIsAnswering() {
    CompletableFuture<Reply> reply = startUnansweredCollection("flight");
    assertThat(declineInvoice("flight").expectProblem(409, "invalid_status")).contains("in flight");
    reply.complete(Reply.PAID);
    waitUntil(() -> getInvoice("flight").get("status").asText().equals("paid"));
    assertThat(provider.getCalls("flight")).hasSize(1);
  }

  /** Waits in real time, because the HTTP client's timeout does not follow the cluster's clock. */
  @Test
  void acceptsAnAnswerAfterTheTimeoutOfOtherWebhooks() {
    CompletableFuture<Reply> reply = startUnansweredCollection("slow");
    sendPost("slow", "/pause").expectStatus(200);
    reply.completeOnTimeout(Reply.PAID, 21, TimeUnit.SECONDS);
    waitUntil(() -> getInvoice("slow").get("status").asText().equals("paid"));
    assertThat(provider.getCalls("slow")).hasSize(1);
  }

  @Test
  void refusesDeclinedWhileAnEarlierAttemptIsOpenAndTheLatestHasFailed() {
    CompletableFuture<Reply> reply = startUnansweredCollection("overlap");
    provider.setBehavior("overlap", call -> Reply.ERROR);
    String id = provider.getCalls("overlap").get(0).webhookId();
    sendPost("overlap", "/deliveries/" + id + "/retry").expectStatus(200);
    waitUntil(() -> getLastError("overlap").contains("500"));
    declineInvoice("overlap").expectProblem(409, "invalid_status");
    reply.complete(Reply.PAID);
  }

  @Test
  void acceptsDeclinedOnceEveryAttemptHasFailed() {
    provider.setBehavior("failed", call -> Reply.ERROR);
    postInvoice("failed", 700, "USD").expectStatus(201);
    waitUntil(() -> getLastError("failed").contains("500"));
    Instant start = Instant.now();
    // A further attempt may be in flight at any one time.
    waitUntil(() -> declineInvoice("failed").response().statusCode() == 200);
    assertThat(Duration.between(start, Instant.now())).isLessThan(Duration.ofSeconds(25));
    assertThat(getInvoice("failed").get("status").asText()).isEqualTo("open");
  }

  @ParameterizedTest
  @CsvSource({
    "none, PAID_700_USD, paid",
    "collect, PAID_700_USD, paid",
    "pay, PAID_700_USD, paid",
    "void, PAID_700_USD, void",
    "none, PAID_700_EUR, open"
  })
  void recordsAPaymentThatArrivesAfterTheDecline(
      String nextAction, Reply lateReply, String expectedStatus) {
    String org = "late-" + nextAction + lateReply;
    CompletableFuture<Reply> reply = startUnansweredCollection(org);
    sendPost(org, "/pause").expectStatus(200);
    FLEET.getCluster().advanceClock(Duration.ofSeconds(31));
    declineInvoice(org).expectStatus(200);
    if (!nextAction.equals("none")) {
      String query = nextAction.equals("void") ? "?confirm_not_charged=true" : "";
      sendPost(org, "/invoices/a/" + nextAction + query).expectStatus(200);
    }

    reply.complete(lateReply);

    waitUntil(() -> !getInvoice(org).at("/collection/payments").isEmpty());
    JsonNode invoice = getInvoice(org);
    assertThat(invoice.get("status").asText()).isEqualTo(expectedStatus);
    assertThat(invoice.at("/collection/payments"))
        .isEqualTo(
            toJson(
                "[{'webhook_id':'%s','late':true,'amount':700,'currency':'%s'}]"
                    .formatted(
                        provider.getCalls(org).get(0).webhookId(),
                        lateReply == Reply.PAID_700_USD ? "USD" : "EUR")));
    assertThat(api.getJson("/v1/orgs/" + org + "/deliveries").get("deliveries")).isEmpty();
    if (expectedStatus.equals("open")) {
      sendPost(org, "/invoices/a/void").expectProblem(409, "confirmation_required");
      sendPost(org, "/invoices/a/void?confirm_not_charged=true").expectStatus(200);
    }
  }

  @ParameterizedTest
  @CsvSource({"5700, PAID_700_USD, 700 USD", "700, PAID_700_EUR, 700 EUR"})
  void leavesAnInvoiceUnpaidIfTheProviderChargedAnotherAmount(
      long total, Reply reply, String expectedCharge) {
    String org = "mismatch" + total;
    provider.setBehavior(org, call -> reply);
    postInvoice(org, total, "USD").expectStatus(201);
    waitUntil(() -> !getLastError(org).isEmpty());
    assertThat(getLastError(org)).contains("amount_mismatch", expectedCharge, total + " USD");
    assertThat(getInvoice(org).get("status").asText()).isEqualTo("collecting");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -500})
  void leavesAnInvoiceOpenIfThereIsNothingToCollect(long total) {
    String org = "nothing" + total;
    assertThat(postInvoice(org, total, "USD").expectStatus(201).get("status").asText())
        .isEqualTo("open");
    assertThat(sendPost(org, "/invoices/a/collect").expectProblem(409, "invalid_status"))
        .contains("nothing to collect");
    sendPost(org, "/invoices/a/void").expectStatus(200);
    assertThat(provider.getCalls(org)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UYW", "XAD", "ADP", "ZWR"})
  void acceptsCurrencyRegardlessOfJdk(String currency) {
    postInvoice(currency, 0, currency).expectStatus(201);
    api.sendWrite(
            "PUT",
            "/v1/orgs/" + currency + "/jobs/j",
            "{'cron':'@monthly','action':{'type':'invoice','currency':'" + currency + "'}}")
        .expectStatus(200);
  }

  @Test
  void refusesAnUnknownCurrency() {
    assertThat(postInvoice("currency", 5, "UDS").expectProblem(400, "invalid"))
        .contains("ISO 4217");
    api.sendWrite(
            "PUT",
            "/v1/orgs/currency/jobs/j",
            "{'cron':'@monthly','action':{'type':'invoice','currency':'UDS'}}")
        .expectProblem(400, "invalid");
  }

  @Test
  void usesNewWebhookIdsAfterAnErasure() {
    String job = "{'run_at':'2020-01-01T00:00:00Z','action':{'type':'webhook'}}";
    for (int round = 1; round <= 2; round++) {
      postInvoice("erased", 5, "USD").expectStatus(201);
      api.sendWrite("PUT", "/v1/orgs/erased/jobs/j", job).expectStatus(200);
      int expectedCount = 2 * round;
      waitUntil(() -> provider.getCalls("erased").size() >= expectedCount);
      api.sendRequest(
              "DELETE",
              "/v1/orgs/erased",
              "",
              "Authorization",
              "Bearer admin-token-for-tests",
              "Idempotency-Key",
              "erase" + round)
          .expectStatus(200);
    }
    assertThat(provider.getCalls("erased")).extracting(Call::webhookId).doesNotHaveDuplicates();
  }

  /** Returns the reply, for which the provider is waiting in its first attempt. */
  private CompletableFuture<Reply> startUnansweredCollection(String org) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    CompletableFuture<Call> firstCall = new CompletableFuture<>();
    provider.setBehavior(
        org,
        call -> {
          firstCall.complete(call);
          return reply.join();
        });
    postInvoice(org, 700, "USD").expectStatus(201);
    waitUntil(firstCall::isDone);
    return reply;
  }

  private Answer postInvoice(String org, long amount, String currency) {
    return api.sendWrite(
        "POST",
        "/v1/orgs/" + org + "/invoices",
        "{'id':'a','currency':'%s','lines':[{'amount':%d}],'collect':true}"
            .formatted(currency, amount));
  }

  private Answer declineInvoice(String org) {
    return api.sendWrite("POST", "/v1/orgs/" + org + "/invoices/a/settle", "{'status':'declined'}");
  }

  private Answer sendPost(String org, String path) {
    return api.sendWrite("POST", "/v1/orgs/" + org + path, "");
  }

  private JsonNode getInvoice(String org) {
    return api.getJson("/v1/orgs/" + org + "/invoices/a");
  }

  private String getLastError(String org) {
    return api.getJson("/v1/orgs/" + org + "/deliveries").at("/deliveries/0/last_error").asText("");
  }
}
