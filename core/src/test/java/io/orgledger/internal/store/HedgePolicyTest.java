package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
  @Test
  void expeditesTenOperationsPerSecond() {
    HedgePolicy policy = new HedgePolicy(0.1);

    assertThat(LongStream.range(0, 1000).map(MILLISECONDS::toNanos).filter(policy::tryExpedite))
        .hasSize(10);
  }

  @Test
  void expeditesNothingWhenHedgingIsOff() {
    assertThat(new HedgePolicy(0).tryExpedite(0)).isFalse();
  }
}
