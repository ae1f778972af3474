package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ZonalSlotClockTest {
  private final SlotClock clock =
      new SlotClock(MILLISECONDS.toNanos(5), MILLISECONDS.toNanos(20), /* nowNanos= */ 0);

  @Test
  void followsCpuLoadWithinItsBounds() {
    assertThat(settleInterval(/* otherLoad= */ 0.1, /* cpuMillisPerSlot= */ 1)).isEqualTo(5);
    assertThat(settleInterval(0.2, 4)).isBetween(9L, 11L);
    assertThat(settleInterval(0.9, 1)).isEqualTo(20);
    assertThat(settleInterval(0.1, 1)).isEqualTo(5);
  }

  private long settleInterval(double otherLoad, double cpuMillisPerSlot) {
    for (int tick = 0; tick < 20; tick++) {
      clock.adaptIntervalToCpu(
          Math.min(1, otherLoad + cpuMillisPerSlot / getIntervalMillis()), /* nowNanos= */ 0);
    }
    return getIntervalMillis();
  }

  private long getIntervalMillis() {
    return NANOSECONDS.toMillis(clock.getIntervalNanos());
  }
}
