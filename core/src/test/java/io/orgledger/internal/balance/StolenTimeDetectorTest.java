package io.orgledger.internal.balance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StolenTimeDetectorTest {
  @ParameterizedTest
  @CsvSource({
    "900, 40, 1, false",
    "900 900, 40, 1, true",
    "9 2 11 1 8 5, 40, 1, true",
    "9 2 11 1 8 5, 71, 1, false",
    "9 2 11 1 8 5, 40, 2, false",
    "12 12 3 3 3 3 3 3 3 3, 40, 1, true",
    "12 12 1 1 1 1 1 1, 40, 1, false"
  })
  void detectsLastingDelayThatNeitherLoadNorPeersExplain(
      String delaysMillis, int loadPercent, int peerDelayMillis, boolean isExpected) {
    var detector = new StolenTimeDetector();

    for (String millis : delaysMillis.split(" ", -1)) {
      int micros = 1000 * Integer.parseInt(millis);
      detector.finishPeriod(
          new LoadSampler.Period(1, micros, 0, loadPercent, loadPercent), 1000 * peerDelayMillis);
    }

    assertThat(detector.isStolen()).isEqualTo(isExpected);
  }
}
