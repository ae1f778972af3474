package io.orgledger.server.json;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class EventPropertiesTest {
  private static final String PROPERTIES =
      "{ \"model\": \"gr\u00f6\u00dfe \\ud800\", \"cost\": 0.1000000000000000000001, \"tags\": [true, null, {}] }";

  private static UsageEvent parseEvent(String properties, Charset charset) {
    String body =
        "{\"events\": [{\"id\": \"e1\", \"org\": \"acme\", \"properties\": %s, \"meter\": \"calls\", \"quantity\": 1, \"timestamp\": \"2027-01-07T10:00:00Z\"}]}"
            .formatted(properties);
    return ((ParsedEvent.ValidEvent)
            EventBatchParser.parseBatch(body.getBytes(charset)).events().get(0))
        .event();
  }

  @Test
  void keepsPropertiesExactlyInInputOfCommand() {
    for (Charset charset : List.of(UTF_8, UTF_16LE)) {
      Write<?> write = Usage.newWrite("acme", "e1", parseEvent(PROPERTIES, charset));

      assertThat(Usage.RECORD.getInputCodec().decode(write.input()).properties())
          .isEqualTo(
              "{\"model\":\"gr\\u00F6\\u00DFe \\uD800\",\"cost\":0.1000000000000000000001,\"tags\":[true,null,{}]}");
      assertThat(write.requestId().text()).isEqualTo("e1");
    }
    assertThat(parseEvent("null", UTF_8).properties()).isEmpty();
  }

  @Test
  void keepsPropertiesOfEachEventOfBatchApart() {
    List<String> properties = List.of("{\"a\":[1,2]}", "7", "null", "\"text\"", "{}", "{\"b\":0}");
    String body =
        properties.stream()
            .map(
                "{\"id\":1,\"org\":1,\"meter\":1,\"quantity\":1,\"timestamp\":\"2027-01-07T10:00:00Z\",\"properties\":%s}"
                    ::formatted)
            .collect(Collectors.joining("\n"));

    assertThat(EventBatchParser.parseBatch(body.getBytes(UTF_8)).events())
        .map(event -> ((ParsedEvent.ValidEvent) event).event().properties())
        .containsExactly("{\"a\":[1,2]}", "7", "", "\"text\"", "{}", "{\"b\":0}");
  }

  @Test
  void hashesEachNumberLikeItsSpellingWithExponent() {
    for (String digits : List.of("0", "1", "10", "12", "105", "1234567", "90000000000000000001")) {
      for (int scale = -3; scale <= 30; scale++) {
        for (String sign : List.of("", "-")) {
          String scientific = sign + digits + "e" + -scale;
          String plain = sign + new BigDecimal(digits).movePointLeft(scale).toPlainString();

          assertThat(parseEvent(plain, UTF_8).propertiesHash())
              .as(plain)
              .isEqualTo(parseEvent(scientific, UTF_8).propertiesHash());
        }
      }
    }
  }

  @Test
  void hashesEventAsEarlierReleasesDid() {
    UsageEvent event = parseEvent("{\"a\": 1, \"b\": 2}", UTF_8);
    var withoutText =
        new UsageEvent(event.meter(), event.quantity(), event.timestamp(), event.propertiesHash());
    var earlierCommand =
        Command.of(
            Usage.RECORD.getName(),
            1,
            Usage.RECORD.getInputCodec(),
            Codec.EMPTY,
            (transaction, input) -> Empty.INSTANCE);

    assertThat(Usage.newWrite("acme", "e1", event).requestHash())
        .isEqualTo(
            Usage.newWrite("acme", "e1", parseEvent("{\"b\":2.0,\"a\":1}", UTF_8)).requestHash())
        .isEqualTo(Write.of("acme", RequestId.of("e1"), earlierCommand, withoutText).requestHash());
  }
}
