package io.orgledger.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class KeyDistributionTest {
  private static final int KEY_COUNT = 1_000;
  private static final int DRAW_COUNT = 200_000;

  @Test
  void zipfFrequenciesFallWithTheRank() {
    int[] counts = drawCounts(KeyDistribution.ZIPF, 0);
    Arrays.sort(counts);

    // The weights 1 / rank^0.99 of 1,000 keys sum to 7.73.
    assertThat(counts[KEY_COUNT - 1]).isCloseTo((int) (DRAW_COUNT / 7.73), withinPercentage(3));
    assertThat(counts[KEY_COUNT - 10]).isCloseTo(counts[KEY_COUNT - 1] / 10, withinPercentage(8));
  }

  @Test
  void movingHotSetChangesAfterFiveSeconds() {
    assertThat(findHotKeys(0))
        .hasSize(KEY_COUNT / 100)
        .containsExactly(findHotKeys(4))
        .doesNotContain(findHotKeys(5));
  }

  @Test
  void sweepDrawsEveryKeyEquallyOften() {
    assertThat(drawCounts(KeyDistribution.SWEEP, 0)).containsOnly(DRAW_COUNT / KEY_COUNT);
  }

  private static int[] findHotKeys(long epochSecond) {
    int[] counts = drawCounts(KeyDistribution.MOVING, epochSecond);
    return IntStream.range(0, KEY_COUNT).filter(index -> counts[index] > DRAW_COUNT / 20).toArray();
  }

  private static int[] drawCounts(KeyDistribution distribution, long epochSecond) {
    var sampler = distribution.createSampler(KEY_COUNT, 1);
    var random = new SplittableRandom(2);
    int[] counts = new int[KEY_COUNT];
    for (int index = 0; index < DRAW_COUNT; index++) {
      counts[sampler.drawKeyIndex(random, epochSecond * EpochClock.NANOS_PER_SECOND)]++;
    }
    return counts;
  }
}
