package io.orgledger.server;

import static io.orgledger.server.ApiClient.toJson;
import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransfersApiTest {
  private static final String ADMIN_TOKEN = "admin-token";

  @RegisterExtension static final TestFleet FLEET = new TestFleet(ADMIN_TOKEN);

  private final ApiClient client = FLEET.getClient(0);

  @Test
  void movesAmountOnceForEachIdempotencyKey() {
    putBalance("payer", "10");
    putBalance("payee", "'1'");
    String body = formatTransfer("payer", "payee", "'2.50'");

    JsonNode first =
        client.sendRequest("POST", "/v1/transfers", body, "Idempotency-Key", "t").expectStatus(202);
    JsonNode completed = waitForOutcome("payer", 1);
    JsonNode retry =
        FLEET
            .getClient(1)
            .sendRequest("POST", "/v1/transfers", body, "Idempotency-Key", "t")
            .expectStatus(202);

    assertThat(retry).isEqualTo(first);
    assertThat(first)
        .isEqualTo(
            toJson(
                "{'org':'payer','round':%s,'version':2,'number':1,'status':'pending','amount':'2.5','from':{'name':'credit'},'to':{'org':'payee','name':'credit'}}"
                    .formatted(first.get("round"))));
    assertThat(completed.get("status").asText()).isEqualTo("completed");
    assertThat(getBalance("payer")).isEqualTo("7.5");
    assertThat(getBalance("payee")).isEqualTo("3.5");
    assertThat(
            client.getJson("/v1/orgs/payer/entries/credit?as_of_version=1").get("value").asText())
        .isEqualTo("10");
  }

  @Test
  void refundsAmountThatReceiverCannotTake() {
    putBalance("refunded", "10");
    putBalance("text", "'none'");
    putBalance("erased", "1");
    eraseOrg("erased").expectStatus(200);

    long number = 0;
    for (String[] outcome :
        new String[][] {
          {"absent", "not_found"}, {"erased", "not_found"}, {"text", "condition_failed"}
        }) {
      sendTransfer(formatTransfer("refunded", outcome[0], "4")).expectStatus(202);
      JsonNode transfer = waitForOutcome("refunded", ++number);

      assertThat(transfer.get("status").asText()).isEqualTo("refunded");
      assertThat(transfer.get("rejection_code").asText()).isEqualTo(outcome[1]);
      assertThat(getBalance("refunded")).isEqualTo("10");
    }
  }

  @Test
  void debitsOnlyDownToMinimum() {
    putBalance("limited", "3");
    putBalance("shop", "0");
    String body = formatTransfer("limited", "shop", "5");

    sendTransfer(body).expectProblem(409, "condition_failed");
    sendTransfer(formatTransfer("unknown", "shop", "5")).expectProblem(404, "not_found");
    client.sendRequest("GET", "/v1/orgs/limited/transfers/1", "").expectProblem(404, "not_found");
    sendTransfer(body.replace("'org':'limited'", "'org':'limited','min':-2")).expectStatus(202);

    assertThat(getBalance("limited")).isEqualTo("-2");
  }

  @Test
  void showsBlockedRefundAndRefusesErasureMeanwhile() {
    putBalance("blocked", "5");
    client.sendWrite("POST", "/v1/orgs/blocked/pause", "").expectStatus(200);
    sendTransfer(formatTransfer("blocked", "nobody", "5")).expectStatus(202);
    putBalance("blocked", "'text'");
    client.sendWrite("POST", "/v1/orgs/blocked/resume", "").expectStatus(200);

    waitUntil(
        () ->
            client
                .getJson("/v1/orgs/blocked/transfers/1")
                .path("last_error")
                .asText()
                .contains("is not a decimal"));
    eraseOrg("blocked").expectProblem(409, "message_conflict");
    assertThat(client.getJson("/v1/orgs/blocked/deliveries").get("deliveries")).isEmpty();
    putBalance("blocked", "0");
    waitForOutcome("blocked", 1);

    assertThat(getBalance("blocked")).isEqualTo("5");
    eraseOrg("blocked").expectStatus(200);
  }

  @ParameterizedTest
  @CsvSource({
    "a,b,0,be positive",
    "a,b,-1,be positive",
    "a,a,1,the same entry",
    "a,..,1,to.org",
    "a,'',1,org"
  })
  void refusesInvalidTransfer(String fromOrg, String toOrg, String amount, String expectedDetail) {
    assertThat(sendTransfer(formatTransfer(fromOrg, toOrg, amount)).expectProblem(400, "invalid"))
        .contains(expectedDetail);
  }

  @Test
  void requiresIdempotencyKey() {
    assertThat(
            client
                .sendRequest("POST", "/v1/transfers", formatTransfer("a", "b", "1"))
                .expectProblem(400, "invalid"))
        .contains("Idempotency-Key");
  }

  static String formatTransfer(String fromOrg, String toOrg, String amount) {
    return "{'from':{'org':'%s','name':'credit'},'to':{'org':'%s','name':'credit'},'amount':%s}"
        .formatted(fromOrg, toOrg, amount);
  }

  private ApiClient.Answer sendTransfer(String body) {
    return client.sendWrite("POST", "/v1/transfers", body);
  }

  private ApiClient.Answer eraseOrg(String org) {
    return client.sendRequest(
        "DELETE",
        "/v1/orgs/" + org,
        "",
        "Authorization",
        "Bearer " + ADMIN_TOKEN,
        "Idempotency-Key",
        UUID.randomUUID().toString());
  }

  private JsonNode waitForOutcome(String org, long number) {
    String path = "/v1/orgs/" + org + "/transfers/" + number;
    waitUntil(() -> !client.getJson(path).get("status").asText().equals("pending"));
    return client.getJson(path);
  }

  private void putBalance(String org, String value) {
    client
        .sendWrite(
            "POST",
            "/v1/orgs/" + org + "/transactions",
            "{'operations':[{'type':'put','name':'credit','value':" + value + "}]}")
        .expectStatus(200);
  }

  private String getBalance(String org) {
    return client.getJson("/v1/orgs/" + org + "/entries/credit").get("value").asText();
  }
}
