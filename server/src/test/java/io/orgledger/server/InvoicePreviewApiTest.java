package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class InvoicePreviewApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final Instant day = Instant.now().truncatedTo(ChronoUnit.DAYS).minus(3, ChronoUnit.DAYS);
  private final ApiClient api = FLEET.getClient(0);

  private String formatRequest(String id, boolean collects) {
    return "{'id':'%s','currency':'USD','collect':%s,'lines':[{'amount':100}],'usage':{'before':'%s','unit_prices':{'api':'0.5'}}}"
        .formatted(id, collects, day.plusSeconds(3600));
  }

  private static JsonNode omitPositionAndTime(JsonNode invoice) {
    return invoice.<ObjectNode>deepCopy().remove(List.of("round", "version", "created_at"));
  }

  @Test
  void previewEqualsTheCreatedInvoiceAndWritesNothing() {
    String path = "/v1/orgs/equal";
    api.postEvents(
        formatEvent("old", "equal", "api", 10, day.minus(2, ChronoUnit.DAYS)),
        formatEvent("unpriced", "equal", "disk", 1, day));
    api.sendWrite("POST", path + "/invoices", formatRequest("voided", false)).expectStatus(201);
    api.sendWrite("POST", path + "/invoices/voided/void", "").expectStatus(200);
    api.postEvents(
        formatEvent("billed", "equal", "api", 30, day),
        formatEvent("later", "equal", "api", 7, day.plusSeconds(7200)));
    JsonNode usage = api.getJson(path + "/usage");
    String request = formatRequest("next", true);

    List<JsonNode> previews =
        List.of(
            api.sendRequest("POST", path + "/invoices/preview", request).expectStatus(200),
            FLEET
                .getClient(1)
                .sendRequest("POST", path + "/invoices/preview", request)
                .expectStatus(200));

    JsonNode laterUsage = api.getJson(path + "/usage");
    assertThat(laterUsage.get("version")).isEqualTo(usage.get("version"));
    assertThat(laterUsage.get("meters")).isEqualTo(usage.get("meters"));
    assertThat(api.getJson(path + "/deliveries").get("deliveries")).isEmpty();
    JsonNode created = api.sendWrite("POST", path + "/invoices", request).expectStatus(201);
    assertThat(created.get("number").asLong()).isEqualTo(2);
    assertThat(created.get("total").asLong()).isEqualTo(120);
    assertThat(previews)
        .map(InvoicePreviewApiTest::omitPositionAndTime)
        .containsOnly(omitPositionAndTime(created));
  }

  @Test
  void previewHasTheRejectionsOfTheCreation() {
    String path = "/v1/orgs/rejected/invoices";
    api.sendWrite("POST", path, formatRequest("a", false)).expectStatus(201);

    api.sendRequest("POST", path + "/preview", formatRequest("a", false))
        .expectProblem(409, "already_exists");
    api.sendRequest("POST", path + "/preview", formatRequest("..", false))
        .expectProblem(400, "invalid");
    api.sendRequest("POST", path + "/preview", "{'id':'b','currency':'QQQ'}")
        .expectProblem(400, "invalid");

    assertThat(api.getJson(path).get("version").asLong()).isEqualTo(1);
  }

  @Test
  void invoiceNamedPreviewIsReadable() {
    String path = "/v1/orgs/named/invoices";
    api.sendWrite("POST", path, formatRequest("preview", false)).expectStatus(201);

    assertThat(api.getJson(path + "/preview").get("total").asLong()).isEqualTo(100);
    assertThat(
            api.sendRequest("DELETE", path + "/preview", "")
                .response()
                .headers()
                .firstValue("allow"))
        .hasValue("GET, POST");
  }
}
