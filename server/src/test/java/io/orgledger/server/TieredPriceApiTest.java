package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.toJson;
import static io.orgledger.server.ApiClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class TieredPriceApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  /** Its level is lowered, which would leave gaps in the history of other tests. */
  @RegisterExtension static final TestFleet UPGRADING_FLEET = new TestFleet();

  private static final String TIERS =
      "[{'up_to':'10','unit_price':'5'},{'up_to':'20.5','unit_price':'0.25'},{'up_to':null,'unit_price':'0.1'}]";
  private static final String GRADUATED = "{'mode':'graduated','tiers':" + TIERS + "}";

  private final Instant day = Instant.now().truncatedTo(ChronoUnit.DAYS).minus(3, ChronoUnit.DAYS);
  private final Instant periodEnd = day.plusSeconds(3600);
  private final String org = UUID.randomUUID().toString();
  private final String path = "/v1/orgs/" + org;
  private ApiClient api = FLEET.getClient(0);

  private void postUsage(String quantity) {
    api.postEvents(formatEvent(UUID.randomUUID().toString(), org, "api", quantity, day));
  }

  private ApiClient.Answer createInvoice(String id, String price) {
    return api.sendWrite(
        "POST",
        path + "/invoices",
        "{'id':'%s','currency':'USD','usage':{'before':'%s','unit_prices':{'api':%s}}}"
            .formatted(id, periodEnd, price));
  }

  private ApiClient.Answer putJob(String price) {
    return api.sendWrite(
        "PUT",
        path + "/jobs/j",
        "{'run_at':'%s','action':{'type':'invoice','currency':'USD','usage':{'unit_prices':{'api':%s}}}}"
            .formatted(periodEnd, price));
  }

  private void waitForJobStatus(String status) {
    waitUntil(() -> api.getJson(path + "/jobs/j").get("status").asText().equals(status));
  }

  private String getUnbilled() {
    return api.getJson(path + "/usage").at("/meters/api/unbilled").asText();
  }

  @ParameterizedTest
  @CsvSource({
    "graduated, 0.5,  2,  1",
    "graduated, 10,   50, 1",
    "graduated, 12,   50, 2",
    "graduated, 16,   52, 2",
    "graduated, 20.5, 53, 2",
    // 50 + 2.625 + 0.6: rounding each tier would give 54.
    "graduated, 26.5, 53, 3",
    "graduated, 10000000000000000020.5, 1000000000000000053, 3",
    "volume,    10,   50, 1",
    "volume,    10.000000000000000000001, 3, 1",
    "volume,    20.5, 5,  1",
    "volume,    21,   2,  1"
  })
  void computesTheAmount(String mode, String quantity, long expectedAmount, int expectedTierCount) {
    postUsage(quantity);

    JsonNode invoice =
        createInvoice("i", "{'mode':'" + mode + "','tiers':" + TIERS + "}").expectStatus(201);

    assertThat(invoice.get("total").asLong()).isEqualTo(expectedAmount);
    assertThat(invoice.at("/lines/0/tier_mode").asText()).isEqualTo(mode);
    assertThat(invoice.at("/lines/0/tiers")).hasSize(expectedTierCount);
  }

  @Test
  void lineExplainsItsAmountAndVoidReturnsItsUsage() {
    postUsage("26.5");
    JsonNode expectedTiers =
        toJson(
            """
            [{'up_to':'10','unit_price':'5','quantity':'10','amount':'50'},
             {'up_to':'20.5','unit_price':'0.25','quantity':'10.5','amount':'2.625'},
             {'up_to':null,'unit_price':'0.1','quantity':'6','amount':'0.6'}]""");

    createInvoice("i", GRADUATED).expectStatus(201);

    JsonNode line = api.getJson(path + "/invoices/i").at("/lines/0");
    assertThat(line.get("tiers")).isEqualTo(expectedTiers);
    assertThat(line.has("unit_price")).isFalse();
    assertThat(api.getJson(path + "/changes").at("/changes/1/invoices/0/lines/0/tiers"))
        .isEqualTo(expectedTiers);
    assertThat(getUnbilled()).isEqualTo("0");
    api.sendWrite("POST", path + "/invoices/i/void", "").expectStatus(200);
    assertThat(getUnbilled()).isEqualTo("26.5");
  }

  @Test
  void jobReturnsAndAppliesItsTiers() {
    postUsage("16");

    JsonNode job = putJob(GRADUATED).expectStatus(200);

    assertThat(job.at("/action/usage/unit_prices/api")).isEqualTo(toJson(GRADUATED));
    waitForJobStatus("completed");
    assertThat(api.getJson(path + "/invoices").at("/invoices/0/total").asLong()).isEqualTo(52);
  }

  @Test
  void negativeQuantityWaitsForAnInvoiceWithFlatPrice() {
    postUsage("-4");

    assertThat(createInvoice("i", GRADUATED).expectProblem(409, "confirmation_required"))
        .contains("\"api\" is -4");
    putJob(GRADUATED).expectStatus(200);
    waitForJobStatus("failed");
    assertThat(getUnbilled()).isEqualTo("-4");

    createInvoice("j-" + periodEnd, "0.25").expectStatus(201);
    api.sendWrite("POST", path + "/jobs/j/retry", "");
    waitForJobStatus("completed");
    assertThat(api.getJson(path + "/invoices").get("invoices"))
        .map(invoice -> invoice.get("total").asLong())
        .containsExactly(-1L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'tiers':[{'unit_price':1}]}                              | api.mode is required",
        "{'mode':'stairs','tiers':[{'unit_price':1}]}              | graduated or volume",
        "{'mode':'volume'}                                         | at least one element",
        "{'mode':'volume','tiers':[{'up_to':5,'unit_price':1}]}    | must have no up_to",
        "{'mode':'volume','tiers':[{'unit_price':1},{'unit_price':1}]} | must have up_to",
        "{'mode':'volume','tiers':[{'up_to':0,'unit_price':1},{'unit_price':1}]} | must exceed 0",
        "{'mode':'volume','tiers':[{'up_to':5,'unit_price':1},{'up_to':5.0,'unit_price':1},{'unit_price':1}]} | tiers[1] of the price of api must exceed 5",
        "{'mode':'volume','tiers':[{}]}                            | tiers[0].unit_price is required",
        "{'mode':'volume','tiers':[{'unit_price':1,'flat_fee':9}]} | unknown member"
      })
  void refusesMalformedTiers(String price, String expectedDetail) {
    assertThat(createInvoice("i", price).expectProblem(400, "invalid")).contains(expectedDetail);
    assertThat(putJob(price).expectProblem(400, "invalid")).contains(expectedDetail);
  }

  @Test
  void newTiersNeedLevel3AndStoredOnesRunAtAnyLevel() {
    api = UPGRADING_FLEET.getClient(0);
    postUsage("16");
    api.sendWrite("POST", path + "/pause", "").expectStatus(200);
    putJob(GRADUATED).expectStatus(200);

    UPGRADING_FLEET.getCluster().setFeatureLevel(2);

    assertThat(createInvoice("i", GRADUATED).expectProblem(409, "invalid_status"))
        .contains("feature level 3");
    putJob(GRADUATED.replace("graduated", "volume")).expectProblem(409, "invalid_status");
    api.sendWrite("POST", path + "/resume", "").expectStatus(200);
    waitForJobStatus("completed");
    assertThat(api.getJson(path + "/invoices").at("/invoices/0/total").asLong()).isEqualTo(52);
  }
}
