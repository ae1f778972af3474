package io.orgledger.internal.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.LoadReport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleDetectorTest {
  @ParameterizedTest
  @CsvSource({
    "8, 49, 49, 25, 2",
    "9, 0, 0, 0, 0",
    "0, 50, 0, 0, 0",
    "0, 0, 50, 0, 0",
    "0, 0, 0, 26, 0"
  })
  void countsOnlyConsecutivePeriodsWithoutDelayOrLoad(
      int delayMillis, int ownRate, int peerRate, int peerCpuPercent, int expectedCount) {
    var detector = new IdleDetector();
    detector.finishPeriod(new LoadSampler.Period(1, 0, 0, 0, 0), 0, List.of());
    LoadReport peer =
        LoadReport.newBuilder()
            .setRequestsPerSecond(peerRate)
            .setCpuPercent(peerCpuPercent + 50)
            .setForeignCpuPercent(50)
            .build();

    detector.finishPeriod(
        new LoadSampler.Period(1, 1000 * delayMillis, 0, 0, 0), ownRate, List.of(peer));

    assertThat(detector.getIdlePeriodCount()).isEqualTo(expectedCount);
  }
}
