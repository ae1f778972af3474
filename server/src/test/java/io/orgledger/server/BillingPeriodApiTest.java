package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.toJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.server.ApiClient.Answer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Which usage an invoice bills, and what voiding it does with that usage. */
class BillingPeriodApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final Instant midnight =
      Instant.now().truncatedTo(ChronoUnit.DAYS).minus(3, ChronoUnit.DAYS);

  private final ApiClient api = FLEET.getClient(0);

  @Test
  void billsTheUsageOfAVoidedInvoiceAgain() {
    Instant before = midnight.plusSeconds(60);
    api.postEvents(
        formatEvent("1", "void", "a", 2, midnight.minusSeconds(5 * 86_400)),
        formatEvent("2", "void", "a", 3, midnight));
    assertThat(createInvoice("void", "wrong", before, 900).get("total").asInt()).isEqualTo(4500);
    api.postEvents(formatEvent("3", "void", "a", 10, before));

    assertThat(voidInvoice("void", "wrong", "").at("/usage/written_off"))
        .isEqualTo(toJson("false"));
    api.sendWrite("POST", "/v1/orgs/void/invoices/wrong/void", "")
        .expectProblem(409, "invalid_status");

    assertThat(getMeter("void")).isEqualTo(toJson("{'total':'15','unbilled':'15'}"));
    assertThat(createInvoice("void", "right", before, 100).get("total").asInt()).isEqualTo(500);
    assertThat(getMeter("void")).isEqualTo(toJson("{'total':'15','unbilled':'10'}"));
  }

  @Test
  void writesUsageOffOnlyOnRequest() {
    api.postEvents(formatEvent("1", "off", "a", 5, midnight));
    createInvoice("off", "first", Instant.now(), 1);
    api.sendWrite("POST", "/v1/orgs/off/invoices/first/void", "{'writeoff':true}")
        .expectProblem(400, "invalid");
    assertThat(voidInvoice("off", "first", "{'write_off':true}").at("/usage/written_off"))
        .isEqualTo(toJson("true"));
    assertThat(getMeter("off")).isEqualTo(toJson("{'total':'5','unbilled':'0'}"));
    assertThat(createInvoice("off", "second", Instant.now(), 1).get("total").asInt()).isZero();
  }

  @Test
  void defersReturnedUsageThatAnEarlierPeriodEndWouldDivide() {
    api.postEvents(
        formatEvent("1", "divide", "a", 2, midnight.minusSeconds(3600)),
        formatEvent("2", "divide", "a", 3, midnight.plusSeconds(3600)));
    createInvoice("divide", "both", Instant.now(), 1);
    voidInvoice("divide", "both", "{}");
    JsonNode invoice = createInvoice("divide", "first", midnight, 1);
    assertThat(invoice.get("total").asInt()).isZero();
    assertThat(invoice.at("/usage/deferred"))
        .isEqualTo(toJson("[{'meter':'a','from':'" + midnight.minusSeconds(3600) + "'}]"));
    assertThat(createInvoice("divide", "rest", midnight.plusSeconds(3601), 1).get("total").asInt())
        .isEqualTo(5);
  }

  @Test
  void billsEveryEventBeforeNow() {
    Instant now = Instant.now();
    api.postEvents(formatEvent("1", "final", "a", 7, now.minusMillis(1)));
    JsonNode invoice = createInvoice("final", "last", now, 100);
    assertThat(invoice.get("total").asInt()).isEqualTo(700);
    assertThat(invoice.at("/usage/deferred")).isEmpty();
  }

  @Test
  void defersOnlyTheMeterThatHasALaterEventInTheLastQuarterHour() {
    Instant before = midnight.minusSeconds(1);
    api.postEvents(
        formatEvent("1", "end", "a", 7, before.minusMillis(1)),
        formatEvent("2", "end", "b", 10, before.minusSeconds(900)),
        formatEvent("3", "end", "b", 200, before.minusSeconds(5)),
        formatEvent("4", "end", "b", 3000, before));
    // Later days move that quarter hour into the merged history.
    for (int day = 0; day < 3; day++) {
      api.postEvents(
          formatEvent("a" + day, "end", "a", 50_000, midnight.plusSeconds(day * 86_400L)));
    }
    JsonNode invoice = createInvoice("end", "month", before, 1);
    assertThat(invoice.get("total").asInt()).isEqualTo(17);
    assertThat(invoice.get("usage"))
        .isEqualTo(
            toJson(
                "{'before':'%s','deferred':[{'meter':'b','from':'%s'}]}"
                    .formatted(before, midnight.minusSeconds(900))));
    assertThat(createInvoice("end", "next", midnight, 1).get("total").asInt()).isEqualTo(3200);
  }

  @Test
  void refusesAPeriodEndOverAMinuteInTheFuture() {
    api.postEvents(formatEvent("1", "future", "a", 5, midnight));
    assertThat(
            postInvoice("future", "a", Instant.now().plusSeconds(120), 1)
                .expectProblem(400, "invalid"))
        .contains("usage.before");
    JsonNode invoice = createInvoice("future", "a", Instant.now().plusSeconds(50), 1);
    assertThat(invoice.get("number").asInt()).isEqualTo(1);
    assertThat(invoice.get("total").asInt()).isEqualTo(5);
  }

  private JsonNode createInvoice(String org, String id, Instant before, int price) {
    return postInvoice(org, id, before, price).expectStatus(201);
  }

  private Answer postInvoice(String org, String id, Instant before, int price) {
    return api.sendWrite(
        "POST",
        "/v1/orgs/" + org + "/invoices",
        "{'id':'%s','currency':'USD','usage':{'before':'%s','unit_prices':{'a':%d,'b':1}}}"
            .formatted(id, before, price));
  }

  private JsonNode voidInvoice(String org, String id, String body) {
    return api.sendWrite("POST", "/v1/orgs/" + org + "/invoices/" + id + "/void", body)
        .expectStatus(200);
  }

  private JsonNode getMeter(String org) {
    return api.getJson("/v1/orgs/" + org + "/usage").at("/meters/a");
  }
}
