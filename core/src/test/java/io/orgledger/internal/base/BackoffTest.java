package io.orgledger.internal.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private final Backoff backoff = new Backoff(10, 50);

  @Test
  void doublesUpToMaximumWithoutOverflow() {
    assertThat(IntStream.of(0, 1, 2, 3, 64, Integer.MAX_VALUE).mapToObj(backoff::getDelay))
        .containsExactly(10L, 20L, 40L, 50L, 50L, 50L);
  }

  @Test
  void samplesUpperHalfOfDelay() {
    var random = new SplittableRandom(1);

    var delays = LongStream.generate(() -> backoff.sampleDelay(1, random)).limit(1000);

    assertThat(delays.distinct().sorted().toArray()).isEqualTo(LongStream.range(10, 20).toArray());
  }
}
