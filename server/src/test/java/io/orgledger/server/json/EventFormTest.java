package io.orgledger.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.server.json.ParsedEvent.InvalidEvent;
import io.orgledger.server.json.ParsedEvent.ValidEvent;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each spelling of an event parses to the same event, so that its retry is a duplicate. */
class EventFormTest {
  private static final String TIME = "2027-01-07T00:00:00Z";
  private static final String LEDGER_MEMBERS =
      "'id':'1','org':'acme','meter':'m','quantity':2,'timestamp':'" + TIME + "'";
  private static final String CLOUD_MEMBERS =
      "'specversion':'1.0','id':'1','source':'/a%20b','type':'m','subject':'acme','time':'"
          + TIME
          + "'";
  private static final String DATA = "{\"quantity\": 2, \"path\": \"/\u00e9\"}";

  private final List<ParsedEvent> ledgerEvents = parseEvents("{" + LEDGER_MEMBERS + "}");
  private final List<ParsedEvent> cloudEvents =
      parseEvents("{" + CLOUD_MEMBERS + ",'data':" + DATA + "}");

  @Test
  void ignoresMemberEventsOfAnyTypeAndPosition() {
    String longArray = "[" + String.join(",", Collections.nCopies(1001, "{'id':'x'}")) + "]";

    assertThat(ledgerEvents).singleElement().isInstanceOf(ValidEvent.class);
    for (String value : List.of("3", "null", "{}", "[]", "[{'org':'other'}]", longArray)) {
      assertThat(parseEvents("{'events':%s,%s}".formatted(value, LEDGER_MEMBERS)))
          .isEqualTo(ledgerEvents);
      assertThat(parseEvents("{%s,'events':%s}".formatted(LEDGER_MEMBERS, value)))
          .isEqualTo(ledgerEvents);
    }
  }

  @Test
  void namesUnknownMemberIdOfEnvelope() {
    assertThatThrownBy(() -> parseEvents("{'id':'batch','events':[{" + LEDGER_MEMBERS + "}]}"))
        .hasMessageContaining("the unknown member \"id\"");
  }

  @Test
  void selectsFormWhoseMembersAreComplete() {
    assertThat(parseEvents("{" + CLOUD_MEMBERS + ",'org':'sales','meter':'x','data':" + DATA + "}"))
        .isEqualTo(cloudEvents);
    assertThat(
            parseEvents("{'specversion':'1.0','source':'s','subject':'x'," + LEDGER_MEMBERS + "}"))
        .isEqualTo(ledgerEvents);
  }

  @Test
  void parsesDataBase64LikeData() {
    assertThat(cloudEvents).singleElement().isInstanceOf(ValidEvent.class);
    assertThat(parseEvents(formatBase64Event(DATA))).isEqualTo(cloudEvents);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "text",
        "{\"quantity\":",
        "{\"quantity\":1} {}",
        "{\"quantity\":1,\"quantity\":2}"
      })
  void rejectsOnlyEventWithInvalidDataBase64(String data) {
    assertThat(parseEvents(formatBase64Event(data) + "{" + LEDGER_MEMBERS + "}"))
        .hasExactlyElementsOfTypes(InvalidEvent.class, ValidEvent.class);
  }

  @Test
  void restoresEscapedSpaceInSourceHeader() {
    var headers =
        Map.of(
            "specversion",
            "1.0",
            "id",
            "1",
            "source",
            "/a b",
            "type",
            "m",
            "subject",
            "acme",
            "time",
            TIME);

    assertThat(EventBatchParser.parseBinaryCloudEvent(DATA.getBytes(UTF_8), headers::get).events())
        .isEqualTo(cloudEvents);
  }

  private static String formatBase64Event(String data) {
    return "{%s,'data_base64':'%s'}"
        .formatted(CLOUD_MEMBERS, Base64.getEncoder().encodeToString(data.getBytes(UTF_8)));
  }

  private static List<ParsedEvent> parseEvents(String body) {
    return EventBatchParser.parseBatch(body.replace('\'', '"').getBytes(UTF_8)).events();
  }
}
