package io.orgledger.ledger.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonFingerprintTest {
  @Test
  void equatesExactlyTheEqualNumbers() {
    List<String> numbers = new ArrayList<>();
    for (String integer : List.of("0", "-0", "1", "-1", "10", "101")) {
      for (String fraction : List.of("", ".0", ".1", ".010")) {
        for (String exponent : List.of("", "e1", "E+02", "e-1", "e-2")) {
          numbers.add(integer + fraction + exponent);
        }
      }
    }
    for (String left : numbers) {
      for (String right : numbers) {
        assertThat(hashJson(left).equals(hashJson(right)))
            .as("%s and %s", left, right)
            .isEqualTo(new BigDecimal(left).compareTo(new BigDecimal(right)) == 0);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1e0000000000000000000002, 100, true",
    "1e-0000000000000000000002, 0.01, true",
    "1e+0000000000000000000000, 1, true",
    "1e+100000000000000000, 1e100000000000000000, true",
    "10e999999999999999999, 1e1000000000000000000, true",
    "0.1e1000000000000000000, 1e999999999999999999, true",
    "100e99999999999999999999, 1e100000000000000000001, true",
    "10e-100000000000000000000, 1e-099999999999999999999, true",
    "1e100000000000000000000, 1e-100000000000000000000, false",
    "10e100000000000000000000, 1e100000000000000000000, false",
    "1e18446744073709551616, 1, false"
  })
  void comparesLongExponentsByValue(String left, String right, boolean isEqual) {
    assertThat(hashJson(left).equals(hashJson(right))).isEqualTo(isEqual);
  }

  @Test
  void allocatesNothingPerNumberOrEmptyObject() {
    String json = "[" + "25000000000000000000,{},".repeat(100_000) + "0]";
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    JsonFingerprint other = hashJson("[0,{}]");
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    JsonFingerprint fingerprint = hashJson(json);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1_000_000);
    assertThat(fingerprint).isNotEqualTo(other);
  }

  @Test
  void refusesAnythingButOneValue() {
    for (String json : List.of("", "1 2", "[1", "{\"a\":", "{\"a\":1", "x")) {
      assertThatThrownBy(() -> hashJson(json)).hasMessageContaining("one JSON value");
    }
  }

  private static JsonFingerprint hashJson(String json) {
    return JsonFingerprint.computeFingerprint("equals", json);
  }
}
