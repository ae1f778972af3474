package io.orgledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.server.ApiClient.Answer;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Which refusals use up an idempotency key or an event id. */
class SavedRejectionApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final ApiClient api = FLEET.getClient(0);

  @Test
  void repeatsConflictAfterTheCustomerHasAddedCredit() {
    Answer first = addCredit(api, "wallet", "debit", -30);
    assertThat(first.expectStatus(409).get("version").asLong()).isEqualTo(1);
    assertThat(first.response().headers().firstValue("idempotent-replayed")).isEmpty();
    addCredit(api, "wallet", "credit", 100).expectStatus(200);

    Answer retry = addCredit(FLEET.getClient(1), "wallet", "debit", -30);

    assertThat(retry.expectStatus(409)).isEqualTo(first.expectStatus(409));
    assertThat(retry.response().headers().firstValue("idempotent-replayed")).contains("true");
    addCredit(api, "wallet", "debit", -20).expectProblem(422, "id_conflict");
    JsonNode entry = api.getJson("/v1/orgs/wallet/entries/credit");
    assertThat(entry.get("value").asText()).isEqualTo("100");
    assertThat(entry.get("version").asLong()).isEqualTo(2);
  }

  @Test
  void repeatsNotFoundAfterTheInvoiceWasCreated() {
    String path = "/v1/orgs/shop/invoices/first/void";
    api.sendRequest("POST", path, "", "Idempotency-Key", "void").expectProblem(404, "not_found");
    api.sendWrite(
            "POST",
            "/v1/orgs/shop/invoices",
            "{'id':'first','currency':'USD','lines':[{'description':'Plan','amount':5}]}")
        .expectStatus(201);

    api.sendRequest("POST", path, "", "Idempotency-Key", "void").expectProblem(404, "not_found");
    api.sendWrite("POST", path, "").expectStatus(200);
  }

  @Test
  void leavesKeyUnusedAfterMalformedRequest() {
    addCredit(api, "typo", "credit", "'many'").expectProblem(400, "invalid");

    assertThat(addCredit(api, "typo", "credit", 5).expectStatus(200).get("version").asLong())
        .isEqualTo(1);
  }

  @Test
  void savesNothingForEventOutsideItsWindowAndSaysThatAnEarlierAttemptMayBeSaved() {
    Instant old = Instant.now().minus(Duration.ofDays(36));

    JsonNode result = api.postEvents(ApiClient.formatEvent("e", "late", "m", 1, old)).get(0);

    assertThat(result.at("/error/code").asText()).isEqualTo("outside_window");
    assertThat(result.at("/error/message").asText()).contains("earlier attempt", "may be saved");
    assertThat(api.getJson("/v1/orgs/late/usage").get("version").asLong()).isZero();
  }

  private static Answer addCredit(ApiClient client, String org, String key, Object amount) {
    return client.sendRequest(
        "POST",
        "/v1/orgs/" + org + "/transactions",
        "{'operations':[{'type':'add','name':'credit','amount':" + amount + ",'min':0}]}",
        "Idempotency-Key",
        key);
  }
}
