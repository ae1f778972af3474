package io.orgledger.ledger.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  @ParameterizedTest
  @CsvSource({"1.0,1", "+1,1", "1e3,1000", "' 2.50 ',2.5", "-0.00,0", "0e999999,0", "1E-3,0.001"})
  void parsesEachSpellingOfADecimalToOneForm(String text, String expected) {
    assertThat(Decimals.parseDecimal("quantity", text)).isEqualTo(new BigDecimal(expected));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "1,000", "NaN", "0x10", "1e38", "1e-39", "1e999999999", "100e2147483647"})
  void refusesDecimalsThatAreAmbiguousOrTooLarge(String text) {
    assertThatThrownBy(() -> Decimals.parseDecimal("quantity", text))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("quantity must");
  }

  @Test
  void encodesDecimalsOfEverySizeWithoutLoss() {
    Random random = new Random(1);
    for (int count = 0; count < 20_000; count++) {
      BigInteger unscaled = new BigInteger(random.nextInt(200), random);
      BigDecimal value =
          new BigDecimal(
              random.nextBoolean() ? unscaled : unscaled.negate(), random.nextInt(44) - 5);
      BinaryReader reader = new BinaryReader(new BinaryWriter().writeDecimal(value).toByteArray());
      assertThat(reader.readDecimal()).isEqualByComparingTo(value);
      assertThat(reader.hasRemaining()).isFalse();
    }
  }

  @Test
  void refusesTruncatedBytes() {
    byte[] bytes = new BinaryWriter().writeDecimal(new BigDecimal("1e30")).toByteArray();
    for (int length = 0; length < bytes.length; length++) {
      BinaryReader reader = new BinaryReader(Arrays.copyOf(bytes, length));
      assertThatThrownBy(reader::readDecimal).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void parsesTimestampsAsJavaTimeDoes() {
    Random random = new Random(2);
    for (int count = 0; count < 20_000; count++) {
      Instant expected =
          Instant.ofEpochSecond(
              random.nextLong(-1L << 35, 1L << 37),
              random.nextBoolean() ? 0 : random.nextInt(1_000_000_000));
      ZoneOffset offset = ZoneOffset.ofTotalSeconds(random.nextInt(-1080, 1081) * 60);
      String text = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(expected.atOffset(offset));
      assertThat(Timestamps.parseTimestamp("timestamp", text)).as(text).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-07t10:00:59z",
        "2027-01-07 10:00:59-00:00",
        "2027-01-07T15:30:59+0530",
        "2027-01-07T12:00:59+02",
        "2027-01-08T09:59:59+23:59",
        "2027-01-07T10:00:60Z",
        "2027-01-07T10:00:59.0000000001Z"
      })
  void acceptsOtherSpellingsOfATimestamp(String text) {
    assertThat(Timestamps.parseTimestamp("timestamp", text)).isEqualTo("2027-01-07T10:00:59Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "1799316000",
        "2027-01-07",
        "2027-01-07T10:00:00",
        "2027-02-29T10:00:00Z",
        "2027-01-07T24:00:00Z",
        "2027-01-07T10:00:00.Z",
        "2027-01-07T10:00:00+1:00",
        "2027-01-07T10:00:00Zulu"
      })
  void refusesTimestampsThatNameNoInstant(String text) {
    assertThatThrownBy(() -> Timestamps.parseTimestamp("timestamp", text))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("RFC 3339");
  }

  @ParameterizedTest
  @CsvSource({"a,255", "é,127", "日,85", "😀,63"})
  void limitsIdentifiersByUtf8Bytes(String character, int maxCount) {
    String longest = character.repeat(maxCount);
    assertThat(Identifiers.checkIdentifier("id", longest)).isEqualTo(longest);
    assertThatThrownBy(() -> Identifiers.checkIdentifier("id", longest + character))
        .hasMessageContaining("at most 255 bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\ud83d", "\ude00a", "\ud83d\ud83d"})
  void refusesUnpairedSurrogates(String text) {
    assertThatThrownBy(() -> Identifiers.checkIdentifier("id", text))
        .hasMessageContaining("surrogate");
  }
}
