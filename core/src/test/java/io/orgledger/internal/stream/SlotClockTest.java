package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotClockTest {
  @ParameterizedTest
  @CsvSource({"5, false, 20", "5, true, 12", "16, true, 16", "22, true, 20"})
  void ignoresCostButNotMessagesDuringPlannedMoves(
      int holderCount, boolean hasPlannedMoves, long expectedMillis) {
    SlotClock clock = new SlotClock(MILLISECONDS.toNanos(20), MILLISECONDS.toNanos(20), 0);
    var load = new GroupLoad(200L * holderCount, GroupLoad.FULL_MESSAGE_WEIGHT * holderCount);

    clock.adaptInterval(load, hasPlannedMoves, 0);

    assertThat(clock.getIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }
}
