package io.orgledger.ledger.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
