package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.toJson;
import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.server.MockProvider.Call;
import io.orgledger.server.MockProvider.Reply;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class InvoicesApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final ApiClient api = FLEET.getClient(0);

  @Test
  void billsUsageBeforeTheQuarterHourAndRoundsHalfToEven() {
    Instant before = Instant.now().truncatedTo(ChronoUnit.HOURS).minusSeconds(2700);
    api.postEvents(
        formatEvent("1", "billing", "calls", 5, before.minusMillis(1)),
        formatEvent("2", "billing", "calls", 100, before),
        formatEvent("3", "billing", "gb", "'3.5'", before.minusSeconds(86_400)),
        formatEvent("4", "billing", "seats", 1, before.minusSeconds(1)),
        formatEvent("5", "billing", "later", 1, before));
    String usage = "'usage':{'before':'" + before + "','unit_prices':{'calls':0.5,'gb':'1'}}";
    JsonNode invoice =
        createInvoice("billing", "jan", usage + ",'lines':[{'description':'Plan','amount':'900'}]");
    assertThat(invoice.get("lines").findValuesAsText("amount")).containsExactly("900", "2", "4");
    assertThat(invoice.get("total").asInt()).isEqualTo(906);
    assertThat(invoice.get("unpriced_meters")).isEqualTo(toJson("['seats']"));
    assertThat(api.getJson("/v1/orgs/billing/usage").at("/meters/calls"))
        .isEqualTo(toJson("{'total':'105','unbilled':'100'}"));

    api.postEvents(formatEvent("late", "billing", "gb", 7, before.minusSeconds(86_400)));
    assertThat(createInvoice("billing", "feb", usage).get("total").asInt()).isEqualTo(7);
  }

  @Test
  void returnsTheFirstAnswerToARetryAndRefusesAnotherBody() {
    String path = "/v1/orgs/retry/invoices";
    String body = "{'id':'a','currency':'USD','lines':[{'amount':5}],'metadata':{'x':1,'y':2}}";
    api.postEvents(formatEvent("key", "retry", "m", 1, Instant.now()));
    JsonNode first =
        api.sendRequest("POST", path, body, "Idempotency-Key", "key").expectStatus(201);
    api.sendWrite("POST", path + "/a/pay", "").expectStatus(200);
    String respelled =
        "\ufeff{'metadata':{'y':2.0,'x':1},\r\n'collect':false,'lines':[{'amount':'5.0'}],'currency':'usd','id':'a'}";
    assertThat(
            FLEET
                .getClient(1)
                .sendRequest("POST", path, respelled, "Idempotency-Key", "\"key\"")
                .expectStatus(201))
        .isEqualTo(first);
    api.sendRequest("POST", path, body.replace('5', '6'), "Idempotency-Key", "key")
        .expectProblem(422, "id_conflict");
    api.sendWrite("POST", path, body).expectProblem(409, "already_exists");
  }

  @Test
  void numbersInvoicesWithoutGapsAndListsTheNewestFirst() {
    String path = "/v1/orgs/numbers/invoices";
    for (int index = 0; index < 9; index++) {
      createInvoice("numbers", "i" + index, "'lines':[]");
      api.sendWrite(
              "POST", path, "{'id':'x','currency':'USD','lines':[{'amount':9e18},{'amount':9e18}]}")
          .expectProblem(422, "limit_exceeded");
    }
    assertThat(
            api.listItems(path + "?limit=4", "invoices").stream()
                .map(item -> item.get("number").asInt()))
        .containsExactly(9, 8, 7, 6, 5, 4, 3, 2, 1);
    api.sendWrite("POST", path + "/i0/void", "").expectStatus(200);
    api.sendWrite("POST", path + "/i0/pay", "").expectProblem(409, "invalid_status");
    api.sendRequest("GET", path + "/x", "").expectProblem(404, "not_found");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'colect':true                  | colect",
        "'id':'b'                       | Duplicate",
        "'lines':[{'amount':1.5}]       | lines[0].amount",
        "'usage':{'unit_prices':{}}     | usage.before",
        "'metadata':{'a':1e99999999999} | 400",
        "'metadata':{'a':100e2147483647} | 400",
        "'metadata':{'a':'\\ud800'}     | surrogate"
      })
  void namesTheCauseOfAnInvalidRequest(String members, String expected) {
    String body = "{'id':'a','currency':'USD'," + members + "}";
    assertThat(
            api.sendWrite("POST", "/v1/orgs/invalid/invoices", body).expectStatus(400).toString())
        .contains(expected);
  }

  @Test
  void repeatsOneWebhookUntilTheProviderAnswers() {
    List<Reply> replies = List.of(Reply.DROPPED, Reply.MALFORMED, Reply.ERROR);
    String path = "/v1/orgs/collect";
    FLEET
        .getProvider()
        .setBehavior(
            "collect", call -> call.attempt() <= 3 ? replies.get(call.attempt() - 1) : Reply.PAID);
    String webhookId =
        createInvoice("collect", "a", "'lines':[{'amount':5}],'collect':true")
            .at("/collection/webhook_id")
            .asText();
    api.sendWrite("POST", path + "/invoices/a/void", "").expectProblem(409, "invalid_status");
    waitUntil(
        () -> {
          api.sendWrite("POST", path + "/deliveries/" + webhookId + "/retry", "");
          return api.getJson(path + "/invoices/a").get("status").asText().equals("paid");
        });
    List<Call> calls = FLEET.getProvider().getCalls("collect");
    assertThat(calls).hasSizeGreaterThan(3).extracting(Call::webhookId).containsOnly(webhookId);
    assertThat(calls).extracting(Call::body).containsOnly(calls.get(0).body());
    assertThat(calls.get(0).body().at("/data/invoice/total").asInt()).isEqualTo(5);
    assertThat(api.getJson(path + "/deliveries").get("deliveries")).isEmpty();
  }

  @Test
  void reopensADeclinedInvoiceAndCollectsItAgainWithANewId() {
    String path = "/v1/orgs/declined/invoices/a";
    FLEET.getProvider().setBehavior("declined", call -> Reply.DECLINED);
    createInvoice("declined", "a", "'lines':[{'amount':5}]");
    api.sendRequest("POST", path + "/collect", "").expectProblem(400, "invalid");
    JsonNode first =
        api.sendRequest("POST", path + "/collect", "", "Idempotency-Key", "k").expectStatus(200);
    waitUntil(() -> api.getJson(path).at("/collection/result").asText().equals("declined"));
    api.sendRequest("POST", path + "/collect", "", "Idempotency-Key", "k").expectStatus(200);
    assertThat(api.getJson(path).get("status").asText()).isEqualTo("open");
    assertThat(
            api.sendWrite("POST", path + "/collect", "")
                .expectStatus(200)
                .at("/collection/webhook_id"))
        .isNotEqualTo(first.at("/collection/webhook_id"));
  }

  @Test
  void letsAnOperatorFindAndSettleAFailingCollection() {
    String path = "/v1/orgs/failing";
    FLEET.getProvider().setBehavior("failing", call -> Reply.ERROR);
    String webhookId =
        createInvoice("failing", "a", "'lines':[{'amount':5}],'collect':true")
            .at("/collection/webhook_id")
            .asText();
    waitUntil(
        () ->
            api.listItems("/v1/deliveries?status=failed,parked", "deliveries").stream()
                .anyMatch(
                    item ->
                        item.get("id").asText().equals(webhookId)
                            && item.get("last_error").asText().contains("500")));
    api.sendWrite("DELETE", path + "/deliveries/" + webhookId, "")
        .expectProblem(409, "invalid_status");
    assertThat(
            api.sendWrite("POST", path + "/invoices/a/settle", "{'status':'paid'}")
                .expectStatus(200)
                .get("status")
                .asText())
        .isEqualTo("paid");
    assertThat(api.getJson(path + "/deliveries").get("deliveries")).isEmpty();
  }

  private JsonNode createInvoice(String org, String id, String members) {
    return api.sendWrite(
            "POST",
            "/v1/orgs/" + org + "/invoices",
            "{'id':'" + id + "','currency':'USD'," + members + "}")
        .expectStatus(201);
  }
}
