package io.orgledger.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RepeatedHashFinderTest {
  @Test
  void findsRepeatsWithinAndBetweenRuns() throws IOException {
    var random = new SplittableRandom(1);
    try (var finder = new RepeatedHashFinder()) {
      finder.addHash(Long.MIN_VALUE);
      finder.addHash(-1);
      finder.addHash(0);
      finder.addHash(0);
      random.longs(200_000).forEach(finder::addHash);
      finder.addHash(-1);
      finder.addHash(Long.MAX_VALUE);
      random.longs(200_000).forEach(finder::addHash);
      finder.addHash(Long.MIN_VALUE);
      finder.addHash(Long.MAX_VALUE);

      assertThat(finder.findRepeats()).containsOnly(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE);
    }
  }
}
