package io.orgledger.server;

import static io.orgledger.server.ApiClient.encodeSegment;
import static io.orgledger.server.ApiClient.formatEvent;
import static io.orgledger.server.ApiClient.toJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventsApiTest {
  @RegisterExtension static final TestFleet FLEET = new TestFleet();

  private final Instant now = Instant.now();
  private final ApiClient api = FLEET.getClient(0);

  @Test
  void countsAnEventOnceThroughAnyReplica() {
    String event = formatEvent("e1", "once", "calls", 3, now);
    assertThat(api.postEvents(event, event).findValuesAsText("status"))
        .containsExactlyInAnyOrder("saved", "duplicate");
    assertThat(FLEET.getClient(1).postEvents(event).get(0))
        .isEqualTo(toJson("{'id':'e1','org':'once','status':'duplicate','round':1,'version':1}"));
    assertThat(FLEET.getClient(1).getJson("/v1/orgs/once/usage"))
        .isEqualTo(
            toJson(
                "{'org':'once','round':1,'version':1,'meters':{'calls':{'total':'3','unbilled':'3'}}}"));
  }

  @Test
  void treatsAnotherSpellingAsADuplicateAndOtherContentAsAConflict() {
    String offsetTime =
        DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(now.atOffset(ZoneOffset.of("-09:30")));
    String prefix = "{'id':'7','org':'spelling','meter':'é','quantity':1,'timestamp':'" + now;
    api.postEvents(prefix + "','properties':{'a':[1,true],'b':'x'}}");
    String respelled =
        "\ufeff{\r\n\r\n'events':[{'properties':{'b':'x','c':null,'a':['1.0',true]},'timestamp':'"
            + offsetTime
            + "',\r\n'quantity':'1.0','meter':'\\u00e9','org':'spelling','id':7}]}\r\n";
    assertThat(
            api.sendRequest("POST", "/v1/events", respelled)
                .expectStatus(200)
                .findValuesAsText("status"))
        .containsExactly("duplicate");
    assertThat(
            api.postEvents(
                    prefix + "'}",
                    prefix + "','properties':{'a':[true,1],'b':'x'}}",
                    prefix.replace(":1,", ":2,") + "','properties':{'a':[1,true],'b':'x'}}")
                .findValuesAsText("code"))
        .containsExactly("id_conflict", "id_conflict", "id_conflict");
  }

  @Test
  void rejectsInvalidEventsSinglyAndKeepsTheOrder() {
    JsonNode results =
        api.postEvents(
            formatEvent("a", "mixed", "m", "'1,5'", now),
            formatEvent("b", "mixed", "m", 2, now),
            "[1]",
            formatEvent("c", "mixed", "m", 1, "2027-01-07T10:00:00"),
            formatEvent("d", "mixed", "m", "1,'quantity':2", now),
            formatEvent("e", "x".repeat(256), "m", 1, now),
            formatEvent("f", "mixed", "\\ud800", 1, now),
            formatEvent("g", "mixed", "m", 1, now.minus(Duration.ofDays(36))),
            formatEvent("h", "mixed", "m", 1, now.plus(Duration.ofHours(2))),
            formatEvent("i", "mixed", "m", 1, "0001-01-01T00:00:00Z"),
            formatEvent("j", "mixed", "m", 5, now));
    assertThat(results.valueStream().map(result -> result.at("/error/code").asText()))
        .containsExactly(
            "invalid",
            "",
            "invalid",
            "invalid",
            "invalid",
            "invalid",
            "invalid",
            "outside_window",
            "outside_window",
            "outside_window",
            "");
    assertThat(api.getJson("/v1/orgs/mixed/usage").at("/meters/m/total").asText()).isEqualTo("7");
  }

  @Test
  void sumsExactlyBeyondTheRangeOfLongAndDouble() {
    api.postEvents(
        formatEvent("a", "exact", "m", Long.MAX_VALUE, now),
        formatEvent("b", "exact", "m", Long.MAX_VALUE, now),
        formatEvent("c", "exact", "m", "0.1", now),
        formatEvent("d", "exact", "m", "0.2", now),
        formatEvent("e", "exact", "m", "-1e-30", now));
    assertThat(api.getJson("/v1/orgs/exact/usage").at("/meters/m/total").asText())
        .isEqualTo("18446744073709551614.2" + "9".repeat(29));
  }

  @Test
  void streamsOneIndexedLinePerEvent() {
    List<String> events =
        IntStream.range(0, 1000)
            .mapToObj(
                index ->
                    formatEvent(
                        "e" + index, "stream" + index % 7, "m", index == 5 ? "null" : 1, now))
            .toList();
    String body = "{'events':[" + String.join(",", events) + "]}";
    List<JsonNode> lines =
        api.sendRequest("POST", "/v1/events", body, "Accept", "application/x-ndjson")
            .response()
            .body()
            .lines()
            .map(ApiClient::parseJson)
            .toList();
    assertThat(lines.stream().map(line -> line.get("index").asInt()))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 1000).boxed().toList());
    for (JsonNode line : lines) {
      int index = line.get("index").asInt();
      assertThat(line.get("id").asText()).isEqualTo("e" + index);
      assertThat(line.get("status").asText()).isEqualTo(index == 5 ? "rejected" : "saved");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a/b/../c", "...", "<b>&</b>", "100% +?#", "日本語😀", " ", "a\\n\\u0000\\\\"})
  void acceptsAnyUnicodeIdentifier(String escaped) {
    String identifier = toJson("'" + escaped + "'").asText();
    api.postEvents(formatEvent(escaped, escaped, escaped, 1, now));
    JsonNode usage = api.getJson("/v1/orgs/" + encodeSegment(identifier) + "/usage");
    assertThat(usage.get("org").asText()).isEqualTo(identifier);
    assertThat(usage.get("meters").get(identifier).get("total").asText()).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "``                       | must be one object",
        "7                        | must be one object",
        "{'events':[]}            | 1 to 1000 events",
        "{'events':[{}]} {}       | another value follows",
        "{'events':[{'id':'a'     | not valid JSON at line 1",
        "{'events':[{'id':'a'},]} | not valid JSON at line 1"
      })
  void refusesMalformedBodies(String body, String expectedDetail) {
    assertThat(api.sendRequest("POST", "/v1/events", body).expectProblem(400, "invalid"))
        .contains(expectedDetail);
  }

  @Test
  void refusesRequestsPastALimitAndAppliesNothing() {
    String event = formatEvent("a", "limits", "m", 1, now);
    for (String body :
        List.of(
            "{'events':[" + String.join(",", Collections.nCopies(1001, event)) + "]}",
            "{'events':[" + event + "],'x':" + "[".repeat(65) + "]".repeat(65) + "}",
            "{'events':[" + event + "]}" + " ".repeat(10 << 20))) {
      api.sendRequest("POST", "/v1/events", body).expectProblem(413, "limit_exceeded");
    }
    api.sendRequest("POST", "/v1/events?timeout_ms=soon", "{'events':[" + event + "]}")
        .expectProblem(400, "invalid");
    assertThat(api.getJson("/v1/orgs/limits/usage").get("version").asInt()).isZero();
  }
}
