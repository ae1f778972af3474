package io.orgledger.server;

import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.server.ApiClient.Answer;
import io.orgledger.server.MockProvider.Call;
import io.orgledger.server.MockProvider.Reply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test starts with a paused organization whose collection has lost all of its answers. */
@Tag("slow")
class UnansweredCollectionTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet("admin-token-for-tests");

  private final ApiClient api = FLEET.getClient(0);
  private final MockProvider provider = FLEET.getProvider();
  private String org;
  private Call firstCall;

  @BeforeEach
  void startCollection(TestInfo test) {
    org = test.getTestMethod().orElseThrow().getName();
    provider.setBehavior(org, call -> Reply.DROPPED);
    sendPost("/invoices", "{'id':'a','currency':'USD','lines':[{'amount':700}]}").expectStatus(201);
    FLEET.getCluster().advanceClock(Duration.ofHours(2));
    sendPost("/invoices/a/collect", "").expectStatus(200);
    waitUntil(() -> !provider.getCalls(org).isEmpty() && hasDelivery("failed"));
    firstCall = provider.getCalls(org).get(0);
    sendPost("/pause", "").expectStatus(200);
  }

  @Test
  void collectsASettledInvoiceAgainWithTheSameIdAndBody() {
    settleAsDeclined();
    assertThat(getInvoice().at("/collection/unanswered").asBoolean()).isTrue();
    sendPost("/invoices/a/collect", "").expectStatus(200);
    resumeAndExpectOneCharge();
  }

  @Test
  void usesANewIdOnceTheProviderHasDeclinedTheResentOne() {
    settleAsDeclined();
    provider.setBehavior(org, call -> Reply.DECLINED);
    sendPost("/resume", "").expectStatus(200);
    for (int expectedIdCount : List.of(2, 3)) {
      sendPost("/invoices/a/collect", "").expectStatus(200);
      waitUntil(() -> getInvoice().get("status").asText().equals("open"));
      assertThat(provider.getCalls(org).stream().map(Call::webhookId).distinct())
          .hasSize(expectedIdCount);
      assertThat(getInvoice().get("collection").has("unanswered")).isFalse();
      FLEET.getCluster().advanceClock(Duration.ofDays(3));
    }
  }

  @Test
  void collectsAfterTwentyHoursOnlyWithConfirmation() {
    settleAsDeclined();
    FLEET.getCluster().advanceClock(Duration.ofHours(20));
    assertThat(sendPost("/invoices/a/collect", "").expectProblem(409, "confirmation_required"))
        .contains(firstCall.webhookId());
    sendPost("/invoices/a/collect?confirm_not_charged=yes", "").expectProblem(400, "invalid");
    sendPost("/invoices/a/collect?confirm_not_charged=true", "").expectStatus(200);
    resumeAndExpectOneCharge();
  }

  @Test
  void parksAResentCollectionTwentyHoursAfterItsFirstAttempt() {
    settleAsDeclined();
    FLEET.getCluster().advanceClock(Duration.ofHours(19));
    sendPost("/invoices/a/collect", "").expectStatus(200);
    FLEET.getCluster().advanceClock(Duration.ofHours(2));
    provider.setBehavior(org, call -> Reply.PAID);
    sendPost("/resume", "").expectStatus(200);
    waitUntil(() -> hasDelivery("parked"));
    retryWithoutAndWithConfirmation();
  }

  @Test
  void retriesAnOldCollectionThatIsNotParkedYetOnlyWithConfirmation() {
    FLEET.getCluster().advanceClock(Duration.ofHours(25));
    retryWithoutAndWithConfirmation();
  }

  @Test
  void keepsTheUnansweredIdOnAVoidInvoiceAndDoesNotSendIt() {
    settleAsDeclined();
    JsonNode collection =
        sendPost("/invoices/a/void?confirm_not_charged=true", "")
            .expectStatus(200)
            .get("collection");
    assertThat(collection.path("unanswered").asBoolean()).isTrue();
    assertThat(collection.get("webhook_id").asText()).isEqualTo(firstCall.webhookId());
    sendPost("/invoices/a/collect?confirm_not_charged=true", "")
        .expectProblem(409, "invalid_status");
    assertThat(api.getJson("/v1/orgs/" + org + "/deliveries").get("deliveries")).isEmpty();
  }

  @Test
  void refusesToVoidUnansweredInvoice() {
    settleAsDeclined();
    for (String body : List.of("", "{'write_off':true}")) {
      assertThat(sendPost("/invoices/a/void", body).expectProblem(409, "confirmation_required"))
          .contains(firstCall.webhookId());
    }
    sendPost("/invoices/a/collect", "").expectStatus(200);
    resumeAndExpectOneCharge();
  }

  @Test
  void voidsInvoiceOnceTheProviderHasDeclined() {
    settleAsDeclined();
    provider.setBehavior(org, call -> Reply.DECLINED);
    sendPost("/resume", "").expectStatus(200);
    sendPost("/invoices/a/collect", "").expectStatus(200);
    waitUntil(() -> getInvoice().get("status").asText().equals("open"));
    sendPost("/invoices/a/void", "").expectStatus(200);
  }

  @Test
  @ExpectedFailure(message = "ids that the provider may charge")
  void chargesOnceWhenUnansweredInvoiceIsVoidedWithConfirmationAndReissued() {
    settleAsDeclined();
    sendPost("/invoices/a/void?confirm_not_charged=true", "").expectStatus(200);
    provider.setBehavior(org, call -> Reply.PAID);
    sendPost("/resume", "").expectStatus(200);

    sendPost("/invoices", "{'id':'b','currency':'USD','lines':[{'amount':700}],'collect':true}")
        .expectStatus(201);
    waitUntil(
        () -> api.getJson("/v1/orgs/" + org + "/invoices/b").get("status").asText().equals("paid"));

    assertThat(provider.getCalls(org).stream().map(Call::webhookId).distinct())
        .as("ids that the provider may charge")
        .hasSize(1);
  }

  private void retryWithoutAndWithConfirmation() {
    String path = "/deliveries/" + firstCall.webhookId() + "/retry";
    sendPost(path, "").expectProblem(409, "confirmation_required");
    sendPost(path + "?confirm_not_charged=true", "").expectStatus(200);
    resumeAndExpectOneCharge();
  }

  private void resumeAndExpectOneCharge() {
    provider.setBehavior(org, call -> Reply.PAID);
    sendPost("/resume", "").expectStatus(200);
    waitUntil(() -> getInvoice().get("status").asText().equals("paid"));
    assertThat(provider.getCalls(org))
        .extracting(Call::webhookId)
        .containsOnly(firstCall.webhookId());
    assertThat(provider.getCalls(org)).extracting(Call::body).containsOnly(firstCall.body());
    assertThat(getInvoice().at("/collection/payments")).hasSize(1);
  }

  private void settleAsDeclined() {
    // The last attempt before the pause may still be in flight.
    waitUntil(
        () ->
            sendPost("/invoices/a/settle", "{'status':'declined'}").response().statusCode() == 200);
  }

  private boolean hasDelivery(String status) {
    return !api.getJson("/v1/orgs/" + org + "/deliveries?status=" + status)
        .get("deliveries")
        .isEmpty();
  }

  private Answer sendPost(String path, String body) {
    return api.sendWrite("POST", "/v1/orgs/" + org + path, body);
  }

  private JsonNode getInvoice() {
    return api.getJson("/v1/orgs/" + org + "/invoices/a");
  }
}
