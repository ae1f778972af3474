package io.orgledger.server;

import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.toJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Replica;
import io.orgledger.ledger.history.Restoration;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("slow")
class TransactionEventApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final Instant day = Instant.now().truncatedTo(ChronoUnit.DAYS).minus(3, ChronoUnit.DAYS);
  private final String org = UUID.randomUUID().toString();
  private final String path = "/v1/orgs/" + org;
  private final ApiClient api = FLEET.getClient(0);

  private ApiClient.Answer sendTransaction(String key, String operations) {
    return api.sendRequest(
        "POST",
        path + "/transactions",
        "{'operations':[" + operations + "]}",
        "Idempotency-Key",
        key);
  }

  private static String formatOperation(int quantity, Instant time) {
    return "{'type':'event','meter':'api','quantity':%d,'timestamp':'%s','properties':{'order':7}}"
        .formatted(quantity, time);
  }

  /** The event comes first, so that a failed debit has to discard it. */
  private ApiClient.Answer sendDebit(String key, int quantity, Instant time) {
    return sendTransaction(
        key,
        formatOperation(quantity, time)
            + ",{'type':'add','name':'credit','amount':%d,'min':0}".formatted(-quantity));
  }

  private void addCredit() {
    sendTransaction("credit", "{'type':'add','name':'credit','amount':10}").expectStatus(200);
  }

  private List<String> getCreditAndUsage() {
    return List.of(
        api.getJson(path + "/entries/credit").get("value").asText(),
        api.getJson(path + "/usage").at("/meters/api/total").asText());
  }

  private List<String> listQuantities(String query) {
    return api.listItems(path + "/events?" + query, "events").stream()
        .map(event -> event.get("quantity").asText())
        .toList();
  }

  @Test
  void debitAndEventAreSavedTogetherOnce() {
    addCredit();

    assertThat(sendDebit("a", 6, day).expectStatus(200).get("results"))
        .isEqualTo(toJson("[{},{'value':'4'}]"));
    sendDebit("a", 6, day).expectStatus(200);
    sendDebit("a", 6, day.plusSeconds(1)).expectProblem(422, "id_conflict");
    sendDebit("b", 5, day).expectProblem(409, "condition_failed");

    assertThat(getCreditAndUsage()).containsExactly("4", "6");
    assertThat(listQuantities("meter=api")).containsExactly("6");
  }

  @Test
  void pastReadsHaveTheEventAlsoIfItIsLate() {
    addCredit();
    Instant nextDay = day.plus(Duration.ofDays(1));
    api.postEvents(
        formatEvent("e1", org, "api", 1, nextDay),
        formatEvent("e2", org, "api", 1, nextDay.plusSeconds(3600)));
    long version =
        sendDebit("a", 6, day.plusMillis(1500)).expectStatus(200).get("version").asLong();
    api.sendWrite(
            "POST",
            path + "/invoices",
            "{'id':'i','currency':'USD','usage':{'before':'%s','unit_prices':{'api':1}}}"
                .formatted(nextDay))
        .expectStatus(201);

    JsonNode expected =
        toJson(
            "{'id':null,'meter':'api','quantity':'6','timestamp':'%s','properties':{'order':7},'version':%d}"
                .formatted(day.plusMillis(1500), version));
    assertThat(api.listItems(path + "/events?invoice=i", "events")).containsExactly(expected);
    assertThat(api.getJson(path + "/changes?after_version=" + (version - 1)).at("/changes/0/event"))
        .isEqualTo(expected);
    assertThat(
            api.getJson(path + "/usage?window=day&from=" + day)
                .get("windows")
                .findValuesAsText("total"))
        .containsExactly("6", "2");
  }

  @Test
  void restoreUndoesTheDebitAndTheEvent() {
    addCredit();
    long version = sendDebit("a", 1, day).expectStatus(200).get("version").asLong();
    sendDebit("b", 6, day).expectStatus(200);
    Replica replica = FLEET.getCluster().getReplica(0);

    Restoration.restoreOrganization(
            replica.getHistoryReader(),
            write -> replica.submit(write, Duration.ofSeconds(60)),
            org,
            PastPoint.ofVersion(version))
        .join();

    assertThat(getCreditAndUsage()).containsExactly("9", "1");
    assertThat(listQuantities("meter=api")).containsExactly("1");
    sendDebit("b", 6, day).expectStatus(200);
    assertThat(getCreditAndUsage()).containsExactly("3", "7");
    assertThat(listQuantities("meter=api")).containsExactly("1", "6");
  }

  @Test
  void invalidEventDebitsNothing() {
    addCredit();
    String event = formatOperation(1, day);

    assertThat(sendDebit("old", 1, day.minus(Duration.ofDays(33))).expectProblem(400, "invalid"))
        .contains("35 days");
    sendDebit("ahead", 1, Instant.now().plus(Duration.ofHours(2))).expectProblem(400, "invalid");
    assertThat(sendTransaction("two", event + "," + event).expectProblem(400, "invalid"))
        .contains("at most one event");
    assertThat(
            sendTransaction("id", event.replace("{'type'", "{'id':'e','type'"))
                .expectProblem(400, "invalid"))
        .contains("operations[0].id");

    assertThat(getCreditAndUsage()).containsExactly("10", "");
  }
}
