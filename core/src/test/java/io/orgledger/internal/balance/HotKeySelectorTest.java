package io.orgledger.internal.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.placement.HotKey;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HotKeySelectorTest {
  private static final long KEY_HASH = 42;

  private final RequestCounter counter = new RequestCounter();
  private final HotKeySelector selector = new HotKeySelector();
  private final SplittableRandom random = new SplittableRandom(1);
  private int delayMicros;
  private int machinePercent;

  @Test
  void selectsKeyOnlyOnBusyHolderUnlessItIsHotAlready() {
    assertThat(runPeriod(2400, /* cpuPercent= */ 30, /* isHot= */ false)).isEmpty();
    assertThat(runPeriod(300, /* cpuPercent= */ 90, /* isHot= */ false)).isEmpty();
    assertThat(runPeriod(2400, /* cpuPercent= */ 30, /* isHot= */ true))
        .containsExactly(new HotKey(KEY_HASH, 10));
  }

  @Test
  void keepsRelayCountWhileRateVariesAndDropsIdleKey() {
    List<HotKey> selected = runPeriod(2400, /* cpuPercent= */ 90, /* isHot= */ false);
    for (int period = 0; period < 100; period++) {
      assertThat(runPeriod(random.nextInt(1300, 2900), 30, false)).isEqualTo(selected);
    }
    for (int period = 0; period < 9; period++) {
      assertThat(runPeriod(0, 30, false)).containsExactly(new HotKey(KEY_HASH, 10));
    }

    assertThat(runPeriod(0, 30, true)).isEmpty();
  }

  @Test
  void startsWithMoreRelaysIfHolderCannotReadAllRequests() {
    delayMicros = 80_000;

    for (int period = 0; period < 2; period++) {
      assertThat(runPeriod(1200, /* cpuPercent= */ 100, /* isHot= */ false))
          .containsExactly(new HotKey(KEY_HASH, 20));
    }
  }

  @Test
  void selectsKeyOnBusyMachineOnlyIfHolderIsDelayed() {
    machinePercent = 100;
    assertThat(runPeriod(2400, /* cpuPercent= */ 40, /* isHot= */ false)).isEmpty();

    delayMicros = 10_000;

    assertThat(runPeriod(2400, /* cpuPercent= */ 40, /* isHot= */ false)).hasSize(1);
  }

  /** Serves the key beside at least 5,000 requests for other keys. */
  private List<HotKey> runPeriod(int requestCount, int cpuPercent, boolean isHot) {
    for (int index = 0; index < 5000; index++) {
      counter.countRequest(index < requestCount ? KEY_HASH : random.nextLong());
      counter.countRequest(random.nextLong());
    }
    var rates = counter.finishPeriod(1, HotKeySelector.MIN_RETAINED_REQUESTS_PER_SECOND);
    return selector.selectKeys(
        rates.busiestKeys(),
        new LoadSampler.Period(1, delayMicros, 0, cpuPercent, Math.max(cpuPercent, machinePercent)),
        keyHash -> isHot);
  }
}
