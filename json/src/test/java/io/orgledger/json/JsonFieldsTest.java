package io.orgledger.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonFieldsTest {
  @Test
  void formatsAValueWithSortedMembersAndNormalizedNumbers() {
    JsonFields fields =
        parseObject(
            "{'v': {'é': [-0, -0.0, 1.50, 1e2, 1e41, [], {}], 'ab': null, 'a': {'z': true, '':"
                + " '\\u0041\\n'}}}");

    assertThat(fields.getJson("v").replace('"', '\''))
        .isEqualTo("{'a':{'':'A\\n','z':true},'ab':null,'é':[0,0,1.5,100,1E+41,[],{}]}");
  }

  @Test
  void spellsNumbersLikeBigDecimal() {
    for (String integer :
        List.of("0", "-0", "7", "-120", "1" + "0".repeat(39), "1" + "0".repeat(41))) {
      for (int zeroCount = 0; zeroCount < 43; zeroCount++) {
        String zeros = "0".repeat(zeroCount);
        for (String fraction : List.of("", ".0" + zeros, "." + zeros + "5", ".25" + zeros)) {
          for (String exponent : List.of("", "e1", "E-7", "E+5")) {
            checkSpelling(integer + fraction + exponent);
          }
        }
      }
    }
  }

  private static void checkSpelling(String text) {
    BigDecimal number = new BigDecimal(text).stripTrailingZeros();
    boolean isInteger = text.matches("-?[0-9]+");
    try (JsonParser parser = new JsonFactory().createParser(text)) {
      parser.nextToken();
      var document = new JsonDocument(parser, text.length());

      assertThat(document.getText(JsonDocument.ROOT))
          .isEqualTo(isInteger ? number.toPlainString() : number.toString());
      assertThat(CanonicalJson.formatValue("v", document, JsonDocument.ROOT))
          .isEqualTo(Math.abs(number.scale()) <= 40 ? number.toPlainString() : number.toString());
      assertThat(CanonicalJson.formatForHash(document, JsonDocument.ROOT))
          .isEqualTo(number.scale() == 0 ? number.toPlainString() : number.toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void refusesARepeatedMemberAtAnyDepth() {
    assertThatThrownBy(() -> parseObject("{'v': [{'b': 1, 'a': 2, '\\u0062': null}]}"))
        .hasMessageContainingAll("Duplicate field", "line 1");
  }

  @Test
  void stopsWritingOutNumbersAtTheLimitOfAValue() {
    JsonFields fields = parseObject("{'v': [" + "1e40,".repeat(210_000) + "0]}");

    assertThatThrownBy(() -> fields.getJson("v")).hasMessageContaining("at most 8388608 bytes");
  }

  @Test
  void refusesANumberWhoseCanonicalExponentOverflows() {
    assertThatThrownBy(() -> parseObject("{'v': 12e2147483647}").getJson("v"))
        .hasMessageContaining("exponent is out of range");
    assertThat(parseObject("{'v': 1e2147483647}").getJson("v")).isEqualTo("1E+2147483647");
  }

  @Test
  void limitsTheSumOfValuesWithTheirNumbersWrittenOut() {
    String value = "[" + "1e40,".repeat(160_000) + "0]";
    JsonFields fields = parseObject("{'a': " + value + ", 'b': " + value + "}");

    assertThat(fields.getJson("a").length()).isEqualTo(160_000 * 42 + 3);
    assertThat(fields.getJson("a").length()).as("a value counts once").isEqualTo(160_000 * 42 + 3);
    assertThatThrownBy(() -> fields.getJson("b")).hasMessageContaining("12582912 bytes in total");
  }

  @Test
  void retainsNoMemberNameAfterAMebibyteOfInput() throws IOException {
    var parsers = new JsonParsers(/* maxNumberLength= */ 10);
    String name = readFirstName(parsers, "{\"a\": 1}");

    assertThat(readFirstName(parsers, "{\"a\": 1}" + " ".repeat(1 << 20))).isSameAs(name);
    assertThat(readFirstName(parsers, "{\"a\": 1}")).isNotSameAs(name);
  }

  private static String readFirstName(JsonParsers parsers, String json) throws IOException {
    try (JsonParser parser = parsers.createParser(json.getBytes(UTF_8))) {
      parser.nextToken();
      return parser.nextFieldName();
    }
  }

  private static JsonFields parseObject(String singleQuoted) {
    return JsonFields.parseObject(singleQuoted.replace('\'', '"').getBytes(UTF_8));
  }
}
