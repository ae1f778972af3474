package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
  @Test
  void allowsTenImmediateHedgesPerSecond() {
    HedgePolicy policy = new HedgePolicy(0.1);

    assertThat(
            LongStream.range(0, 1000)
                .map(MILLISECONDS::toNanos)
                .filter(policy::tryHedgeImmediately))
        .hasSize(10);
  }

  @Test
  void allowsNoImmediateHedgeWhenHedgingIsOff() {
    assertThat(new HedgePolicy(0).tryHedgeImmediately(0)).isFalse();
  }
}
